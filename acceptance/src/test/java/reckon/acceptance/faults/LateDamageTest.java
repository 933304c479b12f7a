package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The pages of a table with a list have no checksums, so a scan compares its whole files. */
@Execution(ExecutionMode.CONCURRENT)
class LateDamageTest {
    private static final String NUMBERED = "CREATE TABLE t AS SELECT next_number('%s', 1) AS no, %s;";

    @Test
    void idleWorkersFindDamageUnaskedButWaitForARunningNight(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws IOException {
        Path warehouse = folder.resolve("warehouse");
        try (Outpost cluster = Outpost.on(folder, warehouse)) {
            cluster.submit("first", "CREATE TABLE t AS SELECT range AS id FROM range(1000);", Map.of());
            cluster.submit(
                    "endless", NUMBERED.formatted("A", "max(hash(range)) FROM range(1000000000000000)"), Map.of());
            cluster.awaitRun("first", "state", "published");
            flip(warehouse.resolve("first/t/part-00000.parquet"));
            Wait.millis(3_000);
            assertThat(cluster.client()
                            .get("/v1/runs/first")
                            .orElseThrow()
                            .path("state")
                            .asString())
                    .isEqualTo("published");

            cluster.client().post("/v1/runs/endless/cancel", Map.of());
            cluster.awaitRun("first", "state", "missing");
            assertThatThrownBy(() -> cluster.client().get("/v1/runs/first/output"))
                    .hasMessageContaining("has changed since it was published");
        }
    }

    @Test
    void aClusterThatIsNeverIdleFindsItToo(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
        Path warehouse = folder.resolve("warehouse");
        var options = Map.of("RECKON_JAVA_OPTIONS", "-Dreckon.checkPatience=PT2S -Dreckon.checkInterval=PT1S");
        try (Outpost cluster = new Outpost(folder, warehouse, List.of(), options)) {
            cluster.startWorker("w0", List.of(), Map.of());
            cluster.submit("first", "CREATE TABLE t AS SELECT range AS id FROM range(1000);", Map.of());
            cluster.submit(
                    "endless", NUMBERED.formatted("A", "max(hash(range)) FROM range(1000000000000000)"), Map.of());
            cluster.awaitRun("first", "state", "published");
            flip(warehouse.resolve("first/t/part-00000.parquet"));
            cluster.awaitRun("first", "state", "missing");
            cluster.awaitRun("endless", "state", "running");
        }
    }

    private static void flip(Path file) throws IOException {
        FileTime written = Files.getLastModifiedTime(file);
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.setLastModifiedTime(Files.write(file, bytes), written);
    }

    @Test
    void damageBetweenAReadersAdmissionAndItsScanIsNoticed(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws IOException {
        Path warehouse = folder.resolve("warehouse");
        try (Outpost cluster = Outpost.on(folder, warehouse)) {
            cluster.submit("first", "CREATE TABLE lists AS SELECT [hash(range)] AS id FROM range(100000);", Map.of());
            cluster.awaitRun("first", "state", "published");
            cluster.submit(
                    "endless", NUMBERED.formatted("A", "max(hash(range)) FROM range(1000000000000000)"), Map.of());
            cluster.submit(
                    "reader",
                    NUMBERED.formatted("A", "bit_xor(hash(id)) FROM 'published/first/lists/*.parquet'"),
                    Map.of());

            flip(warehouse.resolve("first/lists/part-00000.parquet"));
            cluster.client().post("/v1/runs/endless/cancel", Map.of());

            var ended = cluster.awaitEnd("reader");
            assertThat(ended.path("state").asString()).isEqualTo("failed");
            assertThat(ended.toString()).contains("first/lists/part-00000.parquet", "Restore it");
        }
    }
}
