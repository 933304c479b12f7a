package reckon.schedule.policy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * For how long a worker may be silent. Giving up a live one moves its partitions and redoes its work, which stalls
 * others in turn. So the limit follows the stalls that many machines have, and a few silent ones never raise it.
 */
public final class FailureDetector {
    private static final long CALM_LIMIT_MILLIS = 850;
    private static final long LEAST_MARGIN_MILLIS = 600;
    private static final long LONGEST_MARGIN_MILLIS = 10_000;
    private static final int MARGIN_OVER_STALL = 3;

    /** Workers that are still silent may be dead, so they cannot put off their own loss for long. */
    private static final long LONGEST_OPEN_STALL_MILLIS = 800;

    private static final int LEAST_WITNESSES = 3;
    private static final int MACHINES_A_WITNESS = 50;

    private long commonStallMillis;

    /** @param machines the live workers of each */
    public void review(List<List<Heartbeats>> machines, long now) {
        List<Long> stalls = new ArrayList<>();
        for (List<Heartbeats> machine : machines) {
            long longest = 0;
            for (Heartbeats worker : machine) {
                long open = Math.min(worker.overdueMillis(now), LONGEST_OPEN_STALL_MILLIS);
                longest = Math.max(longest, Math.max(open, worker.stallMillis(now)));
            }
            if (MARGIN_OVER_STALL * longest > LEAST_MARGIN_MILLIS) {
                stalls.add(longest);
            }
        }
        stalls.sort(Comparator.reverseOrder());
        int witnesses = LEAST_WITNESSES + machines.size() / MACHINES_A_WITNESS;
        commonStallMillis = stalls.size() < witnesses ? 0 : stalls.get(witnesses - 1);
    }

    /** One that keeps coming back is waited for twice as long each time. */
    public boolean isLost(Heartbeats worker, long now) {
        double ownMarginMillis =
                Math.min(Math.scalb((double) LEAST_MARGIN_MILLIS, worker.comebacks(now) - 1), LONGEST_MARGIN_MILLIS);
        return worker.silentMillis(now) > limitMillis(worker.paceMillis())
                && worker.overdueMillis(now) > ownMarginMillis;
    }

    public long limitMillis(int paceMillis) {
        long margin = Math.clamp(MARGIN_OVER_STALL * commonStallMillis, LEAST_MARGIN_MILLIS, LONGEST_MARGIN_MILLIS);
        return Math.max(CALM_LIMIT_MILLIS, paceMillis + margin);
    }

    /** How long workers have lately stood still, if many have; else 0. */
    public long commonStallMillis() {
        return commonStallMillis;
    }
}
