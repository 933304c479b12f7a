package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import reckon.acceptance.known.ExpectedToFail;
import reckon.ledger.Terms;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;

/** Known issues in which a sound night waits or fails for a cause that is not its own. */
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
}
