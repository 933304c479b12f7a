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

@Execution(ExecutionMode.CONCURRENT)
class StuckLogTest {
    /** Standard error is a pipe that is full, and that nobody reads. */
    private static final String FULL_PIPE = """
            mkfifo "$0"; exec 3<>"$0"
            dd if=/dev/zero of="$0" bs=4096 oflag=nonblock 2>/dev/null || true
            exec "$@" 2>&3""";

    @Test
    void aCoordinatorWhoseLogHangsGoesOn(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
        List<String> wrapper =
                List.of("sh", "-ec", FULL_PIPE, folder.resolve("pipe").toString());
        try (Outpost cluster = new Outpost(folder, folder.resolve("warehouse"), wrapper, Map.of())) {
            cluster.startWorker("w0", List.of(), Map.of());
            assertThat(cluster.bill("monday", "INV")).isEqualTo(1);
        }
    }
}
