package reckon.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.Priority;
import reckon.plan.Rel;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.schedule.ScriptedCluster.Given;

/** A normal run on workers that share the leader's host. */
class PrecedenceTest {
    private static final Stage.Step STEP = new Stage.Step("step", new Rel.Union(List.of(), List.of()), List.of());
    private static final List<Stage> STAGES = List.of(new Stage(0, "s0", 2, List.of(), List.of(STEP), 0.1));

    private final ScriptedCluster cluster =
            new ScriptedCluster(2, new StagePlan(List.of(), STAGES, List.of(), List.of(), List.of()));

    @Test
    void itGivesWayWhileAHigherRunIsPlannedAndGoesOnIfThatNeverComes() {
        cluster.expect(Priority.HIGH);
        cluster.pass(1_000);
        assertThat(cluster.given).extracting(Given::attempt).hasSize(2).isEqualTo(cluster.cancelled);
        cluster.pass(1_000);
        assertThat(cluster.given).hasSize(4);
    }

    @Test
    void itDoesNotForAnEqualOne() {
        cluster.expect(Priority.NORMAL);
        cluster.pass(1_000);
        assertThat(cluster.cancelled).isEmpty();
    }
}
