package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.nights.Office.BILLING;
import static reckon.acceptance.nights.Office.events;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nights that are alike in part: which are refused, and that each way on works and is needed once. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("Office")
@ExtendWith(Office.Opener.class)
class DoubtsTest {
    private static final String SUMS = """
            CREATE TABLE invoices AS SELECT next_number('$own', row_number() OVER (ORDER BY customer)) AS number, customer,
                sum(amount) AS total FROM read_csv('orders/**/*.csv', types = {amount: 'DECIMAL(12,2)'}) GROUP BY customer;""";
    private static final String DAILY = SUMS.replace("AS total", "AS total, getvariable('day')::DATE AS day");

    private final Office office;

    DoubtsTest(Office office) {
        this.office = office;
    }

    @ParameterizedTest
    @ValueSource(strings = {SUMS, "daily"})
    void aResendOrACorrectionIsRefusedByItsIds(String pipeline) {
        String sql = pipeline.equals(SUMS) ? SUMS : DAILY;
        office.write("orders/a.csv", orders(0, "01:00", 0));
        office.publish("first", sql, day("2027-01-04"));
        office.write("orders/a.csv", orders(0, "03:30", 0));
        office.assertBilled(sql, day("2027-01-04"));
        office.write("orders/a.csv", orders(0, "03:30", 1));
        office.assertBilled(sql.replace("types", "nullstr = 'NA', types"), day("2027-01-04T06:00:00+00:00"));
        office.write("orders/a.csv", "SELECT *, 'web' AS channel FROM (" + orders(300, "03:30", 0) + ")");
        office.publish("second", sql, day("2027-01-04"));
    }

    @Test
    void aSecondBillForADateLeavesTheGuardOnAgainstAThird() {
        office.write("orders/a.csv", orders(0, "01:00", 0));
        office.publish("first", DAILY, day("2027-01-04"));
        office.write("orders/a.csv", orders(0, "01:00", 1));
        office.publish("second", DAILY, "variables", Map.of("day", "2027-01-04"), "again", true);
        office.write("orders/a.csv", orders(0, "01:00", 2));
        assertThat(office.refusal("third", DAILY, day("2027-01-04"))).contains("already billed");
    }

    @Test
    void readingsWithoutADateNeedAgainOnceAndTheirResendIsStillRefused() {
        String readings =
                "SELECT range AS customer, (hash(range, %d) %% 9000 / 100)::DECIMAL(9, 2) AS amount%s FROM range(200)";
        office.write("orders/a.csv", readings.formatted(1, ""));
        office.publish("first", SUMS);
        office.write("orders/a.csv", readings.formatted(2, ""));
        assertThat(office.refusal("second", SUMS)).contains("as far as can be told", "--again this once");
        office.publish("second", SUMS, "again", true);
        office.write("orders/a.csv", readings.formatted(22, ""));
        office.publish("corrected", SUMS, "replaces", office.key("second"));
        for (int night = 3; night <= 4; night++) {
            office.write("orders/a.csv", readings.formatted(night, ""));
            office.publish("night" + night, SUMS);
        }
        office.write("orders/a.csv", readings.formatted(3, ", 'resent' AS note"));
        assertThat(office.refusal("resent", SUMS)).contains("--replaces '" + office.key("night3") + "'");
    }

    @Test
    void theSameIdsWithNewAmountsAndTimesOfDayNeedAgainOnce() {
        String sql = Office.numbered("SELECT id, amount FROM 'orders.parquet'");
        String orders =
                "SELECT range AS id, range * 1.5 + %d AS amount, TIMESTAMP '2027-01-05 0%<d:00' AS exported FROM range(100)";
        office.write("orders.parquet", orders.formatted(1));
        office.publish("first", sql);
        office.write("orders.parquet", orders.formatted(2));
        office.assertBilled(sql);
        office.publish("second", sql, "again", true);
        office.write("orders.parquet", orders.formatted(3));
        office.publish("third", sql);
        office.write("orders.parquet", orders.formatted(3).replace("1.5", "2.5"));
        assertThat(office.refusal("corrected", sql)).contains("--replaces '" + office.key("third") + "'");
    }

