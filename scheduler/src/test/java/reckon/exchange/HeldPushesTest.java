package reckon.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.plan.Edge;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.PeerMessage;
import reckon.protocol.RunShape;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Peer;
import reckon.protocol.RunShape.Spread;
import reckon.protocol.RunShape.StageShape;
import reckon.protocol.Topology;
import reckon.protocol.WorkerInfo;

/** One worker of two has three tasks of a stage, whose blocks for partition 1 have their home on the other. */
class HeldPushesTest implements WorkerEffects {
    private static final RunShape SHAPE = new RunShape(
            "run",
            1,
            List.of(new Peer("self", "a"), new Peer("home", "b")),
            List.of(
                    new StageShape(3, List.of(), List.of(0), 0, List.of()),
                    new StageShape(2, List.of(0), List.of(), 0, List.of())),
            List.of(new EdgeShape(0, List.of(1), 2, Spread.PARTITIONED, Edge.Mode.KEEP, false, false)),
            Topology.FLAT);

    private final WorkerCore core =
            new WorkerCore(new WorkerInfo("w", "a", "self", 3, 1, 0, 0, ""), List.of("leader"), 0, this);
    private final List<Job> jobs = new ArrayList<>();
    /** For each message with blocks, their producers. */
    private final List<List<Integer>> sent = new ArrayList<>();

    private long orders;
    private long nowMillis;

    HeldPushesTest() {
        core.receive(new Message.Invite("leader", 1, 1, new Order.Pulse(100, 850)), List.of(), 0);
        order(new Order.Begin(SHAPE, new byte[0]));
        for (int task = 0; task < 3; task++) {
            order(new Order.Assign("run", task, 0, task, 0, true, List.of()));
        }
    }

    @Test
    void blocksTravelTogetherOnceTheStagesLastTaskHereHasEnded() {
        finish(0, 1_000);
        finish(1, 1_000);
        assertThat(sent).isEmpty();
        finish(2, 1_000);
        assertThat(sent).containsExactly(List.of(0, 1, 2));
    }

    @Test
    void enoughBytesForEachPeerAreNotHeld() {
        finish(0, 200_000);
        assertThat(sent).isEmpty();
        finish(1, 100_000);
        assertThat(sent).containsExactly(List.of(0, 1));
    }

    @Test
    void nothingIsHeldForMoreThanThreeSecondsAfterTheFirst() {
        finish(0, 1_000);
        pass(2_000);
        finish(1, 1_000);
        pass(950);
        assertThat(sent).isEmpty();
        pass(50);
        assertThat(sent).containsExactly(List.of(0, 1));
    }

    @Test
    void theHoldEndsWhenTheOtherTasksAreGivenUp() {
        finish(0, 1_000);
        for (int task = 1; task < 3; task++) {
            core.failed(jobs.get(task), ReckonException.Kind.TRANSIENT, "no luck", nowMillis);
        }
        pass(WorkerCore.TICK_MILLIS);
        assertThat(sent).containsExactly(List.of(0));
    }

    @Test
    void aReaderThatAsksGetsAHeldBlockAtOnce() {
        finish(0, 1_000);
        finish(1, 1_000);
        var wanted = new Order.Source("self", new int[] {1}, new long[] {1});
        core.receive(new PeerMessage.Fetch("run", "home", 9, 0, 1, wanted, false), List.of(), nowMillis);
        assertThat(sent).containsExactly(List.of(1));
    }

    private void order(Order order) {
        core.receive(new Message.FromLeader(1, 1, orders++, order), List.of(), nowMillis);
    }

    private void finish(int task, long bytes) {
        var report = new TaskReport(0, List.of(new TaskReport.Sent(0, 1, bytes, 0)), List.of(), List.of());
        core.finished(jobs.get(task), report, 1, nowMillis);
    }

    private void pass(long millis) {
        for (long step = 0; step < millis; step += WorkerCore.TICK_MILLIS) {
            nowMillis += WorkerCore.TICK_MILLIS;
            core.tick(nowMillis);
        }
    }

    @Override
    public void sendBlocks(String address, PeerMessage.Blocks blocks, List<Page> pages) {
        sent.add(blocks.pieces().stream().map(PeerMessage.Piece::producer).toList());
    }

    @Override
    public void fold(FoldStep step) {}

    @Override
    public void execute(Job job) {
        jobs.add(job);
    }

    @Override
    public void send(String address, Message message) {}

    @Override
    public void keepConnected(List<String> addresses) {}

    @Override
    public void begin(Order.Begin begin) {}

    @Override
    public void sync(String run, long attempt, List<Page> pages) {}

    @Override
    public void end(String run) {}
}
