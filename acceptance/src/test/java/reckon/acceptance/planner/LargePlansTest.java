package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import reckon.plan.ReckonException;

@Timeout(900)
class LargePlansTest {
    private static final String ROWS = "SELECT i AS id, i % 97 AS v FROM range(200) rows(i)";

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("t", 2, ROWS);
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    private static String repeat(int times, String step, String between) {
        return IntStream.range(0, times).mapToObj(n -> step.formatted(n, n + 1)).collect(Collectors.joining(between));
    }

    private static String cubes(int count) {
        return repeat(
                count,
                "CREATE TABLE o%1$d AS SELECT count(*) AS n FROM 't/*.parquet' WHERE id <> %1$d GROUP BY CUBE ("
                        + repeat(10, "v + %2$d", ",") + ")",
                ";");
    }

    private static String union(int branches) {
        return "CREATE VIEW u AS " + repeat(branches, "SELECT id, v + %d AS v FROM 't/*.parquet'", " UNION ALL ") + ";";
    }

    /** Each branch gets the filter. */
    private static String longTextOver(int branches) {
        return union(branches) + "CREATE TABLE o AS FROM u WHERE contains('" + "x".repeat(500_000) + "', id::VARCHAR)";
    }

    /** Each branch gets two operators for each join. */
    private static String joinsOver(int branches) {
        return "CREATE VIEW t AS FROM 't/*.parquet'; CREATE VIEW s0 AS "
                + repeat(branches, "SELECT range AS id, range + %d AS v FROM range(100000000)", " UNION ALL ")
                + repeat(
                        200, "; CREATE VIEW s%2$d AS SELECT id, s.v + t.v AS v FROM s%1$d s LEFT JOIN t USING (id)", "")
                + "; CREATE TABLE o AS FROM s200";
    }

    private static void assertPlanned(String sql) {
        assertThat(engine.plan(sql, InProcess.OPTIONS).plan().stages()).isNotEmpty();
    }

    private static void assertRefused(String sql, String measure) {
        assertThatThrownBy(() -> engine.plan(sql, InProcess.OPTIONS))
                .hasFieldOrPropertyWithValue("kind", ReckonException.Kind.USAGE)
                .hasMessageContainingAll("too large to plan", measure);
    }

    @Test
    void nineLargeCubesArePlannedAndSixteenAreNot() {
        assertPlanned(cubes(9));
        assertRefused(cubes(16), "50,000 operators");
    }

    @Test
    void copiesOfOperatorsCount() {
        assertPlanned(joinsOver(235));
        assertRefused(joinsOver(1000), "100,000 operators");
    }

    @Test
    void copiesOfAFormulaCount() {
        assertPlanned(longTextOver(390));
        assertRefused(longTextOver(800), "4,000,000 columns and terms");
    }

    @Test
    void aPipelineThatFillsTheHeapIsRefusedAndTheNextOneRuns(@TempDir Path folder) throws IOException {
        String sql = "CREATE TABLE o AS FROM ("
                + repeat(1000, "SELECT max(id) AS id, max(v + %d) AS v FROM 't/*.parquet'", " UNION ALL ")
                + ") WHERE v < greatest(" + repeat(8000, "id * %d", ",") + ")";
        assertRefusedBySmallCoordinators(folder, sql, 1);
    }

    /** Each grouping set has the text, so a pipeline is bound in 195 MiB, which its long comment allows. */
    @Test
    void soAreSeveralThatFillItAsTheyArriveFromBinding(@TempDir Path folder) throws IOException {
        String sql = "CREATE TABLE o AS SELECT max(id || '" + "x".repeat(200_000) + "€') AS m FROM 't/*.parquet'"
                + " GROUP BY CUBE (" + repeat(10, "v + %2$d", ",") + ") -- " + "x".repeat(790_000);
        assertRefusedBySmallCoordinators(folder, sql, 3);
    }

    private static void assertRefusedBySmallCoordinators(Path folder, String sql, int atOnce) throws IOException {
        var smallHeap = Map.of("RECKON_JAVA_OPTIONS", "-Xmx400m -Dreckon.electionTimeoutMillis=2000");
        try (RunningCluster cluster =
                new RunningCluster(folder, "--workers", 1, "--slots", 1, "--worker-memory", "600m")) {
            Reckon.call("cluster", "stop", "--dir", cluster.dir()).expect(0);
            Reckon.call(smallHeap, "cluster", "start", "--dir", cluster.dir()).expect(0);
            cluster.writeInput("t/a.parquet", ROWS);
            var runs = IntStream.range(0, atOnce)
                    .mapToObj(n -> CompletableFuture.supplyAsync(
                            () -> cluster.run("large-" + n, sql), Thread::startVirtualThread))
                    .toList();
            for (var run : runs) {
                assertThat(run.join().expect(2).json().path("error").asString()).contains("too large to plan", "heap");
            }
            assertThat(RunningCluster.table(
                            cluster.run("next", "CREATE TABLE t AS SELECT 3")
                                    .expect(0)
                                    .json(),
                            "t"))
                    .containsExactly("3");
        }
    }

    @Test
    void theReferenceRefusesWhatSwellsAsItIsBound(@TempDir Path folder) throws IOException {
        Path sql = Files.writeString(
                folder.resolve("p.sql"), "CREATE TABLE t AS FROM range(3) LIMIT len(range(100000000))");
        assertThat(Reckon.call("reference", sql, "--input", engine.input(), "--out", folder.resolve("out"))
                        .expect(2)
                        .err())
                .containsPattern("takes (over|more than) (307\\d MiB|30 s)");
    }
}