    @Test
    void aDayThatWasBilledFromItsFilesNeedsAgainOnceToBeBilledFromAPublishedTable() {
        String sql = Office.numbered("SELECT id, getvariable('day') AS day FROM 'orders/a.csv'");
        for (int night = 4; night <= 5; night++) {
            Map<String, String> day = Map.of("day", "2027-01-0" + night);
            String copy = sql.replace("orders/a.csv", "published/$own-clean" + night + "/orders/*.parquet");
            office.write("orders/a.csv", orders(1000 * night, "01:00", 0));
            office.publish(night == 4 ? "first" : "files", sql, "variables", day);
            office.publish("clean" + night, "CREATE TABLE orders AS FROM 'orders/a.csv';");
            if (night == 4) {
                office.assertBilled(copy, "variables", day);
            }
            office.publish("copy" + night, copy, "variables", day, "again", night == 4);
        }
    }

    @Test
    void aDayThatIsBilledFromAPublishedTableIsKnownAfterThatIsReplacedAndEachCanBeCredited() {
        String clean = "CREATE TABLE orders AS SELECT range AS id, %s AS amount FROM range(30);";
        String sql = Office.numbered("FROM 'published/$own-clean*/orders/*.parquet'");
        String credit = Office.numbered(
                        "FROM read_parquet('published/' || getvariable('wrong') || '/orders/*.parquet')")
                .replace("$own", "$own-CRN");
        office.publish("clean", clean.formatted("1.5"));
        office.publish("first", sql);
        office.publish("clean-b", clean.formatted("2.5"), "replaces", office.key("clean"));
        office.assertBilled(sql);
        office.publish("second", sql, "replaces", office.key("first"));
        office.publish("credit", credit, "variables", Map.of("wrong", office.key("clean")));
        office.publish("credit-b", credit, "variables", Map.of("wrong", office.key("clean-b")));
    }

    @Test
    void ratesUnderNewRowIdsMakeNoOtherNightOfEventsThatWereNewEveryNight() {
        String rates =
                "SELECT range + %d AS row_id, range %% 40 AS customer, 'E0' AS entity, 1.5 + %<d AS rate FROM range(400)";
        for (int night = 1; night <= 2; night++) {
            office.write("events/a.parquet", events(100 * night, 100 * night + 100));
            office.write("customers.parquet", rates.formatted(1000 * night));
            office.publish(night == 1 ? "earlier" : "first", BILLING);
        }
        office.write("customers.parquet", rates.formatted(3000));
        office.assertBilled(BILLING);
    }

    @Test
    void norDoesANewListThatOnlyTestsTheOrders() {
        String sql = Office.numbered("FROM 'orders.parquet' WHERE customer IN (SELECT customer FROM 'list.parquet')");
        String list = "SELECT range + %d AS entry, range %% 40 AS customer FROM range(4000)";
        office.write("orders.parquet", events(0, 100));
        office.write("list.parquet", list.formatted(0));
        office.publish("first", sql);
        office.write("list.parquet", list.formatted(4000));
        office.assertBilled(sql);
        office.write("orders.parquet", events(100, 200));
        office.publish("second", sql);
    }

    @Test
    void anotherSeriesUnderAKeyThatContinuesTheNightsNeedsAgainOnce() {
        String other = BILLING.replace("$own-", "$own-new-");
        office.deliver(0);
        office.publish("first", BILLING);
        assertThat(office.refusal("first-b", other)).contains("--replaces '" + office.key("first") + "'", "only once");
        office.publish("first-b", other, "again", true);
        office.deliver(2000);
        office.publish("second", BILLING);
        office.publish("second-b", other);
    }

    @Test
    void usageBesideTheSameContractsNeedsAgainOnce() {
        String sql = SUMS.replace("GROUP BY", "JOIN 'contracts.parquet' USING (customer) GROUP BY");
        office.write("contracts.parquet", "SELECT range AS customer FROM range(0, 3000, 10)");
        for (int night = 1; night <= 4; night++) {
            office.write("orders/a.csv", """
                    SELECT range AS customer, DATE '2027-01-01' + %d AS day, (hash(range, %<d) %% 9000 / 100)::DECIMAL(9, 2) AS amount
                    FROM range(3000)""".formatted(night));
            if (night == 2) {
                assertThat(office.refusal("night2", sql)).contains("--again this once");
            }
            office.publish("night" + night, sql, "again", night == 2);
        }
    }

