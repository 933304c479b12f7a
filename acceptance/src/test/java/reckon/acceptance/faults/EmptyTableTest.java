package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The leader writes the file of a table without rows, when all the work is done. */
@Execution(ExecutionMode.CONCURRENT)
class EmptyTableTest {
    @Test
    void theRunWaitsForAWarehouseThatCannotBeWrittenForAMoment(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws IOException {
        try (Outpost cluster = Outpost.on(folder, folder.resolve("warehouse"))) {
            Path staging = folder.resolve("warehouse.staging");
            cluster.bill("sunday", "INV");
            Files.move(staging, folder.resolve("away"));
            Files.createFile(staging);

            cluster.submit("monday", "CREATE TABLE rejects AS FROM 'sunday.csv' WHERE item = 'none';", Map.of());
            Path log = folder.resolve("logs/c1.log");
            Wait.until("the first try has failed", () -> contains(log, "Cannot create " + staging));
            Files.delete(staging);

            assertThat(cluster.awaitEnd("monday").path("state").asString()).isEqualTo("published");
        }
    }

    private static boolean contains(Path log, String text) {
        try {
            return Files.readString(log).contains(text);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }
}
