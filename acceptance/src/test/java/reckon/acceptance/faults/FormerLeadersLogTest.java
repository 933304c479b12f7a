package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.known.ExpectedToFail;

/** Two copies of one coordinator's folder stand for a leader that is cut off as it commits, and for its successor. */
@Execution(ExecutionMode.CONCURRENT)
class FormerLeadersLogTest {
    private static final String ENDLESS =
            "CREATE TABLE t AS SELECT next_number('OTHER', 1) AS no, max(hash(range)) FROM range(1000000000000000);";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aRunThatTheLostMajorityCancelledIsNotPublished() throws IOException {
        try (Outpost cluster = Outpost.on(folder, warehouse())) {
            commitAndCancel(cluster, true);
            assertThatThrownBy(() -> cluster.client().post("/v1/coordinators/catch-up", Map.of()))
                    .hasMessageContainingAll("'night'", "empty folders");

            cluster.coordinator.kill();
            Files.move(disk(), folder.resolve("given-up"));
            cluster.coordinator.start();
            assertThat(cluster.client().get("/v1/node")).isPresent();
            cluster.call("coordinator", "recover").expect(0);
            assertThat(cluster.status().path("series").path("INV").asLong()).isEqualTo(2);
            assertThat(cluster.bill("next", "INV")).isEqualTo(3);
            assertThat(warehouse().resolve("night")).doesNotExist();
        }
    }

    @Test
    void norIsOneThatItCancelledWhileTheWarehouseTookNoWrites() throws IOException {
        try (Outpost cluster = Outpost.on(folder, warehouse())) {
            commitAndCancel(cluster, false);
            cluster.client().post("/v1/coordinators/catch-up", Map.of());
            String state = cluster.awaitEnd("night").path("state").asString();
            ExpectedToFail.because(
                    "nothing is left that knows of the cancellation",
                    () -> assertThat(state).isNotEqualTo("published"));
        }
    }

    /** Leaves the former leader running. */
    private void commitAndCancel(Outpost cluster, boolean takesWrites) throws IOException {
        cluster.bill("monday", "INV");
        cluster.submit("endless", ENDLESS, Map.of());
        String night = cluster.submit("night", "INV").path("run_id").asString();
        String id = cluster.status().path("warehouse").path("id").asString();
        cluster.coordinator.kill();
        FileUtils.copyDirectory(disk().toFile(), folder.resolve("successor").toFile());

        cluster.coordinator.start();
        // This waits until the leader has read the logbook.
        cluster.submit("night", "INV");
        Path entry = block("log-" + id + "-0000000003.json");
        String endless = cluster.client()
                .post("/v1/runs/endless/cancel", Map.of())
                .path("run_id")
                .asString();
        cluster.awaitRun("night", "state", "committed");
        cluster.coordinator.kill();
        Files.delete(entry);
        // A real successor would know of that cancellation.
        Files.deleteIfExists(warehouse().resolve(".reckon/failed-" + endless));

        Files.move(disk(), folder.resolve("former"));
        Files.move(folder.resolve("successor"), disk());
        cluster.coordinator.start();
        cluster.submit("night", "INV");
        Path blocked = block(takesWrites ? "unused" : "failed-" + night);
        assertThat(cluster.client()
                        .post("/v1/runs/night/cancel", Map.of())
                        .path("state")
                        .asString())
                .isEqualTo("failed");
        cluster.coordinator.kill();
        Files.delete(blocked);

        Files.move(disk(), folder.resolve("lost"));
        Files.move(folder.resolve("former"), disk());
        cluster.coordinator.start();
    }

    /** A link to nothing keeps a record out of the warehouse. */
    private Path block(String record) throws IOException {
        return Files.createSymbolicLink(warehouse().resolve(".reckon/" + record), folder.resolve("nothing"));
    }

    private Path warehouse() {
        return folder.resolve("warehouse");
    }

    private Path disk() {
        return folder.resolve("nodes/c1");
    }
}