    @Test
    void aVariableThatIsAddedAsAdvisedNeedsAgainOnce() {
        office.write("orders/a.csv", orders(0, "01:00", 0));
        office.publish("first", SUMS);
        assertThat(office.refusal("second", DAILY, day("2027-01-05"))).contains("--again this once");
        office.publish("second", DAILY, "variables", Map.of("day", "2027-01-05"), "again", true);
        office.publish("third", DAILY, day("2027-01-06"));
        assertThat(office.refusal("earlier", DAILY, day("2027-01-04"))).contains(office.key("first"));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 200})
    void oneStaleFileIsRefusedHoweverSmallAPartOfTheNightItIs(int depots) throws IOException {
        String night =
                "SELECT range AS id, range %% 7 AS customer, 1.5 AS amount, range %% %d AS depot FROM range(%d, %d)";
        office.writeParts("orders", night.formatted(depots - 1, 0, 4000), "depot");
        office.write("orders/north.csv", "SELECT -1 AS id, 1 AS customer, 2.5 AS amount");
        String sql = SUMS.replace("types", "hive_partitioning = false, types");
        office.publish("first", sql);
        office.writeParts("orders", night.formatted(depots - 1, 4000, 8000), "depot");
        assertThat(office.refusal("second", sql)).contains("Part of this night", "orders/north.csv");
        office.remove("orders/north.csv");
        office.publish("second", sql);
    }

    @Test
    void aFileThatIsBilledEveryNightNeedsAVariableAndAgainOnce() {
        office.write("orders/fees.csv", orders(9000, "01:00", 0) + " LIMIT 5");
        office.write("orders/a.csv", orders(0, "01:00", 0));
        office.publish("first", SUMS);
        office.write("orders/a.csv", orders(300, "01:00", 0));
        assertThat(office.refusal("second", DAILY, day("2027-01-05"))).contains("fees.csv", "--again this once");
        office.publish("second", DAILY, "variables", Map.of("day", "2027-01-05"), "again", true);
        office.write("orders/a.csv", orders(600, "01:00", 0));
        office.publish("third", DAILY, day("2027-01-06"));
    }

    @Test
    void depotsWithAReaderEachAreOneSource() {
        String sql = Office.numbered("SELECT id FROM 'north.parquet' UNION ALL SELECT id FROM 'south.parquet'");
        office.write("north.parquet", events(0, 300));
        office.write("south.parquet", events(0, 0));
        office.publish("first", sql);
        office.write("south.parquet", events(1000, 1400));
        office.assertBilled(sql);
    }

    @Test
    void anotherTariffInTheSqlMakesNoOtherNight() {
        String sql = BILLING.replace("GROUP BY", "WHERE tariff = 2026 GROUP BY");
        office.deliver(0);
        office.write("customers.parquet", """
                SELECT range // 2 AS customer, 2026 + range % 2 AS tariff, 'E0' AS entity, 1.5 + range % 2 AS rate
                FROM range(10000)""");
        office.publish("first", sql);
        office.assertBilled(sql.replace("2026", "2027"));
    }

    @Test
    void aRollUpIsKnownByItsRunsWhateverItsTablesAndRates() {
        String rollUp = """
                CREATE TABLE invoices AS SELECT next_number('$own-M', row_number() OVER (ORDER BY customer)) AS number, total
                FROM (SELECT customer, sum(amount * rate) AS total FROM 'published/$own-night*/invoices/*.parquet'
                      JOIN 'rates.parquet' USING (customer) GROUP BY customer);""";
        office.deliver(0);
        office.write("rates.parquet", "SELECT range AS customer, 1.0 AS rate FROM range(20)");
        office.publish("night1", BILLING + "CREATE TABLE totals AS SELECT sum(amount) AS amount FROM invoices;");
        office.publish("first", rollUp);
        office.assertBilled(rollUp + "FROM 'published/$own-night*/totals/*.parquet' WHERE amount < 0;");
        office.write("rates.parquet", "SELECT range AS customer, 1.1 AS rate FROM range(20)");
        office.assertBilled(rollUp);
    }

    @Test
    void oneCorrectedRateInAPublishedTableMakesNoOtherNight() {
        String rates = "CREATE TABLE rates AS SELECT range AS customer, 'E0' AS entity, %s AS rate FROM range(5000);";
        String sql = BILLING.replace("customers.parquet", "published/$own-rates*/rates/*.parquet");
        office.write("events/a.parquet", events(0, 30));
        office.publish("rates1", rates.formatted("1.5"));
        office.publish("first", sql);
        office.publish("rates2", rates.formatted("1.5 + (range = 7)::INT"), "replaces", office.key("rates1"));
        office.assertBilled(sql);
    }

    @Test
    void monthlyFeesAndNightsShareASeriesAndTheirCustomers() {
        office.deliver(0);
        String fees = """
                CREATE TABLE fees AS SELECT next_number('$own-E0', row_number() OVER (ORDER BY customer)) AS number,
                    getvariable('month') AS month FROM 'customers.parquet';""";
        office.publish("fees", fees, "variables", Map.of("month", "2027-01"));
        office.publish(
                "first", BILLING.replace("AS amount", "AS amount, getvariable('day') AS day"), day("2027-01-04"));
    }

    @Test
    void ordersOfSeveralLinesAreKnownByTheirIdsThoughTheirCentsHaveMoreValues() {
        String lines =
                "SELECT range // 3 AS id, range // 3 %% 9 AS customer, (hash(range, %d) %% 99999)::INT AS amount FROM range(900)";
        String sql = SUMS.replace("DECIMAL(12,2)", "BIGINT");
        office.write("orders/a.csv", lines.formatted(1));
        office.publish("first", sql);
        office.write("orders/a.csv", lines.formatted(2));
        office.assertBilled(sql);
    }

    @Test
    void soIsANightWhoseColumnsAreRenamed() {
        office.write("orders/a.csv", orders(0, "01:00", 0));
        office.publish("first", SUMS);
        office.write(
                "orders/a.csv",
                "SELECT id AS no, customer AS payer, amount, 'EUR' AS currency FROM (" + orders(0, "01:00", 0) + ")");
        office.assertBilled(SUMS.replace("customer", "payer"));
    }

    @Test
    void anUnchangedFileOfTheCustomersIsNoStaleFileButOneOfTheEventsIs() {
        String sql = BILLING.replace("customers.parquet", "customers/*.parquet");
        String customers = "SELECT range AS customer, 'E0' AS entity, %s AS rate FROM range(%d, %d)";
        office.deliver(0);
        office.write("customers/a.parquet", customers.formatted("1.5", 0, 4000));
        office.write("customers/b.parquet", customers.formatted("1.5", 4000, 5000));
        office.publish("first", sql);
        office.write("customers/a.parquet", customers.formatted("2.5", 0, 4000));
        office.deliver(1600);
        assertThat(office.refusal("second", sql)).contains("events/depot-0.parquet");
        office.deliver(2000);
        office.publish("second", sql);
    }

    @Test
    void aSecondPipelineForTheSameDaysNeedsAgainOnce() {
        String storage = DAILY.replace("orders/", "storage/");
        for (int night = 1; night <= 2; night++) {
            Map<String, String> day = Map.of("day", "2027-01-0" + night);
            String rows =
                    "SELECT %s range %% 9 AS customer, DATE '2027-01-0%d' AS day, range + 0.%s AS amount FROM range(%d)";
            office.write("orders/a.csv", rows.formatted("range + 100 * " + night + " AS id,", night, "1" + night, 100));
            office.write("storage/a.csv", rows.formatted("", night, "2" + night, 100));
            office.publish("freight" + night, DAILY, "variables", day);
            if (night == 1) {
                assertThat(office.refusal("storage1", storage, "variables", day))
                        .contains("later nights like it will not");
            }
            office.publish("storage" + night, storage, "variables", day, "again", night == 1);
        }
    }

    @Test
    void nightsThatAreTooQuietToCompareNeedAgainOnce() {
        String night =
                "SELECT md5((range + %d)::VARCHAR) AS id, range %% 2 AS customer, range + %<d.5 AS amount FROM range(%d)";
        int[] sizes = {20_000, 2, 9_000, 3, 30_000, 2};
        for (int index = 0; index < sizes.length; index++) {
            office.write("orders/a.csv", night.formatted(index * 100_000, sizes[index]));
            if (index == 1) {
                assertThat(office.refusal("night1", SUMS)).contains("too few");
            }
            office.publish("night" + index, SUMS, "again", index == 1);
        }
    }

    @Test
    void aRenamedVariableAndALargerTableMakeNoOtherPipeline() {
        office.write("orders/a.csv", orders(0, "01:00", 0));
        office.writeCustomers(5000, "1.5");
        office.publish("first", DAILY, day("2027-01-04"));
        office.assertBilled(
                DAILY.replace("'day'", "'night'")
                        .replace("GROUP BY", "JOIN 'customers.parquet' USING (customer) GROUP BY"),
                "variables",
                Map.of("night", "2027-01-04"));
    }

    private static String orders(int first, String exported, int raised) {
        return """
                SELECT range AS id, range %% 20 AS customer, DATE '2027-01-04' AS day,
                       (hash(range) %% 9000 / 100 + %d)::DECIMAL(9, 2) AS amount, NULL::VARCHAR AS note,
                       TIMESTAMP '2027-01-05 %s' AS exported_at
                FROM range(%d, %<d + 300)""".formatted(raised, exported, first);
    }

    private static Object[] day(String day) {
        return new Object[] {"variables", Map.of("day", day)};
    }
}
