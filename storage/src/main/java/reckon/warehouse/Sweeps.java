package reckon.warehouse;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * When to look through the files of a run that keeps some. An upload that was given up can land at any time, but seldom
 * long after, so the pauses grow quickly: a run is looked through seven times in its first year.
 */
final class Sweeps {
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(30);
    private static final int GROWTH = 12;

    private record Pause(long sinceNanos, long nanos) {}

    private final Map<String, Pause> byRunId = new ConcurrentHashMap<>();
    private final LongSupplier clockNanos;

    Sweeps(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    boolean isDue(String runId) {
        Pause pause = byRunId.get(runId);
        return pause == null || clockNanos.getAsLong() - pause.sinceNanos() >= pause.nanos();
    }

    void putOff(String runId) {
        if (isDue(runId)) {
            byRunId.compute(
                    runId,
                    (_, last) -> new Pause(
                            clockNanos.getAsLong(), last == null ? FIRST_PAUSE.toNanos() : GROWTH * last.nanos()));
        }
    }
}
