package reckon.exchange;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import reckon.plan.Lists;
import reckon.protocol.Grid;
import reckon.protocol.Neighbours;
import reckon.protocol.Report;
import reckon.protocol.RunShape;
import reckon.protocol.RunShape.EdgeShape;
import reckon.protocol.Topology;

/** What every part of a worker's side of one run needs. */
final class RunContext {
    private static final long PEER_SILENCE_MILLIS = 550;
    /** The first messages wait for a handshake with every other worker. */
    private static final long PEER_SILENCE_MILLIS_A_WORKER = 5;

    /** What a worker may need for a message to each of its peers, when all send at once. */
    private static final long MILLIS_A_PEER = 1;

    private static final int TASKS_A_SLOT_OF_LONG_STAGE = 5;

    final String name;
    final Session session;
    final WorkerEffects effects;
    final String self;
    final Set<String> avoided = new HashSet<>();

    final BlockRoom blockRoom;

    /** By edge, the workers that have said that they withhold blocks of it. */
    final Map<Integer, SequencedSet<String>> withholders = new HashMap<>();

    private final Map<String, Long> movingMillis = new HashMap<>();

    /** By the size that the roster had. */
    private final Map<Integer, Grid> grids = new HashMap<>();

    private RunShape shape;

    private int place;

    RunContext(RunShape shape, Session session, WorkerEffects effects) {
        this.name = shape.run();
        this.session = session;
        this.effects = effects;
        this.self = session.worker.address();
        reshape(shape);
        blockRoom = new BlockRoom(effects.blockMemoryBytes(), shape.edges().size());
    }

    void reshape(RunShape next) {
        shape = next;
        place = next.placeOf(self);
        grids.clear();
        avoided.clear();
        avoided.addAll(next.avoided());
    }

    void markMoving(String address) {
        movingMillis.put(address, now());
    }

    /** Whether a slow message to or from the worker has got further lately. Questions and answers wait behind it. */
    boolean isMoving(String address) {
        Long millis = movingMillis.get(address);
        return millis != null && now() - millis <= peerSilenceMillis();
    }

    /** The worker has owed an answer for so long. A suspicion costs only a test, so it comes before any complaint. */
    void noteSilence(String address, long millis) {
        if (millis > peerSilenceMillis() - PEER_SILENCE_MILLIS && !isMoving(address)) {
            session.links.suspect(address);
        }
    }

    /** Tells the leader that the attempt waits for this worker in vain, or for its own disk if that is stuck. */
    void reportUnheard(long attempt, String address) {
        session.report(new Report.Unheard(name, attempt, effects.isDiskStuck() ? self : address, isMoving(address)));
    }

    /** Longer than the leader takes to notice a lost worker, so that only a cut between two live ones is reported. */
    long peerSilenceMillis() {
        return PEER_SILENCE_MILLIS
                + session.silenceMillis()
                + PEER_SILENCE_MILLIS_A_WORKER * shape.roster().size();
    }

    /** How long an unanswered message is left alone. Asking sooner would feed an overload. */
    long askAgainMillis() {
        return session.silenceMillis() / 2 + MILLIS_A_PEER * shape.roster().size();
    }

    /** For how long a relay may hold a block that a reader waits for. */
    long transitMillis() {
        return shape.topology() == Topology.FLAT ? 0 : Transit.MILLIS_A_MESSAGE * grid().rowCount();
    }

    /** How many workers an all-to-all of large blocks sends to. */
    int peerCount() {
        return shape.topology() == Topology.GRID
                ? shape.roster().size() / grid().rowCount() + grid().rowCount()
                : shape.roster().size();
    }

    List<String> neighbours() {
        return Lists.filter(
                new Neighbours(shape.roster(), shape.topology(), grid()).of(self),
                address -> !avoided.contains(address));
    }

    /** Whether the stage has several tasks for each slot of the cluster, were all workers like this one. */
    boolean isLong(int stage) {
        return shape.stages().get(stage).tasks()
                >= TASKS_A_SLOT_OF_LONG_STAGE * shape.roster().size() * session.worker.slots();
    }

    Grid grid() {
        return gridOf(shape.roster().size());
    }

    Grid gridOf(int workers) {
        return grids.computeIfAbsent(
                workers, _ -> new Grid(shape.roster().subList(0, workers), Math.min(workers, shape.founders())));
    }

    RunShape shape() {
        return shape;
    }

    /** In the roster; -1 until the leader has announced this worker. */
    int place() {
        return place;
    }

    EdgeShape edge(int id) {
        return shape.edges().get(id);
    }

    long now() {
        return session.now();
    }
}
