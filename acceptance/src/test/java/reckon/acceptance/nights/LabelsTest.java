package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.nights.Office.BILLING;
import static reckon.acceptance.nights.Office.events;
import static reckon.acceptance.nights.Office.numbered;

import java.io.IOException;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another value of a variable makes another night, unless the rows are the same. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("Office")
@ExtendWith(Office.Opener.class)
class LabelsTest {
    private static final String LABELLED =
            BILLING.replace("AS amount", "AS amount, getvariable('day')::DATE AS day, getvariable('by') AS operator");

    private final Office office;

    LabelsTest(Office office) {
        this.office = office;
        office.deliver(0);
    }

    @Test
    void aLabelMakesNoOtherNightOfTheSameOrCorrectedFiles() {
        office.publish("first", LABELLED, set("2027-01-04", "ann"));
        office.assertBilled(LABELLED, set("2027-01-04", "bob"));
        office.assertBilled(LABELLED, set("2027-01-05", "ann"));
        office.writeCustomers(40, "2.5");
        office.assertBilled(LABELLED, set("2027-01-05", "ann"));
        for (int depot = 0; depot < 5; depot++) {
            office.write(
                    "events/depot-" + depot + ".parquet",
                    "SELECT * REPLACE (weight * 2 AS weight) FROM (" + events(400 * depot, 400 * depot + 400) + ")");
        }
        office.assertBilled(LABELLED, set("2027-01-04", "bob"));
        office.deliver(2000);
        office.publish("second", LABELLED, set("2027-01-04", "bob"));
    }

    @Test
    void norDoesAFilterThatPassesTheSameRows() {
        String sql = BILLING.replace("GROUP BY", "WHERE seen < getvariable('until')::TIMESTAMP GROUP BY");
        office.publish("first", sql, "variables", Map.of("until", "2027-01-05"));
        office.assertBilled(sql, "variables", Map.of("until", "2027-01-06"));
    }

    @Test
    void fixedFeesNeedAgainOnceAndAnotherLabelIsStillRefused() {
        String fees = numbered("""
                SELECT customer AS id, rate, getvariable('day') AS month, getvariable('by') AS operator
                FROM 'customers.parquet'""");
        office.publish("january", fees, set("2027-01", "ann"));
        assertThat(office.refusal("february", fees, set("2027-02", "ann"))).contains("'day'", "--again this once");
        office.publish("february", fees, "variables", Map.of("day", "2027-02", "by", "ann"), "again", true);
        office.writeCustomers(40, "2.5");
        office.publish("march", fees, set("2027-03", "bob"));
        office.publish("first", fees, set("2027-04", "ann"));
        office.assertBilled(fees, set("2027-04", "bob"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM (SELECT DISTINCT ON (id) * FROM $e ORDER BY id, seen) WHERE seen::DATE = $day",
                "FROM (SELECT DISTINCT ON (id) * FROM $e ORDER BY id, seen) WHERE seen >= $day AND seen < $day + 1",
                "FROM (SELECT DISTINCT ON (id) * FROM $e WHERE seen >= $day ORDER BY id, seen) WHERE seen < $day + 1",
                "FROM $e WHERE strftime(seen, '%Y-%m-%d') = getvariable('day')",
                "FROM $e JOIN (SELECT $day AS day) ON seen::DATE = day",
                "SELECT customer AS id, sum(CASE WHEN seen::DATE = $day THEN weight END) FROM $e GROUP BY ALL",
                "SELECT customer AS id FROM $e WHERE seen::DATE = $day GROUP BY ALL"
            })
    void aVariableThatPicksOtherRowsOfOneFileMakesAnotherNight(String rows) {
        office.write("days.parquet", events(85_400, 87_400));
        String sql = numbered(rows.replace("$e", "'days.parquet'").replace("$day", "getvariable('day')::DATE"));
        office.publish("first", sql, set("2027-01-04", ""));
        office.publish("second", sql, set("2027-01-05", ""));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM (SELECT DISTINCT ON (id) * FROM $e ORDER BY id, seen) WHERE seen < $day + 1",
                "FROM (SELECT DISTINCT ON (id) * FROM $e ORDER BY id, seen) WHERE $day - 9 < seen",
                "SELECT customer AS id, sum(CASE WHEN seen < $day + 1 THEN weight ELSE 0 END) FROM $e GROUP BY ALL",
                "FROM $e WHERE seen::DATE BETWEEN '2027-01-01' AND $day",
                "FROM $e JOIN 'customers.parquet' USING (customer) WHERE seen + to_days(rate::INT) < $day + 9"
            })
    void aBoundThatMovesAloneMakesNoOtherNightWhereNoSampleShowsIt(String rows) {
        String sql = numbered(rows.replace("$e", "'events/*.parquet'").replace("$day", "getvariable('day')::DATE"));
        office.publish("first", sql, set("2027-01-04", ""));
        office.assertBilled(sql, set("2027-01-05", ""));
    }

