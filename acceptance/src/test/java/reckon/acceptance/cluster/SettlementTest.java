package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.acceptance.faults.LiveFiles;
import reckon.plan.Installation;
import reckon.warehouse.Records;
import tools.jackson.databind.JsonNode;

/** The example from generated input to published invoices, on real processes. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("SettlementTest")
class SettlementTest {
    private static final Path SETTLEMENT = Installation.home().resolve("examples/settlement/settlement.sql");
    private static final String DAY = "day=2027-01-04";

    @TempDir
    Path folder;

    @Test
    void nightsEqualTheReferenceAndContinueAcrossARestart() throws Exception {
        try (RunningCluster cluster =
                new RunningCluster(folder, "--workers", 3, "--slots", 1, "--worker-memory", "600m")) {
            Reckon.call("generate", cluster.input(), "--events", "3e5", "--seed", 5)
                    .expect(0);
            var naive = CompletableFuture.supplyAsync(
                    () -> settle(cluster, "naive", "--plan", "naive"), Thread::startVirtualThread);
            Set<Set<Path>> seen = new HashSet<>();
            while (!naive.isDone()) {
                seen.add(files(cluster.warehouse()));
                Thread.sleep(1);
            }
            assertThat(naive.get().path("rounds").asInt()).isEqualTo(15);
            assertThat(seen).containsExactlyInAnyOrder(Set.of(), files(cluster.warehouse()));

            cluster.close();
            cluster.start();
            JsonNode batched = settle(cluster, "batched", "--replaces", "naive", "--without", "skip-determined-rounds");
            assertThat(batched.path("rounds").asInt()).isBetween(2, 4);
            JsonNode planned = settle(cluster, "planned", "--replaces", "batched");
            assertThat(planned.path("rounds").asInt()).isEqualTo(1);
            assertThat(planned.path("input_rows")).isEqualTo(naive.get().path("input_rows"));
            assertThat(planned.path("series").path("JRN").path("first").asLong())
                    .isEqualTo(batched.path("series").path("JRN").path("last").asLong() + 1);
        }
    }

    @Test
    void theBenchmarkChecksEveryRunAndEndsWithItsFigures() {
        String printed = Reckon.call(
                        "bench",
                        "--events",
                        "1e5",
                        "--workers",
                        2,
                        "--slots",
                        1,
                        "--worker-memory",
                        "600m",
                        "--faults",
                        "destroy-worker@0.3")
                .expect(0)
                .out();
        assertThat(printed)
                .contains("destroy-worker@0.3 struck 1", "equal: 7 tables\n".repeat(3))
                .containsPattern("\n[0-9.]+ seconds, [0-9.]+ CPU seconds\n$");
    }

    @Test
    void withoutAMajorityNothingIsPublished() throws IOException {
        try (RunningCluster cluster =
                new RunningCluster(folder, "--workers", 1, "--slots", 1, "--worker-memory", "600m")) {
            String sql = "CREATE TABLE t AS SELECT next_number('S', row_number() OVER ()) AS no FROM range(2);";
            Files.createDirectories(cluster.input());
            cluster.status()
                    .path("nodes")
                    .valueStream()
                    .filter(node -> node.path("role").asString().equals("coordinator")
                            && !node.path("leader").asBoolean())
                    .forEach(
                            node -> assertThat(ProcessHandle.of(node.path("pid").asLong())
                                            .orElseThrow()
                                            .destroyForcibly())
                                    .isTrue());

            assertThat(cluster.run("night", sql).expect(3).json().path("state").asString())
                    .isEqualTo("unknown");
            assertThat(files(cluster.warehouse())).isEmpty();
            assertThat(cluster.status().path("majority").asBoolean()).isFalse();

            cluster.start();
            assertThat(RunningCluster.table(cluster.run("night", sql).expect(0).json(), "t"))
                    .containsExactly("1", "2");
        }
    }

    @Test
    void withoutAClusterSeriesContinueInTheUsersDataFolderAlsoAfterARecovery() throws IOException {
        Path pipeline = Files.writeString(
                folder.resolve("p.sql"), "CREATE TABLE t AS SELECT next_number('S', row_number() OVER ()) AS no;");
        Map<String, String> home = Map.of("XDG_DATA_HOME", folder.toString());
        for (int night = 1; night <= 3; night++) {
            if (night == 3) {
                PathUtils.deleteDirectory(folder.resolve("reckon/cluster/nodes/coordinator-1"));
                PathUtils.deleteDirectory(folder.resolve("reckon/cluster/nodes/coordinator-2"));
                Reckon.call(home, "coordinator", "recover").expect(0);
            }
            JsonNode run = Reckon.call(home, "run", pipeline, "--input", folder, "--key", night, "--again", "--json")
                    .expect(0)
                    .json();
            assertThat(RunningCluster.table(run, "t")).containsExactly(Integer.toString(night));
        }
        assertThat(ProcessHandle.allProcesses())
                .noneMatch(process -> process.info().commandLine().orElse("").contains(folder.toString()));
    }

    private JsonNode settle(RunningCluster cluster, String key, Object... options) {
        List<Object> reference = new ArrayList<>(List.of(
                "reference", SETTLEMENT, "--input", cluster.input(), "--set", DAY, "--out", folder.resolve(key)));
        cluster.status()
                .path("series")
                .forEachEntry((name, last) -> reference.addAll(List.of("--last", name + "=" + last)));
        Reckon.call(reference.toArray()).expect(0);
        JsonNode run = cluster.call(RunningCluster.join(
                        List.of("run", SETTLEMENT, "--input", cluster.input(), "--set", DAY, "--key", key), options))
                .expect(0)
                .json();
        assertThat(Reckon.call(
                                "compare",
                                folder.resolve(key),
                                run.path("output").asString())
                        .expect(0)
                        .out())
                .contains("equal: 7 tables");
        return run;
    }

    private static Set<Path> files(Path warehouse) {
        return LiveFiles.under(warehouse)
                .filter(file -> !file.startsWith(warehouse.resolve(Records.FOLDER)))
                .collect(Collectors.toSet());
    }
}
