package reckon.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.ReckonException.Kind;
import reckon.plan.Rel;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.schedule.ScriptedCluster.Given;

/** A run that is estimated to be small, and whose worker has put its task into the lane. */
class LaneTest {
    private static final Stage.Step STEP = new Stage.Step("step", new Rel.Union(List.of(), List.of()), List.of());
    private static final List<Stage> STAGES = List.of(new Stage(0, "s0", 1, List.of(), List.of(STEP), 0.1));

    private final ScriptedCluster cluster =
            new ScriptedCluster(1, new StagePlan(List.of(), STAGES, List.of(), List.of(), List.of()));
    private final Given first = cluster.given.getFirst();

    @Test
    void aLongTaskLeavesTheLaneAndKeepsTheSlotThatItGetsThen() {
        cluster.start(first, true);
        cluster.pass(4_900);
        assertThat(cluster.cancelled).isEmpty();
        cluster.pass(200);
        cluster.start(cluster.given.getLast());
        cluster.pass(20_000);

        assertThat(cluster.cancelled).containsExactly(first.attempt());
        assertThat(cluster.given).extracting(given -> given.assign().mayPass()).containsExactly(true, false);
    }

    @Test
    void aTaskThatNeedsMoreMemoryGetsASlot() {
        cluster.start(first, true);
        cluster.fail(first, Kind.MEMORY);
        cluster.finish(cluster.given.getLast());

        assertThat(cluster.given).extracting(given -> given.assign().mayPass()).containsExactly(true, false);
        assertThat(cluster.published).containsExactly(cluster.given.getLast().attempt());
    }
}
