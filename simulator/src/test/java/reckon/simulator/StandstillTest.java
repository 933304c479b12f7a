package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.ReckonException;

/** The hour of a run without a deadline counts from its last progress, under whichever leader. */
class StandstillTest {
    private static Scenario night() {
        var plan = new PlanBuilder();
        plan.stage(1, 100);
        return new Scenario(ClusterModel.of(1, 1, 1), plan.build(), 1);
    }

    @Test
    void aRunWithoutWorkersGivesUpThoughLeadersChange() {
        Scenario night = night().at(5, s -> s.faults.kill(s.worker(0), Faults.FOR_GOOD, true))
                .at(1_500, s -> s.faults.kill(s.leader(), 1))
                .at(3_000, s -> s.faults.kill(s.leader(), 1))
                .runFor(4_000);

        assertThat(night.run.failures).singleElement().asString().contains("gave up after an hour");
        assertThat(night.simulation.events.seconds()).isGreaterThan(3_600);
    }

    @Test
    void progressStartsTheHourAgainForTheNextLeaderToo() {
        Scenario night = night().at(5, s -> s.faults.kill(s.worker(0), 3_000, true))
                .at(3_050, s -> s.faults.kill(s.worker(0), 3_000, true))
                .at(3_060, s -> s.faults.kill(s.leader(), 1))
                .runFor(7_000);

        assertThat(night.run.failures).isEmpty();
        assertThat(night.seconds()).isGreaterThan(6_050);
    }

    @Test
    void otherRunsDoNotKeepARunAliveThatLacksItsInput() {
        var stuck = new PlanBuilder();
        stuck.scan(8, 10, 1, 1);
        var other = new PlanBuilder();
        other.stage(1, 200);
        Scenario night = new Scenario(ClusterModel.of(2, 1, 1).withTasks(1, 0, 0), stuck.build(), 1)
                .at(5, s -> s.faults.kill(s.worker(0), Faults.FOR_GOOD, true))
                .at(2_000, s -> s.simulation.submit(other.build(), false))
                .runFor(4_000);

        assertThat(night.run.failures).singleElement().asString().contains("gave up after an hour");
    }

    @Test
    void triesAtADeadStoreAreNoProgressForANewLeaderOrAnotherRun() {
        var plan = new PlanBuilder();
        plan.stage(4, 0.5);
        Scenario night = new Scenario(ClusterModel.of(1, 1, 1), plan.build(), 1)
                .at(1, s -> s.simulation.submit(s.plan, false))
                .at(2_000, s -> s.faults.kill(s.leader(), 1));
        night.simulation.taskFailure = job -> {
            assertThat(job.passes()).as("a task in the lane").isFalse();
            return new ReckonException(ReckonException.Kind.THROTTLED, "SlowDown");
        };

        assertThat(night.runFor(4_000).run.failures).singleElement().asString().contains("gave up after an hour");
    }

    /** The store throttles every task of the first run. From second 2,000 on, another fills the only slot for 500. */
    static Scenario deadStoreBesideALongTask() {
        var plan = new PlanBuilder();
        // Too large for the lane, so that it waits for the slot.
        plan.stage(1, 2.5);
        var other = new PlanBuilder();
        other.stage(1, 500);
        Scenario night = new Scenario(ClusterModel.of(1, 1, 1).withTasks(1, 0, 0), plan.build(), 1)
                .at(2_000, s -> s.simulation.submit(other.build(), false));
        List<String> runs = new ArrayList<>();
        night.simulation.taskFailure = job -> {
            runs.add(job.run());
            assertThat(job.passes()).as("a task in the lane").isFalse();
            return job.run().equals(runs.getFirst())
                    ? new ReckonException(ReckonException.Kind.THROTTLED, "SlowDown")
                    : null;
        };
        return night;
    }

    @Test
    void aRunOnADeadStoreGivesUpThoughAnotherFillsAllSlots() {
        Scenario night = deadStoreBesideALongTask();
        var doomed = night.simulation.submit(night.plan, true);

        assertThat(night.simulation.finish(4_500)).isTrue();
        assertThat(night.simulation.events.seconds())
                .as("the hour, which has stood still for most of the wait for the slot")
                .isGreaterThan(4_000);
        assertThat(doomed.failures).singleElement().asString().contains("gave up after an hour");
    }
}
