package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.nights.Office.BILLING;
import static reckon.acceptance.nights.Office.events;
import static reckon.acceptance.nights.Office.numbered;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** The known issues of the guard against a second bill: inputs that look like others with the opposite answer, and what samples miss. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("Office")
@ExtendWith(Office.Opener.class)
class UndecidableNightsTest {
    private static final String ORDERS = numbered("SELECT id, amount FROM 'orders.parquet'");

    private final Office office;

    UndecidableNightsTest(Office office) {
        this.office = office;
    }

    @Test
    void theSecondNightOfReadingsWithoutADateRuns() {
        String readings = "SELECT range AS id, range * 1.5 + %d AS amount FROM range(100)";
        office.write("orders.parquet", readings.formatted(1));
        office.publish("first", ORDERS);
        office.write("orders.parquet", readings.formatted(2));
        JsonNode next = office.submit("second", ORDERS);
        ExpectedToFail.because(
                "a next night that looks like a correction is refused once",
                () -> assertThat(next.path("state").asString("")).isEqualTo("published"));
    }

    @Test
    void aFifthOfLastNightsRowsInOtherFilesIsNotBilledAgain() {
        office.deliver(0);
        office.publish("first", BILLING);
        office.deliver(1590);
        isBilledAgain("nights that share half or less both bill those rows", office.submit("second", BILLING));
    }

    @Test
    void aCorrectionWithNewAmountsAndANewDateIsRefusedWithoutAVariable() {
        String orders =
                "SELECT range AS id, range * 1.5 + %d AS amount, DATE '2027-01-0%<d' AS exported FROM range(100)";
        office.write("orders.parquet", orders.formatted(1));
        office.publish("first", ORDERS);
        office.write("orders.parquet", orders.formatted(2));
        isBilledAgain("a correction passes for the next day's readings", office.submit("second", ORDERS));
    }

    @Test
    void ratesUnderNewRowIdsMakeNoOtherNightOfThePipelinesFirst() {
        String rates =
                "SELECT range + %d AS row_id, range %% 40 AS customer, 'E0' AS entity, 1.5 + %<d AS rate FROM range(400)";
        office.write("events/a.parquet", events(0, 100));
        office.write("customers.parquet", rates.formatted(0));
        office.publish("first", BILLING);
        office.write("customers.parquet", rates.formatted(1000));
        isBilledAgain(
                "rates with several rows a key and new ids pass for the next night's events",
                office.submit("second", BILLING));
    }

    @Test
    void norDoesAFilterThatHidesItsBoundInAFunction() {
        String sql = numbered("FROM 'events/*.parquet' WHERE date_diff('day', seen, getvariable('until')::DATE) > 0");
        office.deliver(0);
        office.publish("first", sql, "variables", Map.of("until", "2027-01-05"));
        isBilledAgain(
                "no sample shows which rows such a filter passes",
                office.submit("second", sql, "variables", Map.of("until", "2027-01-06")));
    }

    @Test
    void norDoesAnotherSeriesUnderAnUnrelatedKey() {
        office.deliver(0);
        office.publish("first", BILLING);
        isBilledAgain(
                "a renamed series passes for a second book",
                office.submit("second", BILLING.replace("$own-", "$own-new-")));
    }

    @Test
    void aResendIsLeftOutThoughTheKeyHasItsTimeOfExport() {
        String sql = numbered("""
                FROM 'orders.parquet' ANTI JOIN read_parquet('published/$own-*/billed/*.parquet',
                    columns = {id: 'BIGINT', exported: 'TIMESTAMP'}) USING (id, exported)""");
        String orders = "SELECT range AS id, TIMESTAMP '2027-01-05 0%d:00' AS exported FROM range(100)";
        office.write("orders.parquet", orders.formatted(1));
        office.publish("first", sql);
        office.write("orders.parquet", orders.formatted(2));
        isBilledAgain("a row with another key passes for another row", office.submit("second", sql));
    }

