package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Edge.Mode;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import reckon.plan.StagePlan;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.PeerMessage;
import reckon.schedule.AttemptView;
import reckon.schedule.AttemptView.State;
import reckon.simulator.RandomNight.Mangling;

class RecoveryTest {
    private static final ClusterModel EIGHT = ClusterModel.of(8, 1, 1).withTasks(1, 0, 0);
    private static final int PRODUCERS = 32;
    private static final int CONSUMERS = 24;

    private static PlanBuilder exchange(Mode mode, int copies) {
        var plan = new PlanBuilder();
        plan.mode = mode;
        int scan = plan.scan(PRODUCERS, 0.5, 8, copies);
        plan.stage(CONSUMERS, 0.5, plan.hash(scan, CONSUMERS, 100_000_000));
        return plan;
    }

    private static Scenario scenario(StagePlan plan) {
        return new Scenario(EIGHT, plan, 1);
    }

    private static List<AttemptView> attempts(Scenario night, int stage, State state) {
        return night.timeline().stream()
                .filter(attempt -> attempt.stage() == stage && attempt.state() == state)
                .toList();
    }

    @ParameterizedTest
    @EnumSource
    void theModeDecidesHowManyProducersRunAgain(Mode mode) {
        Scenario night = scenario(exchange(mode, 0).build())
                .whenFinished(1, 1, (s, _) -> s.faults.kill(s.worker(2), Faults.FOR_GOOD, false))
                .run();
        assertThat(night.seconds()).isPositive();
        assertThat(attempts(night, 0, State.REDONE))
                .hasSize(
                        switch (mode) {
                            case STREAM -> PRODUCERS;
                            case KEEP -> PRODUCERS / 8;
                            case DURABLE -> 0;
                        });
    }

    @Test
    void streamedProducersThatFinishAfterALossDoNotRunAgain() {
        Scenario night = scenario(exchange(Mode.STREAM, 0).build())
                .at(0.75, s -> s.faults.kill(s.worker(2), Faults.FOR_GOOD, false))
                .run();
        assertThat(attempts(night, 0, State.REDONE)).hasSize(8);
    }

    @Test
    void durableBlocksGoAroundACutBetweenTwoMachines() {
        var plan = new PlanBuilder();
        plan.mode = Mode.DURABLE;
        plan.stage(1, 0.1, plan.broadcast(plan.stage(48, 0.1), 100_000));
        Scenario night = new Scenario(ClusterModel.of(3, 4, 1), plan.build(), 1)
                .at(0, s -> s.faults.cutOneWay(s.machine(1), s.machine(2), Faults.FOR_GOOD))
                .run();
        assertThat(night.seconds()).isPositive();
        assertThat(attempts(night, 0, State.FAILED)).isEmpty();
    }

    @Test
    void aMachineOfEightWorkersIsOneWaveSpreadOverTheOthers() {
        var plan = PlanBuilder.settlement(32, 0.2, Mode.KEEP, 0).build();
        Scenario night = new Scenario(ClusterModel.of(4, 8, 1), plan, 1)
                .whenFinished(
                        2,
                        8,
                        (s, _) -> List.copyOf(s.machine(1).workers)
                                .forEach(worker -> s.faults.kill(worker, Faults.FOR_GOOD, false)))
                .run();
        List<AttemptView> redone = attempts(night, 1, State.REDONE);
        assertThat(night.faults.fired).hasSize(8);
        assertThat(redone.stream().map(AttemptView::task)).doesNotHaveDuplicates();
        assertThat(redone.stream().map(AttemptView::worker).distinct()).hasSize(24);
        assertThat(night.redoneShare()).isLessThan(0.25);
    }

