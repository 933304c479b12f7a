package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.client.Client;
import reckon.client.Endpoint;
import reckon.client.NoMajorityException;
import tools.jackson.databind.JsonNode;

/** What clients are told between the loss of every coordinator's disk and the recovery. */
@Execution(ExecutionMode.CONCURRENT)
class OldLedgerTest {
    /** Its series could have any name, so every other run that numbers waits for it. */
    private static final String ENDLESS =
            "CREATE TABLE t AS SELECT next_number(max(hash(range))::VARCHAR, 1) AS no FROM range(1000000000000000);";

    private static final String SUBMISSION = "/v1/runs?ticket=1";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aLedgerThatIsBehindItsWarehouseTellsNothingOfRunsAndSeries() throws IOException {
        Path warehouse = folder.resolve("warehouse");
        Path disk = folder.resolve("nodes/c1");
        try (Outpost cluster = Outpost.on(folder, warehouse)) {
            cluster.bill("monday", "INV");
            cluster.submit("endless", ENDLESS, Map.of());
            cluster.submit("night", "INV");
            cluster.coordinator.kill();
            FileUtils.copyDirectory(disk.toFile(), folder.resolve("backup").toFile());
            cluster.coordinator.start();
            cluster.client().post("/v1/runs/endless/cancel", Map.of());
            assertThat(Outpost.firstOf(cluster.awaitEnd("night"), "INV")).isEqualTo(3);
            cluster.coordinator.kill();
            Files.move(disk, folder.resolve("lost"));
            Files.move(folder.resolve("backup"), disk);
            cluster.coordinator.start();

            JsonNode old = cluster.status();
            assertThat(old.path("runs")).isEmpty();
            assertThat(old.path("series")).isEmpty();
            assertThat(old.path("warehouse").path("problem").asString()).contains("coordinator recover");
            assertThat(old.path("error").asString()).contains("behind");
            Client hasty = cluster.client(Duration.ZERO);
            Wait.until("it answers in time", () -> refusalOf(hasty).contains("coordinator recover"));
            assertThatThrownBy(() -> hasty.post("/v1/runs/night/cancel", Map.of()))
                    .isInstanceOf(NoMajorityException.class);

            Map<String, String> report = Map.of(
                    "key", "report", "sql", "CREATE TABLE r AS SELECT 1 AS i", "input", cluster.input.toString());
            Endpoint api = hasty.endpoints().getFirst();
            assertThat(List.of(
                            statusOf(api, SUBMISSION, report),
                            statusOf(api, "/v1/runs/monday/retire", Map.of()),
                            statusOf(api, "/v1/runs/monday/output", null)))
                    .containsOnly(503);

            Files.move(warehouse, folder.resolve("away"));
            JsonNode blind = cluster.awaitStatus(
                    "the warehouse is missed",
                    status -> status.path("warehouse")
                            .path("problem")
                            .asString("")
                            .contains("not mounted"));
            cluster.coordinator.kill();
            cluster.coordinator.start();
            for (JsonNode status : List.of(blind, cluster.status())) {
                assertThat(status.path("series")).isEmpty();
                assertThat(status.path("runs")).isEmpty();
                assertThat(status.path("error").asString()).contains("has not been compared");
            }
            Files.move(folder.resolve("away"), warehouse);

            cluster.client().post("/v1/coordinators/catch-up", Map.of());
            assertThat(Outpost.firstOf(cluster.awaitEnd("night"), "INV")).isEqualTo(3);
            assertThat(cluster.status().path("series").path("INV").asLong()).isEqualTo(4);
            Wait.until("the same ticket is admitted", () -> statusOf(api, SUBMISSION, report) == 200);
        }
    }

    private static int statusOf(Endpoint api, String path, Object body) {
        try {
            return api.call(path, body, Wait.LIMIT).status();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String refusalOf(Client client) {
        try {
            throw new AssertionError("It answered " + client.get("/v1/runs/night"));
        } catch (NoMajorityException e) {
            return String.valueOf(e.getMessage());
        }
    }
}