    @Test
    void butALowerBoundDoesOverAFolderThatHasGrown() {
        String sql = numbered(
                "FROM (SELECT DISTINCT ON (id) * FROM 'days.parquet' ORDER BY id, seen) WHERE seen >= getvariable('day')::DATE");
        office.write("days.parquet", events(85_400, 86_400));
        office.publish("first", sql, set("2027-01-04", ""));
        office.write("days.parquet", events(85_400, 87_400));
        office.publish("second", sql, set("2027-01-05", ""));
    }

    @Test
    void aSecondDateIsALabelIfTheNightsOwnIsTheSame() {
        String sql = numbered("SELECT *, getvariable('day') AS day, getvariable('by') AS run FROM 'orders.parquet'");
        office.write("orders.parquet", "SELECT range AS id, range * 1.5 AS amount FROM range(100)");
        office.publish("orders", sql, set("2027-01-04", "2027-01-07"));
        office.write("orders.parquet", "SELECT range AS id, range * 2.5 AS amount FROM range(100)");
        assertThat(office.refusal("fix", sql, set("2027-01-04", "2027-01-08"))).contains(office.key("orders"));
        Map<String, String> later = Map.of("day", "2027-01-04", "by", "2027-01-08");
        office.publish("fix", sql, "variables", later, "replaces", office.key("orders"), "again", true);
    }

