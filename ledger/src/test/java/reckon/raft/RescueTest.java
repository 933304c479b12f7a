package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Token;
import reckon.plan.TokenRole;
import reckon.plan.WarehouseMark;

/** What {@link RescueSimulationTest} shows of the rules, on the library itself. */
class RescueTest {
    private static final Map<String, Long> BOTH = Map.of("early", 1L, "late", 2L);

    @TempDir
    Path root;

    private TestCluster cluster;
    private String leader;
    private String first;
    private String second;

    @BeforeEach
    void found() throws Exception {
        cluster = new TestCluster(root, 3);
        cluster.grace = Duration.ofSeconds(2);
        cluster.found();
        cluster.commit(new Command.Bind(new WarehouseMark("warehouse", 1, 1), new TreeMap<>()));
        cluster.commit(new Command.Grant(new Token("nightly", TokenRole.SUBMITTER, "secret", 1, false, "")));
        confirm(new Command.StartSeries("early", 1));
        cluster.assertSeriesEverywhere(Map.of("early", 1L));
        cluster.await("a watermark", () -> !cluster.witness.names.isEmpty());
        leader = cluster.leaderId();
        List<String> followers = cluster.followerIds();
        first = followers.get(0);
        second = followers.get(1);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void majorityGoesOnWithItsTokensAndItsOpenRun() {
        cluster.commit(new Command.Admit("night", "digest", false, 1, 0, new byte[0]));
        cluster.stop(leader);
        confirm(new Command.StartSeries("late", 2));
        cluster.stop(first);
        cluster.start(first);
        cluster.awaitVoting();

        cluster.assertSeriesEverywhere(BOTH);
        assertThat(cluster.leader().read(LedgerView::tokens)).noneMatch(Token::revoked);
        int execution = cluster.leader()
                .read(view -> view.execution(view.undecided().getFirst().id())
                        .orElseThrow()
                        .number());
        assertThat(execution).isGreaterThanOrEqualTo(1_000_000);

        cluster.start(leader);
        cluster.awaitVoting();
        cluster.stop(second);
        cluster.assertSeriesEverywhere(BOTH);
    }

    @Test
    void oldDiskBesideALaggingOneDoesNotGoOnWithoutWhatWasConfirmed() throws Exception {
        commitOnLeaderAndFirstAlone();
        confirm(new Command.NoOp());
        forgetIt();
        cluster.await(
                "the doubt",
                () -> cluster.running.values().stream()
                        .anyMatch(member -> member.standing().detail().contains("their logs lack entries")));
        assertThat(cluster.terms).isEmpty();

        cluster.start(leader);
        cluster.awaitVoting();
        cluster.assertSeriesEverywhere(BOTH);
    }

    @Test
    void formerLeaderGivesUpWhatWasNeverConfirmed() throws Exception {
        cluster.witness.isAway = true;
        commitOnLeaderAndFirstAlone();
        assertThat(cluster.leader().secure(TestCluster.TIMEOUT).join()).isInstanceOf(Outcome.Unknown.class);
        forgetIt();
        cluster.witness.isAway = false;
        cluster.awaitVoting();
        cluster.commit(new Command.StartSeries("other", 3));

        cluster.start(leader);
        cluster.awaitVoting();
        cluster.assertSeriesEverywhere(Map.of("early", 1L, "other", 3L));
    }

    @Test
    void onlyAReplacementNeedsTheWarehouseWhileAllMembersKeepUp() {
        cluster.witness.isAway = true;
        confirm(new Command.StartSeries("late", 2));

        Member fresh = TestCluster.newMember("c3");
        cluster.members.removeIf(member -> member.id().equals(first));
        cluster.members.add(fresh);
        cluster.start("c3");
        assertThatThrownBy(
                        () -> cluster.askLeader(it -> it.replace(first, fresh)).join())
                .hasMessageContaining("the store is away");
        cluster.witness.isAway = false;
        cluster.await(
                "the replacement",
                () -> cluster.leader()
                        .replace(first, fresh)
                        .handle((_, failure) -> failure == null)
                        .join());
        assertThat(cluster.witness.names).anyMatch(name -> name.endsWith("-replacing"));
    }

    private void confirm(Command command) {
        cluster.commit(command);
        cluster.await(
                "it to be safe",
                () -> cluster.leader().secure(TestCluster.TIMEOUT).join() instanceof Outcome.Applied);
    }

    private void commitOnLeaderAndFirstAlone() throws Exception {
        cluster.stop(first);
        cluster.backUp(first);
        cluster.start(first);
        cluster.awaitVoting();
        cluster.stop(second);
        cluster.commit(new Command.StartSeries("late", 2));
    }

    private void forgetIt() throws Exception {
        cluster.stop(leader, first);
        cluster.rollBack(first);
        cluster.start(first, second);
    }
}
