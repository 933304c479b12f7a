package reckon.schedule.policy;

/** How long a checkpoint that does not come is waited for. The journal's entry is bugs/a-stall-costs-a-checkpoint.md. */
public final class RestorePatience {
    /** A new worker has the plan to decode, and the store's client to load. */
    private static final long LATE_MILLIS = 2_000;

    /** All slots of a worker may restore at once. */
    private static final int LATE_FACTOR = 4;

    private static final long LEAST_MILLIS = 5_000;
    private static final long SLOWEST_BYTES_A_MILLISECOND = 2_000;

    /** A store's trouble is mostly over by then, and until it is, the input is unlikely to come any better. */
    private static final long BRIEF_TROUBLE_MILLIS = 60_000;

    private static final long FIRST_PAUSE_MILLIS = 125;
    private static final int MOST_DOUBLINGS = 4;

    private RestorePatience() {}

    /** Whether an idle worker should try it too. */
    public static boolean isLate(long elapsedMillis, double usualMillis) {
        return elapsedMillis > LATE_MILLIS + LATE_FACTOR * usualMillis;
    }

    public static long pauseMillis(int earlierFailures) {
        return FIRST_PAUSE_MILLIS << Math.min(earlierFailures, MOST_DOUBLINGS);
    }

    /**
     * After how long the task is computed.
     *
     * @param behindMillis of all tasks that would run for it, itself included
     */
    public static double millis(long bytes, double ownMillis, double behindMillis, int slots) {
        double computingMillis = ownMillis + (behindMillis - ownMillis) / Math.max(1, slots);
        return LEAST_MILLIS
                + (double) bytes / SLOWEST_BYTES_A_MILLISECOND
                + Math.max(computingMillis, Math.min(behindMillis, BRIEF_TROUBLE_MILLIS));
    }
}