    @Test
    void aCorrectionSaysThatItSwapsOneRowOfALargeNightForAnother() {
        String sql = numbered("SELECT id FROM 'events/*.parquet' ANTI JOIN $billed USING (id)");
        office.write("events/a.parquet", events(1, 20_001));
        office.publish("monday", sql);
        office.write("events/a.parquet", events(20_000, 40_000));
        office.publish("tuesday", sql);
        office.write("events/a.parquet", events(0, 20_000));
        JsonNode correction = office.submit("monday-b", sql, "replaces", office.key("monday"));
        ExpectedToFail.because(
                "the samples miss a row that a correction swaps out and a later night left out",
                () -> assertThat(correction.path("error").asString("")).contains(office.key("tuesday")));
    }

    @Test
    void aToolThatReadsTheWarehouseSeesACorrectedNightOnce() {
        office.write("orders.parquet", "SELECT 1 AS id, 1.5 AS amount");
        String night = office.publish("night", ORDERS).path("output").asString();
        office.publish("night-b", ORDERS, "replaces", office.key("night"));
        List<String> rows = RunningCluster.rows("SELECT id FROM '" + night + "*/billed/*.parquet'");
        ExpectedToFail.because(
                "a replaced run keeps its files, for its credit notes",
                () -> assertThat(rows).hasSize(1));
    }

    @Test
    void yesterdaysEventsWithoutATimeAreNotBilledAgainBesideNewAndLargerRates() {
        String sql = BILLING.replace("AS amount", "AS amount, getvariable('day') AS day");
        office.write("events/a.parquet", "SELECT * EXCLUDE (seen) FROM (" + events(0, 100) + ")");
        office.writeCustomers(4000, "1.5");
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04"));
        office.writeCustomers(4000, "2.5");
        isBilledAgain(
                "they pass for contracts beside tonight's readings",
                office.submit("second", sql, "variables", Map.of("day", "2027-01-05")));
    }

    @Test
    void aCorrectionWithOneRowOfALaterDayIsRefusedWhereTheDataPicksTheDay() {
        String sql = numbered("FROM 'orders.parquet' WHERE day = (SELECT max(day) FROM 'orders.parquet')");
        String orders =
                "SELECT range AS id, range * 1.5 AS amount, DATE '2027-01-04' + (range // 100)::INT AS day FROM range(%d)";
        office.write("orders.parquet", orders.formatted(100));
        office.publish("first", sql);
        office.write("orders.parquet", orders.formatted(101));
        isBilledAgain("that row passes for the next night", office.submit("second", sql));
    }

    @Test
    void aLargeCorrectionSaysThatItHasOneRowOfARetiredNight() {
        String sql = numbered("SELECT id FROM 'events/*.parquet' ANTI JOIN $billed USING (id)");
        office.write("events/a.parquet", events(1, 20_001));
        office.publish("monday", sql);
        office.write("events/a.parquet", events(20_000, 40_000));
        office.publish("tuesday", sql);
        office.retire("monday");
        isBilledAgain(
                "the samples miss a row that only a retired night has billed",
                office.submit("tuesday-b", sql, "replaces", office.key("tuesday")));
    }

    @Test
    void aCorrectionSaysThatItTakesOutARowThoughRecordsRepeatAndHaveIdsOfTheirOwn() {
        String sql = numbered("SELECT DISTINCT id FROM 'events/*.parquet' ANTI JOIN $billed USING (id)");
        String records = "SELECT range // 2 AS id, uuid() AS message FROM range(%d, %d)";
        office.write("events/a.parquet", records.formatted(0, 120));
        office.publish("monday", sql);
        office.write("events/a.parquet", records.formatted(118, 240));
        office.publish("tuesday", sql);
        office.write("events/a.parquet", records.formatted(0, 118));
        JsonNode correction = office.submit("monday-b", sql, "replaces", office.key("monday"));
        ExpectedToFail.because(
                "only the column with the most values is kept as the id",
                () -> assertThat(correction.path("error").asString("")).contains(office.key("tuesday")));
    }