    @Test
    void aNewLeaderKeepsAllFinishedWork() {
        Scenario night = scenario(exchange(Mode.KEEP, 0).round(false, 0).build())
                .whenFinished(1, 10, (s, _) -> s.faults.kill(s.leader(), Faults.FOR_GOOD))
                .run();
        assertThat(night.faults.fired).hasSize(1);
        assertThat(night.figures().attempts()).isEqualTo(PRODUCERS + CONSUMERS);
        assertThat(night.figures().rounds()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1.25, 1.75})
    void aNewLeaderCountsTheWorkOfAWorkerThatItNeverKnew(double leaderKilledSeconds) {
        Scenario night = scenario(exchange(Mode.KEEP, 0).build())
                .at(1.25, s -> s.faults.kill(s.worker(2), Faults.FOR_GOOD, false))
                .at(leaderKilledSeconds, s -> s.faults.kill(s.leader(), Faults.FOR_GOOD))
                .run();

        // It had finished two tasks of 0.5 s. Its third was half done, which only a leader that outlived it knows.
        boolean outlived = leaderKilledSeconds > 1.25;
        assertThat(night.figures().attempts()).isEqualTo(PRODUCERS + CONSUMERS + (outlived ? 3 : 2));
        assertThat(night.figures().redoneSeconds()).isCloseTo(outlived ? 1.25 : 1, within(0.02));
    }

    /** Stage 1 is a branch that ends early, and stage 2 goes on for long. */
    private static Scenario withEarlyBranch(long branchBytes) {
        var plan = new PlanBuilder();
        int scan = plan.scan(PRODUCERS, 0.5, 8, 0);
        plan.stage(8, 0.1, plan.hash(scan, 8, branchBytes));
        plan.stage(CONSUMERS, 2, plan.hash(scan, CONSUMERS, 400_000_000));
        return scenario(plan.build());
    }

    @Test
    void aFinishedTaskThatIsLostWithTheLeaderDoesNotTakeAllItsProducersWithIt() {
        Scenario night = withEarlyBranch(4_000_000)
                .whenFinished(2, 10, (s, _) -> s.faults.isolate(List.of(s.leader().machine, s.machine(2)), 100))
                .run();
        assertThat(night.timeline())
                .filteredOn(attempt -> attempt.stage() == 1 && attempt.state() == State.FINISHED)
                .hasSize(8)
                .noneMatch(attempt -> attempt.worker().equals("m2w0"));
        assertThat(night.figures().attempts()).isLessThan(night.figures().tasks() + PRODUCERS / 2);
    }

    @Test
    void aLargeEdgeIsFreedWhileTheRunGoesOn() {
        List<Integer> released = new ArrayList<>();
        Scenario night = withEarlyBranch(40_000_000);
        night.simulation.network.tap = (_, to, packet) -> {
            if (packet.message() instanceof Message.FromLeader message
                    && message.order() instanceof Order.Release release
                    && to == night.worker(0)) {
                released.addAll(release.edges());
            }
            return List.of(packet);
        };
        night.run();
        assertThat(released).containsExactly(0);
    }

    @Test
    void aWorkerThatJoinsMidRunTakesItsShare() {
        Scenario night = scenario(exchange(Mode.KEEP, 0).build())
                .at(0.2, s -> s.simulation.addMachine())
                .run();
        assertThat(attempts(night, 0, State.FINISHED))
                .anyMatch(attempt -> attempt.worker().equals("m8w0"));
    }

    @ParameterizedTest
    @EnumSource
    void aMangledBlockIsNoticedAndSentAgain(Mangling mangling) {
        Scenario night = scenario(exchange(Mode.STREAM, 0).build());
        int[] blocks = {0};
        night.simulation.network.tap = (_, _, packet) ->
                packet.message() instanceof PeerMessage.Blocks && ++blocks[0] == 20
                        ? mangling.of(packet)
                        : List.of(packet);
        night.run();
        assertThat(blocks[0]).isGreaterThan(20);
        assertThat(night.seconds()).isPositive();
        assertThat(night.figures().attempts()).isEqualTo(PRODUCERS + CONSUMERS);
    }

    @Test
    void anAgreedChoiceOutlivesItsWorker() {
        Scenario night = scenario(exchange(Mode.STREAM, 0).round(true, 0).build())
                .whenFinished(1, CONSUMERS / 2, (s, worker) -> s.faults.destroy(worker.machine, Faults.FOR_GOOD))
                .run();
        assertThat(night.faults.fired).hasSize(1);
        assertThat(night.seconds()).isPositive();
        assertThat(night.run.restarts).isZero();
        assertThat(attempts(night, 0, State.REDONE)).isEmpty();
    }

