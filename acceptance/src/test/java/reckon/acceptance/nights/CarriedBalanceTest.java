package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.known.ExpectedToFail;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import tools.jackson.databind.JsonNode;

/** No night builds on a table that was computed from a replaced night. Each night moves 100.00 unless it is corrected. */
@ExtendWith(Office.Opener.class)
class CarriedBalanceTest {
    private static final String MOVES = """
            CREATE TABLE $own_moves AS
            SELECT getvariable('n')::INT AS night, getvariable('amount')::DECIMAL(12, 2) AS amount;
            """;
    private static final String NIGHT = MOVES + """
            CREATE VIEW history AS
            FROM read_parquet('published/$own-night-*/$own_balance/*.parquet', columns = {night: 'INTEGER', balance: 'DECIMAL(18,2)'})
            WHERE night < getvariable('n')::INT;
            CREATE TABLE $own_balance AS
            SELECT night, (amount + coalesce((SELECT arg_max(balance, night) FROM history), 0))::DECIMAL(18, 2) AS balance
            FROM $own_moves;
            """;
    private static final String ROLL_UP =
            "CREATE TABLE $own_sum AS SELECT sum(amount) AS total FROM 'published/$own-night-*/$own_moves/*.parquet'";

    private Office office;

    CarriedBalanceTest(Office office) {
        this.office = office;
    }

    @Test
    void fiveNightsAreRepairedFromTheSecondByTheRefusalsAdvice() throws IOException {
        nights(5);
        assertThat(office.run("night-2-b", NIGHT, "--set", "n=2", "--set", "amount=10", "--replaces", key("night-2"))
                        .expect(0)
                        .out())
                .contains(String.join(", ", key("night-3"), key("night-4"), key("night-5")));
        assertThat(office.call(List.of("status")).out()).contains(office.own("stale table $own_balance"));
        assertThat(office.call(List.of("show", key("night-4"))).out()).contains("Stale tables");

        List<String> advised = Pattern.compile("--replaces '(.*)'")
                .matcher(office.refusal("night-6", NIGHT, "variables", variables(6, 100)))
                .results()
                .map(found -> found.group(1))
                .toList();
        assertThat(advised).containsExactly(key("night-3"), key("night-4"), key("night-5"));
        for (String stale : advised) {
            int n = Integer.parseInt(stale.substring(stale.length() - 1));
            office.publish("night-" + n + "-b", NIGHT, "variables", variables(n, 100), "replaces", stale);
        }

        assertThat(balanceAfter(6)).containsExactly("6,510.00");
    }

    @Test
    void aFilterSparesAReaderUnlessTheCorrectionMayPassIt() {
        nights(3);
        String report = "CREATE TABLE $own_sum AS SELECT sum(amount) AS total"
                + " FROM 'published/$own-night-*/$own_moves/*.parquet' WHERE night = ";
        office.publish("of-1", report + 1);
        office.publish("of-2", report + 2);
        office.publish("of-9", report + 9);

        assertThat(madeStale(correct("night-2-b", "night-2", 2))).containsExactly(key("night-3"), key("of-2"));
        String early = "CREATE TABLE $own_sum AS FROM 'published/$own-night-*/$own_balance/*.parquet' WHERE night <= 2";
        assertThat(office.refusal("early", early)).contains(key("night-3"));
        office.publish("night-3-b", NIGHT, "variables", variables(3, 100), "replaces", key("night-3"));
        office.publish("early", early);
        assertThat(madeStale(correct("night-2-c", "night-2-b", 9))).contains(key("of-9"));
    }

    @Test
    void aLateNightOutdatesTheNightsAfterItAndSoDoesItsCorrection() {
        List.of(1, 3).forEach(this::balanceAfter);
        assertThat(madeStale(office.publish("night-2", NIGHT, "variables", variables(2, 100))))
                .containsExactly(key("night-3"));
        office.publish("night-3-b", NIGHT, "variables", variables(3, 100), "replaces", key("night-3"));

        assertThat(madeStale(correct("night-2-b", "night-2", 2))).containsExactly(key("night-3-b"));
        office.publish("night-3-c", NIGHT, "variables", variables(3, 100), "replaces", key("night-3-b"));
        assertThat(balanceAfter(4)).containsExactly("4,310.00");
    }

