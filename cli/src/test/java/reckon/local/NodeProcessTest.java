package reckon.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
    @Test
    void aNodeThatIsBetweenTwoProgramsHasNotEnded(@TempDir Path cluster) throws IOException {
        NodeProcess node = new NodeProcess(cluster, "worker-1", "worker");
        String again = "exec sh -c \"$0\" \"$0\" \"$@\"";
        Process process =
                new ProcessBuilder("sh", "-c", again, again, node.folder().toString(), "--id").start();
        try {
            Files.writeString(
                    Files.createDirectory(cluster.resolve("pids")).resolve(node.id()), Long.toString(process.pid()));
            for (int look = 0; look < 2_000; look++) {
                assertThat(node.process()).isPresent();
            }
        } finally {
            process.destroyForcibly().onExit().join();
        }
        assertThat(node.process()).isEmpty();
    }
}
