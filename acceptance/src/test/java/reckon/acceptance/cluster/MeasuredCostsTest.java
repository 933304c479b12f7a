package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.faults.Wait;
import reckon.local.NodeProcess;
import tools.jackson.databind.JsonNode;

/** What {@code explain} says of a real cluster's speeds and losses. */
@Execution(ExecutionMode.CONCURRENT)
class MeasuredCostsTest {
    private static final String SHUFFLE = "CREATE TABLE once AS SELECT DISTINCT a, b FROM 'rows/*.parquet';";
    private static final String ENDLESS = "CREATE TABLE t AS SELECT max(hash(range)) AS h FROM range(1000000000000000)";

    @TempDir
    Path folder;

    private RunningCluster cluster;

    @Test
    void aClusterLearnsItsSpeedsAndLossesAndKeepsThemAcrossARestart() throws IOException {
        try (var running =
                new RunningCluster(folder, "--workers", 4, "--slots", 1, "--worker-memory", "600m", "--zones", 2)) {
            cluster = running;
            for (int file = 0; file < 4; file++) {
                cluster.writeInput(
                        "rows/" + file + ".parquet",
                        "SELECT hash(range, %d) AS a, hash(range) AS b FROM range(600000)".formatted(file));
            }
            assertThat(costs().values()).allMatch(cost -> !isMeasured(cost));

            JsonNode run = cluster.run("calm", SHUFFLE).expect(0).json();
            assertThat(run.path("rounds").asInt()).isEqualTo(1);
            Wait.until(
                    "speeds are measured",
                    () -> Stream.of("links", "disks", "syncs", "store")
                            .map(costs()::get)
                            .allMatch(MeasuredCostsTest::isMeasured));

            var endless = CompletableFuture.supplyAsync(() -> cluster.run("struck", ENDLESS));
            Wait.until(
                    "it runs",
                    () -> cluster.status()
                            .path("runs")
                            .valueStream()
                            .anyMatch(listed -> listed.path("state").asString().equals("running")));
            end(ProcessHandle::destroy, 2);
            end(ProcessHandle::destroyForcibly, 1, 3);
            Wait.until("the drain ends", () -> worker(2).process().isEmpty());
            cluster.call("cancel", "struck").expect(0);
            endless.join();
            end(ProcessHandle::destroyForcibly, 4);
            long idleKillNanos = System.nanoTime();
            cluster.start();
            Wait.until(
                    "every loss would be logged",
                    () -> System.nanoTime() - idleKillNanos
                            > Duration.ofSeconds(12).toNanos());

            Map<String, JsonNode> before = costs();
            assertThat(before.get("failures").path("evidence").asString()).startsWith("1 loss in");
            assertThat(before.get("a failure takes").path("evidence").asString())
                    .as("the zone, and neither the drained worker nor the idle one")
                    .isEqualTo("1 of 1 took several machines, 1 of them within one zone");

            cluster.close();
            cluster.start();
            assertThat(costs()).isEqualTo(before);
            assertThat(costs("--failure-rate", 7).get("failures").path("value").asDouble())
                    .isEqualTo(7);
        }
    }

    private void end(Consumer<ProcessHandle> signal, int... workers) {
        for (int number : workers) {
            signal.accept(worker(number).process().orElseThrow());
        }
    }

    private NodeProcess worker(int number) {
        return new NodeProcess(cluster.dir(), "worker-" + number, "worker");
    }

    private Map<String, JsonNode> costs(Object... options) {
        return cluster.call(RunningCluster.join(
                        List.of("explain", cluster.pipeline(SHUFFLE), "--input", cluster.input()), options))
                .expect(0)
                .json()
                .path("costs")
                .valueStream()
                .collect(Collectors.toMap(cost -> cost.path("name").asString(), cost -> cost));
    }

    private static boolean isMeasured(JsonNode cost) {
        return cost.path("origin").asString().equals("measured");
    }
}
