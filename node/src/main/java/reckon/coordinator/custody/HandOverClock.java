package reckon.coordinator.custody;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * When a leader whose warehouse fails should hand over: once that has lasted, and another coordinator has been able to use
 * it for a third of that time. At the end of an outage that all share, another may well be the first to notice. Safe for
 * any thread.
 */
public final class HandOverClock {
    private final Duration patience;
    private final LongSupplier clockNanos;
    private long workedHereNanos;
    private long dueNanos;
    private OptionalLong worksElsewhereSinceNanos = OptionalLong.empty();

    public HandOverClock(Duration patience, LongSupplier clockNanos) {
        this.patience = patience;
        this.clockNanos = clockNanos;
        worksHere();
    }

    public synchronized void worksHere() {
        workedHereNanos = clockNanos.getAsLong();
        restart();
    }

    public synchronized void worksElsewhere() {
        if (worksElsewhereSinceNanos.isEmpty()) {
            worksElsewhereSinceNanos = OptionalLong.of(clockNanos.getAsLong());
        }
    }

    public synchronized Duration sinceItWorkedHere() {
        return Duration.ofNanos(clockNanos.getAsLong() - workedHereNanos);
    }

    /** After a true answer the time starts again, in case the handover fails. */
    public synchronized boolean takeIfDue() {
        long now = clockNanos.getAsLong();
        boolean isDue = now - dueNanos >= 0 && now - worksElsewhereSinceNanos.orElse(now) >= patience.toNanos() / 3;
        if (isDue) {
            restart();
        }
        return isDue;
    }

    private void restart() {
        dueNanos = clockNanos.getAsLong() + patience.toNanos();
        worksElsewhereSinceNanos = OptionalLong.empty();
    }
}
