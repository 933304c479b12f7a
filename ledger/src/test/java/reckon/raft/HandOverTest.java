package reckon.raft;

import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.ledger.Command;

class HandOverTest {
    /** The library's own hook for tests, which a follower passes with every request of its leader. */
    private static final String APPENDING = "RaftServerImpl.appendEntries";

    @TempDir
    Path root;

    @Test
    void aFollowerThatAnswersButCannotWriteIsPassedOver() throws Exception {
        CompletableFuture<Boolean> diskReturns = new CompletableFuture<>();
        try (TestCluster cluster = new TestCluster(root, 3).found()) {
            String first = cluster.leaderId();
            String stuck = cluster.ids()[(List.of(cluster.ids()).indexOf(first) + 1) % 3];
            CodeInjectionForTesting.put(
                    APPENDING,
                    (id, _, arguments) -> stuck.equals(id.toString()) && hasEntries(arguments) && diskReturns.join());
            try {
                cluster.commit(new Command.StartSeries("INV", 1));
                cluster.await("another leader", () -> {
                    var _ = cluster.running.get(first).handOver();
                    return !cluster.leaderId().equals(first);
                });
            } finally {
                CodeInjectionForTesting.remove(APPENDING);
                diskReturns.complete(true);
            }
            cluster.assertSeriesEverywhere(Map.of("INV", 1L));
        }
    }

    @Test
    void aLeaderWhoseOwnDiskHangsGivesWay() throws Exception {
        CompletableFuture<Boolean> diskReturns = new CompletableFuture<>();
        try (TestCluster cluster = new TestCluster(root, 3).found()) {
            String first = cluster.leaderId();
            // The library has no hook for this. Its writer calls this field after each sync, and so never makes
            // another.
            RaftNode node = cluster.running.get(first).node();
            var log = ((RaftServer.Division) fieldOf(node, "division").get(node)).getRaftLog();
            Object writer = fieldOf(log, "fileLogWorker").get(log);
            Field afterSync = fieldOf(writer, "submitUpdateCommitEvent");
            Runnable usual = (Runnable) afterSync.get(writer);
            afterSync.set(writer, (Runnable) () -> {
                usual.run();
                diskReturns.join();
            });
            try {
                for (int i = 0; i < 2; i++) {
                    cluster.running
                            .get(first)
                            .submit(new Command.NoOp(), Duration.ofSeconds(1))
                            .join();
                }
                cluster.await("another leader", () -> !cluster.leaderId().equals(first));
                cluster.commit(new Command.StartSeries("INV", 1));
                cluster.await(
                        "its disk to be named",
                        () -> cluster.running.get(first).standing().detail().contains("disk"));
            } finally {
                diskReturns.complete(true);
            }
            cluster.awaitVoting();
            cluster.assertSeriesEverywhere(Map.of("INV", 1L));
        }
    }

    private static Field fieldOf(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static boolean hasEntries(Object[] arguments) {
        return Stream.of(arguments)
                .anyMatch(one -> one instanceof AppendEntriesRequestProto request && request.getEntriesCount() > 0);
    }
}
