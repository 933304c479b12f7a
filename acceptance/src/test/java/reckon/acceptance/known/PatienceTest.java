package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.RunningCluster;

/** Sound runs that are not waited for. */
class PatienceTest {
    @TempDir
    Path folder;

    private RunningCluster cluster(int workers) {
        return new RunningCluster(folder, "--workers", workers, "--slots", 1, "--worker-memory", "1g");
    }

    @Test
    void aSubmissionWithoutADeadlineWaitsForAWarehouseThatIsNotMounted() throws IOException {
        try (RunningCluster cluster = cluster(1)) {
            cluster.run("first", "CREATE TABLE t AS SELECT 1 AS id").expect(0);
            Files.move(cluster.warehouse(), folder.resolve("away"));
            String error = cluster.run("night", "CREATE TABLE t AS SELECT 2 AS id")
                    .json()
                    .path("error")
                    .asString();
            assertThat(error).contains("warehouse");
            ExpectedToFail.because(
                    "it is refused within 25 s", () -> assertThat(error).contains("gave up"));
        }
    }
}
