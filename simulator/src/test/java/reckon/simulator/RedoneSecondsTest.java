package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The figures are held to the workers' own count of their finished attempts. */
class RedoneSecondsTest {
    @Test
    void theWaitForSilentWorkersIsNoWork() {
        var plan = new PlanBuilder();
        plan.writes(plan.stage(8, 30));
        var night = new Scenario(ClusterModel.of(8, 1, 1).withTasks(1, 0, 0), plan.build(), 1);

        night.at(10, _ -> night.share(1).forEach(machine -> night.faults.destroy(machine, 1)))
                .run();

        assertThat(night.figures().redoneSeconds()).isBetween(8 * 9.5, 8 * 10.3);
    }

    /** The leader that gave the paused workers up had seen only the first seconds of their attempts. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void workThatPausedWorkersBringBackToANewLeaderHidesNoLoss(int changesOfLeader) {
        var plan = new PlanBuilder();
        int scan = plan.stage(24, 4);
        plan.writes(plan.stage(8, 30, plan.hash(scan, 8, 1_000_000)));
        var night = new Scenario(ClusterModel.of(8, 1, 1).withTasks(1, 0, 0), plan.build(), 1);
        night.at(10, _ -> night.faults.destroy(night.machine(7), Faults.FOR_GOOD));
        night.at(25, _ -> night.share(2).forEach(machine -> night.faults.pause(machine.workers.getFirst(), 30)));
        for (int change = 0; change < changesOfLeader; change++) {
            night.at(35 + 10 * change, _ -> night.faults.kill(night.leader(), 1));
        }

        night.run();

        assertThat(night.figures().taskSeconds()).isGreaterThanOrEqualTo(night.simulation.workedSeconds);
        // Two finished tasks of 4 s and the start of a third were lost with the machine.
        assertThat(night.figures().redoneSeconds()).isGreaterThan(8);
    }
}
