package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.nights.Office.BILLING;
import static reckon.acceptance.nights.Office.events;
import static reckon.acceptance.nights.Office.numbered;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.plan.night.InputRecord;
import reckon.warehouse.Records;

/** Neither a replacement nor a retirement causes a second bill, or loses one, without saying so first. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("Office")
@ExtendWith(Office.Opener.class)
class ReplacingTest {
    private static final String UNBILLED = numbered("SELECT id FROM 'events/*.parquet' ANTI JOIN $billed USING (id)");

    private final Office office;

    ReplacingTest(Office office) {
        this.office = office;
        office.deliver(0);
    }

    @Test
    void rowsWhoseOnlyBillWasReplacedByOtherRowsCanBeBilled() {
        office.publish("mistake", BILLING);
        office.deliver(2000);
        office.publish("mistake-b", BILLING, "replaces", office.key("mistake"));
        office.deliver(0);
        office.publish("tuesday", BILLING);
    }

    @Test
    void butTheFilesOfACorrectedNightCannotAndTheAdviceNamesTheRunThatStands() {
        office.publish("wrong", BILLING);
        office.writeCustomers(40, "2.5");
        office.publish("first", BILLING, "replaces", office.key("wrong"));
        office.deliver(0);
        office.assertBilled(BILLING);
    }

    @Test
    void aReplacementWritesTheTablesByWhichLaterNightsLeaveOut() {
        String invoices = "CREATE TABLE invoices AS SELECT count(*) AS lines FROM billed;";
        office.publish("first", UNBILLED + invoices);
        String reissue = "CREATE VIEW billed AS FROM 'published/$own-first/billed/*.parquet';" + invoices;
        assertThat(office.refusal("second", reissue, "replaces", office.key("first")))
                .contains("does not write the table billed");
        office.publish("second", reissue.replace("VIEW", "TABLE"), "replaces", office.key("first"));
    }

    @Test
    void andIsNotCountedUnderBothOfItsKeys() {
        String night = "'published/$own-night*/invoices/*.parquet'";
        String fix = "'published/$own-fix*/invoices/*.parquet'";
        office.publish("night", BILLING);
        office.publish("fix", BILLING, "replaces", office.key("night"));
        assertThat(office.refusal(
                        "month",
                        "CREATE TABLE lines AS SELECT * FROM %s UNION ALL SELECT * FROM %s;".formatted(night, fix)))
                .contains(office.key("fix"), "twice", "one reader");
        assertThat(RunningCluster.table(
                        office.publish(
                                "month", "CREATE TABLE lines AS FROM read_parquet([%s, %s]);".formatted(night, fix)),
                        "lines"))
                .hasSize(40);
        office.publish("test", "CREATE TABLE lines AS FROM %s n ANTI JOIN %s f USING (number);".formatted(night, fix));
    }

    @Test
    void andHasNoKeyOfAnotherMonth() {
        office.publish("2027-01-31", BILLING);
        assertThat(office.refusal("2027-02-01-fix", BILLING, "replaces", office.key("2027-01-31")))
                .contains("two months", office.key("2027-01-31-b"));
        office.publish("2027-01-31-b", BILLING, "replaces", office.key("2027-01-31"));
    }

    @Test
    void anotherDaysRunIsReplacedOnlyByWhoeverInsists() {
        String sql = BILLING.replace("AS amount", "AS amount, getvariable('day') AS day");
        Map<String, String> tuesday = Map.of("day", "2027-01-05");
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04"));
        office.deliver(2000);
        assertThat(office.refusal("second", sql, "variables", tuesday, "replaces", office.key("first")))
                .contains("another date", "--again");
        office.publish("second", sql, "variables", tuesday, "replaces", office.key("first"), "again", true);
    }

    @Test
    void soIsAnotherDepotsRunOfTheSameDay() {
        String sql =
                BILLING.replace("AS amount", "AS amount, getvariable('day') AS day, getvariable('depot') AS depot");
        office.publish("north", sql, "variables", Map.of("day", "2027-01-04", "depot", "north"));
        office.deliver(2000);
        Map<String, String> south = Map.of("day", "2027-01-04", "depot", "south");
        assertThat(office.refusal("south", sql, "variables", south, "replaces", office.key("north")))
                .contains("other rows", "--again");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", TIMESTAMP '2027-01-0%<d 03:00' AS seen"})
    void andTheNextNightsReadingsThoughTheKeyContinuesTheRuns(String time) {
        String sql = numbered("SELECT *, getvariable('day') AS day FROM 'readings.parquet'");
        String readings = "SELECT range AS id, range * %d.5 AS used" + time + " FROM range(100)";
        office.write("readings.parquet", readings.formatted(4));
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04"));
        office.write("readings.parquet", readings.formatted(5));
        assertThat(office.refusal(
                        "first-b", sql, "variables", Map.of("day", "2027-01-05"), "replaces", office.key("first")))
                .contains("another date");
    }

    @Test
    void toInsistOnThatBillsNoOtherRunsRowsAgain() {
        String sql = BILLING.replace("AS amount", "AS amount, getvariable('day') AS day");
        Map<String, String> tuesday = Map.of("day", "2027-01-05");
        office.publish("monday", sql, "variables", Map.of("day", "2027-01-04"));
        office.deliver(2000);
        office.publish("tuesday", sql, "variables", tuesday);
        assertThat(office.refusal("fix", sql, "variables", tuesday, "replaces", office.key("monday"), "again", true))
                .contains("already billed", office.key("tuesday"), "a key of their own");
        office.publish("own", sql, "variables", tuesday, "again", true);
        office.publish("own-b", sql, "variables", tuesday, "replaces", office.key("own"), "again", true);
    }

    @Test
    void butRowsThatTheReplacedRunSharedWithASecondPipelineMayStay() {
        office.publish("freight", UNBILLED);
        office.publish("toll", UNBILLED.replace("billed", "toll"), "again", true);
        office.deliver(1990);
        office.publish("tuesday", UNBILLED, "again", true);
        office.deliver(0);
        office.write("events/depot-4.parquet", events(1600, 1990));
        office.publish("freight-b", UNBILLED, "replaces", office.key("freight"), "again", true);
    }

    @Test
    void anotherDatesReadingsReplaceNoRunThoughBothAreDueOnOneDay() {
        String sql = numbered("SELECT *, getvariable('day') AS day, getvariable('due') AS due FROM 'readings.parquet'");
        String readings = "SELECT range AS id, range * %d.5 AS used FROM range(100)";
        office.write("readings.parquet", readings.formatted(4));
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04", "due", "2027-01-31"));
        office.write("readings.parquet", readings.formatted(5));
        Map<String, String> next = Map.of("day", "2027-01-05", "due", "2027-01-31");
        assertThat(office.refusal("second", sql, "variables", next, "replaces", office.key("first")))
                .contains("another date");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void evenByAHolidayOrByReadingsOfTheSameMeters(int meters) {
        String sql = numbered("SELECT *, getvariable('day') AS day FROM 'readings.parquet'");
        String readings = "SELECT range AS id, range * %s AS used FROM range(%d)";
        office.write("readings.parquet", readings.formatted("1.5", 100));
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04"));
        office.write("readings.parquet", readings.formatted("2.5", meters));
        assertThat(office.refusal(
                        "second", sql, "variables", Map.of("day", "2027-01-05"), "replaces", office.key("first")))
                .contains("another date");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 29})
    void aCorrectionSaysThatItTakesOutARowWhichALaterNightHadAtAnotherWeight(int left) throws IOException {
        office.remove("events");
        office.write("events/a.parquet", events(0, 30));
        office.publish("monday", UNBILLED);
        office.write("events/a.parquet", "SELECT * REPLACE (weight + 1 AS weight) FROM (" + events(29, 60) + ")");
        office.publish("tuesday", UNBILLED);
        office.write("events/a.parquet", events(0, left));
        assertThat(office.refusal("monday-b", UNBILLED, "replaces", office.key("monday")))
                .contains("takes rows out", office.key("tuesday"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM $e UNION ALL SELECT * REPLACE ('late' AS note) FROM $e WHERE id % 3 = 0",
                "SELECT *, uuid() AS message FROM $e"
            })
    void orWhoseIdIsNotTheOnlyUniqueColumn(String records) throws IOException {
        office.remove("events");
        office.write("events/a.parquet", records.replace("$e", "(" + events(0, 60) + ")"));
        office.publish("monday", UNBILLED);
        office.write("events/a.parquet", records.replace("$e", "(" + events(59, 120) + ")"));
        office.publish("tuesday", UNBILLED);
        office.write("events/a.parquet", records.replace("$e", "(" + events(1, 60) + ")"));
        office.publish("monday-b", UNBILLED, "replaces", office.key("monday"));
        office.write("events/a.parquet", records.replace("$e", "(" + events(1, 59) + ")"));
        assertThat(office.refusal("monday-c", UNBILLED, "replaces", office.key("monday-b")))
                .contains("takes rows out", office.key("tuesday"));
    }

    @Test
    void soIsARunWithOtherRowsIfNeitherADateNorTheKeySaysThatItIsThatNight() {
        office.publish("night-1", BILLING);
        office.deliver(2000);
        assertThat(office.refusal("night-10", BILLING, "replaces", office.key("night-1")))
                .contains("other rows", office.key("night-1-b"), "--again");
        office.publish("night-10", BILLING, "replaces", office.key("night-1"), "again", true);
    }

    @Test
    void aSecondCorrectionSaysThatItTakesOutARowWhichALaterNightLeftOut() throws IOException {
        office.remove("events");
        office.write("events/a.parquet", events(0, 30));
        office.publish("monday", UNBILLED);
        office.write("events/a.parquet", events(29, 60));
        office.publish("tuesday", UNBILLED);
        office.write("events/a.parquet", events(1, 30));
        office.publish("monday-b", UNBILLED, "replaces", office.key("monday"));
        office.write("events/a.parquet", events(1, 29));
        assertThat(office.refusal("monday-c", UNBILLED, "replaces", office.key("monday-b")))
                .contains("takes rows out", office.key("tuesday"));
    }

    @Test
    void soDoesOneThatTakesOneRowOutOfALargeNightUnlessTheIdsRuleThatOut() throws IOException {
        office.remove("events");
        office.write("events/a.parquet", events(0, 20_000));
        office.publish("monday", UNBILLED);
        office.write("events/a.parquet", events(19_999, 40_000));
        office.publish("tuesday", UNBILLED);
        office.write("events/a.parquet", events(40_000, 60_000));
        office.publish("wednesday", UNBILLED);
        office.write("events/a.parquet", events(0, 19_999));
        assertThat(office.refusal("second", UNBILLED, "replaces", office.key("monday")))
                .contains(office.key("tuesday"))
                .doesNotContain(office.key("wednesday"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"id - (id = 59)::INT AS buyer", "DATE '2027-01-0%d' AS exported"})
    void orIfTheNextExportRepeatsTheWholeNight(String column) throws IOException {
        office.remove("events");
        String records = "SELECT *, " + column + " FROM ($e)";
        String sql = UNBILLED.replace("SELECT id FROM", "FROM");
        office.write("events/a.parquet", records.formatted(4).replace("$e", events(0, 60)));
        office.publish("monday", sql);
        office.write("events/a.parquet", records.formatted(5).replace("$e", events(0, 80)));
        office.publish("tuesday", sql);
        office.write("events/a.parquet", records.formatted(4).replace("$e", events(0, 59)));
        assertThat(office.refusal("monday-b", sql, "replaces", office.key("monday")))
                .contains("takes rows out", office.key("tuesday"));
    }

    @Test
    void aFileThatACorrectionTookOutIsBilledOnItsOwnNightButNotOneThatItCorrected() throws IOException {
        office.write("events/stray.parquet", events(9000, 9400));
        office.publish("monday", BILLING);
        office.remove("events/stray.parquet");
        office.write("events/depot-0.parquet", "SELECT * REPLACE (weight + 1 AS weight) FROM (" + events(0, 400) + ")");
        office.publish("first", BILLING, "replaces", office.key("monday"));
        office.deliver(2000);
        office.write("events/stray.parquet", events(0, 400));
        assertThat(office.refusal("tuesday", BILLING)).contains("Part of this night");
        office.write("events/stray.parquet", events(9000, 9400));
        office.publish("tuesday", BILLING);
    }

    @Test
    void aCorrectionUnderANewDateLetsNoLateFileAndNoFurtherCorrectionBeBilledTwice() throws IOException {
        String sql = BILLING.replace("AS amount", "AS amount, getvariable('day') AS day");
        Map<String, String> monday = Map.of("day", "2027-01-04");
        Object[] fix = {"variables", Map.of("day", "2027-01-06"), "replaces", office.key("monday"), "again", true};
        String raised = "SELECT * REPLACE (weight + %d AS weight) FROM ("
                + events(0, 300).replace("%", "%%") + ")";
        office.remove("events");
        office.write("events/a.parquet", events(0, 300));
        office.publish("monday", sql, "variables", monday);
        office.write("events/a.parquet", events(300, 500));
        office.publish("late", sql, "variables", monday);
        office.write("events/b.parquet", raised.formatted(10));
        assertThat(office.refusal("first", sql, fix)).contains("already billed", office.key("late"));
        office.remove("events/a.parquet");
        office.publish("first", sql, fix);
        office.write("events/b.parquet", raised.formatted(20));
        office.assertBilled(sql, "variables", monday);
    }

    @Test
    void aCorrectionDoesNotBillTheRowsOfARetiredNight() {
        office.publish("monday", UNBILLED);
        office.deliver(1590);
        office.publish("tuesday", UNBILLED);
        office.retire("monday");
        assertThat(office.refusal("second", UNBILLED, "replaces", office.key("tuesday")))
                .contains(office.key("monday"), "retired");
        office.write("events/depot-0.parquet", events(2000, 2001));
        office.write("events/depot-1.parquet", events(2001, 2390));
        office.publish("second", UNBILLED, "replaces", office.key("tuesday"));
    }

    @Test
    void aNightWhoseRecordOfItsInputIsLostIsStillGuardedAndCanBeReplaced() throws IOException {
        Path records = Path.of(office.publish("first", BILLING).path("output").asString())
                .resolveSibling(Records.FOLDER);
        try (var files = Files.newDirectoryStream(records, "input-*")) {
            for (Path file : files) {
                if (InputRecord.decode(Files.readAllBytes(file)).root().equals(office.input.toString())) {
                    Files.delete(file);
                }
            }
        }
        office.assertBilled(BILLING);
        office.publish("second", BILLING, "replaces", office.key("first"));
    }
}
