package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import reckon.client.ClusterView;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import reckon.local.NodeProcess;

/** The cluster that commands use when none is named. */
class OwnClusterTest {
    @Test
    @Timeout(600)
    void aRunDoesWithoutAPausedWorker(@TempDir Path data) throws IOException, InterruptedException {
        Path pipeline = Files.writeString(data.resolve("night.sql"), "CREATE TABLE t AS SELECT 1 AS id");
        Path input = Files.createDirectory(data.resolve("input"));
        LocalCluster own = LocalCluster.start(data.resolve("reckon/cluster"), new Layout.Size(2, 1, "600m"), List.of());
        try {
            NodeProcess paused = own.workers().getFirst();
            Reckon.call(new ProcessBuilder(
                            "bash", "-c", "kill -STOP " + paused.lastPid().orElseThrow()))
                    .expect(0);
            while (!isLost(paused, ClusterView.of(own.client(Duration.ofMinutes(1))))) {
                Thread.sleep(100);
            }
            Map<String, String> home = Map.of("XDG_DATA_HOME", data.toString());
            assertThat(Reckon.call(home, "run", pipeline, "--input", input, "--key", "night", "--json")
                            .expect(0)
                            .json()
                            .path("state")
                            .asString())
                    .isEqualTo("published");
        } finally {
            own.stop();
        }
    }

    private static boolean isLost(NodeProcess worker, ClusterView view) {
        return view.majority()
                && view.node(worker.id()).filter(ClusterView.Node::alive).isEmpty();
    }
}
