package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Edge.Mode;
import reckon.plan.Lists;
import reckon.plan.StagePlan;

/** While a sound worker, disk, copy or link is left, the run uses it. */
class UnfitMachinesTest {
    private static StagePlan exchange(int machines, int copies) {
        var plan = new PlanBuilder();
        plan.stage(8, 0.2, plan.hash(plan.scan(24, 0.2, machines, copies), 8, 10_000_000));
        return plan.build();
    }

    /** As of uuid(): its blocks are synced on a second machine, and agreed on, before anything reads them. */
    private static StagePlan choice(int tasks) {
        var plan = new PlanBuilder();
        plan.mode = Mode.DURABLE;
        int drawn = plan.stage(tasks, 0.2);
        plan.stage(4, 0.2, plan.hash(drawn, 4, 1_000_000));
        return plan.round(true, drawn).build();
    }

    @ParameterizedTest
    @CsvSource({"2, 1, 8, 0", "2, 1, 8, 2", "40, 39, 1, 0"})
    void machinesWithoutTheInputLeaveItToTheOthers(int machines, int without, int workers, int copies) {
        Scenario night = new Scenario(ClusterModel.of(machines, workers, 1), exchange(machines, copies), 1);
        IntStream.range(0, without).forEach(machine -> night.machine(machine).lacksInput = true);
        assertThat(night.run().run.failures).isEmpty();
        assertThat(night.timeline()).anyMatch(attempt -> attempt.note().contains("is missing"));
    }

