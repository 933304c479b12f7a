package reckon.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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

    /** As when the command is killed at that moment. */
    @Test
    @Timeout(60)
    void aNodeWhoseIdWasNotRecordedNeverRuns(@TempDir Path cluster) throws IOException, InterruptedException {
        NodeProcess node = new NodeProcess(cluster, "worker-1", "worker");
        Files.createDirectories(cluster.resolve("pids").resolve(node.id()));
        List<String> standIn = List.of("sh", "-c", "echo running");
        assertThatIOException().isThrownBy(() -> node.start(standIn, List.of(), ""));
        awaitEndOf(node);
        assertThat(node.log()).isEmptyFile();

        Files.delete(cluster.resolve("pids").resolve(node.id()));
        node.start(standIn, List.of(), "");
        while (Files.size(node.log()) == 0) {
            Thread.sleep(10);
        }
        assertThat(node.lastPid()).isPresent();
    }

    private static void awaitEndOf(NodeProcess node) throws InterruptedException {
        while (!Files.exists(node.log())
                || ProcessHandle.allProcesses()
                        .anyMatch(process ->
                                process.info().commandLine().orElse("").contains(node.folder() + " "))) {
            Thread.sleep(10);
        }
    }
}
