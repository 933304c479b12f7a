package reckon.schedule;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reckon.plan.cost.Speed;
import reckon.protocol.Order;
import reckon.protocol.RelayTree;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.RunShape.Spread;

/** Tells an attempt where its input is, and for how long to wait for pushes before it pulls. */
final class InputSources {
    private static final int PUSH_PATIENCE_MILLIS = 100;

    private static final long RELAYED_BYTES_A_MILLISECOND = (long) Speed.RELAY.assumed() / 1000;

    /** It counts from the last block that came, and all readers below a relay that hears nothing wait so long. */
    private static final long LONGEST_RELAY_MILLIS = 2_000;

    /** No reader gets any collected block before the collector has all, and each would pull from every producer. */
    private static final int COLLECT_MILLIS = 500;

    /** Also for latecomers, whose tree is deeper. */
    private static final long LONGEST_CROWDED_RELAY_MILLIS = 10_000;

    private static final double GATHER_BYTES_A_MILLISECOND = Speed.FREE_PULL.assumed() / 1000;

    /** With a millisecond for each worker, what asking the leader and then all producers takes. */
    private static final int GATHER_MILLIS = 50;

    private final Run run;

    /** For each wide broadcast, the workers that have been given a task that reads it. */
    private final Map<Integer, Readers> readers = new HashMap<>();

    private double pullBytesAMillisecond;

    InputSources(Run run) {
        this.run = run;
        reshaped();
    }

    void reshaped() {
        long hosts = run.shape.roster().stream()
                .map(peer -> peer.address().replaceFirst(":[0-9]+$", ""))
                .distinct()
                .count();
        pullBytesAMillisecond = (hosts > 1 ? Speed.BUSY_PULL : Speed.FREE_PULL).assumed() / 1000;
    }

    /** For a worker other than its home to get a task's input. */
    double pullMillis(Task task) {
        double millis = 0;
        for (int edge : task.stage.shape.inputs()) {
            millis += switch (run.edge(edge).spread()) {
                case BROADCAST -> 0;
                case FORWARD -> fromOneMillis(edge);
                case PARTITIONED -> isGathered(edge) ? fromAllMillis(edge) : fromOneMillis(edge);
            };
        }
        return millis;
    }

    /**
     * One request to the home saves one to every producer, and a streamed block is nowhere else. But a large partition
     * would come slowly from one busy core, and hold up the task that runs there.
     */
    private boolean isGathered(int edge) {
        return !run.edge(edge).forgets() && fromAllMillis(edge) < fromOneMillis(edge);
    }

    private double fromOneMillis(int edge) {
        return partitionBytes(edge) / pullBytesAMillisecond;
    }

    private double fromAllMillis(int edge) {
        return GATHER_MILLIS + run.shape.roster().size() + partitionBytes(edge) / GATHER_BYTES_A_MILLISECOND;
    }

    private double partitionBytes(int edge) {
        return (double) run.edgeBytes[edge] / run.edge(edge).partitions();
    }

    Order.Input inputOf(int edgeId, Task task, Member member) {
        EdgeShape edge = run.edge(edgeId);
        if (edge.spread() == Spread.FORWARD) {
            Task producer = run.producerOf(edgeId).tasks.get(task.index);
            List<Order.Source> sources = Lineage.sources(List.of(producer), member);
            return new Order.Input(edgeId, 0, sources.isEmpty() ? null : sources.getFirst());
        }

        if (edge.choice() || (task.result != null && !edge.forgets())) {
            return new Order.Input(edgeId, 0, null);
        }
        if (edge.wide()) {
            return broadcastFor(edgeId, member);
        }
        String home = run.homeOf(task);
        boolean isPushed = run.roster.isPushedSince(home, task.stage.openedShape) && !run.avoided.contains(home);
        boolean isHome = home.equals(member.address);
        String first = run.firstHomeOf(task);
        Order.Source source = null;
        if (edge.forgets()) {
            source = !first.equals(member.address) && run.members.alive(first) != null ? inboxOf(first) : null;
        } else if (!isHome && isPushed && !isGathered(edgeId)) {
            source = inboxOf(home);
        }
        return new Order.Input(
                edgeId,
                isPushed && (isHome || (source != null && source.address().equals(home)))
                        ? pushPatienceMillis(edgeId)
                        : 0,
                source);
    }

    /** A worker that came too late for the tree pulls from an earlier reader, or all such would ask the producers at once. */
    private Order.Input broadcastFor(int edge, Member member) {
        Readers earlier = readers.computeIfAbsent(edge, _ -> new Readers(1, 2));
        earlier.add(member);
        Member parent = null;
        if (!run.roster.isPushedSince(member.address, run.producerOf(edge).begunShape)) {
            parent = earlier.above(member, run::isUsable);
            if (parent == null) {
                return new Order.Input(edge, 0, null);
            }
        }
        long relayMillis = parent != null || run.shape.roster().size() > RelayTree.FAN_OUT
                ? run.edgeBytes[edge] / RELAYED_BYTES_A_MILLISECOND
                : 0;
        long mostMillis =
                parent != null || run.members.areCrowded() ? LONGEST_CROWDED_RELAY_MILLIS : LONGEST_RELAY_MILLIS;
        int collectMillis = run.edge(edge).collected() ? COLLECT_MILLIS : 0;
        return new Order.Input(
                edge,
                pushPatienceMillis(edge) + collectMillis + (int) Math.min(relayMillis, mostMillis),
                parent == null ? null : inboxOf(parent.address));
    }

    private static Order.Source inboxOf(String address) {
        return new Order.Source(address, new int[0], new long[0]);
    }

    /**
     * The last producer has a message to send to every home. If they all ask for it meanwhile, they only hold it up. But
     * what was lost with its producer will not come by waiting.
     */
    private int pushPatienceMillis(int edge) {
        StageState producers = run.producerOf(edge);
        long sendingMillis = producers.lost.isEmpty() ? run.shape.roster().size() : 0;
        long stallMillis = producers.hasLostOutput ? 0 : run.members.commonStallMillis();
        return (int) (PUSH_PATIENCE_MILLIS + sendingMillis + stallMillis);
    }
}
