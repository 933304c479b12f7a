package reckon.exchange;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reckon.protocol.Homes;
import reckon.protocol.RunShape;
import reckon.protocol.RunShape.EdgeShape;

/** What every part of a worker's side of one run needs. */
final class RunContext {
    private static final long PEER_SILENCE_MILLIS = 1_000;
    /** The first messages wait for a handshake with every other worker. */
    private static final long PEER_SILENCE_MILLIS_A_WORKER = 5;

    final String name;
    final Session session;
    final WorkerEffects effects;
    final String self;
    final Set<String> avoided = new HashSet<>();

    private RunShape shape;
    private Homes homes;
    private int place;

    RunContext(RunShape shape, Session session, WorkerEffects effects) {
        this.name = shape.run();
        this.session = session;
        this.effects = effects;
        this.self = session.worker.address();
        reshape(shape);
    }

    /** Two shapes of one run differ only in their rosters. */
    void reshape(RunShape newShape) {
        shape = newShape;
        homes = new Homes(newShape, avoided);
        place = newShape.placeOf(self);
    }

    /** Returns those that were not avoided before. */
    List<String> avoid(List<String> addresses) {
        List<String> added =
                addresses.stream().filter(address -> !avoided.contains(address)).toList();
        avoided.clear();
        avoided.addAll(addresses);
        return added;
    }

    /** Longer than the leader takes to notice a lost worker, so that only a cut between two live ones is reported. */
    long peerSilenceMillis() {
        return PEER_SILENCE_MILLIS
                + 4L * session.heartbeatMillis()
                + PEER_SILENCE_MILLIS_A_WORKER * shape.roster().size();
    }

    RunShape shape() {
        return shape;
    }

    Homes homes() {
        return homes;
    }

    /** In the roster; -1 for a worker that joined later. */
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
