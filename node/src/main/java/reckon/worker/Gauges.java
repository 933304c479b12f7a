package reckon.worker;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import reckon.plan.cost.Measurements;
import reckon.plan.cost.Speed;

/** Times a worker's transfers. It reports medians, which a paused peer or a stalled upload does not move. Safe for any thread. */
final class Gauges {
    /** A smaller transfer shows latency, and not speed. */
    static final int LEAST_BYTES = 1 << 19;

    private static final int SAMPLES_KEPT = 1_000;

    private record Message(String run, long sequence) {}

    private record Flight(long bytes, long sentNanos, long deliveredBefore) {}

    private final int slots;
    private final LongSupplier nanos;
    private final Map<Speed, Deque<Double>> samples = new EnumMap<>(Speed.class);
    private final Map<Message, Flight> flights = new HashMap<>();
    private long deliveredBytes;

    Gauges(int slots, LongSupplier nanos) {
        this.slots = slots;
        this.nanos = nanos;
    }

    synchronized void sent(String run, long sequence, long bytes) {
        flights.put(new Message(run, sequence), new Flight(bytes, nanos.getAsLong(), deliveredBytes));
    }

    /** Takes the delivery rate: what all peers acknowledged while this message was under way. */
    synchronized void acknowledged(String run, long sequence) {
        Flight flight = flights.remove(new Message(run, sequence));
        if (flight != null) {
            deliveredBytes += flight.bytes();
            transferred(Speed.LINK, deliveredBytes - flight.deliveredBefore(), slots, flight.sentNanos());
        }
    }

    synchronized void forget(String run) {
        flights.keySet().removeIf(message -> message.run().equals(run));
    }

    synchronized void synced(long bytes, long startNanos) {
        if (bytes < LEAST_BYTES) {
            add(Speed.SYNCS, 1, startNanos);
        }
        transferred(Speed.DISK, bytes, slots, startNanos);
    }

    /** Each slot has an upload of its own. */
    synchronized void stored(long bytes, long startNanos) {
        transferred(Speed.STORE, bytes, 1, startNanos);
    }

    /** The speeds since the last call. */
    synchronized Map<Speed, Double> take() {
        Map<Speed, Double> medians = new EnumMap<>(Speed.class);
        samples.forEach((speed, values) -> medians.put(speed, Measurements.median(values)));
        samples.clear();
        return medians;
    }

    private void transferred(Speed speed, long bytes, int sharedBy, long startNanos) {
        if (bytes >= LEAST_BYTES) {
            add(speed, (double) bytes / sharedBy, startNanos);
        }
    }

    private void add(Speed speed, double amount, long startNanos) {
        Deque<Double> values = samples.computeIfAbsent(speed, _ -> new ArrayDeque<>());
        values.add(amount * 1e9 / Math.max(1, nanos.getAsLong() - startNanos));
        if (values.size() > SAMPLES_KEPT) {
            values.remove();
        }
    }
}
