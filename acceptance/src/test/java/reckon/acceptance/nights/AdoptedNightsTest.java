package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;

/** A run that declared no index gets claims only on an operator's word, and only those of what it billed. */
@ExtendWith(Office.Opener.class)
class AdoptedNightsTest {
    private static final String LINES = "CREATE TABLE $own_lines AS SELECT *, 'Acme' AS customer FROM 'in.parquet';";
    private static final String ON_IDS = "CREATE UNIQUE INDEX $own ON $own_lines (id);";
    private static final String ON_THE_DAY = """
            CREATE TEMP TABLE settled AS SELECT getvariable('day') AS day;
            CREATE UNIQUE INDEX $own_days ON settled (day);
            """;

    private final Office office;

    AdoptedNightsTest(Office office) {
        this.office = office;
        deliver(0, 3);
    }

    @Test
    void aRefusedTryLeavesNothingBehind() {
        String mistaken = LINES + ON_IDS.replace("(id)", "(customer)");
        office.publish("first", LINES);
        office.refusal("second", mistaken);
        assertThat(office.call(List.of("index", "list", "--json")).expect(0).out())
                .doesNotContain(office.key("first"));

        office.adoptRuns(mistaken, "first").expect(0);
        office.forgetAll();
        assertThat(office.refusal("second", LINES + ON_IDS)).contains("--run " + office.key("first"));
        office.adoptRuns(LINES + ON_IDS, "first").expect(0);
        office.assertClaimed(LINES + ON_IDS);
    }

    @Test
    void anIndexThatMovesToAnotherTableAsksForItsAdoptionsAgain() throws IOException {
        String tables = LINES + "CREATE TABLE $own_billed AS FROM $own_lines WHERE id <> getvariable('held')::INT;";
        String moved = tables.replace("WHERE", "ANTI JOIN claimed('$own') USING (id) WHERE")
                + ON_IDS.replace("$own_lines", "$own_billed");
        office.publish("first", tables, "variables", Map.of("held", "2"));
        office.adoptRuns(tables + ON_IDS, "first").expect(0);

        Object[] released = {"variables", Map.of("held", "-1")};
        assertThat(office.refusal("second", moved, released)).contains("_lines", "--run " + office.key("first"));
        assertThat(office.adopt(moved).out()).contains(office.key("first"));
        office.adoptRuns(moved, "first").expect(0);
        assertThat(RunningCluster.table(office.publish("second", moved, released), office.own("$own_billed")))
                .singleElement()
                .asString()
                .startsWith("2,");

        office.publish("renamed", moved.replace("$own_billed", "$own_charged"), released);
    }

    @Test
    void aRenamedTableIsAdoptedAgainFromAQuery() {
        String renamed = LINES + "CREATE TABLE $own_new AS FROM $own_lines;" + ON_IDS.replace("_lines", "_new");
        office.publish("first", LINES);
        office.adoptRuns(LINES + ON_IDS, "first").expect(0);
        assertThat(office.refusal("second", renamed)).contains("--from");

        office.adoptRuns(renamed, "first", "--from", "SELECT id FROM $own_lines")
                .expect(0);
        office.assertClaimed(renamed);
    }

    @Test
    void aSkipNeedsNamesAndTouchesNoOtherRun() throws IOException {
        office.publish("east", LINES + ON_IDS.replace("INDEX $own", "INDEX $own_east"));
        office.publish("first", LINES);
        assertThat(office.adopt(LINES + ON_IDS, "--skip").expect(2).err()).contains("--run");
        office.adoptRuns(LINES + ON_IDS, "east*", "--skip").expect(0);
        assertThat(office.refusal("second", LINES + ON_IDS)).contains("1 run(s)", "--run " + office.key("first"));
    }

    @Test
    void aPreviewGetsNoClaims() {
        String preview = LINES.replace(";", " ANTI JOIN claimed('$own') USING (id);");
        office.publish("monday", preview + ON_IDS);
        deliver(2, 4);
        office.publish("preview", preview);
        assertThat(office.refusal("tuesday", preview + ON_IDS)).contains(office.key("preview"));
        office.adoptRuns(preview + ON_IDS, "preview", "--skip").expect(0);
        assertThat(table(office.publish("tuesday", preview + ON_IDS), "*_lines"))
                .containsExactly("3,Acme");
    }