    @Test
    void anAgreedChoiceOutlivesMachinesThatAreLostOneByOne() {
        var plan = new PlanBuilder();
        int choice = plan.scan(PRODUCERS, 0.1, 8, 0);
        plan.stage(8, 20, plan.hash(choice, 8, 10_000_000));
        Scenario night = scenario(plan.round(true, choice).build());
        for (int lost = 0; lost < 6; lost++) {
            int machine = lost;
            night.at(2 + 3 * lost, s -> s.faults.destroy(s.machine(machine), Faults.FOR_GOOD));
        }

        assertThat(night.run().seconds()).isPositive();
        assertThat(night.faults.fired).hasSize(6);
        assertThat(night.run.restarts).isZero();
    }

    @Test
    void aChoiceThatIsLostWithItsCopyRestartsTheRun() {
        Scenario night = scenario(exchange(Mode.KEEP, 0).round(true, 0).build())
                .whenFinished(
                        1,
                        1,
                        (s, _) -> IntStream.range(0, 6)
                                .forEach(machine -> s.faults.destroy(s.machine(machine), Faults.FOR_GOOD)))
                .run();
        assertThat(night.seconds()).isPositive();
        assertThat(night.run.restarts).isEqualTo(1);
    }

    @Test
    void attemptsThatDifferFailTheRunInsteadOfMixing() {
        Scenario night = scenario(exchange(Mode.KEEP, 0).build())
                .at(0, s -> s.run.tasks.makeAttemptsDiffer(0))
                .whenFinished(1, 1, (s, _) -> s.faults.kill(s.worker(2), Faults.FOR_GOOD, false))
                .run();
        assertThat(night.run.failures).singleElement().asString().contains("DATA", "gave different rows");
    }

    @ParameterizedTest
    @EnumSource(names = {"DATA", "MEMORY", "TRANSIENT"})
    void onlyErrorsThatMayPassAreRetriedAndOnlyAFewTimes(Kind kind) {
        Scenario night = scenario(exchange(Mode.KEEP, 0).build());
        int[] tries = {0};
        night.simulation.taskFailure = job ->
                job.stage() == 1 && job.task() == 5 && ++tries[0] > 0 ? new ReckonException(kind, "row 7") : null;
        assertThat(night.run().run.failures).singleElement().asString().contains(kind.name(), "row 7");
        assertThat(tries[0]).isEqualTo(kind == Kind.TRANSIENT ? 5 : kind == Kind.MEMORY ? 2 : 1);
        night.simulation.checkScratchIsCollected();
    }

    @Test
    void copiesThatLackMemoryLeaveTheTaskToItsFirstAttempt() {
        var plan = new PlanBuilder();
        plan.stage(6, 1);
        Scenario night = scenario(plan.build());
        night.faults.slowDown(night.machine(0), 30, Faults.FOR_GOOD);
        List<Integer> tried = new ArrayList<>();
        night.simulation.taskFailure = job -> {
            boolean isCopy = tried.contains(job.task());
            tried.add(job.task());
            return isCopy ? new ReckonException(Kind.MEMORY, "no room") : null;
        };

        assertThat(night.run().run.failures).isEmpty();
        assertThat(tried).as("six tasks, and two copies of the slow one").hasSize(8);
    }

    @Test
    void aSourceThatIsScannedTwiceCountsOnce() {
        var plan = new PlanBuilder();
        plan.scanAgain(plan.scan(12, 0.1, 4, 0));
        plan.scan(5, 0.1, 4, 0);
        assertThat(scenario(plan.build()).run().figures().inputRows()).isEqualTo(17);
    }

    @Test
    void oneFullDiskMovesTheWork() {
        Scenario night = scenario(exchange(Mode.KEEP, 0).build())
                .at(1, s -> s.faults.fillDisk(s.machine(2), Faults.FOR_GOOD))
                .run();
        assertThat(night.seconds()).isLessThan(6);
        assertThat(attempts(night, 1, State.FINISHED))
                .noneMatch(attempt -> attempt.worker().equals("m2w0"));
    }

