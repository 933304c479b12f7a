package reckon.schedule.policy;

import reckon.plan.cost.Speed;

/**
 * What a worker that is about to leave still has time for.
 *
 * @param leftMillis until it leaves
 */
public record Notice(long leftMillis, int slots, double slowness) {
    /** A task may wait for a slot first, and take longer than most. */
    private static final double TASK_FACTOR = 3;

    /** A change of leader holds the handover up for so long. */
    private static final long MARGIN_MILLIS = 3_000;

    /** @param bytes that it has to hand over afterwards */
    public boolean hasTimeFor(double usualTaskSeconds, long bytes) {
        double seconds = (double) bytes / (Speed.BUSY_PULL.assumed() * slots) + TASK_FACTOR * usualTaskSeconds;
        return 1000 * seconds * Math.max(1, slowness) + MARGIN_MILLIS < (double) leftMillis;
    }
}