    @Test
    void aCorrectionSaysThatItNoLongerBillsARowWhichItsFilesStillHave() {
        String sql = numbered("""
                SELECT id FROM (SELECT DISTINCT ON (id) * FROM 'orders.parquet' ORDER BY id, delivered)
                ANTI JOIN $billed USING (id) WHERE delivered""");
        String orders = "SELECT range AS id, range <> %d AS delivered FROM range(%d, %d)";
        office.write("orders.parquet", orders.formatted(-1, 0, 60));
        office.publish("monday", sql);
        office.write("orders.parquet", orders.formatted(-1, 59, 120));
        office.publish("tuesday", sql);
        office.write("orders.parquet", orders.formatted(59, 0, 60));
        JsonNode correction = office.submit("monday-b", sql, "replaces", office.key("monday"));
        ExpectedToFail.because(
                "the samples are of the input, and not of what is billed",
                () -> assertThat(correction.path("error").asString("")).contains(office.key("tuesday")));
    }

    @Test
    void aDaysEventsAreNotBilledAgainUnderIdsThatAreHandedOutAnew() {
        String sql = numbered("SELECT *, getvariable('day') AS day FROM 'scans.parquet'");
        String scans =
                "SELECT range + %d AS id, range // 3 AS shipment, TIMESTAMP '2027-01-04' + to_seconds(range) AS seen FROM range(300)";
        office.write("scans.parquet", scans.formatted(0));
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04"));
        office.write("scans.parquet", scans.formatted(1000));
        isBilledAgain(
                "they pass for a second batch of that day",
                office.submit("second", sql, "variables", Map.of("day", "2027-01-04")));
    }

    @Test
    void norAreAFirstNightsEventsWithoutATimeUnderADateThatPicksTheRate() {
        String sql = numbered("""
                SELECT id, rate FROM 'orders.parquet', 'rates.parquet' WHERE valid = getvariable('day')::DATE""");
        office.write("orders.parquet", "SELECT range AS id FROM range(100)");
        office.write(
                "rates.parquet", "SELECT DATE '2027-01-04' + range::INT AS valid, range + 1.5 AS rate FROM range(2)");
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04"));
        isBilledAgain(
                "they pass for contracts at each day's rate",
                office.submit("second", sql, "variables", Map.of("day", "2027-01-05")));
    }

    @Test
    void norUnderADateThatOnlyAReportTests() {
        String sql = BILLING
                + "CREATE TABLE odd AS FROM 'events/*.parquet' WHERE strftime(seen, '%Y-%m-%d') <> getvariable('day');";
        office.deliver(0);
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04"));
        isBilledAgain(
                "the filter of a report passes for one of the bills",
                office.submit("second", sql, "variables", Map.of("day", "2027-01-05")));
    }

    @Test
    void theNextDayRunsBesideACheckThoughTheWindowsTouch() {
        String sql = "SELECT id FROM 'days.parquet' GROUP BY id HAVING count(*) > 1;"
                + numbered("FROM 'days.parquet' WHERE seen BETWEEN $day AND $day + 1")
                        .replace("$day", "getvariable('day')::DATE");
        office.write("days.parquet", events(86_000, 86_800));
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04"));
        JsonNode next = office.submit("second", sql, "variables", Map.of("day", "2027-01-05"));
        ExpectedToFail.because(
                "the check hides that the windows share only midnight",
                () -> assertThat(next.path("state").asString("")).isEqualTo("published"));
    }

    @Test
    void feesThatAreDatedTheDayBeforeRun() {
        String sql = numbered("SELECT id, amount, getvariable('day') AS day FROM 'fees.parquet'");
        String fees = "SELECT range AS id, range * 1.5 AS amount, DATE '2027-01-0%d' AS stored FROM range(100)";
        office.write("fees.parquet", fees.formatted(3));
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04"));
        office.write("fees.parquet", fees.formatted(4));
        JsonNode next = office.submit("second", sql, "variables", Map.of("day", "2027-01-05"));
        ExpectedToFail.because(
                "they look like a resend with a new date of export",
                () -> assertThat(next.path("state").asString("")).isEqualTo("published"));
    }

