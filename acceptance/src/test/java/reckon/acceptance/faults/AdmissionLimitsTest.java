package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;
import reckon.sql.Sql;
import tools.jackson.databind.JsonNode;

/** Known issues in which a request is not admitted as it should be. */
@Execution(ExecutionMode.CONCURRENT)
class AdmissionLimitsTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aRepeatedNightWaitsForAWorker() throws IOException {
        try (Outpost cluster = Outpost.on(folder, folder.resolve("warehouse"))) {
            cluster.bill("monday", "INV");
            Node worker = cluster.workers().getFirst();
            worker.kill();
            cluster.awaitWorker(worker.id, seen -> !seen.path("alive").asBoolean(false));

            var repeat = CompletableFuture.supplyAsync(
                    () -> catchThrowable(() -> cluster.submit("monday", "INV")), Thread::startVirtualThread);
            // A repeat that is held gets its worker after three minutes. Today it is turned away after half of one.
            var _ = repeat.copy().completeOnTimeout(null, 3, TimeUnit.MINUTES).join();
            worker.start();
            Throwable refusal = Wait.resultOf(repeat);

            assertThat(Stream.ofNullable(refusal))
                    .allMatch(error -> error.toString().contains("cannot be compared"));
            ExpectedToFail.because(
                    "only a new run is held", () -> assertThat(refusal).isNull());
        }
    }

    @Test
    void aRunIsPlannedWithoutASampleThatTakesTooLong() throws IOException {
        try (Outpost cluster = Outpost.on(folder, folder.resolve("warehouse"))) {
            RunningCluster.rows("COPY (SELECT i % 8 AS depot, hash(i) AS cents FROM range(2000000) t(i)) TO "
                    + Sql.literal(cluster.input + "/events.parquet"));
            Node worker = cluster.debuggedWorker();
            JsonNode run;
            try (Trap trap = new Trap(List.of(worker), Trap.Place.BEFORE_A_SAMPLE)) {
                String sql = "CREATE TABLE t AS SELECT max(cents) FROM 'events.parquet' WHERE depot = 3";
                var submission = Wait.inBackground(() -> cluster.submit("night", sql, Map.of()));
                trap.await(_ -> true, submission::isDone);
                run = cluster.awaitStatus(
                                "the sample is given up",
                                status -> status.path("runs")
                                        .toString()
                                        .matches(".*(another try: No worker|published).*"))
                        .path("runs")
                        .path(0);
            }

            assertThat(cluster.awaitEnd("night").path("state").asString()).isEqualTo("published");
            ExpectedToFail.because(
                    "its admission begins again",
                    () -> assertThat(run.path("state").asString()).isEqualTo("published"));
        }
    }

    @Test
    void aClusterThatIsSetUpAfreshRepeatsNoNumberForAClientWithoutNotes() throws IOException {
        Path warehouse = folder.resolve("warehouse");
        try (Outpost lost = Outpost.on(folder.resolve("lost"), warehouse)) {
            assertThat(lost.bill("monday", "INV")).isOne();
        }
        for (String unmounted : List.of("warehouse", "warehouse.staging")) {
            FileUtils.cleanDirectory(folder.resolve(unmounted).toFile());
        }
        try (Outpost fresh = Outpost.on(folder.resolve("fresh"), warehouse)) {
            Throwable refusal = catchThrowable(
                    () -> assertThat(fresh.bill("tuesday", "INV")).isOne());

            ExpectedToFail.because(
                    "it looks like a first installation",
                    () -> assertThat(refusal).isNotNull());
        }
    }
}
