package reckon.schedule.policy;

/**
 * Whether one stage's files still fill the store. A worker cannot tell: to its few uploads a full store looks just like a
 * slow gateway. But the store has shown at what rate it takes this stage's files, and once it would have taken all of them
 * at that rate, those that are left are late, and sending them again takes nothing from the others.
 */
public final class StoreLoad {
    /** So few uploads fill no store. */
    private static final int FEW = 2;

    /** The first to end may be those with the smallest files, so the rate counts only from this share of a stage. */
    private static final double LEAST_SHARE = 0.25;

    /** Most uploads to a store with room have ended by then, and need no order. */
    private static final long MARGIN_MILLIS = 250;

    private long firstMillis;
    private int begun;
    private int stored;
    private long quickestMillis;
    private double leastMillisATask = Double.POSITIVE_INFINITY;

    public void begin(long now) {
        firstMillis = begun++ == 0 ? now : firstMillis;
    }

    /** @param tasksToCome those of the stage that have not left their slots */
    public void stored(long tookMillis, int tasksToCome, long now) {
        quickestMillis = stored++ == 0 ? tookMillis : Math.min(quickestMillis, tookMillis);
        if (stored >= LEAST_SHARE * (begun + tasksToCome) && begun > 0) {
            leastMillisATask = Math.min(leastMillisATask, (double) (now - firstMillis) / stored);
        }
    }

    /** @param storing the stage's attempts that are storing now */
    public boolean leavesRoom(int storing, long now) {
        return storing <= FEW || now - firstMillis > begun * leastMillisATask;
    }

    /** In a store with room. */
    public boolean isLate(long storingForMillis) {
        return storingForMillis >= quickestMillis + MARGIN_MILLIS;
    }
}
