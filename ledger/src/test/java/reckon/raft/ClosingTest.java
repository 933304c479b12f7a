package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.ledger.Command;
import reckon.ledger.Replica;

class ClosingTest {
    /** The folder's name also has what the library's settings would take for a list and a variable. */
    @Test
    void serverClosesAlthoughApplyingFailsMeanwhile(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root.resolve("Harrowgate, Ltd ${user.name}"), 1).found()) {
            for (int i = 0; i < 5; i++) {
                cluster.commit(new Command.StartSeries("S" + i, i));
            }
            cluster.backUp("c0");
            cluster.stop("c0");
            cluster.rollBack("c0");
            assertThat(cluster.folder("c0").resolve("log")).isNotEmptyDirectory();

            CompletableFuture<Thread> applying = new CompletableFuture<>();
            CompletableFuture<Void> logFailed = new CompletableFuture<>();
            LedgerConfig config = cluster.config("c0");
            MutualTls tls = new MutualTls(config.tls());
            LedgerMachine.Observer failing = new LedgerMachine.Observer() {
                @Override
                public void applied(long index, Replica.Applied applied) {
                    applying.complete(Thread.currentThread());
                    logFailed.join();
                }

                @Override
                public void roleChanged() {}
            };
            RaftNode node = new RaftNode(
                    config,
                    new Absentees("c0"),
                    null,
                    tls,
                    failing,
                    new PeerLinks(tls.forClient()).service(_ -> new CompletableFuture<>()));
            cluster.await("an entry to be applied", applying::isDone);
            FutureTask<Void> closed = new FutureTask<>(() -> {
                node.close();
                return null;
            });
            Thread.ofPlatform().daemon().start(closed);
            cluster.await("the close to wait for it", ClosingTest::isWaitingForTheApplier);
            logFailed.completeExceptionally(new IllegalStateException("the log is closed"));

            assertThat(closed).succeedsWithin(TestCluster.TIMEOUT);
            assertThat(applying.join().join(Duration.ofSeconds(10))).isTrue();
        }
    }

    private static boolean isWaitingForTheApplier() {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(frame -> frame.getMethodName().equals("stopAndJoin"));
    }
}
