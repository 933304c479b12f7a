package reckon.coordinator.prepare;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import reckon.api.PipelineRequest;
import reckon.plan.StableScan;

/**
 * The room for prepared rows, which all nights share that are being prepared. Together they would otherwise exceed the bound, lose
 * their oldest rows, and prepare those again without end. The first to come keeps what it has. Safe for any thread.
 */
final class SharedRoom {
    /** A night without a pass for so long is taken to be closed. Its rows are then the oldest, and make way. */
    private static final Duration CLOSED = Duration.ofHours(1);

    /** A changed pipeline replaces the one before. */
    record Night(String project, String file, String root, String timeZone, Map<String, ?> variables) {
        static Night of(PipelineRequest request) {
            return new Night(
                    request.project(), request.file(), request.root(), request.timeZone(), request.variables());
        }

        private Rows rowsOf(StableScan scan) {
            return new Rows(project, root, timeZone, scan);
        }
    }

    /** Nights with equal ones share them. */
    private record Rows(String project, String root, String timeZone, StableScan scan) {}

    private record Taken(long nanos, Map<StableScan, Long> bytes) {}

    private final long mostBytes;
    private final LongSupplier clockNanos;
    private final Map<Night, Taken> nights = new HashMap<>();

    SharedRoom(long mostBytes, LongSupplier clockNanos) {
        this.mostBytes = mostBytes;
        this.clockNanos = clockNanos;
    }

    /** All that the night has on the shelf now. */
    synchronized void note(Night night, Map<StableScan, Long> bytes) {
        nights.put(night, new Taken(clockNanos.getAsLong(), bytes));
    }

    /** Whether all rows fit when they are also regrouped, some of them twice. */
    synchronized boolean allowsRegrouping(Night night, StableScan scan, long bytes) {
        return (bytes + mostBytes - bytesFor(night, scan)) * 5 / 2 <= mostBytes;
    }

    /** What all other rows leave to those of one scan. */
    synchronized long bytesFor(Night night, StableScan scan) {
        nights.values().removeIf(taken -> clockNanos.getAsLong() - taken.nanos() > CLOSED.toNanos());
        Map<Rows, Long> others = new HashMap<>();
        nights.forEach((each, taken) ->
                taken.bytes().forEach((its, bytes) -> others.merge(each.rowsOf(its), bytes, Math::max)));
        others.remove(night.rowsOf(scan));
        return mostBytes - others.values().stream().mapToLong(bytes -> bytes).sum();
    }
}
