package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("CoordinatorFaultsTest")
class CoordinatorFaultsTest extends SharedTrial {
    /** Many elections, and more than one collection of staged files. */
    private static final int WATCH_MILLIS = 6000;

    @Test
    void theLeaderIsKilledMidRun() {
        killLeaderDuring(
                Caught.atProgress(trial, Job.of("mid-run", Pipeline.SETTLEMENT).planned("naive", "auto"), 0.4));
    }

    @Test
    void theLeaderIsKilledBetweenNumberingAndPublication() {
        killLeaderDuring(Caught.afterWriting(trial, Job.of("numbered", Pipeline.BILLING)));
    }

    @Test
    void theLeaderIsCutOffWithAWorkerUntilAfterPublication() {
        assumeCuts();
        Caught run = Caught.atProgress(trial, Job.of("cut-off", Pipeline.BILLING), 0.4);
        Node leader = cluster.leader();
        faults.isolate(List.of(leader, cluster.workers.getLast()));
        var _ = run.published();
        assertThat(cluster.ask(leader, "/v1/status")).isEmpty();
        assertThat(faults.heal()).as("dropped packets").isPositive();
    }

    @Test
    void aLeaderThatCannotReachTheWorkersHandsOverEvenIfNothingRuns() {
        assumeCuts();
        faults.cutOneWay(cluster.workers, List.of(cluster.leader()));
        var _ = trial.submit(Job.of("deaf-leader", Pipeline.RECEIPTS)).published();
        assertThat(faults.heal()).as("dropped packets").isPositive();
    }

    @Test
    void aNewLeaderThatNeverReachedAWorkerHandsOver() {
        assumeCuts();
        Caught run = Caught.atProgress(trial, Job.of("deaf-successor", Pipeline.BILLING), 0.1);
        Node leader = cluster.leader();
        faults.cutOneWay(cluster.workers, cluster.followersOf(leader));
        faults.pause(List.of(leader));
        assertThat(cluster.leader()).isNotEqualTo(leader);
        faults.revive(List.of(leader));
        var _ = run.published();
        assertThat(faults.heal()).as("dropped packets").isPositive();
    }

    @Test
    void anOldLeaderWakesAfterPublication() {
        Caught run = Caught.afterWriting(trial, Job.of("late", Pipeline.BILLING));
        Node leader = cluster.leader();
        faults.pause(List.of(leader));
        JsonNode first = run.published();
        assertThat(cluster.leader()).isNotEqualTo(leader);
        faults.calm();
        JsonNode again = trial.submit(run.job()).published();
        assertThat(Event.Run.of(again)).isEqualTo(Event.Run.of(first));
    }

    @Test
    void aCommitWhoseOutcomeIsUnknownSurvivesCancelAndCollection() throws IOException {
        Caught run = Caught.atProgress(trial, Job.of("unknown", Pipeline.BILLING), 0.1);
        // A file in the place of its folder holds the run between its commit and its publication.
        Path obstacle = Files.createFile(cluster.warehouse().resolve(run.job().key()));
        Clients.Submission repeat;
        try {
            run.goOnWithout(List.of());
            Wait.until("the run is committed", () -> run.submission().state().equals("committed"));
            repeat = trial.submit(run.job());
            Wait.until(
                    "a new submission of the key is answered",
                    () -> repeat.isDone() || repeat.state().equals("committed"));
            faults.wipe(Stream.concat(Stream.of(cluster.leader()), cluster.workers.stream())
                    .toList());
            Wait.until(
                    "the cancellation is answered",
                    () -> trial.clients
                            .cancel(run.job().key())
                            .filter(answer -> answer.state().equals("committed"))
                            .isPresent());
            Wait.millis(WATCH_MILLIS);
            assertThat(run.submission().isDone()).isFalse();
        } finally {
            Files.delete(obstacle);
        }
        Wait.until(
                "the run is published without any worker",
                () -> cluster.currentLeader()
                        .flatMap(leader ->
                                cluster.ask(leader, "/v1/runs/" + run.job().key()))
                        .filter(shown -> shown.path("state").asString("").equals("published"))
                        .isPresent());
        // A client that has lost its patience submits anew, and its input can be compared only with workers.
        faults.calm();
        assertThat(repeat.published().path("run_id")).isEqualTo(run.published().path("run_id"));
    }

    @Test
    void workersAndALeaderWithoutAMajorityCommitNothing() {
        Caught run = Caught.afterWriting(trial, Job.of("minority", Pipeline.BILLING));
        faults.pause(cluster.followersOf(cluster.leader()));
        run.goOnWithout(List.of());
        Clients.Submission fresh = trial.submit(Job.of("during-outage", Pipeline.RECEIPTS));
        Wait.millis(WATCH_MILLIS);
        assertThat(cluster.warehouse().resolve(run.job().key())).doesNotExist();
        assertThat(run.submission().state()).isEqualTo("running");
        assertThat(fresh.state()).isEmpty();
        faults.calm();
        var _ = run.published();
        var _ = fresh.published();
    }

    /** Of the two that held a commit, one forgets it and the other is down. The third never had it. */
    @ParameterizedTest
    @ValueSource(strings = {"old", "empty"})
    void aForgetfulCoordinatorDoesNotHelpALaggingOneToLead(String disk) {
        Node lagging = cluster.followersOf(cluster.leader()).getFirst();
        faults.pause(List.of(lagging));
        Node forgetful = cluster.followersOf(cluster.leader()).stream()
                .filter(Node::isAwake)
                .findFirst()
                .orElseThrow();
        faults.backUp(forgetful);
        // A pause alone would leave the entries waiting in its sockets.
        if (cluster.network instanceof Namespaces) {
            faults.isolate(List.of(lagging));
        }
        var _ = trial.submit(Job.of("forgotten-" + disk, Pipeline.RECEIPTS)).published();
        faults.kill(cluster.followersOf(lagging));
        if (disk.equals("old")) {
            faults.rollBack(forgetful);
        } else {
            faults.wipe(List.of(forgetful));
        }
        faults.revive(List.of(lagging, forgetful));
        faults.heal();
        Wait.until("it names the recovery command", () -> {
            assertThat(cluster.currentLeader()).isEmpty();
            return cluster.ask(forgetful, "/v1/node")
                    .filter(self -> self.path("waiting_for").asString("").contains("coordinator recover"))
                    .isPresent();
        });
        Wait.millis(WATCH_MILLIS / 2);
        assertThat(cluster.currentLeader()).isEmpty();
        faults.calm();
        var _ = trial.submit(Job.of("after-" + disk, Pipeline.RECEIPTS)).published();
    }

    @Test
    void everythingRestartsMidRun() {
        Caught run = Caught.afterWriting(trial, Job.of("restart", Pipeline.DRAWS));
        faults.kill(cluster.nodes());
        faults.calm();
        var _ = run.published();
    }

    private void killLeaderDuring(Caught run) {
        faults.kill(List.of(cluster.leader()));
        var _ = run.published();
    }
}
