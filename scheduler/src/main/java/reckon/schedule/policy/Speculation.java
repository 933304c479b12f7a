package reckon.schedule.policy;

import java.util.List;
import reckon.schedule.policy.Estimate.Phase;

/**
 * Whether an idle worker should run a copy of an attempt: yes, if the copy is expected to end first. One instance judges
 * one moment.
 *
 * @param workers those that are alive
 * @param crowded whether workers compete for cores, so that an idle one is not free
 * @param stallMillis for how long many workers have lately stood still
 */
public record Speculation(int workers, boolean crowded, long stallMillis) {
    private static final long LEAST_GAIN_MILLIS = 100;
    private static final double DOUBT_OF_A_PLAN = 2.5;

    /** Where a copy takes from other attempts, in a crowd or at the store, there is one for so many workers. */
    private static final int WORKERS_A_COPY = 6;

    private static final int LEAST_COPIES = 4;

    private static final int MOST_ATTEMPTS = 8;

    private static final long HANG_MILLIS = 60_000;

    /** Each further machine waits so many times longer, or a task that is only long would soon hold a slot on all. */
    private static final int PATIENCE = 30;

    /** Whether a task that has had so many attempts can have one more for speed alone. It needs the last for failures. */
    public static boolean canSpare(int attempts) {
        return attempts < MOST_ATTEMPTS;
    }

    /**
     * For speed a task gets one copy, since one that is late twice is more likely long than unlucky. Only uploads hang by chance.
     *
     * @param live the task's attempts that are under way
     * @param attempts how many it has had
     */
    public boolean isWorthCopying(List<Estimate> live, int attempts, double idleSlowness) {
        return canSpare(attempts)
                && (live.size() == 1 || live.stream().allMatch(attempt -> attempt.phase() == Phase.STORING))
                && live.stream().allMatch(attempt -> wouldLose(attempt, idleSlowness));
    }

    /**
     * Whether a task is so late that it must be tried on one more machine, however slow that is. The workers of one machine
     * share its disks and mounts, so they hang together.
     *
     * @param machines on how many it is under way
     */
    public static boolean seemsToHang(List<Estimate> live, int attempts, int machines) {
        double millis = HANG_MILLIS * Math.pow(PATIENCE, machines - 1);
        return canSpare(attempts) && live.stream().allMatch(attempt -> attempt.overdueMillis() > millis);
    }

    private boolean wouldLose(Estimate attempt, double idleSlowness) {
        // A copy has to get the same input, so a wait for it says nothing until it is overdue.
        if (attempt.phase() == Phase.FETCHING && attempt.overdueMillis() == 0) {
            return false;
        }
        // A planned time may be far off, so it shows only that a worker which is known to be slow would lose.
        double doubt = attempt.task().stage().isMeasured() ? 1 : DOUBT_OF_A_PLAN;
        // A stall passes, and is as likely to hit the copy.
        double crowdMillis = crowded ? 2 * stallMillis + attempt.task().awayMillis(1) : 0;
        return attempt.endMillis() > attempt.copyEndMillis(doubt * idleSlowness) + crowdMillis + LEAST_GAIN_MILLIS;
    }

    /** @param copies those that are under way */
    public boolean hasRoom(Estimate attempt, int copies) {
        boolean isFree = !crowded && attempt.phase() != Phase.STORING;
        return isFree || copies < Math.max(LEAST_COPIES, workers / WORKERS_A_COPY);
    }
}
