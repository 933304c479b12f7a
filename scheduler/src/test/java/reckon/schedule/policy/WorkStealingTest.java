package reckon.schedule.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.schedule.policy.Stages.attempt;
import static reckon.schedule.policy.Stages.measured;
import static reckon.schedule.policy.Stages.task;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.schedule.policy.Estimate.Phase;
import reckon.schedule.policy.WorkStealing.Load;

class WorkStealingTest implements WorkStealing.Queued<WorkStealingTest.Task> {
    record Task(int priority, Cost cost, Load owner) {}

    private static final Load IDLE = new Load(1, 1, List.of(), 0);
    private final WorkStealing<Task> stealing = new WorkStealing<>(this);
    private final StageTimes stage = measured(1_000);

    private Task queued(int priority, double slowness, int queued, Estimate... attempts) {
        return new Task(priority, task(stage, 0), new Load(1, slowness, List.of(attempts), queued));
    }

    private Task stolenOf(Task... queue) {
        return stealing.mostDelayed(List.of(queue).iterator());
    }

    @Test
    void theVictimIsWhoeverWouldBeDoneLast() {
        Task behindMany = queued(0, 1, 3);
        assertThat(stolenOf(queued(0, 1, 2), behindMany, queued(0, 2, 1))).isSameAs(behindMany);
        Task onSlowWorker = queued(0, 4, 1);
        assertThat(stolenOf(behindMany, onSlowWorker)).isSameAs(onSlowWorker);
        assertThat(stolenOf()).isNull();
    }

    @Test
    void anOverdueAttemptHoldsUpItsQueueAndAnUploadDoesNot() {
        Task behindOverdue = queued(0, 1, 1, attempt(stage, Phase.COMPUTING, 9_000, 0));
        Task behindUpload = queued(0, 1, 2, attempt(stage, Phase.STORING, 90_000, 1));
        assertThat(stolenOf(behindUpload, behindOverdue)).isSameAs(behindOverdue);
    }

    @Test
    void aMorePressingStageComesFirst() {
        Task pressing = queued(0, 1, 1);
        assertThat(stolenOf(pressing, queued(1, 5, 9))).isSameAs(pressing);
    }

    @Test
    void withoutAClearGainAThiefFirstWaitsAsLongAsThePull() {
        Load twoQueued = new Load(1, 1, List.of(), 2);
        assertThat(stealing.isWorthMoving(new Task(0, task(stage, 900), twoQueued), IDLE, 0))
                .isTrue();
        var costly = new Task(0, task(stage, 2_000), twoQueued);
        assertThat(stealing.isWorthMoving(costly, IDLE, 1_900)).isFalse();
        assertThat(stealing.isWorthMoving(costly, IDLE, 2_000)).isTrue();
    }

    @Test
    void aTaskWhoseInputIsFoldedStaysAtHomeLonger() {
        var folded = new Task(0, task(Stages.folded(), 100), new Load(1, 1, List.of(), 3));
        assertThat(stealing.isWorthMoving(folded, IDLE, 3_000)).isFalse();
        assertThat(stealing.isWorthMoving(folded, IDLE, 3_100)).isTrue();
    }

    @Override
    public int priority(Task task) {
        return task.priority();
    }

    @Override
    public Cost cost(Task task) {
        return task.cost();
    }

    @Override
    public Load owner(Task task) {
        return task.owner();
    }
}
