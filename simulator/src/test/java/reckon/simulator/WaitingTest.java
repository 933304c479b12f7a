package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import reckon.schedule.RunView;

/** What is absent holds a run, and fails it only after an hour, if it has no deadline. */
class WaitingTest {
    private static final int HOUR = 3_600;

    private static PlanBuilder exchange(int copies) {
        var plan = new PlanBuilder();
        plan.stage(24, 0.5, plan.hash(plan.scan(32, 0.5, 8, copies), 24, 100_000_000));
        return plan;
    }

    private static Scenario night(PlanBuilder plan) {
        return new Scenario(ClusterModel.of(8, 1, 1).withTasks(1, 0, 0), plan.build(), 1);
    }

    /** Filled at that time. */
    private static List<RunView> viewAt(Scenario night, double seconds) {
        List<RunView> views = new ArrayList<>();
        night.at(
                seconds,
                s -> s.leader()
                        .schedule(scheduler -> views.add(scheduler
                                .view(s.simulation
                                        .consensus
                                        .view()
                                        .undecided()
                                        .getFirst()
                                        .id())
                                .orElseThrow())));
        return views;
    }

    private static void throttleOneFile(Scenario night, double seconds) {
        night.simulation.taskFailure =
                job -> job.stage() == 0 && job.task() == 5 ? new ReckonException(Kind.THROTTLED, "SlowDown") : null;
        night.at(seconds, s -> s.simulation.taskFailure = _ -> null);
    }

    @Test
    void aRunReadsAllOtherFilesWhileACutHidesSome() {
        Scenario night = night(exchange(1)).at(0.1, s -> s.faults.isolate(List.of(s.machine(3)), 600));
        List<RunView> views = viewAt(night, 300);
        assertThat(night.run().seconds()).isBetween(600.0, 606.0);
        assertThat(views.getFirst().waitingFor()).containsPattern("input file f(3|11|19|27) .* m3");
        assertThat(views.getFirst().stages().getFirst().finished()).isEqualTo(28);
        assertThat(night.redoneShare()).isLessThan(0.02);
    }

    @Test
    void aRunKeepsItsWorkAndItsChoicesWhileAllWorkersArePaused() {
        Scenario night = night(exchange(0).round(true, 0))
                .whenFinished(1, 8, (s, _) -> s.simulation.workers().forEach(worker -> s.faults.pause(worker, 600)));
        List<RunView> views = viewAt(night, 300);
        assertThat(night.run().seconds()).isBetween(600.0, 606.0);
        assertThat(views.getFirst().waitingFor()).isEqualTo("workers");
        assertThat(night.run.restarts).isZero();
        assertThat(night.redoneShare()).isLessThan(0.02);
    }

    @Test
    void aChoiceThatIsHiddenTogetherWithInputIsWaitedFor() {
        Scenario night = night(exchange(1).round(true, 0))
                .whenFinished(1, 1, (s, _) -> s.faults.isolate(s.simulation.machines.subList(0, 6), 60));
        assertThat(night.run().seconds()).isBetween(60.0, 68.0);
        assertThat(night.run.restarts).isZero();
    }

    @Test
    void aThrottlingStoreHoldsTheRunAndGetsNobodyExcluded() {
        Scenario night = night(exchange(0));
        throttleOneFile(night, 600);
        List<RunView> views = viewAt(night, 300);
        assertThat(ExclusionTest.excluded(night)).isEmpty();
        assertThat(night.seconds()).isBetween(600.0, 620.0);
        assertThat(views.getFirst().waitingFor()).contains("the store", "SlowDown");
        assertThat(night.timeline()).hasSizeLessThan(32 + 24 + 80);
    }

    @Test
    void anUnreachableStoreCostsOnlyItsOutage() {
        Scenario night = night(exchange(0));
        night.simulation.taskFailure = _ -> new ReckonException(Kind.UNREACHABLE, "Connection refused");
        night.at(600, s -> s.simulation.taskFailure = _ -> null);
        List<RunView> views = viewAt(night, 300);
        assertThat(night.runFor(HOUR).seconds()).isBetween(600.0, 630.0);
        assertThat(views.getFirst().waitingFor()).isEqualTo("the store, which cannot be reached (Connection refused)");
    }

