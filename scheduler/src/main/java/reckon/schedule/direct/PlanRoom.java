package reckon.schedule.direct;

import java.util.HashMap;
import java.util.Map;
import reckon.plan.Priority;

/**
 * Bounds the decoded plans in the leader's heap, of which input files are nearly all. A large run begins only while those
 * of its priority and above have left room, so no lower run keeps it out. A small one always begins.
 */
final class PlanRoom {
    static final int MOST_FILES = 500_000;
    static final int SMALL_PLAN_BYTES = 16 << 10;

    private record Held(Priority priority, long files) {}

    private final Map<String, Held> byRun = new HashMap<>();

    boolean admits(String runId, Priority priority, int packedBytes) {
        return packedBytes <= SMALL_PLAN_BYTES
                || byRun.containsKey(runId)
                || byRun.values().stream()
                                .filter(held -> !priority.isAbove(held.priority()))
                                .mapToLong(Held::files)
                                .sum()
                        < MOST_FILES;
    }

    void take(String runId, Priority priority, long files) {
        byRun.put(runId, new Held(priority, files));
    }

    void release(String runId) {
        byRun.remove(runId);
    }
}