    @Test
    void disksThatAreAllFullForAMomentDoNotFailTheRun() {
        Scenario night = scenario(exchange(Mode.KEEP, 0).build())
                .at(1, s -> s.simulation.machines.forEach(machine -> s.faults.fillDisk(machine, 0.6)))
                .run();
        assertThat(night.run.failures).isEmpty();
        assertThat(night.timeline()).anyMatch(attempt -> attempt.note().contains("No space left"));
        assertThat(night.seconds()).isLessThan(6);
    }

    @Test
    void whenAllDisksAreFullTheRunFailsPromptlyByName() {
        Scenario night = scenario(exchange(Mode.KEEP, 0).build())
                .at(1, s -> s.simulation.machines.forEach(machine -> s.faults.fillDisk(machine, Faults.FOR_GOOD)))
                .run();
        assertThat(night.run.failures).singleElement().asString().contains("DISK_FULL", "No space left");
        assertThat(night.simulation.events.seconds() - night.run.submittedSeconds)
                .isLessThan(3);
    }

    @Test
    void aLeaderThatCannotReachTheWorkersHandsOver() {
        Scenario night = scenario(exchange(Mode.KEEP, 0).build())
                .at(1, s -> {
                    Node leader = s.leader();
                    s.faults.cut(
                            "deaf leader",
                            (from, to) -> from == leader && to instanceof SimulatedWorker,
                            Faults.FOR_GOOD);
                })
                .run();
        assertThat(night.seconds()).isLessThan(12);
        assertThat(night.simulation.consensus.term()).isEqualTo(2);
    }

    @Test
    void anIdleLeaderHandsOverAndSoDoesOneThatNeverHadAWorker() {
        Scenario night = scenario(exchange(Mode.KEEP, 0).build());
        List<Node> deaf = new ArrayList<>(List.of(night.leader()));
        night.faults.cut(
                "deaf leaders", (from, to) -> from instanceof SimulatedWorker && deaf.contains(to), Faults.FOR_GOOD);
        night.simulation.events.runUntil(() -> night.simulation.consensus.term() == 2, 10);
        deaf.add(night.leader());
        assertThat(deaf).doesNotHaveDuplicates();
        assertThat(night.run().seconds()).isLessThan(20);
        assertThat(night.leader()).isNotIn(deaf);
    }

    @Test
    void workersThatHearNoCoordinatorDoNotRotateTheLeadershipForEver() {
        Scenario night = scenario(exchange(Mode.KEEP, 0).build())
                .at(1, s -> s.faults.cut("deaf workers", (_, to) -> to instanceof SimulatedWorker, Faults.FOR_GOOD));
        long[] termAfterHalfAMinute = {0};
        night.at(30, s -> termAfterHalfAMinute[0] = s.simulation.consensus.term())
                .runFor(3_630);
        assertThat(night.simulation.consensus.term()).isGreaterThan(2).isEqualTo(termAfterHalfAMinute[0]);
        assertThat(night.run.failures).singleElement().asString().contains("an hour of waiting for workers");
    }

    @Test
    void aLastingCutBetweenTwoWorkersIsNotPaidForAtEveryStage() {
        var plan = new PlanBuilder();
        int stage = plan.stage(8, 0.1);
        for (int hop = 0; hop < 20; hop++) {
            stage = plan.stage(8, 0.1, plan.hash(stage, 8, 4_000_000));
        }
        Scenario calm = new Scenario(ClusterModel.of(4, 1, 1), plan.build(), 1).run();
        Scenario night = new Scenario(ClusterModel.of(4, 1, 1), plan.build(), 1)
                .at(0, s -> s.faults.cutOneWay(s.machine(1), s.machine(2), Faults.FOR_GOOD))
                .run();
        assertThat(night.timeline()).anyMatch(attempt -> attempt.note().contains("lacks links"));
        assertThat(night.seconds()).isLessThan(1.5 * calm.seconds() + 5);
    }

