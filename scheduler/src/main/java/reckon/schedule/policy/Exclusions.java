package reckon.schedule.policy;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The live workers that a run gives no work for a while. Each further exclusion of a worker lasts longer. */
public final class Exclusions<W> {
    private static final long FIRST_MILLIS = 10_000;
    private static final long DISK_FULL_MILLIS = 30_000;
    private static final int MOST_FAILURES_IN_A_ROW = 3;

    /** When every disk is full, all workers are tried again after this pause, so many times. */
    private static final long ALL_FULL_PAUSE_MILLIS = 500;

    private static final int MOST_TRIES_WHEN_ALL_FULL = 2;

    public enum Reason {
        /** Its attempts fail, or input does not reach it. Its output is still read. */
        UNFIT,
        /** Others cannot hear it, so its output is made again. */
        UNREACHABLE,
        DISK_FULL
    }

    private record Exclusion(long untilMillis, boolean unreachable, boolean full) {
        Exclusion and(Exclusion other) {
            return new Exclusion(
                    Math.max(untilMillis, other.untilMillis), unreachable || other.unreachable, full || other.full);
        }
    }

    private final Map<W, Exclusion> excluded = new LinkedHashMap<>();
    private final Map<W, Integer> served = new HashMap<>();
    private final Map<W, Integer> failures = new HashMap<>();

    /** These lack links, and are excluded for no set time. */
    private final Set<W> cutOff = new LinkedHashSet<>();

    private long allFullSinceMillis = -1;
    private int triesWhenAllFull;

    /** Counts a failed attempt, and returns whether the worker has had too many in a row. */
    public boolean keepsFailing(W worker) {
        return failures.merge(worker, 1, Integer::sum) >= MOST_FAILURES_IN_A_ROW;
    }

    public void succeeded(W worker) {
        failures.remove(worker);
    }

    public void exclude(W worker, Reason reason, long now) {
        long millis = reason == Reason.DISK_FULL ? DISK_FULL_MILLIS : FIRST_MILLIS * (1 + served(worker));
        var exclusion = new Exclusion(now + millis, reason == Reason.UNREACHABLE, reason == Reason.DISK_FULL);
        excluded.merge(worker, exclusion, Exclusion::and);
    }

    public List<W> cutOff() {
        return List.copyOf(cutOff);
    }

    public void setCutOff(Set<W> workers) {
        cutOff.clear();
        cutOff.addAll(workers);
    }

    public boolean isExcluded(W worker) {
        return excluded.containsKey(worker) || cutOff.contains(worker);
    }

    public boolean isUnreachable(W worker) {
        Exclusion exclusion = excluded.get(worker);
        return (exclusion != null && exclusion.unreachable) || cutOff.contains(worker);
    }

    /** How many exclusions the worker has behind it. */
    public int served(W worker) {
        return served.getOrDefault(worker, 0);
    }

    /**
     * Ends the exclusions that are over, and returns their workers. Disks that were full at different times need not be
     * full now, and a task that failed has freed what it wrote. So if all are excluded for that, all return early.
     */
    public List<W> readmit(Collection<W> alive, long now) {
        if (!areAllFull(alive)) {
            allFullSinceMillis = -1;
        } else if (allFullSinceMillis < 0) {
            allFullSinceMillis = now;
        }
        boolean triesAll = allFullSinceMillis >= 0 && now - allFullSinceMillis >= ALL_FULL_PAUSE_MILLIS;
        if (triesAll) {
            triesWhenAllFull++;
            allFullSinceMillis = -1;
        }
        List<W> back = excluded.entrySet().stream()
                .filter(entry -> triesAll || entry.getValue().untilMillis <= now)
                .map(Map.Entry::getKey)
                .toList();
        for (W worker : back) {
            excluded.remove(worker);
            failures.remove(worker);
            served.merge(worker, 1, Integer::sum);
        }
        return back;
    }

    /** Whether every disk is full, and has been each time that they were tried again. */
    public boolean isOutOfDisk(Collection<W> alive) {
        return triesWhenAllFull >= MOST_TRIES_WHEN_ALL_FULL && areAllFull(alive);
    }

    public boolean areAllFull(Collection<W> alive) {
        return !alive.isEmpty()
                && alive.stream().map(excluded::get).allMatch(exclusion -> exclusion != null && exclusion.full);
    }
}
