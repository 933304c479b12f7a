package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.client.Endpoint;

/** The next poll of a cancelled submission and a new submission are the same bytes. */
@Execution(ExecutionMode.CONCURRENT)
class PollWithoutTicketTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void theNextPollOfACancelledSubmissionDoesNotPublishIt() throws IOException {
        try (Outpost cluster = new Outpost(folder, folder.resolve("warehouse"), List.of(), Map.of())) {
            Map<String, String> night = Map.of(
                    "key", "night", "sql", "CREATE TABLE t AS SELECT 1 AS id", "input", cluster.input.toString());
            cluster.status();
            Endpoint leader = cluster.client().endpoints().getFirst();
            // Without a worker it is not planned.
            assertThat(leader.call("/v1/runs?wait=0", night, Wait.LIMIT).status())
                    .isEqualTo(202);
            cluster.awaitRun("night", "state", "queued");
            assertThat(cluster.client()
                            .post("/v1/runs/night/cancel", Map.of())
                            .path("error")
                            .asString())
                    .isEqualTo("Cancelled");
            cluster.coordinator.kill();
            cluster.coordinator.start();
            cluster.awaitRun("night", "error", "Cancelled");
            cluster.startWorker("w0", List.of(), Map.of());
            cluster.awaitWorker("w0", worker -> worker.path("alive").asBoolean());

            for (String poll : List.of("/v1/runs?wait=600", "/v1/runs", "/v1/runs?wait=600")) {
                assertThat(leader.call(poll, night, Wait.LIMIT)
                                .body()
                                .path("error")
                                .asString())
                        .contains("Cancelled", "?ticket=");
            }
            assertThat(cluster.awaitEnd("night").path("error").asString()).isEqualTo("Cancelled");

            leader.call("/v1/runs?ticket=new", night, Wait.LIMIT);
            assertThat(cluster.awaitEnd("night").path("state").asString()).isEqualTo("published");
        }
    }
}
