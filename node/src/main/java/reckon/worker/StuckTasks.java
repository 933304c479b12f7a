package reckon.worker;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds the tasks that go on computing after their run has ended. DuckDB looks for an interrupt only between chunks of rows,
 * and one chunk can take hours. Only a restart stops such a task. That costs the other runs what this worker holds, so it
 * waits while they have a slot left.
 */
final class StuckTasks<T> {
    /** In processor time, so that neither a busy machine nor a mount that hangs looks the same. */
    static final long MOST_CPU_MILLIS = 10_000;

    private final int slots;
    private final Map<T, Long> cpuMillisAtEnd = new HashMap<>();

    StuckTasks(int slots) {
        this.slots = slots;
    }

    /** @param cpuMillis of the thread of each task that still executes for an ended run */
    boolean needRestart(Map<T, Long> cpuMillis, boolean isARunOpen) {
        cpuMillisAtEnd.keySet().retainAll(cpuMillis.keySet());
        cpuMillis.forEach(cpuMillisAtEnd::putIfAbsent);
        long stuck = cpuMillis.entrySet().stream()
                .filter(task -> task.getValue() - cpuMillisAtEnd.getOrDefault(task.getKey(), 0L) > MOST_CPU_MILLIS)
                .count();
        return stuck >= (isARunOpen ? slots : 1);
    }
}
