package reckon.schedule.policy;

/**
 * What keeps a lower run from starving: once it has been held back for long, it gets an eighth of the slots' time. On a
 * cluster of fewer than eight slots that is one slot for a part of the time.
 */
public final class Allowance {
    private static final long PATIENCE_MILLIS = 30_000;
    private static final int ONE_IN = 8;

    /** In milliseconds of one slot. Nothing is saved up. */
    private double debt;

    private long lastMillis;

    public static boolean isDue(long heldMillis) {
        return heldMillis >= PATIENCE_MILLIS;
    }

    /** How many attempts it may have at once. */
    public static int of(int slots) {
        return Math.max(1, slots / ONE_IN);
    }

    /**
     * Counts the time since the last call.
     *
     * @param slots the cluster's, or 0 if no run is due
     * @param held those that the run holds
     */
    public void pass(long nowMillis, int slots, int held) {
        double rate = Math.min(held, of(slots)) - (double) slots / ONE_IN;
        debt = slots == 0 ? 0 : Math.max(0, debt + rate * (nowMillis - lastMillis));
        lastMillis = nowMillis;
    }

    /** Whether it may start another attempt. */
    public boolean hasCredit() {
        return debt == 0;
    }
}
