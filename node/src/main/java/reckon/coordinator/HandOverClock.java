package reckon.coordinator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * When a leader whose warehouse fails should hand over. A client's read of a whole run would start anew under each leader
 * while none can write, so the reads that began in time may be let end first. Later ones cannot put it off. Safe for any thread.
 */
final class HandOverClock {
    private final Duration patience;
    private final LongSupplier clockNanos;
    private final List<Long> readsSinceNanos = new ArrayList<>();
    private long dueNanos;

    HandOverClock(Duration patience, LongSupplier clockNanos) {
        this.patience = patience;
        this.clockNanos = clockNanos;
        dueNanos = clockNanos.getAsLong() + patience.toNanos();
    }

    synchronized void reset() {
        dueNanos = clockNanos.getAsLong() + patience.toNanos();
    }

    /** @param mayWait whether no other coordinator is likely to do better, and no run can fail meanwhile */
    synchronized boolean isDue(boolean mayWait) {
        return clockNanos.getAsLong() - dueNanos > 0
                && (!mayWait || readsSinceNanos.stream().allMatch(since -> since - dueNanos > 0));
    }

    void reading(Runnable read) {
        Long since = clockNanos.getAsLong();
        synchronized (this) {
            readsSinceNanos.add(since);
        }
        try {
            read.run();
        } finally {
            synchronized (this) {
                readsSinceNanos.remove(since);
            }
        }
    }
}