    @Test
    void theNextDaysReadingsRunBesideAVariableForTheMonth() {
        String sql = numbered("""
                SELECT id, amount * rate AS due, getvariable('day') AS issued, getvariable('month') AS month
                FROM 'orders.parquet' JOIN 'customers.parquet' USING (customer)""");
        String orders =
                "SELECT range AS id, range %% 40 AS customer, DATE '2027-01-0%d' AS exported, range * %<d.5 AS amount FROM range(300)";
        office.writeCustomers(40, "1.5");
        office.write("orders.parquet", orders.formatted(4));
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04", "month", "2027-01"));
        office.write("orders.parquet", orders.formatted(5));
        JsonNode next = office.submit("second", sql, "variables", Map.of("day", "2027-01-05", "month", "2027-01"));
        assertThat(next.path("error").asString("")).contains("already billed");
        ExpectedToFail.because(
                "they look just like a correction of the month",
                () -> assertThat(next.path("state").asString("")).isEqualTo("published"));
    }

    @Test
    void theSecondNightOfFeesMayReplaceAWrongOne() {
        String sql = numbered("SELECT id, fee, getvariable('day') AS day FROM 'fees.parquet'");
        String fees = "SELECT range + %d AS id, range / %d AS fee FROM range(200)";
        office.write("fees.parquet", fees.formatted(0, 7));
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04"));
        office.write("fees.parquet", fees.formatted(900, 3));
        office.publish("wrong", sql, "variables", Map.of("day", "2027-01-15"));
        office.write("fees.parquet", fees.formatted(0, 7));
        Object[] mend = {"variables", Map.of("day", "2027-01-05"), "replaces", office.key("wrong"), "again", true};
        JsonNode mended = office.submit("mended", sql, mend);
        ExpectedToFail.because(
                "no night has shown yet that they are due again",
                () -> assertThat(mended.path("state").asString("")).isEqualTo("published"));
        office.publish("third", sql, "variables", Map.of("day", "2027-01-06"), "again", true);
        office.publish("mended", sql, mend);
    }

    @Test
    void oneSecondBillUnderTwoLabelsLetsNoLaterNightThroughUnderThem() {
        String sql = BILLING.replace("AS amount", "AS amount, getvariable('by') AS operator");
        office.deliver(0);
        office.publish("monday", sql, "variables", Map.of("by", "ann"));
        office.publish("copy", sql, "variables", Map.of("by", "bob"), "again", true);
        office.deliver(2000);
        office.publish("first", sql, "variables", Map.of("by", "ann"));
        isBilledAgain(
                "they pass for two charges on every night",
                office.submit("second", sql, "variables", Map.of("by", "bob")));
    }

    @Test
    void norACopyOfALaterNightWhoseIdsStartAgain() {
        String sql = numbered("SELECT *, getvariable('by') AS operator FROM 'orders.parquet'");
        String orders = "SELECT range AS id, range * %d.5 AS amount, DATE '2027-01-0%<d' AS day FROM range(100)";
        office.write("orders.parquet", orders.formatted(1));
        office.publish("monday", sql, "variables", Map.of("by", "ann"));
        office.publish("copy", sql, "variables", Map.of("by", "bob"), "again", true);
        office.write("orders.parquet", orders.formatted(2));
        office.publish("first", sql, "variables", Map.of("by", "cy"));
        isBilledAgain(
                "it passes for a fee on a list that was counted anew",
                office.submit("second", sql, "variables", Map.of("by", "di")));
    }

    @Test
    void aCorrectionWithANewDateOfInvoiceReplacesItsNight() {
        String sql = BILLING.replace("AS amount", "AS amount, getvariable('issued') AS issued");
        office.deliver(0);
        office.publish("first", sql, "variables", Map.of("issued", "2027-02-01"));
        office.writeCustomers(40, "2.5");
        Map<String, String> later = Map.of("issued", "2027-02-03");
        JsonNode fix = office.submit("first-b", sql, "variables", later, "replaces", office.key("first"));
        ExpectedToFail.because(
                "it may be another night under a wrong key",
                () -> assertThat(fix.path("state").asString("")).isEqualTo("published"));
        office.publish("first-b", sql, "variables", later, "replaces", office.key("first"), "again", true);
    }

    private static void isBilledAgain(String bug, JsonNode run) {
        assertThat(run.path("state").asString("").equals("published")
                        || run.path("error").asString("").contains("already billed"))
                .as(run::toString)
                .isTrue();
        ExpectedToFail.because(
                bug, () -> assertThat(run.path("refused").asBoolean(false)).isTrue());
    }
}
