package reckon.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reckon.plan.Edge;
import reckon.protocol.Message;
import reckon.protocol.Order;
import reckon.protocol.PeerMessage;
import reckon.protocol.RunShape;
import reckon.protocol.Topology;
import reckon.protocol.WorkerInfo;

class NeedTest implements WorkerEffects {
    private static final int WORKERS = 900;

    private final Set<String> askedDirectly = new LinkedHashSet<>();
    private final Session session =
            new Session(new WorkerInfo("w0", "m0", "w0", 1, 1, 1L << 30, 1, ""), List.of(), this, 0);
    private long nowMillis;

    @Test
    void whenEveryRelayIsSilentHoldersAreAskedDirectlyAFewAtATime() {
        Need need = needOfEveryWorker();

        pass(need, 2_000);
        assertThat(askedDirectly).hasSize(Need.MOST_DIRECT_PULLS);

        pass(need, 60_000);
        assertThat(askedDirectly).hasSize(WORKERS - 1);
    }

    private Need needOfEveryWorker() {
        var edge = new RunShape.EdgeShape(0, List.of(1), 1, RunShape.Spread.PARTITIONED, Edge.Mode.KEEP, false, false);
        List<RunShape.Peer> roster = IntStream.range(0, WORKERS)
                .mapToObj(number -> new RunShape.Peer("w" + number, "m" + number))
                .toList();
        List<RunShape.StageShape> stages = List.of(
                new RunShape.StageShape(WORKERS, List.of(), List.of(0), 0, List.of()),
                new RunShape.StageShape(1, List.of(0), List.of(), 0, List.of()));
        var run = new RunContext(new RunShape("run", 1, roster, stages, List.of(edge), Topology.GRID), session, this);
        var inbox = new Inbox(run, (_, _) -> {});
        var outbox = new Outbox(run);
        var routes = new Routes(run, inbox, outbox);
        var outputs = new Outputs(run, inbox, routes);
        var need = new Need(
                1,
                new Order.Input(0, 0, null),
                inbox.slot(0, 0),
                run,
                new Need.Sources(inbox, outputs, routes, new Withholding(run, routes, _ -> {})));
        for (int holder = 1; holder < WORKERS; holder++) {
            need.pull(new Order.Source("w" + holder, new int[] {holder}, new long[] {holder}));
        }
        return need;
    }

    private void pass(Need need, long millis) {
        for (long end = nowMillis + millis; nowMillis < end; nowMillis += WorkerCore.TICK_MILLIS) {
            session.setClock(nowMillis);
            need.tick();
        }
    }

    @Override
    public void send(String address, Message message) {
        if (message instanceof PeerMessage.Fetch) {
            askedDirectly.add(address);
        }
    }

    @Override
    public void sendBlocks(String address, PeerMessage.Blocks blocks, List<Page> pages) {}

    @Override
    public void keepConnected(List<String> addresses) {}

    @Override
    public void begin(Order.Begin begin) {}

    @Override
    public void fold(FoldStep step) {}

    @Override
    public void execute(Job job) {}

    @Override
    public void sync(String run, long attempt, List<Page> pages) {}

    @Override
    public void end(String run) {}
}