    @Test
    void aStoreThatNeverReturnsFailsTheRunByName() {
        Scenario night = night(exchange(0));
        night.simulation.taskFailure = _ -> new ReckonException(Kind.UNREACHABLE, "Connection refused");
        assertThat(failureAfterAnHour(night)).contains("the store", "Connection refused");
    }

    @Test
    void oneMachineThatCannotReachTheStoreHoldsNothing() {
        Scenario night = night(exchange(0));
        Set<Long> cutOff = new HashSet<>();
        night.simulation.onStart = (worker, job) -> {
            if (worker.machine.equals(night.machine(3))) {
                cutOff.add(job.attempt());
            }
        };
        night.simulation.taskFailure =
                job -> cutOff.contains(job.attempt()) ? new ReckonException(Kind.UNREACHABLE, "No route") : null;
        assertThat(night.runFor(HOUR).seconds()).isLessThan(30);
        assertThat(cutOff).isNotEmpty();
    }

    @Test
    void aDeadlineTakesThePlaceOfTheHour() {
        Scenario night = night(exchange(1)).at(0.1, s -> s.faults.isolate(List.of(s.machine(3)), HOUR + 100));
        night.simulation.deadlineMillis = 2_000L * HOUR;
        assertThat(night.runFor(2 * HOUR).seconds()).isBetween(HOUR + 100.0, HOUR + 106.0);
    }

    @Test
    void withoutWorkersTheRunFailsAfterAnHour() {
        Scenario night = night(exchange(0))
                .at(1, s -> s.simulation.machines.forEach(machine -> s.faults.destroy(machine, Faults.FOR_GOOD)));
        assertThat(failureAfterAnHour(night)).endsWith("an hour of waiting for workers");
    }

    @Test
    void soDoesOneThatNeverHadAny() {
        Scenario night = night(exchange(0));
        night.simulation.machines.forEach(Machine::destroy);
        night.simulation.events.runUntil(() -> false, 5);
        assertThat(failureAfterAnHour(night)).endsWith("an hour of waiting for workers");
    }

    @Test
    void aLostInputFileFailsTheRunByName() {
        Scenario night = night(exchange(1)).at(0.1, s -> s.faults.destroy(s.machine(3), Faults.FOR_GOOD));
        assertThat(failureAfterAnHour(night)).containsPattern("input file f(3|11|19|27) .* m3");
    }

    @Test
    void aStoreThatThrottlesForEverFailsTheRunByName() {
        Scenario night = night(exchange(0));
        throttleOneFile(night, Faults.FOR_GOOD);
        assertThat(failureAfterAnHour(night)).contains("SlowDown");
    }

    @Test
    void aTaskThatHangsWhereverItRunsFailsTheRunByName() {
        var plan = new PlanBuilder();
        plan.stage(1, 1);
        Scenario night = new Scenario(ClusterModel.of(2, 1, 1), plan.build(), 1);
        night.simulation.machines.forEach(machine -> night.faults.slowDown(machine, Machine.HANGING, Faults.FOR_GOOD));
        assertThat(night.runFor(HOUR + 100).run.failures)
                .singleElement()
                .asString()
                .contains("task 0 of stage 0", "hangs on worker");
    }

    @Test
    void aTaskThatComputesForOverAnHourIsWaitedFor() {
        var plan = new PlanBuilder();
        plan.stage(1, HOUR + 200);
        assertThat(night(plan).runFor(2 * HOUR).seconds()).isGreaterThan(HOUR + 200);
    }

    private static String failureAfterAnHour(Scenario night) {
        assertThat(night.runFor(HOUR + 10).run.failures).hasSize(1);
        assertThat(night.simulation.events.seconds() - night.run.submittedSeconds)
                .isGreaterThan(HOUR);
        return night.run.failures.getFirst();
    }
}
