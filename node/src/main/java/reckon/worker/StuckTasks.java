package reckon.worker;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds the tasks that go on after their run has ended. DuckDB looks for an interrupt only between chunks of rows,
 * and one chunk can take hours, as can a read from a dead mount. Only a restart stops such a task. That costs the other runs what this worker holds, so it
 * waits while they have a slot left.
 */
final class StuckTasks<T> {
    /** In processor time, so that a busy machine does not look the same. */
    static final long MOST_CPU_MILLIS = 10_000;

    /** For a task that waits. A request to a store has timed out by then. */
    static final long MOST_MILLIS = 60_000;

    private record End(long cpuMillis, long atMillis) {}

    private final int slots;
    private final Map<T, End> ends = new HashMap<>();

    StuckTasks(int slots) {
        this.slots = slots;
    }

    /** @param cpuMillis of the thread of each task that still executes for an ended run */
    boolean needRestart(Map<T, Long> cpuMillis, boolean isARunOpen, long nowMillis) {
        ends.keySet().retainAll(cpuMillis.keySet());
        int stuck = 0;
        for (Map.Entry<T, Long> task : cpuMillis.entrySet()) {
            End end = ends.computeIfAbsent(task.getKey(), _ -> new End(task.getValue(), nowMillis));
            if (task.getValue() - end.cpuMillis() > MOST_CPU_MILLIS || nowMillis - end.atMillis() > MOST_MILLIS) {
                stuck++;
            }
        }
        return stuck >= (isARunOpen ? slots : 1);
    }
}
