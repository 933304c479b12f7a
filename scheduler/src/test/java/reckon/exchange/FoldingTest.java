package reckon.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.Edge;
import reckon.plan.Fold;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport;
import reckon.protocol.Order;
import reckon.protocol.RunShape;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Peer;
import reckon.protocol.RunShape.Spread;
import reckon.protocol.RunShape.StageShape;
import reckon.protocol.Topology;

/** This worker is the home of a task that folds the blocks of two producers, and of one that only reads them. */
class FoldingTest implements Fold.State {
    private static final int LARGE = 1 << 20;
    private static final RunShape SHAPE = new RunShape(
            "run",
            1,
            List.of(new Peer("self", "a"), new Peer("peer", "b")),
            List.of(
                    new StageShape(2, List.of(), List.of(0), 0, List.of()),
                    new StageShape(1, List.of(0), List.of(), 0, List.of(List.of(0))),
                    new StageShape(1, List.of(0), List.of(), 0, List.of())),
            List.of(new EdgeShape(0, List.of(1, 2), 1, Spread.PARTITIONED, Edge.Mode.KEEP, false, false)),
            Topology.FLAT);

    private final ScriptedWorker worker = new ScriptedWorker(SHAPE, 1);
    private final ScriptedWorker.FakePage first = worker.arrive(0, LARGE);
    private boolean dropped;

    @Override
    public void drop() {
        dropped = true;
    }

    private void assign(long attempt) {
        assign(attempt, 1);
    }

    private void assign(long attempt, int stage) {
        worker.order(new Order.Assign("run", attempt, stage, 0, 0, true, List.of(new Order.Input(0, 100, null)), null));
    }

    private void endStep(Fold.Outcome outcome) {
        worker.core.folded(worker.steps.getLast(), outcome, 80, worker.nowMillis);
    }

    @Test
    void aJobWaitsForTheStepUnderWayAndReadsOnlyTheRest() {
        assign(1);
        Page second = worker.arrive(1, LARGE);
        assertThat(worker.jobs).isEmpty();
        worker.pass(200);
        endStep(new Fold.Outcome.Took(this));
        Job job = worker.jobs.getFirst();
        assertThat(job.folded()).containsEntry(0, this);
        assertThat(job.unfolded(0, 0)).containsExactly(second);
        assertThat(job.foldedMillis).as("the processor's time, not the clock's").isEqualTo(80);
    }

    @Test
    void aBlockThatComesTwiceIsFoldedOnce() {
        endStep(new Fold.Outcome.Took(this));
        worker.arrive(0, LARGE);
        assertThat(worker.steps).singleElement().matches(step -> step.pages(0).equals(List.of(first)));
    }

    @Test
    void blocksThatFoundNoRoomAreLeftToTheJob() {
        endStep(new Fold.Outcome.Took(this));
        Page second = worker.arrive(1, LARGE);
        endStep(new Fold.Outcome.Full(this));
        assign(1);
        assertThat(worker.jobs.getFirst().unfolded(0, 0)).containsExactly(second);
    }

    @Test
    void afterAFoldedBlockIsDroppedAsDamagedTheNextAttemptReadsAll() {
        endStep(new Fold.Outcome.Took(this));
        assign(1);
        Page second = worker.arrive(1, LARGE);
        first.damaged = true;
        worker.core.failed(worker.jobs.getFirst(), ReckonException.Kind.DATA, "checksum", worker.nowMillis);
        assertThat(dropped).isTrue();
        assign(2);
        assertThat(worker.jobs).hasSize(1);
        Page again = worker.arrive(0, LARGE);
        assertThat(worker.jobs.getLast().folded()).isEmpty();
        assertThat(worker.jobs.getLast().unfolded(0, 0)).containsExactly(again, second);
    }

    /** The inbox lets go of its blocks after as many reads as they have readers, even if one reader ran twice. */
    @Test
    void blocksThatLeftTheInboxAndCameAgainAreNeitherFoldedTwiceNorMixedWithTheState() {
        endStep(new Fold.Outcome.Took(this));
        worker.arrive(1, 10);
        endStep(new Fold.Outcome.Took(this));
        for (int attempt = 1; attempt <= 2; attempt++) {
            assign(attempt, 2);
            worker.core.finished(worker.jobs.getLast(), new TaskReport(0, List.of(), List.of(), List.of()), 1, 0);
        }
        List<Page> again = List.of(worker.arrive(0, LARGE), worker.arrive(1, 10));
        assertThat(worker.steps).hasSize(2);
        assign(3);
        assertThat(worker.jobs.getLast().folded()).isEmpty();
        assertThat(worker.jobs.getLast().unfolded(0, 0)).isEqualTo(again);
    }

    @Test
    void aStateThatIsMadeAfterItsEdgeWasFreedIsDropped() {
        worker.order(new Order.Release("run", List.of(0), List.of()));
        endStep(new Fold.Outcome.Took(this));
        assertThat(dropped).isTrue();
    }
}
