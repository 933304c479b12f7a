package reckon.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;

/** Members come back with current, old and empty disks. No acknowledged entry may be lost without the operator. */
class RestartTest {
    private static final Map<String, Long> BOTH = Map.of("early", 1L, "late", 2L);

    @TempDir
    Path root;

    private TestCluster cluster;
    private String leader;
    private String first;
    private String second;

    @BeforeEach
    void found() throws Exception {
        cluster = new TestCluster(root, 3).found();
        cluster.commit(new Command.StartSeries("early", 1));
        cluster.assertSeriesEverywhere(Map.of("early", 1L));
        leader = cluster.leaderId();
        List<String> followers =
                Stream.of(cluster.ids()).filter(id -> !id.equals(leader)).toList();
        first = followers.get(0);
        second = followers.get(1);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void wipedMemberCatchesUpAndThenCountsForAMajority() throws Exception {
        cluster.stop(first);
        cluster.wipe(first);
        cluster.start(first);
        cluster.awaitVoting();
        assertThat(cluster.running.get(first).read(LedgerView::series)).isEqualTo(Map.of("early", 1L));

        cluster.stop(second);
        cluster.commit(new Command.StartSeries("late", 2));
        cluster.assertSeriesEverywhere(BOTH);
    }

    @Test
    void memberWhoseDiskFailsStopsAndThenPassesTheGateAgain() throws Exception {
        // It says so only until it starts again, which a slow commit could outlast.
        var stopped =
                CompletableFuture.runAsync(() -> awaitDetail(first, "server stopped"), Thread::startVirtualThread);
        Files.move(cluster.folder(first), root.resolve("failed"));
        cluster.commit(new Command.StartSeries("late", 2));
        stopped.join();
        cluster.awaitVoting();
        cluster.stop(second);
        cluster.assertSeriesEverywhere(BOTH);
    }

    @Test
    void oldDiskDoesNotElectALaggingMember() throws Exception {
        commitOnLeaderAndFirstAlone();
        cluster.stop(leader, first);
        cluster.rollBack(first);

        // These two are a majority, and neither has the acknowledged entry.
        cluster.start(first, second);
        awaitDetail(first, leader + " at ", RestartRule.RECOVERY);
        Thread.sleep(Duration.ofMillis(1500));
        assertThat(cluster.terms).isEmpty();

        cluster.start(leader);
        cluster.awaitVoting();
        cluster.assertSeriesEverywhere(BOTH);
    }

    @Test
    void twoRestartTogetherOneOfThemWiped() throws Exception {
        cluster.commit(new Command.StartSeries("late", 2));
        cluster.stop(leader, first);
        cluster.wipe(first);
        cluster.start(first, leader);
        cluster.awaitVoting();
        cluster.assertSeriesEverywhere(BOTH);
    }

    @Test
    void twoEmptyDisksWaitForTheOperator() throws Exception {
        cluster.stop(first, second);
        cluster.wipe(first);
        cluster.wipe(second);
        cluster.start(first, second);
        awaitDetail(first, "are empty", RestartRule.RECOVERY);

        cluster.running.get(first).recover().join();
        cluster.awaitVoting();
        cluster.assertSeriesEverywhere(Map.of("early", 1L));
    }

    @Test
    void memberThatMissedARecoveryGivesUpItsLog() throws Exception {
        String ledgerId = cluster.leader().read(LedgerView::ledgerId);
        commitOnLeaderAndFirstAlone();
        cluster.stop(leader, first);
        cluster.rollBack(first);
        cluster.start(first);
        assertThatThrownBy(() -> cluster.running.get(first).recover().join())
                .hasMessageContaining("needs 2 running coordinators");

        cluster.start(second);
        awaitDetail(second, "without " + leader + " at ");
        cluster.running.get(second).recover().join();
        cluster.awaitVoting();
        cluster.commit(new Command.StartSeries("other", 3));
        assertThat(cluster.leader().read(LedgerView::ledgerId)).isNotEqualTo(ledgerId);

        cluster.start(leader);
        cluster.awaitVoting();
        cluster.assertSeriesEverywhere(Map.of("early", 1L, "other", 3L));
        try (Stream<Path> kept = Files.list(cluster.folder(leader))) {
            assertThat(kept).anyMatch(path -> path.getFileName().toString().startsWith("superseded-"));
        }
    }

    /** With a third member whose folder is empty, neither ledger has a majority. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void memberThatMissedARecoveryNeverJoinsWithItsOwnLedger(boolean recoveredFromALog) throws Exception {
        cluster.stop(leader, first, second);
        cluster.wipe(first);
        if (!recoveredFromALog) {
            cluster.wipe(second);
        }
        cluster.start(first, second);
        cluster.running.get(second).recover().join();
        cluster.awaitVoting();
        cluster.commit(new Command.StartSeries("late", 2));
        Map<String, Long> recovered = cluster.leader().read(LedgerView::series);
        cluster.assertSeriesEverywhere(recovered);

        cluster.stop(first, second);
        cluster.wipe(first);
        cluster.start(leader, first, second);
        awaitDetail(second, RestartRule.RECOVERY, recoveredFromALog ? "are empty" : "different ledgers");
        assertThat(cluster.terms).isEmpty();
        cluster.running.get(second).recover().join();
        cluster.awaitVoting();
        cluster.assertSeriesEverywhere(
                recoveredFromALog ? BOTH : cluster.leader().read(LedgerView::series));
        assertThat(cluster.running.values().stream().map(member -> member.read(LedgerView::ledgerId)))
                .containsOnly(cluster.leader().read(LedgerView::ledgerId));
    }

    @Test
    void replacementJoinsAndTheReplacedMemberStaysOut() throws Exception {
        LedgerConfig old = cluster.config(first);
        cluster.stop(first);
        Member fresh = TestCluster.newMember("c3");
        assertThatThrownBy(() -> cluster.leader()
                        .replace(first, new Member("c3", "127.0.0.1", old.self().port()))
                        .join())
                .hasMessageContaining("a new id and a new address");

        cluster.members.remove(old.self());
        cluster.members.add(fresh);
        cluster.start("c3");
        awaitDetail("c3", "reckon coordinator replace");
        assertThatThrownBy(() -> cluster.leader()
                        .replace(first, TestCluster.newMember("c3"))
                        .join())
                .hasMessageContaining("does not answer at that address");
        cluster.askLeader(it -> it.replace(first, fresh)).join();
        cluster.awaitVoting();
        assertThat(cluster.leader().members()).isEqualTo(cluster.members);

        assertThatThrownBy(() -> cluster.leader()
                        .replace("c3", TestCluster.newMember(first))
                        .join())
                .hasMessageContaining("was a member at");

        cluster.start(old);
        awaitDetail(first, "is not a member");
        cluster.stop(first, leader);
        cluster.commit(new Command.StartSeries("late", 2));
        cluster.assertSeriesEverywhere(BOTH);
    }

    @Test
    void replacementThatWaitsForItsNewcomerDoesNotUndoAnother() {
        Member slow = TestCluster.newMember("c3");
        Member quick = TestCluster.newMember("c4");
        cluster.members.removeIf(member -> !member.id().equals(leader));
        cluster.members.addAll(List.of(slow, quick));
        cluster.start("c4");
        var waiting = cluster.askLeader(it -> it.replace(first, slow));
        cluster.askLeader(it -> it.replace(second, quick)).join();
        cluster.start("c3");
        waiting.join();
        assertThat(cluster.leader().members()).isEqualTo(cluster.members);
    }

    /** A snapshot has the members of its time, which the newcomer is not among. */
    @Test
    void newcomerOutlastsASilenceAfterItsSnapshot() throws Exception {
        for (int i = 0; i < 520; i++) {
            cluster.commit(new Command.NoOp());
        }
        List<Member> former = List.copyOf(cluster.members);
        Member fresh = TestCluster.newMember("c3");
        cluster.members.removeIf(member -> member.id().equals(first));
        cluster.members.add(fresh);
        cluster.start("c3");
        RaftNode newcomer = cluster.running.get("c3").node();
        var replaced = cluster.leader().replace(first, fresh);
        while (newcomer.members().contains(fresh) && !replaced.isDone()) {
            Thread.onSpinWait();
        }
        Absentees unheard = newcomer.gate().absentees();
        unheard.add(List.of(leader, first, second));
        Thread.sleep(1500);
        assertThat(newcomer.isAlive()).isTrue();

        former.forEach(member -> unheard.saw(
                new Report(member, false, true, -1, -1, List.of(), List.of(), List.of(), List.of(), Era.FIRST)));
        // As a client does, since a busy machine can change the leader.
        cluster.await(
                "the replacement",
                () -> cluster.leader()
                        .replace(first, fresh)
                        .handle((_, failure) -> failure == null)
                        .join());
        cluster.stop(first);
        cluster.assertSeriesEverywhere(Map.of("early", 1L));
        cluster.stop(leader, second);
        cluster.await(
                "it stands for election",
                () -> cluster.running.get("c3").leaderId().isEmpty());
    }

    @Test
    void memberThatIsStartedWithAWrongAddressOfAnotherGoesByItsLog() throws Exception {
        cluster.stop(first);
        LedgerConfig right = cluster.config(first);
        List<Member> mistyped = cluster.members.stream()
                .map(member -> member.id().equals(second) ? TestCluster.newMember(second) : member)
                .toList();
        cluster.start(new LedgerConfig(first, right.directory(), mistyped, right.tls()));
        cluster.awaitVoting();
        cluster.await("it leads", () -> {
            if (!cluster.leaderId().equals(first)) {
                cluster.leader().handOver().exceptionally(_ -> null).join();
            }
            return cluster.running.get(first).leadingTerm() != 0;
        });
        cluster.stop(leader);
        cluster.commit(new Command.StartSeries("late", 2));
        cluster.assertSeriesEverywhere(BOTH);
    }

    @Test
    void recoveryGoesOnFromAReplacementThatTheOthersOptionsDoNotName() throws Exception {
        List<LedgerConfig> stale = List.of(cluster.config(leader), cluster.config(second));
        cluster.stop(first);
        Member fresh = TestCluster.newMember("c3");
        cluster.members.removeIf(member -> member.id().equals(first));
        cluster.members.add(fresh);
        cluster.start("c3");
        cluster.askLeader(it -> it.replace(first, fresh)).join();
        cluster.commit(new Command.StartSeries("late", 2));
        cluster.assertSeriesEverywhere(BOTH);

        cluster.stop(leader, second);
        cluster.wipe(leader);
        cluster.wipe(second);
        stale.forEach(cluster::start);
        cluster.running.get(second).recover().join();
        cluster.awaitVoting();
        cluster.assertSeriesEverywhere(BOTH);
        assertThat(cluster.leader().members()).isEqualTo(cluster.members);
    }

    /** Leaves a backup of the first follower from before the entry, and the second one stopped. */
    private void commitOnLeaderAndFirstAlone() throws Exception {
        cluster.stop(first);
        cluster.backUp(first);
        cluster.start(first);
        cluster.awaitVoting();
        cluster.stop(second);
        cluster.commit(new Command.StartSeries("late", 2));
    }

    private void awaitDetail(String id, String... parts) {
        cluster.await(
                id + " to say " + List.of(parts),
                () -> Stream.of(parts)
                        .allMatch(cluster.running.get(id).standing().detail()::contains));
    }
}
