package reckon.worker;

import java.util.HashMap;
import java.util.Map;
import reckon.plan.ScratchUse;

/** Counts what each run has on this worker's disk: its blocks, and the rows that its tasks spill. Safe for any thread. */
final class ScratchMeter {
    private static final class Count {
        long written;
        long held;
        long peak;
    }

    private final Map<String, Count> runs = new HashMap<>();

    synchronized void begin(String run) {
        runs.put(run, new Count());
    }

    synchronized void end(String run) {
        runs.remove(run);
    }

    /** @param bytes that were written, or if negative, deleted */
    synchronized void add(String run, long bytes) {
        Count count = runs.get(run);
        if (count != null) {
            count.written += Math.max(0, bytes);
            count.held += bytes;
            count.peak = Math.max(count.peak, count.held);
        }
    }

    synchronized ScratchUse of(String run) {
        Count count = runs.get(run);
        return count == null ? ScratchUse.NONE : new ScratchUse(count.written, count.peak);
    }
}
