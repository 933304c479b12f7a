package reckon.schedule.policy;

/**
 * Whether one stage's files still fill the store. A worker cannot tell: to its few uploads a full store looks just like a
 * slow gateway. But the store has shown at what rate it takes this stage's files, and once it would have taken all of them
 * at that rate, those that are left are late, and sending them again takes nothing from the others.
 */
public final class StoreLoad {
    /** Bounds the repeats that a store finds when it comes back from a standstill. */
    private static final int WORKERS_A_REPEAT = 4;

    private static final int LEAST_REPEATS = 4;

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
        // The first to end may be those with the smallest files.
        if (2 * stored >= begun + tasksToCome && begun > 0) {
            leastMillisATask = Math.min(leastMillisATask, (double) (now - firstMillis) / stored);
        }
    }

    /** @param storing the stage's attempts that are storing now; one alone fills no store */
    public boolean leavesRoom(int storing, long now) {
        return storing <= 1 || now - firstMillis > begun * leastMillisATask;
    }

    /** In a store with room. */
    public boolean isLate(long storingForMillis) {
        return storingForMillis >= quickestMillis + MARGIN_MILLIS;
    }

    /** How many attempts may be repeating their uploads at once. */
    public static int mostRepeats(int workers) {
        return Math.max(LEAST_REPEATS, workers / WORKERS_A_REPEAT);
    }
}
