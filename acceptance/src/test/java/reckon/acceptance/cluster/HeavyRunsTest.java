package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.client.Client;
import reckon.local.LocalCluster;
import reckon.local.NodeProcess;
import tools.jackson.databind.JsonNode;

/** No run may take a node from the others. */
@Timeout(1800)
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("HeavyRunsTest")
@Order(0)
class HeavyRunsTest {
    private static final String SMALL = "CREATE TABLE t AS SELECT count(*) AS n FROM range(5)";

    @TempDir
    Path folder;

    private RunningCluster oneSlot(String memory) {
        return new RunningCluster(folder, "--workers", 1, "--slots", 1, "--worker-memory", memory);
    }

    @Test
    void aCancelledTaskThatDuckDbCannotInterruptGivesUpItsSlot() throws IOException, InterruptedException {
        try (RunningCluster cluster = oneSlot("2g")) {
            LocalCluster local = new LocalCluster(cluster.dir());
            NodeProcess worker = local.workers().getFirst();
            // Each row of a chunk goes through the whole partition.
            String endless = """
                    CREATE TABLE t AS SELECT count(DISTINCT md5(i::VARCHAR))
                    OVER (ORDER BY i ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW) AS n
                    FROM range(1000000) t(i)""";
            // A small run would pass in the lane, and not need the slot.
            String large = """
                    CREATE TABLE t AS SELECT max(n) AS n
                    FROM (SELECT row_number() OVER (ORDER BY hash(i), i) AS n FROM 'many.parquet')""";
            Path many = Files.createDirectories(cluster.input()).resolve("many.parquet");
            RunningCluster.rows("COPY (FROM range(10000000) t(i)) TO '" + many + "'");
            cluster.run("first", SMALL).expect(0);
            local.client(Duration.ofMinutes(1))
                    .post(
                            "/v1/runs",
                            Map.of(
                                    "key",
                                    "endless",
                                    "sql",
                                    endless,
                                    "input",
                                    cluster.input().toString()));
            Duration begun = cpuOf(worker).plusSeconds(25);
            while (cpuOf(worker).compareTo(begun) < 0) {
                Thread.sleep(100);
            }
            cluster.call("cancel", "endless").expect(0);

            assertThat(RunningCluster.table(
                            cluster.run("next", large, "--deadline", "4m")
                                    .expect(0)
                                    .json(),
                            "t"))
                    .containsExactly("10000000");
            assertThat(Files.readString(worker.log())).contains("the worker starts again");
            assertThat(worker.process()).isPresent();
        }
    }

    private static Duration cpuOf(NodeProcess node) {
        return node.process().orElseThrow().info().totalCpuDuration().orElseThrow();
    }

    @Test
    void aLedgerTakesSeriesUpToItsLimitAndThenOnlyDrawsFromThose() {
        try (RunningCluster cluster = oneSlot("1g")) {
            String tooMany = "A ledger holds at most 100,000 series";
            assertThat(number(cluster, "millions", "C", 0, 3_000_000).expect(1).err())
                    .contains(tooMany);
            assertThat(number(cluster, "long", "ä".repeat(100), 0, 1).expect(1).err())
                    .contains("at most 200 bytes");
            assertThat(number(cluster, "full", "C", 0, 100_000)
                            .expect(0)
                            .json()
                            .path("series")
                            .size())
                    .isEqualTo(100_000);
            assertThat(number(cluster, "more", "C", 100_000, 100_001).expect(1).err())
                    .contains(tooMany);
            assertThat(RunningCluster.table(
                            number(cluster, "known", "C", 7, 8).expect(0).json(), "bills"))
                    .containsExactly("2");
        }
    }

    private static Reckon.Result number(RunningCluster cluster, String key, String prefix, int first, int end) {
        String sql = """
                CREATE TABLE bills AS SELECT next_number('%s' || customer, row_number() OVER (PARTITION BY customer ORDER BY customer)) AS n
                FROM range(%d, %d) t(customer)""";
        Reckon.Result result;
        do {
            // On an overloaded machine the outcome can be unknown, and the manual then asks for a repeat.
            result = cluster.run(key, sql.formatted(prefix, first, end), "--again");
        } while (result.exitCode() == 3);
        return result;
    }

