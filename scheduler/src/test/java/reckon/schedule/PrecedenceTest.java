package reckon.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.Priority;
import reckon.plan.Rel;
import reckon.plan.Stage;
import reckon.plan.StagePlan;

/** A normal run on workers that share the leader's host. */
class PrecedenceTest {
    private static final Stage.Step STEP = new Stage.Step("step", new Rel.Union(List.of(), List.of()), List.of());
    private static final List<Stage> STAGES = List.of(new Stage(0, "s0", 3, List.of(), List.of(STEP), 10));

    private final ScriptedCluster cluster =
            new ScriptedCluster(2, new StagePlan(List.of(), STAGES, List.of(), List.of(), List.of()));

    @Test
    void itKeepsItsTasksButStartsNoneWhileAHigherRunIsPlannedAndGoesOnIfThatNeverComes() {
        cluster.expect(Priority.HIGH);
        cluster.finish(cluster.given.getFirst());
        cluster.pass(1_000);
        assertThat(cluster.given).hasSize(2);
        cluster.pass(1_000);
        assertThat(cluster.given).hasSize(3);
        assertThat(cluster.cancelled).isEmpty();
    }

    @Test
    void itGoesOnWhileAnEqualOneIsPlanned() {
        cluster.expect(Priority.NORMAL);
        cluster.finish(cluster.given.getFirst());
        cluster.pass(1_000);
        assertThat(cluster.given).hasSize(3);
    }
}