    /** The first copy goes to another worker of the same machine, or to nobody, since the other is known to be slow. */
    @ParameterizedTest
    @CsvSource({"4, 1, 0", "4, 1, 1", "1, 8, 0", "1, 8, 1"})
    void aMachineOnWhichTasksHangLeavesThemToTheOther(int workers, double otherSlowness, int hung) {
        var plan = new PlanBuilder();
        int first = plan.stage(1, 1, plan.hash(plan.stage(16, 2), 1, 1_000_000));
        plan.stage(1, 1, plan.hash(first, 1, 1_000_000));
        Scenario night = new Scenario(ClusterModel.of(2, workers, 1), plan.build(), 5)
                .whenFinished(0, 16, (s, _) -> s.faults.slowDown(s.machine(hung), 1e9, Faults.FOR_GOOD));
        night.faults.slowDown(night.machine(1 - hung), otherSlowness, Faults.FOR_GOOD);
        assertThat(night.run().seconds()).isLessThan(400);
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 0", "1, 1, 1", "1, 1, 2", "4, 12, 0", "4, 12, 2"})
    void twoMachinesOnWhichTasksHangLeaveThemToAThird(int workers, int tasks, int sound) {
        var plan = new PlanBuilder();
        plan.stage(tasks, 1);
        Scenario night = new Scenario(ClusterModel.of(3, workers, 1), plan.build(), 5);
        IntStream.range(0, 3)
                .filter(machine -> machine != sound)
                .forEach(machine -> night.faults.slowDown(night.machine(machine), 1e9, Faults.FOR_GOOD));
        night.simulation.submit(night.plan, true);
        assertThat(night.simulation.finish(200)).isTrue();
    }

    /** The first stage runs on the sound machine, so the other has no output that anybody could miss. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void aMachineWhoseDiskHangsGetsNoOtherExcluded(int workers) {
        var plan = new PlanBuilder();
        int stage = plan.stage(1, 3);
        for (int hop = 0; hop < 3; hop++) {
            stage = plan.stage(24, 3, plan.hash(stage, 24, 10_000_000));
        }
        Scenario night = new Scenario(ClusterModel.of(2, workers, 1), plan.build(), 1);
        night.machine(1).diskHangs = true;
        assertThat(ExclusionTest.excluded(night)).isSubsetOf(Lists.map(night.machine(1).workers, each -> each.address));
        assertThat(night.run.failures).isEmpty();
    }

    @Test
    void aTaskThatIsLongEverywhereEndsAndLeavesWorkersFree() {
        var plan = new PlanBuilder();
        plan.stage(1, 1);
        Scenario night = new Scenario(ClusterModel.of(4, 4, 1), plan.build(), 1);
        night.simulation.machines.forEach(machine -> night.faults.slowDown(machine, 1_000, Faults.FOR_GOOD));
        assertThat(night.run().run.failures).isEmpty();
        assertThat(night.figures().attempts()).isLessThanOrEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 2", "40, 1"})
    void inputThatNoMachineHasFailsTheRunSoonAndByName(int machines, int workers) {
        Scenario night = new Scenario(ClusterModel.of(machines, workers, 1), exchange(machines, 0), 1);
        night.simulation.machines.forEach(machine -> machine.lacksInput = true);
        assertThat(night.run().run.failures).singleElement().asString().contains("DATA", "The input is missing");
        assertThat(night.simulation.events.seconds() - night.run.submittedSeconds)
                .isLessThan(10);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "0, false", "1, false"})
    void aFullDiskOrALostCopyUnderEightWorkersCostsOneTry(int unfit, boolean isFull) {
        var plan = new PlanBuilder();
        plan.scan(1, 0.2, 2, 2);
        Scenario night = new Scenario(ClusterModel.of(2, 8, 1), plan.build(), 1);
        night.machine(unfit).diskFull = isFull;
        night.machine(unfit).lacksInput = !isFull;
        assertThat(night.run().run.failures).isEmpty();
        assertThat(night.figures().attempts()).isLessThanOrEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
    void durableBlocksPassOverAnyNumberOfFullDisks(int sound) {
        Scenario night = new Scenario(ClusterModel.of(9, 1, 1), choice(1), 1);
        IntStream.range(0, 9)
                .filter(machine -> machine != sound)
                .forEach(machine -> night.faults.fillDisk(night.machine(machine), Faults.FOR_GOOD));
        assertThat(night.run().run.failures).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 1, true", "1, 6, true", "1, 6, false", "4, 1, true", "4, 24, true", "4, 24, false"})
    void aChoiceIsMadeOnOneSideOfACutBetweenTheOnlyTwoMachines(int workers, int tasks, boolean bothWays) {
        Scenario night = new Scenario(ClusterModel.of(2, workers, 1), choice(tasks), 1);
        night.faults.cutOneWay(night.machine(0), night.machine(1), Faults.FOR_GOOD);
        if (bothWays) {
            night.faults.cutOneWay(night.machine(1), night.machine(0), Faults.FOR_GOOD);
        }
        assertThat(night.run().run.failures).isEmpty();
        assertThat(night.seconds()).isLessThan(60);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aWorkerWhoseLinkToTheLeaderKeepsBreakingUsesUpNoTasksAttempts(int flapping) {
        var plan = new PlanBuilder();
        int brief = plan.stage(4, 1);
        int lengthy = plan.stage(1, 60);
        plan.stage(4, 0.2, plan.hash(brief, 4, 1_000_000), plan.hash(lengthy, 4, 1_000_000));
        Scenario night = new Scenario(ClusterModel.of(4, 1, 1).withTasks(1, 0, 0), plan.build(), 1);
        for (int flap = 0; flap < 100; flap++) {
            night.at(3 + 0.5 * flap, s -> s.simulation.network.close(s.worker(flapping), List.of(s.leader())));
        }
        assertThat(night.run().run.failures).isEmpty();
    }

    @Test
    void aTaskThatEndsEveryWorkerThatRunsItStillFailsTheRun() {
        var plan = new PlanBuilder();
        plan.stage(1, 1);
        Scenario night = new Scenario(ClusterModel.of(2, 1, 1), plan.build(), 1);
        night.simulation.onStart =
                (worker, _) -> night.simulation.events.after(0.1, () -> night.faults.kill(worker, 0.5, true));
        assertThat(night.run().run.failures).singleElement().asString().contains("after 24 attempts");
    }

    private static Scenario withTheSoundMachinesAway(boolean isFull, Consumer<Scenario> absence) {
        Scenario night = new Scenario(ClusterModel.of(3, 1, 1), exchange(3, 0), 1)
                .whenFinished(0, 2, (s, _) -> absence.accept(s));
        night.machine(0).diskFull = isFull;
        night.machine(0).lacksInput = !isFull;
        return night;
    }

    @ParameterizedTest
    @CsvSource({"true, 20, true", "false, 20, true", "true, 1800, false", "false, 1800, false"})
    void anUnfitMachineFailsNoRunWhileTheOthersRestart(boolean isFull, int seconds, boolean keepsAddress) {
        Scenario night = withTheSoundMachinesAway(
                isFull,
                s -> IntStream.of(1, 2).forEach(sound -> s.faults.kill(s.worker(sound), seconds, keepsAddress)));
        assertThat(night.runFor(seconds + 600).run.failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMachineThatIsMendedNeedsNoOtherToReturn(boolean isFull) {
        Scenario night = withTheSoundMachinesAway(isFull, UnfitMachinesTest::loseTheSoundMachines);
        var run = night.simulation.submit(night.plan, true);
        assertThat(night.simulation.finish(600)).isFalse();
        night.machine(0).diskFull = false;
        night.machine(0).lacksInput = false;
        assertThat(night.simulation.finish(600)).isTrue();
        assertThat(run.failures).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, A disk was full", "false, The input is missing"})
    void theWaitForSoundMachinesEndsAfterAnHourAndNamesTheFault(boolean isFull, String fault) {
        Scenario night = withTheSoundMachinesAway(isFull, UnfitMachinesTest::loseTheSoundMachines)
                .runFor(2 * 3600);
        assertThat(night.run.failures).singleElement().asString().contains("an hour", "to return", fault);
    }

    private static void loseTheSoundMachines(Scenario night) {
        IntStream.of(1, 2).forEach(sound -> night.faults.kill(night.worker(sound), Faults.FOR_GOOD, true));
    }
}
