package reckon.acceptance.nights;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.nights.Office.BILLING;
import static reckon.acceptance.nights.Office.events;
import static reckon.acceptance.nights.Office.numbered;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import reckon.local.Installation;
import reckon.plan.night.InputRecord;
import reckon.warehouse.Records;
import tools.jackson.databind.JsonNode;

/** A night under a new key. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("Office")
@ExtendWith(Office.Opener.class)
class SameNightTest {
    private static final String BY_DAY =
            BILLING.replace("GROUP BY", "WHERE seen::DATE = getvariable('day')::DATE GROUP BY");

    private final Office office;

    SameNightTest(Office office) {
        this.office = office;
        office.deliver(0);
    }

    @Test
    void theSettlementIsRefusedAfterALateDepotFileAndTheWaysOnWork() throws IOException {
        office.remove("events");
        Reckon.call("generate", office.input, "--events", "2e4").expect(0);
        String sql = Files.readString(Installation.home().resolve("examples/settlement/settlement.sql"));
        Path depot = office.input.resolve("events/depot-007-000.parquet");
        Path late = Files.move(depot, office.input.resolve("late"));
        Map<String, String> day = Map.of("day", "2027-01-04");
        long last = office.publish("first", sql, "variables", day)
                .at("/series/JRN/last")
                .asLong();

        Files.move(late, depot);
        assertThat(office.refusal("first", sql, "variables", day)).contains("--replaces");
        assertThat(office.run("second", sql, "--set", "day=2027-01-04")
                        .expect(2)
                        .err())
                .contains("already billed", "--replaces '" + office.key("first") + "'", "--again");
        JsonNode corrected = office.publish("second", sql, "variables", day, "replaces", office.key("first"));
        assertThat(corrected.at("/series/JRN/first").asLong()).isEqualTo(last + 1);
    }

    @Test
    void noEditOfTheSqlAndNoUnreadVariableMakesAnotherNight() {
        String unread = BILLING + "CREATE VIEW spare AS SELECT getvariable('note');";
        office.publish("first", unread, "variables", Map.of("note", "a"));
        office.assertBilled(unread, "variables", Map.of("note", "b"));
        office.assertBilled(BILLING + "\n-- once more\n", "variables", Map.of("unused", "1"));
        office.assertBilled(BILLING, "time_zone", "Asia/Tokyo");
        office.assertBilled(BILLING.replace("invoices", "bills").replace("weight * rate", "length(note)"));
        office.assertBilled(BY_DAY, "variables", Map.of("day", "2027-01-04"));
        office.publish("second", BILLING, "again", true);
    }

    @Test
    void norDoesARenamedCorrectedMissingOrMovedFile() throws IOException {
        office.publish("first", BILLING);
        Files.move(office.input.resolve("events/depot-0.parquet"), office.input.resolve("events/z.parquet"));
        office.assertBilled(BILLING);
        office.write(
                "events/depot-1.parquet",
                "SELECT * REPLACE (9.00::DECIMAL(9, 2) AS weight) FROM (" + events(400, 800) + ")");
        office.writeCustomers(40, "2.5");
        office.assertBilled(BILLING);
        office.remove("events/depot-2.parquet");
        Files.move(office.input.resolve("events"), office.input.resolve("moved"));
        office.assertBilled(BILLING.replace("events/", "moved/"));
    }

    @Test
    void norDoRowsThatAreSortedSplitAndWrittenAnew() throws IOException {
        office.publish("first", BILLING);
        office.remove("events");
        for (int half = 0; half < 2; half++) {
            String rows = "FROM (" + events(0, 2000) + ") WHERE id % 2 = " + half + " ORDER BY customer DESC";
            office.write("events/" + half + ".parquet", rows, "COMPRESSION zstd");
            office.write("text/" + half + ".csv.gz", rows);
        }
        office.assertBilled(BILLING);
        office.assertBilled(BILLING.replace(
                "read_parquet('events/*.parquet')", "read_csv('text/*.csv.gz', types = {weight: 'DECIMAL(9,2)'})"));
    }

    @Test
    void norDoesAColumnThatIsAddedOrChangesItsType() throws IOException {
        office.publish("first", BILLING);
        office.remove("events");
        office.write("events/a.parquet", "SELECT *, 1 AS batch FROM (" + events(0, 2000) + ")");
        office.assertBilled(BILLING);
        office.write(
                "events/a.parquet", "SELECT * REPLACE (seen::TIMESTAMP_NS AS seen) FROM (" + events(0, 2000) + ")");
        office.assertBilled(BILLING);
    }

    @Test
    void norDoesCsvThatAnotherToolHasWritten() {
        String sql = BILLING.replace("read_parquet('events/*.parquet')", "read_csv('events.csv')");
        office.write("events.csv", events(0, 2000));
        office.publish("first", sql);
        office.write(
                "events.csv",
                "SELECT note, seen, id, customer, weight::DOUBLE AS weight FROM (" + events(0, 2000)
                        + ") ORDER BY note",
                "DELIMITER ';'",
                "FORCE_QUOTE *");
        office.assertBilled(sql);
    }

    @Test
    void norDoesALateFileBesideOneWithAnUnreadValueThatCannotBeDecoded() throws IOException {
        String sql = BILLING.replace("read_parquet('events/*.parquet')", "read_csv('text/*.csv')");
        Path north = office.write("text/north.csv", events(0, 2000));
        FileTime written = Files.getLastModifiedTime(north);
        Files.writeString(
                north, Files.readString(north).replace("dock 3,2027-01-04 00:30", "für,2027-01-04 00:30"), ISO_8859_1);
        Files.setLastModifiedTime(north, written);
        office.publish("first", sql);
        office.write("text/south.csv", events(2000, 2020));
        office.assertBilled(sql);
    }

    @Test
    void norDoesAnOptionThatChangesEveryValue() {
        String sql = numbered("FROM read_csv('a.csv', types = {day: 'DATE'}, dateformat = '%d/%m/%Y')");
        office.write("a.csv", "SELECT range AS id, '04/01/2027' AS day FROM range(100)");
        office.publish("first", sql);
        office.assertBilled(sql.replace("%d/%m", "%m/%d"));
    }

    @Test
    void norDoesACopyOnS3() throws IOException {
        JsonNode first = office.publish("first", BILLING);
        String copy = office.copyToS3();
        office.assertBilled(BILLING, "input", copy);
        assertThat(office.publish("first", BILLING, "input", copy).path("run_id"))
                .isEqualTo(first.path("run_id"));
    }

    @Test
    void aNightThatWasRunFarTooEarlyIsRefusedOnceAllOfItIsThere() {
        office.publish("first", BILLING);
        office.write("events/rest.parquet", events(2000, 12_000));
        office.assertBilled(BILLING);
    }

    @Test
    void soIsOneThatWasRunWithOneRowInTwoHundred() {
        office.publish("first", BILLING);
        office.write("events/rest.parquet", events(2000, 400_000));
        office.assertBilled(BILLING);
    }

    @Test
    void orWithOneInTwentyThousand() throws IOException {
        office.remove("events");
        office.write("events/early.parquet", events(0, 20));
        office.publish("first", BILLING);
        office.write("events/rest.parquet", events(20, 400_000));
        office.assertBilled(BILLING);
    }

    @Test
    void soIsOneDepotsFileOfANightThatWasAThousandTimesLarger() throws IOException {
        office.write("events/rest.parquet", events(2000, 400_000));
        office.publish("first", BILLING);
        office.remove("events");
        office.write("events/again.parquet", events(0, 400));
        office.assertBilled(BILLING);
        office.assertBilled(BILLING.replace("rate)", "rate * 2)"));
        office.write("events/again.parquet", events(400_000, 400_400));
        office.publish("second", BILLING);
    }

    @Test
    void theNextNightRunsWithTheSameCustomersAndAFifthOfLastNightsEvents() {
        office.publish("first", BILLING);
        office.deliver(1590);
        office.publish("second", BILLING);
    }

    @Test
    void theSameFolderRunsForAnotherDayAndForAnotherSeries() {
        office.write("events/next.parquet", events(90_000, 90_100));
        office.publish("first", BY_DAY, "variables", Map.of("day", "2027-01-04"));
        office.publish("second", BY_DAY, "variables", Map.of("day", "2027-01-05"));
        office.publish("third", BILLING.replace("$own-", "$own-other-"));
    }

    @Test
    void aGrowingFolderRunsAgainForAnotherDateInTheSqlButNotForAnotherSpellingOfTheDay() {
        String sql = numbered("SELECT id FROM read_parquet('events/*.parquet') WHERE seen::DATE = %s::DATE");
        office.write("events/next.parquet", events(90_000, 90_100));
        office.publish("first", sql.formatted("getvariable('day')"), "variables", Map.of("day", "2027-01-05"));
        office.assertBilled(sql.formatted("getvariable('day')"), "variables", Map.of("day", "2027-1-5"));
        office.assertBilled(sql.formatted("'2027-01-05'"));
        office.publish("second", sql.formatted("'2027-01-04'"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE seen::DATE = (SELECT max(seen)::DATE FROM e)",
                "WHERE seen::DATE IN (SELECT max(seen::DATE) FROM e WHERE weight > 0)",
                "JOIN (SELECT max(seen::DATE) AS day FROM e) ON seen::DATE = day",
                "WHERE seen >= (SELECT date_trunc('day', seen) FROM e ORDER BY seen DESC LIMIT 1)",
                "QUALIFY seen::DATE = max(seen::DATE) OVER ()"
            })
    void aGrowingFolderRunsAgainOnceItsLatestDayIsAnother(String pick) {
        String sql = "CREATE VIEW e AS FROM 'events/*.parquet' JOIN 'customers.parquet' USING (customer);"
                + numbered("SELECT id FROM e " + pick);
        Path output = Path.of(office.publish("earlier", sql).path("output").asString());
        assertThat(output.toFile().list()).containsExactlyInAnyOrder("billed", "_run.json");
        office.write("events/next.parquet", events(90_000, 90_100));
        assertThat(RunningCluster.table(office.publish("first", sql), "billed")).hasSize(100);
        office.write("events/late.parquet", events(90_100, 90_110));
        office.assertBilled(sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE seen::DATE <= (SELECT max(seen)::DATE FROM 'events/*.parquet')",
                "WHERE seen::DATE = (SELECT max(seen)::DATE FROM 'events/*.parquet') UNION SELECT id FROM 'events/*.parquet'"
            })
    void butNotIfItAlsoBillsTheDaysBefore(String pick) {
        String sql = numbered("SELECT id FROM 'events/*.parquet' " + pick);
        office.publish("first", sql);
        office.write("events/next.parquet", events(90_000, 90_100));
        office.assertBilled(sql);
    }

    @Test
    void norOnceThereIsALaterSnapshotOfTheCustomers() {
        String sql = numbered("""
                SELECT id FROM 'events/*.parquet' JOIN 'snapshots/*.parquet' USING (customer)
                WHERE day = (SELECT max(day) FROM 'snapshots/*.parquet')""");
        String snapshot = "SELECT range AS customer, DATE '2027-01-04' + %d AS day FROM range(5000)";
        office.write("snapshots/0.parquet", snapshot.formatted(0));
        office.publish("first", sql);
        office.write("snapshots/1.parquet", snapshot.formatted(1));
        office.assertBilled(sql);
    }

    @Test
    void aLargeNightIsKnownByWhatItsScanReads() {
        String wide = "SELECT *, hash(id) AS parcel FROM (%s)";
        String sql = BILLING.replace("sum(weight * rate) AS amount", "max(parcel) AS parcel, max(seen) AS seen");
        office.write("large/a.parquet", wide.formatted(events(0, 4_100_000)));
        sql = sql.replace("events/", "large/");
        office.publish("first", sql);
        office.write("large/late.parquet", wide.formatted(events(9_000_000, 9_000_100)));
        office.assertBilled("""
                CREATE TABLE other AS SELECT next_number('$own-E0', row_number() OVER ()), last
                FROM (SELECT max(id) AS last FROM read_parquet('large/*.parquet'));""");
        office.write("anew/a.parquet", wide.formatted(events(0, 4_100_000)), "ROW_GROUP_SIZE 500_000");
        office.assertBilled(numbered("SELECT max(id) AS id FROM read_parquet('anew/*.parquet')")
                .replace("$own", "$own-E0"));
        office.write("large/a.parquet", wide.formatted(events(100_000, 4_200_000)));
        office.assertBilled(sql);
        office.assertBilled(sql.replace("max(seen)", "sum(weight)"));
        office.assertBilled(
                sql.replace("max(seen)", "sum(weight)").replace("GROUP BY", "WHERE note = 'dock 3' GROUP BY"));
        office.write("large/a.parquet", wide.formatted(events(3_800_000, 7_900_000)));
        office.publish("second", sql);
    }

    @Test
    void aLargeNextNightRunsThoughTheColumnsThatAreReadAreTheSame() throws IOException {
        office.remove("events");
        office.write("events/a.parquet", "SELECT id, customer, weight FROM (" + events(0, 4_100_000) + ")");
        office.publish("first", BILLING);
        office.write("events/a.parquet", "SELECT id, customer, weight FROM (" + events(4_100_000, 8_200_000) + ")");
        office.publish("second", BILLING);
    }

    @Test
    void whereTheCustomersAreTheLargestSourceTheEventsThatLookThemUpTellNightsApart() {
        office.writeCustomers(5000, "1.5");
        office.publish("first", BILLING);
        office.assertBilled(BILLING + "-- again");
        office.deliver(2000);
        office.writeCustomers(5000, "1.5");
        office.publish("second", BILLING);
        office.write("events/busy.parquet", events(4000, 10_000));
        assertThat(office.refusal("third", BILLING)).contains("--replaces '" + office.key("second") + "'");
    }

    @ParameterizedTest
    @CsvSource({"5000, 2.5", "4100000, 3.5"})
    void newRatesForAllCustomersMakeNoOtherNightThoughTheyAreTheLargestSource(int customers, String nextRate) {
        office.writeCustomers(customers, "1.5");
        office.publish("first", BILLING);
        office.writeCustomers(customers, "2.5");
        office.assertBilled(BILLING);
        office.deliver(2000);
        office.writeCustomers(customers, nextRate);
        office.publish("second", BILLING);
    }

    @Test
    void norIfMostOfThemHaveAnEvent() {
        String sql = BILLING.replace("events/*", "busy");
        office.write("busy.parquet", "SELECT i AS id, i % 4000 AS customer, 1 AS weight FROM range(4500) t(i)");
        office.writeCustomers(5000, "1.5");
        office.publish("first", sql);
        office.writeCustomers(5000, "2.5");
        office.assertBilled(sql);
    }

    @Test
    void norForCustomersWithSeveralVersionsEach() {
        String sql = BY_DAY.replace("read_parquet('customers.parquet')", """
                (FROM 'customers.parquet' QUALIFY row_number() OVER (PARTITION BY customer ORDER BY version DESC) = 1)""");
        String customers = "SELECT i // 2 AS customer, i AS version, 'E0' AS entity, %s AS rate FROM range(20000) t(i)";
        Map<String, String> day = Map.of("day", "2027-01-04");
        office.write("customers.parquet", customers.formatted("1.5"));
        office.publish("first", sql, "variables", day);
        office.write("customers.parquet", customers.formatted("2.5"));
        office.assertBilled(sql, "variables", day);
        office.deliver(2000);
        office.write("customers.parquet", customers.formatted("2.5"));
        office.publish("second", sql, "variables", day);
    }

    @Test
    void aNextNightWithOneRowForEachCustomerIsNoCorrectedReferenceTable() {
        String sql =
                numbered("SELECT id, kwh FROM 'readings.parquet' r LEFT JOIN 'customers.parquet' c ON id = customer");
        for (int night = 1; night <= 2; night++) {
            office.write("readings.parquet", "SELECT range AS id, range * 3 + " + night + " AS kwh FROM range(500)");
            office.publish("night" + night, sql);
        }
    }

    @Test
    void ofTwoKeysThatRaceWithOneNightOnlyOneIsPublished() {
        List<CompletableFuture<JsonNode>> runs = Stream.of(BILLING, BILLING.replace("rate)", "rate * 2)"))
                .map(sql -> CompletableFuture.supplyAsync(
                        () -> office.submit("key" + sql.length(), sql), Thread::startVirtualThread))
                .toList();
        assertThat(runs.stream().map(run -> run.join().path("refused").asBoolean()))
                .containsExactlyInAnyOrder(true, false);
    }

    @Test
    void publishedRatesThatAreLargerThanTheNightMakeNoRollUpOfIt() {
        String rates = "CREATE TABLE rates AS SELECT range AS customer, 'E0' AS entity, %s AS rate FROM range(5000);";
        String sql = BILLING.replace("customers.parquet", "published/$own-rates*/rates/*.parquet");
        office.publish("rates1", rates.formatted("1.5"));
        office.publish("first", sql);
        office.publish("rates2", rates.formatted("2.5"), "replaces", office.key("rates1"));
        office.assertBilled(sql);
        office.deliver(2000);
        office.publish("second", sql);
    }

    @Test
    void aRefusedNightLeavesNoRecordOfItsInput() throws IOException {
        Path records = Path.of(office.publish("first", BILLING).path("output").asString())
                .resolveSibling(Records.FOLDER);
        office.write("events/late.parquet", events(2000, 2001));
        office.assertBilled(BILLING);
        List<String> roots = new ArrayList<>();
        try (var files = Files.newDirectoryStream(records, "input-*")) {
            for (Path file : files) {
                roots.add(InputRecord.decode(Files.readAllBytes(file)).root());
            }
        }
        assertThat(roots).containsOnlyOnce(office.input.toString());
    }

    @Test
    void aRollUpSaysWhatItCoversAndRunsUnderANewKeyAfterAnotherNight() {
        String rollUp = """
                CREATE TABLE statement AS SELECT next_number('$own-STM', row_number() OVER ()) AS number, invoices
                FROM (SELECT count(*) AS invoices FROM read_parquet('published/$own-night*/invoices/*.parquet'));""";
        office.publish("night1", BILLING);
        office.publish("first", rollUp);
        office.assertBilled(rollUp.replace("count(*)", "count(customer)"));
        office.deliver(2000);
        office.publish("night2", BILLING);

        JsonNode repeated = office.publish("first", rollUp);
        assertThat(repeated.path("covers").valueStream().map(JsonNode::asString))
                .containsExactly(office.key("night1"));
        assertThat(RunningCluster.table(repeated, "statement")).containsExactly("1,40");
        assertThat(RunningCluster.table(office.publish("second", rollUp), "statement"))
                .containsExactly("2,80");
    }
}
