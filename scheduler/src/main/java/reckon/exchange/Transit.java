package reckon.exchange;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import reckon.protocol.RunShape.Peer;

/**
 * The blocks that this worker has taken as a relay. Passing each on at once would make as many messages as a flat
 * exchange, so they wait for company: long while nobody can need them, and not at all once their readers have begun.
 * Their pages are stored, and spill, like any others.
 */
final class Transit {
    /** While it is unknown whether readers wait, a relay spends at most one message in this time. */
    static final long MILLIS_A_MESSAGE = 10;

    private record Parcel(int place, Block block) {}

    private final RunContext run;
    private final Routes routes;
    private final IntPredicate hasTaskOfStage;
    private final List<Parcel> held = new ArrayList<>();
    private final List<Parcel> early = new ArrayList<>();
    private final BitSet edges = new BitSet();
    private final BitSet readers = new BitSet();
    private long heldBytes;
    private long sinceMillis;
    private long passedMillis = Long.MIN_VALUE / 2;

    Transit(RunContext run, Routes routes, IntPredicate hasTaskOfStage) {
        this.run = run;
        this.routes = routes;
        this.hasTaskOfStage = hasTaskOfStage;
    }

    /** @param place of the reader. The sender may have heard of a new worker a moment before this one. */
    void take(Block block, int place) {
        var parcel = new Parcel(place, block.retain());
        if (place >= run.shape().roster().size()) {
            early.add(parcel);
            return;
        }
        sinceMillis = held.isEmpty() ? run.now() : sinceMillis;
        held.add(parcel);
        edges.set(block.edge);
        readers.set(place);
        heldBytes += block.bytes;
    }

    void reshaped() {
        List<Parcel> parcels = new ArrayList<>(early);
        early.clear();
        for (Parcel parcel : parcels) {
            take(parcel.block(), parcel.place());
            parcel.block().release();
        }
    }

    void passOnIfDue() {
        if (held.isEmpty() || !isDue()) {
            return;
        }
        List<Peer> roster = run.shape().roster();
        for (Parcel parcel : held) {
            // A new leader's roster may be shorter.
            if (parcel.place() < roster.size()
                    && !run.avoided.contains(roster.get(parcel.place()).address())) {
                routes.push(roster.get(parcel.place()).address(), parcel.block(), false, () -> {});
            }
        }
        passedMillis = run.now();
        clear();
    }

    private boolean isDue() {
        int messages = readers.cardinality();
        if (HeldPushes.isWorthSending(heldBytes, messages, run.now() - sinceMillis)
                || edges.stream().anyMatch(routes::isRead)) {
            return true;
        }
        return run.now() - passedMillis >= MILLIS_A_MESSAGE * messages
                && !edges.stream().map(edge -> run.edge(edge).producer()).allMatch(hasTaskOfStage);
    }

    void close() {
        early.forEach(parcel -> parcel.block().release());
        early.clear();
        clear();
    }

    private void clear() {
        held.forEach(parcel -> parcel.block().release());
        held.clear();
        edges.clear();
        readers.clear();
        heldBytes = 0;
    }
}
