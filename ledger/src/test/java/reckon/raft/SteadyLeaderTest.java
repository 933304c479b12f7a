package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.Map;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.ledger.Command;

/** No stall can end the leader's term here, so a request that ends it is at fault, and is not repeated. */
class SteadyLeaderTest {
    /** The library's own hook for tests. */
    private static final String VOTING = "RaftServerImpl.requestVote";

    private static final long HOUR_MILLIS = 3_600_000;

    @AfterEach
    void allowElections() {
        CodeInjectionForTesting.remove(VOTING);
    }

    @Test
    void aReplacementNeedsOneRequestAndKeepsTheTerm(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(root, 3).found()) {
            Map.Entry<String, Long> steady;
            do {
                steady = cluster.leadership();
            } while (!keep(cluster, steady.getKey(), steady.getValue()));
            ReplicatedLedger leader = cluster.running.get(steady.getKey());

            String old = cluster.followerIds().getFirst();
            cluster.stop(old);
            Member fresh = TestCluster.newMember("c3");
            cluster.members.removeIf(member -> member.id().equals(old));
            cluster.members.add(fresh);
            cluster.start("c3");
            leader.replace(old, fresh).join();

            assertThat(commits(leader)).isTrue();
            assertThat(leader.leadingTerm()).isEqualTo(steady.getValue());
            assertThat(leader.members()).isEqualTo(cluster.members);
        }
    }

    /** Nobody gets a vote, and the leader bears any silence. It undoes both and returns false if the term ended first. */
    private boolean keep(TestCluster cluster, String id, long term) throws ReflectiveOperationException {
        ReplicatedLedger leader = cluster.running.get(id);
        RaftNode node = leader.node();
        setTimeout(node, HOUR_MILLIS);
        cluster.await("the longer timeout", () -> node.longestTimeoutMillis() >= HOUR_MILLIS);
        CodeInjectionForTesting.put(VOTING, (_, _, _) -> {
            throw new IllegalStateException("this test has no elections");
        });
        if (commits(leader)) {
            // One who was a candidate already either follows again or ends the term.
            long index = TestCluster.lastEntryAppliedBy(leader);
            cluster.await(
                    "all to follow",
                    () -> leader.leadingTerm() != term
                            || cluster.running.values().stream()
                                    .allMatch(member -> TestCluster.lastEntryAppliedBy(member) >= index));
            if (leader.leadingTerm() == term) {
                return true;
            }
        }
        allowElections();
        setTimeout(node, RatisSettings.CALM_LONGEST_TIMEOUT_MILLIS);
        return false;
    }

    private static boolean commits(ReplicatedLedger leader) {
        return leader.submit(new Command.NoOp(), TestCluster.TIMEOUT).join() instanceof Outcome.Applied;
    }

    private static void setTimeout(RaftNode node, long millis) throws ReflectiveOperationException {
        Field timeout = RaftNode.class.getDeclaredField("electionTimeout");
        Field calm = ElectionTimeout.class.getDeclaredField("calmMillis");
        timeout.setAccessible(true);
        calm.setAccessible(true);
        calm.setLong(timeout.get(node), millis);
    }
}
