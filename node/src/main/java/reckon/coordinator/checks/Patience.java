package reckon.coordinator.checks;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * How long the checks wait for an idle cluster before they read beside its runs. Time without workers is no sign that runs
 * never end: workers that are started for a night must not begin with the checks. See journal/bytes-beyond-the-count.md.
 */
final class Patience {
    /** For a cluster that has workers only while it has runs. */
    private static final Duration LONGEST = Duration.ofDays(1);

    private final Duration withWorkers;
    private final LongSupplier nanos;
    private long quietNanos;
    private long withoutWorkersNanos;

    Patience(Duration withWorkers, LongSupplier nanos) {
        this.withWorkers = withWorkers;
        this.nanos = nanos;
        quietNanos = nanos.getAsLong();
        withoutWorkersNanos = quietNanos;
    }

    void noteQuiet() {
        quietNanos = nanos.getAsLong();
    }

    void noteNoWorkers() {
        withoutWorkersNanos = nanos.getAsLong();
    }

    boolean isOver() {
        long now = nanos.getAsLong();
        return Math.min(now - quietNanos, now - withoutWorkersNanos) > withWorkers.toNanos()
                || now - quietNanos > LONGEST.toNanos();
    }
}