    @Test
    void aWorkerThatMissesBroadcastsDoesNotHoldUpEveryStage() {
        var plan = new PlanBuilder();
        int stage = plan.stage(8, 0.1);
        for (int hop = 0; hop < 6; hop++) {
            stage = plan.stage(64, 0.3, plan.broadcast(stage, 20_000_000));
        }
        Scenario calm = new Scenario(ClusterModel.of(32, 1, 1), plan.build(), 1).run();
        Scenario night = new Scenario(ClusterModel.of(32, 1, 1), plan.build(), 1)
                .at(
                        0,
                        s -> s.faults.cut(
                                "deaf worker",
                                (from, to) -> from instanceof SimulatedWorker && to == s.worker(31),
                                Faults.FOR_GOOD))
                .run();
        assertThat(night.seconds()).isLessThan(calm.seconds() + 6);
    }

    @Test
    void aWorkerThatNoOtherHearsIsExcluded() {
        Scenario night = scenario(exchange(Mode.KEEP, 0).build())
                .at(
                        0,
                        s -> s.faults.cut(
                                "mute worker",
                                (from, to) -> from == s.worker(2) && to instanceof SimulatedWorker,
                                Faults.FOR_GOOD))
                .run();
        assertThat(night.seconds()).isLessThan(10);
        assertThat(attempts(night, 0, State.REDONE)).hasSize(PRODUCERS / 8);
    }

    @Test
    void aStageThatIsOnlyLargerThanItsEstimateIsNotCopied() {
        var plan = new PlanBuilder();
        plan.stage(4, 0.05);
        Scenario night = scenario(plan.build());
        night.simulation.machines.forEach(machine -> night.faults.slowDown(machine, 120, Faults.FOR_GOOD));
        assertThat(night.run().figures().attempts()).isEqualTo(4);
    }

    @Test
    void aRunWaitsBehindAnotherRunsLongTasksWithoutFailing() {
        var slow = new PlanBuilder();
        slow.stage(8, 200);
        Scenario night = scenario(exchange(Mode.KEEP, 0).build());
        night.simulation.submit(slow.build(), false);
        night.simulation.events.runUntil(() -> false, 1);
        assertThat(night.run().seconds()).isBetween(200.0, 210.0);
    }

    @Test
    void aThiefLeavesASlowHomeAloneWhenThePartitionIsLarge() {
        var plan = new PlanBuilder();
        plan.stage(16, 2, plan.hash(plan.stage(80, 0.5), 16, 16 * 40_000_000L));
        Scenario night = scenario(plan.build());
        night.faults.slowDown(night.machine(2), 4, Faults.FOR_GOOD);
        Set<Node> asked = new HashSet<>();
        night.simulation.network.tap = (_, to, packet) -> {
            if (packet.message() instanceof PeerMessage.Fetch fetch) {
                assertThat(fetch.wanted().producers().length).isLessThan(20);
                asked.add(to);
            }
            return List.of(packet);
        };
        night.run();

        assertThat(asked).hasSizeGreaterThanOrEqualTo(7);
        assertThat(attempts(night, 1, State.FINISHED))
                .noneMatch(attempt -> attempt.worker().equals("m2w0"));
    }

    /** From the home alone it would take 3 s to come, and that would not be worth it. */
    @Test
    void aHomeThatIsOnlyTwiceAsSlowShedsALargePartition() {
        var plan = new PlanBuilder();
        plan.stage(24, 1, plan.hash(plan.stage(80, 0.5), 24, 24 * 80_000_000L));
        Scenario night = scenario(plan.build());
        night.faults.slowDown(night.machine(2), 2, Faults.FOR_GOOD);
        night.run();

        assertThat(attempts(night, 1, State.FINISHED))
                .filteredOn(attempt -> attempt.worker().equals("m2w0"))
                .hasSize(2);
    }

    @Test
    void aHopBetweenStagesCostsAboutAMillisecond() {
        var plan = new PlanBuilder();
        int stage = plan.stage(4, 0);
        for (int hop = 0; hop < 100; hop++) {
            stage = plan.stage(4, 0, plan.hash(stage, 4, 2_000));
        }
        assertThat(scenario(plan.build()).run().seconds()).isLessThan(0.1);
    }
}