    @Test
    void readingsBesideADateThatNeverChangesNeedAgainOnceAndReplaceNoOtherNight() {
        String sql = numbered("SELECT *, getvariable('day') AS day, getvariable('by') AS tariff FROM 'meters.parquet'");
        String readings = "SELECT range AS id, range * %d.5 AS used FROM range(100)";
        for (int day = 1; day <= 3; day++) {
            office.write("meters.parquet", readings.formatted(day));
            office.publish("night" + day, sql, with(set("2027-01-0" + day, "2026-07-01"), "again", day == 2));
        }
        office.write("meters.parquet", readings.formatted(4));
        assertThat(office.refusal(
                        "night4", sql, with(set("2027-01-04", "2026-07-01"), "replaces", office.key("night3"))))
                .contains("another date");
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "parquet"})
    void yesterdaysEventsAreKnownByTheirDayBesideLargerRatesAndWhenCorrected(String format) {
        String sql = LABELLED.replace("read_parquet('events/*.parquet')", "'monday." + format + "'");
        office.write("monday." + format, events(0, 100));
        office.writeCustomers(4000, "1.5");
        office.publish("first", sql, set("2027-01-04", ""));
        office.writeCustomers(4000, "2.5");
        office.assertBilled(sql, set("2027-01-05", ""));
        office.write("monday." + format, "SELECT * REPLACE (weight + 9 AS weight) FROM (" + events(0, 100) + ")");
        office.assertBilled(sql, set("2027-01-05", ""));
        office.write("monday." + format, events(86_400, 86_500));
        office.publish("second", sql, set("2027-01-05", ""));
    }

    @Test
    void andWithoutATimeBesideSmallerRatesOrWithANewColumn() {
        String sql = LABELLED.replace("events/*", "monday");
        office.write("monday.parquet", "SELECT * EXCLUDE (seen) FROM (" + events(0, 2000) + ")");
        office.publish("first", sql, set("2027-01-04", ""));
        office.writeCustomers(40, "2.5");
        office.assertBilled(sql, set("2027-01-05", ""));
        office.write("monday.parquet", "SELECT * EXCLUDE (seen), 'web' AS channel FROM (" + events(0, 2000) + ")");
        office.assertBilled(sql, set("2027-01-05", ""));
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 50, 4000})
    void readingsWithoutATimeBesideUnchangedCustomersRunUnderTheirDates(int customers) {
        String sql = LABELLED.replace("events/*", "meters");
        office.writeCustomers(customers, "1.5");
        for (int day = 1; day <= 2; day++) {
            office.write(
                    "meters.parquet", "SELECT range AS customer, range * %d.5 AS weight FROM range(40)".formatted(day));
            office.publish("night" + day, sql, set("2027-01-0" + day, ""));
        }
    }

    @Test
    void soDoesAQuietNightThatIsSmallerThanTheCustomers() {
        String sql = LABELLED.replace("events/*", "usage");
        String usage = "SELECT range %% 2 AS customer, range + 0.%d AS weight FROM range(%d)";
        office.write("usage.parquet", usage.formatted(1, 2000));
        office.publish("busy", sql, set("2027-01-04", ""));
        office.write("usage.parquet", usage.formatted(2, 17));
        office.publish("quiet", sql, set("2027-01-05", ""));
    }

    @Test
    void yesterdaysResendIsKnownByItsNewTimeOfExport() {
        String sql = numbered("SELECT id, amount, getvariable('day') AS day FROM 'orders.parquet'");
        String orders =
                "SELECT range AS id, range * 1.5 AS amount, TIMESTAMP '2027-01-04 2%d:00' AS exported FROM range(99)";
        office.write("orders.parquet", orders.formatted(1));
        office.publish("first", sql, set("2027-01-04", ""));
        office.write("orders.parquet", orders.formatted(2));
        office.assertBilled(sql, set("2027-01-05", ""));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 200})
    void aStaleFileIsRefusedUnderAnotherDateUntilItIsSaidToBeDue(int depots) throws IOException {
        String sql = numbered(
                "SELECT id, getvariable('day') AS day FROM read_csv('orders/**/*.csv', hive_partitioning = false)");
        String night = "SELECT range AS id, range %% " + depots + " AS depot FROM range(%d000, %<d900)";
        office.write("orders/north.csv", "SELECT -1 AS id");
        for (int day = 1; day <= 3; day++) {
            office.writeParts("orders", night.formatted(day), "depot");
            Object[] date = set("2027-01-0" + day, "");
            if (day == 2) {
                assertThat(office.refusal("night2", sql, date)).contains("Part of this night", "--again this once");
            }
            office.publish("night" + day, sql, with(date, "again", day == 2));
        }
    }

    @Test
    void aSecondBillUnderALabelLeavesTheGuardOnAgainstAThird() {
        office.publish("earlier", LABELLED, set("2027-01-04", "ann"));
        office.publish("first", LABELLED, with(set("2027-01-04", "bob"), "again", true));
        office.assertBilled(LABELLED, set("2027-01-04", "cy"));
    }

    @Test
    void aDailyFeeOnAListThatIsCountedAnewNeedsAgainOnce() {
        String sql = numbered("SELECT *, getvariable('day') AS day FROM 'stock.parquet'");
        String stock = "SELECT range AS id, range * %d.5 AS amount, DATE '2027-01-0%<d' AS counted FROM range(100)";
        for (int day = 1; day <= 4; day++) {
            office.write("stock.parquet", stock.formatted(day < 3 ? 1 : 3));
            office.publish("night" + day, sql, with(set("2027-01-0" + day, ""), "again", day == 2));
        }
    }

    @Test
    void twoPipelinesOverPartsOfANightAreNoPrecedentForARerun() {
        office.publish("first", deduplicated("customer % 2 = 0"), set("2027-01-04", "1"));
        office.publish("odd", deduplicated("customer % 2 = 1"), set("2027-01-04", "2"));
        office.write(
                "events/depot-0.parquet", "SELECT * REPLACE (weight + 1 AS weight) FROM (" + events(0, 2000) + ")");
        office.assertBilled(
                deduplicated("customer % 2 = 0").replace("events/*", "events/depot-0"), set("2027-01-04", "3"));
    }

    @Test
    void aSurchargeOnSomeOfEachNightsEventsNeedsAgainOnceAndARerunIsStillRefused() {
        for (int day = 4; day <= 5; day++) {
            office.write("events/depot-0.parquet", events(86_400L * (day - 4), 86_400L * (day - 4) + 400));
            String date = "2027-01-0" + day;
            String freight = deduplicated("true").replace("events/*", "events/depot-0");
            office.publish("freight" + day, freight, set(date, "a" + day));
            String large = freight.replace("true", "weight > 4");
            office.publish("large" + day, large, with(set(date, "b" + day), "again", day == 4));
            assertThat(office.refusal("rerun", freight, set(date, "c" + day))).contains("already billed");
        }
    }

    @Test
    void aCheckHidesNoWindowThatPassesTheSameRows() {
        String sql = "FROM 'events/*.parquet' WHERE id IS NULL OR weight IS NULL;"
                + numbered("FROM 'events/*.parquet' WHERE seen BETWEEN $day - INTERVAL 30 DAY AND $day")
                        .replace("$day", "getvariable('day')::TIMESTAMP");
        office.publish("first", sql, set("2027-01-05", ""));
        office.assertBilled(sql, set("2027-01-06", ""));
    }

    @Test
    void twoChargesForEachNightsEventsNeedAgainOnce() {
        String sql = LABELLED.replace("'customers.parquet'", "getvariable('by') || '.parquet'");
        String tariff = "SELECT range AS customer, 'E0' AS entity, %s AS rate FROM range(40)";
        office.write("freight.parquet", tariff.formatted("1.5"));
        office.write("insurance.parquet", tariff.formatted("0.1"));
        for (int day = 4; day <= 5; day++) {
            office.deliver(2000 * day);
            office.publish("freight" + day, sql, set("2027-01-0" + day, "freight"));
            office.publish("insurance" + day, sql, with(set("2027-01-0" + day, "insurance"), "again", day == 4));
        }
    }

    @Test
    void aFilterPicksOtherRowsThoughACheckReadsThemAllButOneOfAReportDoesNot() {
        String events = "read_parquet('events/*.parquet')";
        String check = "SELECT id FROM " + events + " GROUP BY id HAVING count(*) > 1;";
        String sql = check + numbered("FROM " + events + " WHERE note = getvariable('by')");
        office.publish("dock1", sql, set("", "dock 1"));
        office.publish("dock2", sql, set("", "dock 2"));
        String report = BILLING + "CREATE TABLE report AS FROM " + events + " WHERE note = getvariable('by');";
        office.publish("first", report, set("", "dock 1"));
        office.assertBilled(report, set("", "dock 2"));
    }

    @Test
    void aLargeNightWithAFilterIsKnownUnderAnotherDate() {
        String sql = numbered("""
                SELECT customer AS id, sum(amount), getvariable('day') AS day FROM 'large.parquet' WHERE ok GROUP BY ALL""");
        office.write(
                "large.parquet",
                "SELECT range % 9 AS customer, 1.5 AS amount, range % 20 > 0 AS ok FROM range(4100000)");
        office.publish("first", sql, set("2027-01-04", ""));
        office.assertBilled(sql, set("2027-01-05", ""));
    }

    @Test
    void feesThatAreDueAgainSayNothingOfTheEventsOfTheirSeries() {
        String fees = numbered("SELECT customer AS id, rate, getvariable('day') AS day FROM 'customers.parquet'")
                .replace("$own", "$own-E0");
        office.publish("fees1", fees, set("2026-12-31", ""));
        office.publish("first", LABELLED, set("2027-01-04", ""));
        office.publish("fees2", fees, with(set("2027-01-31", ""), "again", true));
        office.assertBilled(LABELLED, set("2027-01-05", ""));
        office.publish("fees3", fees, set("2027-02-28", ""));
    }

    @Test
    void aLabelMakesNoOtherRollUpOfAMonthThatHasGrown() {
        String rollUp = numbered("""
                SELECT customer AS id, getvariable('day') AS month, getvariable('by') AS operator
                FROM 'published/$own-night*/invoices/*.parquet' GROUP BY ALL""");
        office.publish("night1", BILLING);
        office.publish("first", rollUp, set("2027-01", "ann"));
        office.deliver(2000);
        office.publish("night2", BILLING);
        office.assertBilled(rollUp, set("2027-01", "bob"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void readingsBesideAVariableForTheMonthNeedAgainOnceAndYesterdaysAreStillRefused(int daysLate) {
        String sql = numbered("""
                SELECT id, amount * rate AS due, getvariable('day') AS billed_on, getvariable('by') AS month
                FROM 'readings.parquet' JOIN 'customers.parquet' USING (customer)""");
        String readings =
                "SELECT range AS id, range %% 40 AS customer, DATE '2027-01-0%d' AS day, range * %<d.5 AS amount FROM range(300)";
        for (int day = 4; day <= 6; day++) {
            office.write("readings.parquet", readings.formatted(day - 2 * daysLate));
            Object[] night = with(set("2027-01-0" + day, "2027-01"), "again", day == 5);
            office.publish(day == 6 ? "first" : "night" + day, sql, night);
        }
        office.writeCustomers(40, "2.5");
        office.assertBilled(sql, set("2027-01-07", "2027-01"));
    }

    @Test
    void aMonthsCorrectionIsNoOtherNightForItsDateOfExport() {
        String sql = numbered("""
                SELECT id, amount, getvariable('day') AS run, getvariable('by') AS month FROM 'orders.parquet'""");
        String orders =
                "SELECT range AS id, range * %d.5 AS amount, TIMESTAMP '2027-01-0%<d 06:00' AS exported FROM range(100)";
        office.write("orders.parquet", orders.formatted(4));
        office.publish("first", sql, set("2027-01-04", "2027-01"));
        office.write("orders.parquet", orders.formatted(5));
        office.assertBilled(sql, set("2027-01-05", "2027-01"));
    }

    @Test
    void aRetiredNightsFilesAreNotBilledAgainUnderAnotherLabel() {
        String sql = numbered(
                "SELECT id, getvariable('by') AS operator FROM 'events/*.parquet' ANTI JOIN $billed USING (id)");
        office.publish("first", sql, set("", "ann"));
        office.retire("first");
        assertThat(office.refusal("second", sql, set("", "bob"))).contains("already billed", office.key("first"));
        office.deliver(2000);
        office.publish("second", sql, set("", "bob"));
    }

    private static String deduplicated(String filter) {
        return numbered("""
                SELECT id, weight, getvariable('day') AS day, getvariable('by') AS run
                FROM (SELECT DISTINCT ON (id) * FROM 'events/*.parquet' ORDER BY id, seen) WHERE\s""" + filter);
    }

    private static Object[] with(Object[] fields, String name, Object value) {
        return Stream.concat(Stream.of(fields), Stream.of(name, value)).toArray();
    }

    private static Object[] set(String day, String by) {
        return new Object[] {"variables", Map.of("day", day, "by", by)};
    }
}
