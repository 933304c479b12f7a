package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import reckon.acceptance.known.ExpectedToFail;
import reckon.ledger.Terms;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;

/** Known issues in which a sound night waits, fails or loses work for a cause that is not its own. */
class HeldNightsTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private static StagePlan tasks(int count, double seconds) {
        var plan = new PlanBuilder();
        plan.stage(count, seconds);
        return plan.build();
    }

    private static Scenario nightWithDeadline() {
        var night = new Scenario(ClusterModel.of(2, 1, 1), tasks(8, 2), 1);
        night.simulation.deadlineMillis = 2 * HOUR_MILLIS;
        return night;
    }

    @Test
    void aNightGetsSlotsBesideAQueryThatTakesHours() {
        var cluster = new Simulation(ClusterModel.of(2, 1, 2), 1);
        cluster.submit(tasks(4, 7_200), false, TaskModel.SERIES, Terms.NORMAL.asTrialAt(0, null));
        cluster.events.runUntil(() -> false, 10);
        Submission night = cluster.submit(tasks(8, 2), true);

        boolean isPublished = cluster.events.runUntil(night::isPublished, 600);

        assertThat(night.failures).isEmpty();
        ExpectedToFail.because(
                "equal runs share only the slots that fall free",
                () -> assertThat(isPublished).isTrue());
    }

    @Test
    void aNightOutlastsTenSecondsOfErrorsFromItsSharedFolder() {
        Scenario night = nightWithDeadline();
        var error = ReckonException.of(
                "write /share/warehouse.staging/part-0.parquet", new IOException("Input/output error"));
        night.at(3, s -> s.simulation.taskFailure = _ -> error).at(13, s -> s.simulation.taskFailure = _ -> null);

        assertThat(night.run().run.failures).allMatch(failure -> failure.contains("Input/output error"));
        ExpectedToFail.because(
                "the errors count against the task",
                () -> assertThat(night.run.failures).isEmpty());
    }

    /** Here only the leader reads the calendar, and nobody asks the others. */
    @Test
    void aNightOutlastsAShortJumpOfTheLeadersClock() {
        Scenario night = nightWithDeadline()
                .at(3, s -> s.simulation.clockAheadMillis = 3 * HOUR_MILLIS)
                .at(6, s -> s.simulation.clockAheadMillis = 0);

        assertThat(night.run().run.failures).allMatch(failure -> failure.contains("The deadline"));
        ExpectedToFail.because(
                "the leader trusts its own clock",
                () -> assertThat(night.run.failures).isEmpty());
    }

    @Test
    void aShortStallOfTheStoreDoesNotCostACheckpoint() {
        double calm = workAfterALossWhileTheStoreStalls(0);
        double stalled = workAfterALossWhileTheStoreStalls(9);

        assertThat(calm).as("the scan takes 200 s, and is done once").isBetween(200.0, 300.0);
        ExpectedToFail.because(
                "a late restore is given up for good", () -> assertThat(stalled).isLessThan(1.2 * calm));
    }

    private static double workAfterALossWhileTheStoreStalls(double seconds) {
        var plan = new PlanBuilder();
        int sums = plan.stage(1, 0.2, plan.hash(plan.scan(40, 5, 40, 0), 1, 4_000_000_000L));
        plan.writes(plan.stage(1, 20, plan.hash(sums, 1, 1_000)));
        var night = new Scenario(ClusterModel.of(1, 1, 1), plan.build(), 1);
        Simulation cluster = night.simulation;
        cluster.storesWork = true;
        night.whenFinished(
                sums,
                1,
                (_, worker) -> night.at(10, _ -> {
                    night.faults.destroy(worker.machine, 1);
                    AtomicBoolean hasStalled = new AtomicBoolean();
                    cluster.shelf.latencySeconds = () -> 0.03 + (hasStalled.getAndSet(true) ? 0 : seconds);
                }));
        assertThat(night.run().run.failures).isEmpty();
        return cluster.workedSeconds;
    }
}
