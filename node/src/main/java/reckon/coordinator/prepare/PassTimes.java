package reckon.coordinator.prepare;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Says when passes end. Each end leaves the workers idle, in its tail and while the next pass lists and pins. So a pass is cut short
 * only for a reason: another waits, or its client may be gone. Safe for any thread.
 */
final class PassTimes {
    private static final Duration SHORT_PASS = Duration.ofMinutes(2);

    /** After so long its client learns of bad files, and the next pass of those that have arrived. */
    private static final Duration LONG_PASS = Duration.ofMinutes(10);

    /** A client that is there polls twice a second. */
    private static final Duration SILENCE = Duration.ofSeconds(15);

    private final LongSupplier clockNanos;

    /** By ticket. */
    private final Map<String, Long> polledNanos = new ConcurrentHashMap<>();

    PassTimes(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    void notePoll(String ticket) {
        polledNanos.values().removeIf(nanos -> hasPassed(SILENCE, nanos));
        polledNanos.put(ticket, clockNanos.getAsLong());
    }

    /** Whether a pass that begins now is over. */
    BooleanSupplier endOf(String ticket, BooleanSupplier anotherWaits) {
        long startNanos = clockNanos.getAsLong();
        return () -> hasPassed(isAwaited(ticket) && !anotherWaits.getAsBoolean() ? LONG_PASS : SHORT_PASS, startNanos);
    }

    private boolean isAwaited(String ticket) {
        Long nanos = polledNanos.get(ticket);
        return nanos != null && !hasPassed(SILENCE, nanos);
    }

    private boolean hasPassed(Duration time, long sinceNanos) {
        return clockNanos.getAsLong() - sinceNanos > time.toNanos();
    }
}