    @Test
    void plansOfWaitingRunsMayExceedTheWorkersHeap() throws IOException {
        // A new leader could give the slot to the waiting runs.
        var withoutLanes =
                Map.of("RECKON_JAVA_OPTIONS", "-Dreckon.smallSeconds=-1 -Dreckon.electionTimeoutMillis=2000");
        try (RunningCluster cluster = RunningCluster.withEnvironment(
                withoutLanes, folder, "--workers", 1, "--slots", 1, "--worker-memory", "350m")) {
            Client client = new LocalCluster(cluster.dir()).client(Duration.ofMinutes(2));
            BiConsumer<String, String> submit = (key, sql) -> client.post(
                    "/v1/runs",
                    Map.of("key", key, "sql", sql, "input", cluster.input().toString()));
            submit.accept("endless", "CREATE TABLE t AS SELECT max(md5(i::VARCHAR)) FROM range(1000000000000) t(i)");
            byte[] noise = new byte[450_000];
            new Random(1).nextBytes(noise);
            String text = HexFormat.of().formatHex(noise);
            int runs = 120;
            for (int run = 0; run < runs; run++) {
                submit.accept(
                        "n" + run,
                        "CREATE TABLE t AS SELECT substr('%s', i + %d, 9) AS s FROM range(1, 2) t(i)"
                                .formatted(text, run));
            }
            assertThat(cluster.status().path("runs").valueStream())
                    .as("all wait behind the endless one")
                    .hasSize(runs + 1)
                    .noneMatch(Client::hasEnded);
            cluster.call("cancel", "endless").expect(0);
            long giveUp = System.nanoTime() + Duration.ofMinutes(5).toNanos();
            for (int run = 0; run < runs; run++) {
                JsonNode status;
                do {
                    status = client.get("/v1/runs/n" + run + "?wait=0.5").orElseThrow();
                } while (!Client.hasEnded(status) && System.nanoTime() - giveUp < 0);
                assertThat(status.path("state").asString())
                        .as(status.toString())
                        .isEqualTo("published");
                assertThat(RunningCluster.table(status, "t")).containsExactly(text.substring(run, run + 9));
            }
        }
    }

    @Test
    void aRowWithAListIsFoundInASubqueryInLinearTime() throws IOException {
        try (RunningCluster cluster = oneSlot("1g")) {
            String side = "SELECT CASE WHEN i %% 5 > 0 THEN i * %1$d END AS a, [i * %1$d] AS b FROM range(%2$d) t(i)";
            cluster.writeInput("a.parquet", side.formatted(1, 2_000_000));
            cluster.writeInput("b.parquet", side.formatted(3, 200_000));
            String sql = """
                    CREATE TABLE t AS SELECT m, count(*) AS n
                    FROM (SELECT (a, %1$s) IN (SELECT a, %1$s FROM 'b.parquet') AS m FROM 'a.parquet') GROUP BY m""";
            JsonNode flat = cluster.run("flat", sql.formatted("b[1]")).expect(0).json();
            ProcessHandle worker = ProcessHandle.of(new LocalCluster(cluster.dir())
                            .workers()
                            .getFirst()
                            .lastPid()
                            .orElseThrow())
                    .orElseThrow();
            Duration before = worker.info().totalCpuDuration().orElseThrow();

            JsonNode nested = cluster.run("nested", sql.formatted("b"), "--deadline", "4m")
                    .expect(0)
                    .json();

            assertThat(worker.info().totalCpuDuration().orElseThrow().minus(before))
                    .isLessThan(Duration.ofSeconds(45));
            assertThat(RunningCluster.table(nested, "t"))
                    .containsExactlyInAnyOrderElementsOf(RunningCluster.table(flat, "t"));
        }
    }
}