    @Test
    void aCorrectionThatMovesANightBeforeAnotherOutdatesThatOne() {
        List.of(1, 3).forEach(this::balanceAfter);
        office.publish("night-2", NIGHT, "variables", variables(9, 10));

        assertThat(madeStale(correct("night-2-b", "night-2", 2))).containsExactly(key("night-3"));
        office.publish("night-3-b", NIGHT, "variables", variables(3, 100), "replaces", key("night-3"));
        assertThat(balanceAfter(4)).containsExactly("4,310.00");
    }

    @Test
    void aLateNightOutdatesARollUp() {
        List.of(1, 3).forEach(this::balanceAfter);
        office.publish("sum", ROLL_UP);

        List<String> stale = madeStale(office.publish("night-2", NIGHT, "variables", variables(2, 100)));
        assertThat(stale).containsExactly(key("night-3"), key("sum"));
    }

    @Test
    void aLateNightOutdatesALaterOneWhoseFilterGivesNoOrder() {
        String night = NIGHT.replace("WHERE night <", "WHERE abs(night) <");
        List.of(1, 3).forEach(n -> office.publish("night-" + n, night, "variables", variables(n, 100)));
        office.publish("sum", ROLL_UP);

        List<String> stale = madeStale(office.publish("night-2", night, "variables", variables(2, 100)));
        assertThat(stale).isSubsetOf(key("night-3"), key("sum"));
        ExpectedToFail.because(
                "these keys have no days either", () -> assertThat(stale).contains(key("sum")));
        ExpectedToFail.because(
                "only a comparison of a column with a constant gives the nights an order",
                () -> assertThat(stale).contains(key("night-3")));
    }

    @Test
    void aRollUpThatOpenedNoNightGoesStaleWhenACorrectionPassesItsFilter() {
        nights(2);
        office.publish("rebate", """
                CREATE VIEW moves AS FROM 'published/$own-night-*/$own_moves/*.parquet';
                CREATE TABLE $own_rebate AS SELECT sum(amount) AS total FROM moves WHERE amount >= 1000;
                CREATE CHECK negative AS FROM moves WHERE amount < 0;""");

        assertThat(madeStale(correct("night-2-b", "night-2", 2))).isEmpty();
        assertThat(madeStale(office.publish(
                        "night-2-c", NIGHT, "variables", variables(2, 1500), "replaces", key("night-2-b"))))
                .containsExactly(key("rebate"));
    }

    @Test
    void anExactKeyReadsAReplacedRunOnlyIfThatIsAskedFor() throws IOException {
        nights(1);
        correct("night-1-b", "night-1", 1);
        String copy = "CREATE TABLE $own_copy AS FROM 'published/$own-night-1/$own_balance/*.parquet'";

        assertThat(office.refusal("copy", copy)).contains(key("night-1-b"), "--read-replaced");
        office.run("copy", copy, "--read-replaced").expect(0);
        assertThat(table(office.status(key("copy")).orElseThrow(), office.own("$own_copy")))
                .containsExactly("1,100.00");
    }

    @Test
    void noRepairPassesOverARetiredNight() {
        nights(3);
        List.of("night-1", "night-2").forEach(office::retire);
        assertThat(office.refusal("night-3-b", NIGHT, "variables", variables(3, 10), "replaces", key("night-3")))
                .contains(key("night-2"), "retired");

        correct("night-1-b", "night-1", 1);
        assertThat(office.refusal("night-4", NIGHT, "variables", variables(4, 100)))
                .containsSubsequence(key("night-2"), key("night-3"));
        for (int n : List.of(2, 3)) {
            office.publish("night-" + n + "-b", NIGHT, "variables", variables(n, 100), "replaces", key("night-" + n));
        }
        assertThat(balanceAfter(4)).containsExactly("4,310.00");
    }

