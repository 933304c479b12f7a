package reckon.simulator;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The virtual clock. Events of one instant happen in the order in which they were scheduled. */
final class Events {
    private record Event(long micros, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return micros != other.micros ? Long.compare(micros, other.micros) : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Event> queue = new PriorityQueue<>();
    private long micros;
    private long scheduled;

    static long micros(double seconds) {
        return (long) (seconds * 1e6);
    }

    void at(long whenMicros, Runnable action) {
        queue.add(new Event(Math.max(micros, whenMicros), scheduled++, action));
    }

    void after(double seconds, Runnable action) {
        at(micros + micros(seconds), action);
    }

    /** Returns whether the condition came true in time. */
    boolean runUntil(BooleanSupplier condition, double limitSeconds) {
        long limit = micros + micros(limitSeconds);
        while (!condition.getAsBoolean()) {
            if (queue.isEmpty() || queue.element().micros() > limit) {
                micros = limit;
                return false;
            }
            Event event = queue.remove();
            micros = event.micros();
            event.action().run();
        }
        return true;
    }

    long micros() {
        return micros;
    }

    long millis() {
        return micros / 1000;
    }

    double seconds() {
        return micros / 1e6;
    }

    /** Two runs of one seed schedule equally many. */
    long scheduled() {
        return scheduled;
    }
}