    @Test
    void aDayIsNotAdoptedFromAnotherNightsInput() throws IOException {
        office.publish("first", LINES);
        deliver(10, 20);
        assertThat(office.adopt(LINES + ON_THE_DAY, "--run=$own-first", "--set=day=2027-01-05")
                        .expect(2)
                        .err())
                .contains("in.parquet differs");
    }

    @Test
    void twoPipelinesOfOneSeriesEachAdoptTheirOwn() {
        office.publish("freight-4", invoices("freight"), on("2027-01-04"));
        office.publish("fees-4", invoices("fees"), on("2027-01-04"));
        office.publish("fees-5", invoices("fees"), on("2027-01-05"));
        office.adoptRuns(indexed("freight"), "freight-*").expect(0);
        office.adoptRuns(indexed("fees"), "fees-*").expect(0);
        office.adoptRuns(indexed("freight"), "fees-*", "--skip").expect(0);
        office.adoptRuns(indexed("fees"), "freight-*", "--skip").expect(0);

        assertThat(office.refusal("again", indexed("fees"), on("2027-01-04"))).contains("by '" + office.key("fees-4"));
        office.publish("freight-5", indexed("freight"), on("2027-01-05"));
        office.publish("fees-6", indexed("fees"), on("2027-01-06"));
        office.publish("freight-6", indexed("freight"), on("2027-01-06"));
    }

    @Test
    void aKeyLikeAnAdoptionsMustReadWhatIsListed() {
        office.write("unread.parquet", "SELECT 7 AS id");
        List<?> listed = List.of(Map.of("path", "in.parquet"), Map.of("path", "unread.parquet"));
        assertThat(office.refusal("listed", LINES, "key", "adopt-" + office.key("listed"), "expect", listed))
                .contains("unread.parquet");
    }

    @Test
    void seriesThatOnlyBeginAlikeRefuseNothing() {
        for (String name : List.of("freight", "fees")) {
            office.publish(name, """
                    CREATE TABLE $own_of_%1$s AS SELECT *, '$own' AS entity FROM 'in.parquet';
                    CREATE TABLE $own_%1$s AS
                    SELECT id, next_number(entity || '-%1$s', row_number() OVER (PARTITION BY entity ORDER BY id)) AS no
                    FROM $own_of_%1$s;
                    CREATE UNIQUE INDEX $own_%1$s ON $own_%1$s (id);
                    """.formatted(name));
        }
    }

    @Test
    void aQueryFillsOnlyTheIndexThatItIsFor() {
        String both = LINES + ON_IDS + """
                CREATE TEMP TABLE papers AS SELECT DISTINCT 900 + id // 2 AS waybill FROM $own_lines;
                CREATE UNIQUE INDEX $own_waybills ON papers (waybill);
                """;
        String query = "--from=SELECT DISTINCT 900 + id // 2 FROM $own_lines";
        office.publish("first", LINES);
        assertThat(office.adoptRuns(both, "first").expect(2).err()).contains("--index NAME --from");
        assertThat(office.adoptRuns(both, "first", query).expect(2).err()).contains("--index");
        office.adoptRuns(both, "first", query, "--index=$own_waybills").expect(0);
        office.assertClaimed(LINES + ON_IDS);
    }

    @Test
    void aNightWithTheTimeOfItsIssueIsRebuiltButNotWithARenamedTotal() throws IOException {
        String sql = """
                CREATE TEMP TABLE $own_lines AS FROM 'in.parquet';
                CREATE TABLE $own_bill AS SELECT 'Acme' AS customer, sum(id) AS total, now() AS issued, 'at ' || now() AS note FROM $own_lines;
                """;
        office.publish("first", sql);
        assertThat(office.adopt(sql.replace("total", "net") + ON_IDS, "--run=$own-first")
                        .expect(2)
                        .err())
                .contains("(total)", "--unverified");
        office.adopt(sql + ON_IDS, "--run=$own-first").expect(0);
        office.assertClaimed(sql + ON_IDS);
    }

