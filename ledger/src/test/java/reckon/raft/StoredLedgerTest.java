package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.ledger.LedgerView;
import reckon.ledger.Replica;

/** The stored folder must never be changed: every release, with whatever version of Ratis, has to open it. */
class StoredLedgerTest {
    private static final Path FORMAT_1 = Path.of("src/test/resources/format-1/member");

    @TempDir
    Path root;

    @Test
    void opensASnapshotAndTheLogAfterIt() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1)) {
            PathUtils.copyDirectory(FORMAT_1, cluster.folder("c0"));
            // The bare node, since a whole member would look for itself at the port that the stored log names.
            try (RaftNode node = bareNode(cluster.config("c0"))) {
                cluster.await("it to lead", () -> node.leadingTerm() != 0);
                assertThat(node.machine().read(LedgerView::series)).isEqualTo(Map.of("in snapshot", 1L, "in log", 2L));
            }
        }
    }

    @Test
    void refusesALaterFormat() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 1)) {
            Files.writeString(Files.createDirectories(cluster.folder("c0")).resolve("member.json"), "{\"format\":3}");
            assertThatThrownBy(() -> cluster.start("c0")).hasMessageContaining("has format 3");
        }
    }

    private static RaftNode bareNode(LedgerConfig config) throws Exception {
        LedgerMachine.Observer nobody = new LedgerMachine.Observer() {
            @Override
            public void applied(long index, Replica.Applied applied) {}

            @Override
            public void roleChanged() {}
        };
        return new RaftNode(
                config, new MutualTls(config.tls()), nobody, PeerLinks.service(_ -> new CompletableFuture<>()));
    }
}
