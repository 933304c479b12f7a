package reckon.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.Edge;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport;
import reckon.protocol.Order;
import reckon.protocol.PeerMessage;
import reckon.protocol.RunShape;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Peer;
import reckon.protocol.RunShape.Spread;
import reckon.protocol.RunShape.StageShape;
import reckon.protocol.Topology;

/** One worker of two has three tasks of a stage, whose blocks for partition 1 have their home on the other. */
class HeldPushesTest {
    private static final RunShape SHAPE = new RunShape(
            "run",
            1,
            List.of(new Peer("self", "a"), new Peer("home", "b")),
            List.of(
                    new StageShape(3, List.of(), List.of(0), 0, List.of()),
                    new StageShape(2, List.of(0), List.of(), 0, List.of())),
            List.of(new EdgeShape(0, List.of(1), 2, Spread.PARTITIONED, Edge.Mode.KEEP, false, false)),
            Topology.FLAT);

    private final ScriptedWorker worker = new ScriptedWorker(SHAPE, 3);

    HeldPushesTest() {
        for (int task = 0; task < 3; task++) {
            worker.order(new Order.Assign("run", task, 0, task, 0, true, List.of(), null));
        }
    }

    @Test
    void blocksTravelTogetherOnceTheStagesLastTaskHereHasEnded() {
        finish(0, 1_000);
        finish(1, 1_000);
        assertThat(sent()).isEmpty();
        finish(2, 1_000);
        assertThat(sent()).containsExactly(List.of(0, 1, 2));
    }

    @Test
    void enoughBytesForEachPeerAreNotHeld() {
        finish(0, 200_000);
        assertThat(sent()).isEmpty();
        finish(1, 100_000);
        assertThat(sent()).containsExactly(List.of(0, 1));
    }

    @Test
    void nothingIsHeldForMoreThanThreeSecondsAfterTheFirst() {
        finish(0, 1_000);
        worker.pass(2_000);
        finish(1, 1_000);
        worker.pass(950);
        assertThat(sent()).isEmpty();
        worker.pass(50);
        assertThat(sent()).containsExactly(List.of(0, 1));
    }

    @Test
    void theHoldEndsWhenTheOtherTasksAreGivenUp() {
        finish(0, 1_000);
        for (int task = 1; task < 3; task++) {
            worker.core.failed(worker.jobs.get(task), ReckonException.Kind.TRANSIENT, "no luck", worker.nowMillis);
        }
        worker.pass(WorkerCore.TICK_MILLIS);
        assertThat(sent()).containsExactly(List.of(0));
    }

    @Test
    void aReaderThatAsksGetsAHeldBlockAtOnce() {
        finish(0, 1_000);
        finish(1, 1_000);
        var wanted = new Order.Source("self", new int[] {1}, new long[] {1});
        worker.core.receive(new PeerMessage.Fetch("run", "home", 9, 0, 1, wanted, false), List.of(), worker.nowMillis);
        assertThat(sent()).containsExactly(List.of(1));
    }

    /** For each message with blocks, their producers. */
    private List<List<Integer>> sent() {
        return worker.sent.stream().map(ScriptedWorker.Sent::producers).toList();
    }

    private void finish(int task, long bytes) {
        var report = new TaskReport(0, List.of(new TaskReport.Sent(0, 1, bytes, 0)), List.of(), List.of());
        worker.core.finished(worker.jobs.get(task), report, 1, worker.nowMillis);
    }
}
