package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reckon.plan.Edge.Mode;
import reckon.schedule.AttemptView;

/** Every third machine is destroyed in the last stage of a run with durable edges. */
class ZonesTest {
    private static final int MACHINES = 30;
    private static final int SCAN = 1;
    private static final int LINES = 6;

    static Scenario night(int machines, int zones, Mode mode, double scale, long seed) {
        var plan = PlanBuilder.settlement(machines, scale, mode, 0).build();
        return new Scenario(new Simulation(ClusterModel.of(machines, 1, 1), seed, zones), plan)
                .whenFinished(
                        LINES, 1, (s, _) -> s.share(3).forEach(machine -> s.faults.destroy(machine, Faults.FOR_GOOD)))
                .run();
    }

    @Test
    void aLostZoneTakesNoFinishedTaskAlong() {
        Scenario night = night(MACHINES, 3, Mode.DURABLE, 0.5, 1);
        assertThat(night.seconds()).isPositive();
        assertThat(night.timeline()).noneMatch(attempt -> attempt.state() == AttemptView.State.REDONE);
    }

    /** Without zones, about a ninth of the outputs lose both copies. */
    @Test
    void edgesBehindDurableOnesAreKeptWhileThereIsRoom() {
        assertThat(redoneScans(night(MACHINES, 1, Mode.DURABLE, 0.25, 1))).isBetween(1L, 10L * MACHINES / 6);
        assertThat(redoneScans(night(MACHINES, 1, Mode.DURABLE, 3, 1))).isEqualTo(10L * MACHINES);
    }

    private static long redoneScans(Scenario night) {
        return night.timeline().stream()
                .filter(attempt -> attempt.stage() == SCAN && attempt.state() == AttemptView.State.REDONE)
                .count();
    }
}