    @Test
    void aReportOfTheNightsUnderTheirTablesNameTakesOneSkip() {
        String night = LINES.replace(";", " ANTI JOIN claimed('$own') USING (id);") + ON_IDS;
        office.publish("night-1", night);
        String report = "CREATE TABLE $own_lines AS FROM 'published/$own-night-*/$own_lines/*.parquet'";
        office.publish("report-1", report);
        deliver(2, 4);
        assertThat(office.refusal("night-2", night)).contains(office.key("report-1"));
        office.adoptRuns(night, "report-*", "--skip", "--for=$own-night-*").expect(0);
        assertThat(table(office.publish("night-2", night), "*_lines")).containsExactly("3,Acme");

        office.publish("report-2", report);
        deliver(3, 5);
        assertThat(office.refusal("other", night)).contains("--for");
        assertThat(table(office.publish("night-3", night), "*_lines")).containsExactly("4,Acme");
    }

    @Test
    void aNightWithoutItsIndexItsSeriesAndATableStopsTheNext() {
        String night = LINES + ON_IDS + "CREATE TABLE $own_invoice AS SELECT next_number('$own', 1) AS no;";
        office.publish("monday", night);
        deliver(3, 6);
        office.publish("first", LINES);
        assertThat(office.refusal("second", night)).contains("--run " + office.key("first"));
        office.adoptRuns(night, "first").expect(0);
        office.assertClaimed(night);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'%s'", "'%s' || customer"})
    void aRegionThatSwitchesToItsNeighboursIndexNeedsItsNightsThoughTheNeighbourSkippedThem(String series) {
        String sql = LINES + "CREATE TABLE $own_invoice AS SELECT next_number(" + series
                + ", row_number() OVER (ORDER BY id)) AS no FROM $own_lines;";
        String north = sql.formatted("$own-N") + ON_IDS;
        String switched = sql.formatted("$own-S") + ON_IDS;
        String south = switched.replace("INDEX $own", "INDEX $own_south");
        office.publish("first", south);
        office.adoptRuns(north, "fir*", "--skip").expect(0);
        deliver(10, 13);
        office.publish("north", north);

        deliver(0, 3);
        assertThat(office.refusal("second", switched)).contains("--run " + office.key("first"));
        office.adoptRuns(switched, "first").expect(0);
        office.assertClaimed(switched);
    }

    @Test
    void aTwinThatTakesItsNeighboursIndexIsKnownByItsKey() {
        office.publish("south-1", LINES + ON_IDS.replace("INDEX $own", "INDEX $own_south"));
        assertThat(office.adoptRuns(LINES + ON_IDS, "south-1", "--skip")
                        .expect(2)
                        .err())
                .contains(office.key("south-*"));
        office.adoptRuns(LINES + ON_IDS, "south-*", "--skip").expect(0);
        deliver(10, 13);
        office.publish("north-1", LINES + ON_IDS);
        deliver(0, 3);
        assertThat(office.refusal("south-2", LINES + ON_IDS)).contains("--run " + office.key("south-1"));
    }

    @Test
    void aPipelineWithNeitherNumbersNorAnIndexIsUnguarded() {
        office.publish("first", LINES);
        boolean refused = office.submit("second", LINES).path("refused").asBoolean(false);
        ExpectedToFail.because(
                "a report that is run again looks the same",
                () -> assertThat(refused).isTrue());
    }

    @Test
    void aPatternCoversNoRunBeforeTheFirstNight() {
        office.publish("fees-1", LINES);
        office.adoptRuns(LINES + ON_IDS, "fees-*", "--skip").expect(0);
        office.publish("fees-2", LINES);
        String error = office.submit("first", LINES + ON_IDS).path("error").asString("");
        ExpectedToFail.because(
                "it may be the pattern of the pipeline's own old nights",
                () -> assertThat(error).doesNotContain(office.key("fees-2")));
        office.adoptRuns(LINES + ON_IDS, "fees-*", "--skip").expect(0);
        office.publish("first", LINES + ON_IDS);
    }

    private static String invoices(String kind) {
        return """
                CREATE TABLE $own_%s AS SELECT *, getvariable('day') AS day FROM 'in.parquet';
                CREATE TABLE $own_invoices AS SELECT next_number('$own', row_number() OVER (ORDER BY id)) AS no FROM 'in.parquet';
                """.formatted(kind);
    }

    private static String indexed(String kind) {
        return invoices(kind) + ON_THE_DAY.replace("_days", "_days_of_" + kind).replace("('day')", "('day')::DATE");
    }

    private static Object[] on(String day) {
        return new Object[] {"variables", Map.of("day", day), "again", true};
    }

    private void deliver(int first, int end) {
        office.write("in.parquet", "FROM range(%d, %d) t(id)".formatted(first, end));
    }
}
