package reckon.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.PeerMessage;
import reckon.protocol.Report;
import reckon.protocol.RunShape;
import reckon.protocol.WorkerInfo;

/** A real {@link WorkerCore} at the address "self" with one run. It records what the core asks for, and answers nothing. */
final class ScriptedWorker implements WorkerEffects {
    record Sent(String to, List<Integer> producers) {}

    static final class FakePage implements Page {
        private final int bytes;
        boolean damaged;

        FakePage(int bytes) {
            this.bytes = bytes;
        }

        @Override
        public int bytes() {
            return bytes;
        }

        @Override
        public int checksum() {
            return 0;
        }

        @Override
        public boolean isDamaged() {
            return damaged;
        }

        @Override
        public void cool() {}

        @Override
        public void free() {}
    }

    final WorkerCore core;
    final List<Job> jobs = new ArrayList<>();
    final List<FoldStep> steps = new ArrayList<>();

    /** The messages with blocks. */
    final List<Sent> sent = new ArrayList<>();

    /** One for each message to the leader, but for heartbeats. */
    final List<Report> reports = new ArrayList<>();

    long nowMillis;
    private long orders;
    private final RunShape shape;

    ScriptedWorker(RunShape shape, int slots) {
        this.shape = shape;
        core = new WorkerCore(new WorkerInfo("w", "a", "self", slots, 1, 0, 0, ""), List.of("leader"), 0, this);
        core.receive(new Message.Invite("leader", 1, 1, new Order.Pulse(100, 850)), List.of(), 0);
        order(new Order.Begin(shape, new byte[0]));
    }

    void avoid(String address) {
        order(new Order.Reshape(
                "run",
                shape.id(),
                shape.id() + 1,
                List.of(),
                List.of(address),
                shape.phases(),
                shape.edges(),
                shape.topology(),
                new TreeMap<>()));
    }

    void order(Order order) {
        core.receive(new Message.FromLeader(1, 1, orders++, order), List.of(), nowMillis);
    }

    /** A producer's block for partition 0 of edge 0 comes, and is one page. */
    FakePage arrive(int producer, int bytes) {
        var page = new FakePage(bytes);
        PeerMessage.Piece piece =
                new Block(0, producer, 0, producer, 0, List.of(page)).piece(PeerMessage.Errand.INBOX, 0, 1);
        core.receive(new PeerMessage.Blocks("run", "peer", 0, List.of(piece)), List.of(page), nowMillis);
        return page;
    }

    void pass(long millis) {
        for (long step = 0; step < millis; step += WorkerCore.TICK_MILLIS) {
            nowMillis += WorkerCore.TICK_MILLIS;
            core.tick(nowMillis);
        }
    }

    @Override
    public void sendBlocks(String address, PeerMessage.Blocks blocks, List<Page> pages) {
        sent.add(new Sent(
                address,
                blocks.pieces().stream().map(PeerMessage.Piece::producer).toList()));
    }

    @Override
    public void fold(FoldStep step) {
        steps.add(step);
    }

    @Override
    public void execute(Job job) {
        jobs.add(job);
    }

    @Override
    public void send(String address, Message message) {
        if (message instanceof Message.FromWorker up && !(up.report() instanceof Report.Heartbeat)) {
            reports.add(up.report());
        }
    }

    @Override
    public void keepConnected(List<String> addresses) {}

    @Override
    public void begin(Order.Begin begin) {}

    @Override
    public void sync(String run, long attempt, List<Page> pages) {}

    @Override
    public void end(String run) {}
}