    @Test
    void aCorrectedRollUpGoesStaleWithANightThatCameAfterTheFirst() {
        nights(1);
        office.publish("sum", ROLL_UP);
        balanceAfter(2);
        office.publish("sum-b", ROLL_UP, "replaces", key("sum"));

        assertThat(madeStale(correct("night-2-b", "night-2", 2))).containsExactly(key("sum-b"));
    }

    @Test
    void soDoesOneThatALaterRunHadRead() {
        nights(1);
        office.publish("sum", ROLL_UP);
        office.publish("year", "CREATE TABLE $own_year AS FROM 'published/$own-sum*/$own_sum/*.parquet'");
        balanceAfter(2);
        office.publish("sum-b", ROLL_UP, "replaces", key("sum"));

        assertThat(madeStale(correct("night-2-b", "night-2", 2))).containsExactly(key("sum-b"));
        String year = "CREATE TABLE $own_year AS FROM 'published/$own-sum*/$own_sum/*.parquet'";
        assertThat(office.refusal("year-b", year, "replaces", key("year"))).contains(key("sum-b"));
        office.publish("sum-c", ROLL_UP, "replaces", key("sum-b"));
        assertThat(table(office.publish("year-c", year, "replaces", key("year")), office.own("$own_year")))
                .containsExactly("110.00");
    }

    @Test
    void aCheckReadsTooAndAnUnusedViewDoesNot() {
        nights(3);
        correct("night-2-b", "night-2", 2);
        String view = "CREATE VIEW balances AS FROM 'published/$own-night-*/$own_balance/*.parquet';"
                + "CREATE TABLE $own_one AS SELECT 1 AS one;";

        office.publish("unused", view);
        assertThat(office.refusal("checked", view + "FROM balances WHERE balance < 0 OR balance IS NULL"))
                .contains(key("night-3"));
    }

    @Test
    void whatIsStaleAndWhatIsAllowedOutlivesTheLedger(@TempDir Path folder) throws IOException {
        Layout.Size size = new Layout.Size(1, 2, "600m");
        LocalCluster cluster = LocalCluster.start(folder.resolve("cluster"), size, List.of());
        try {
            office = new Office(cluster, folder);
            nights(3);
            office.publish("sum", "CREATE TABLE $own_sum AS FROM 'published/$own-night-3/$own_balance/*.parquet'");
            correct("night-2-b", "night-2", 2);
            office.run("night-4", NIGHT, "--set", "n=4", "--set", "amount=100", "--allow-stale")
                    .expect(0);

            cluster.stop();
            FileUtils.deleteDirectory(cluster.folder().resolve("nodes").toFile());
            cluster.startMissing(List.of());
            office.call(List.of("coordinator", "recover")).expect(0);
            LocalCluster.start(cluster.folder(), size, List.of());

            assertThat(balanceAfter(5)).containsExactly("5,500.00");
            assertThat(office.refusal("copy", "CREATE TABLE $own_copy AS FROM 'published/$own-sum/$own_sum/*.parquet'"))
                    .contains("--replaces '" + key("sum") + "'");
        } finally {
            cluster.stop();
        }
    }

    private void nights(int count) {
        for (int n = 1; n <= count; n++) {
            assertThat(balanceAfter(n)).containsExactly(n + "," + n + "00.00");
        }
    }

    private List<String> balanceAfter(int n) {
        return table(office.publish("night-" + n, NIGHT, "variables", variables(n, 100)), office.own("$own_balance"));
    }

    private JsonNode correct(String name, String replaced, int n) {
        return office.publish(name, NIGHT, "variables", variables(n, 10), "replaces", key(replaced));
    }

    private static List<String> madeStale(JsonNode correction) {
        return correction
                .path("made_stale")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
    }

    private static Map<String, String> variables(int n, int amount) {
        return Map.of("n", Integer.toString(n), "amount", Integer.toString(amount));
    }

    private String key(String name) {
        return office.key(name);
    }
}
