package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.faults.Wait;
import reckon.local.LocalCluster;
import tools.jackson.databind.JsonNode;

/** Queries within the limits for which a small worker has too little memory, though a larger form of them spills. */
@Timeout(900)
class UnspilledTest {
    @TempDir
    Path folder;

    private RunningCluster cluster(int slots, String memory) {
        return new RunningCluster(folder, "--workers", 1, "--slots", slots, "--worker-memory", memory);
    }

    @Test
    void theTopValuesOfManyGroupsSpill() throws IOException {
        try (RunningCluster cluster = cluster(1, "600m")) {
            cluster.writeInput("orders.parquet", "SELECT i AS id, i % 100000 AS customer FROM range(400000) t(i)");
            String sql = "CREATE TABLE t AS SELECT customer, %s AS latest FROM 'orders.parquet' GROUP BY customer";
            JsonNode sliced = cluster.run("sliced", sql.formatted("list(id ORDER BY id DESC)[1:1000]"))
                    .expect(0)
                    .json();

            JsonNode top = cluster.run("top", sql.formatted("max(id, 1000)")).json();

            assertSameRows("DuckDB reserves room for all 1,000 values in every group", top, sliced);
        }
    }

    @Test
    void theTopRowsWithLongTextsSpill() throws IOException {
        try (RunningCluster cluster = cluster(1, "600m")) {
            Files.createDirectories(cluster.input());
            for (int part = 0; part < 2; part++) {
                RunningCluster.rows("""
                        COPY (SELECT i AS id, hash(i, 5) %% 1000000 AS cents, repeat(md5(i::VARCHAR), (10 + hash(i, 7) %% 30)::INT) AS story
                        FROM range(%1$d * 150000, (%1$d + 1) * 150000) t(i)) TO '%2$s/%1$d.parquet' (ROW_GROUP_SIZE 20000)""".formatted(part, cluster.input()));
            }
            String sql = "CREATE TABLE t AS FROM '*.parquet' %s";
            JsonNode numbered = cluster.run(
                            "numbered", sql.formatted("QUALIFY row_number() OVER (ORDER BY cents DESC, id) <= 20000"))
                    .expect(0)
                    .json();

            JsonNode top = cluster.run("top", sql.formatted("ORDER BY cents DESC, id LIMIT 20000"))
                    .json();

            assertSameRows("DuckDB's top-N cannot spill", top, numbered);
        }
    }

    private static void assertSameRows(String bug, JsonNode run, JsonNode control) {
        String error = run.path("error").asString("");
        assertThat(error).matches("(?is)|.*out of memory.*");
        ExpectedToFail.because(bug, () -> {
            assertThat(error).isEmpty();
            assertThat(RunningCluster.table(run, "t")).isEqualTo(RunningCluster.table(control, "t"));
        });
    }

    /**
     * Which thread meets the full heap is a matter of chance. If it is a task's the run fails, and otherwise the worker falls
     * silent. So this asserts what both have in common. Each branch gets the text, which makes a large plan that is quick to make.
     */
    @Test
    void aPlanThatIsAdmittedFitsItsWorkersHeap() throws IOException {
        String sql = IntStream.range(0, 200)
                .mapToObj(branch -> "SELECT id, id + " + branch + " AS v FROM 'orders.parquet'")
                .collect(Collectors.joining(
                        " UNION ALL ",
                        "CREATE TABLE t AS FROM (",
                        ") WHERE contains('" + "x".repeat(500_000) + "', id::VARCHAR)"));
        try (RunningCluster cluster = cluster(1, "290m")) {
            cluster.writeInput("orders.parquet", "SELECT range AS id FROM range(100)");
            Path log = new LocalCluster(cluster.dir()).workers().getFirst().log();
            BooleanSupplier isOutOfHeap =
                    () -> Uncheck.get(() -> Files.readString(log)).contains("java.lang.OutOfMemoryError");

            var run = CompletableFuture.supplyAsync(() -> cluster.run("large", sql), Thread::startVirtualThread);
            Wait.until("the run or the worker's heap has ended", () -> run.isDone() || isOutOfHeap.getAsBoolean());
            cluster.call("cancel", "large");
            run.join();

            ExpectedToFail.because(
                    "nothing compares a plan's size with a worker's heap",
                    () -> assertThat(isOutOfHeap.getAsBoolean()).isFalse());
        }
    }
}
