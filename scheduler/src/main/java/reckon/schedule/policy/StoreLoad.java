package reckon.schedule.policy;

/**
 * Whether one stage's files still fill the store. A worker cannot tell: to its few uploads a full store looks just like a
 * slow gateway. But the store has shown at what rate it takes this stage's files, and once it would have taken all of them
 * at that rate, those that are left are late, and sending them again takes nothing from the others.
 */
public final class StoreLoad {
    /** So few uploads fill no store. */
    private static final int FEW = 4;

    /** Bounds the repeats that a store finds when it comes back from a standstill. */
    private static final int WORKERS_A_REPEAT = 4;

    /** Most uploads to a store with room have ended by then, and need no order. */
    private static final long LEAST_WAIT_MILLIS = 250;

    private final int tasks;
    private long firstMillis;
    private int begun;
    private int stored;
    private double leastMillisATask = Double.POSITIVE_INFINITY;

    public StoreLoad(int tasks) {
        this.tasks = tasks;
    }

    public void begin(long now) {
        firstMillis = begun++ == 0 ? now : firstMillis;
    }

    public void stored(long now) {
        // The first to end may be those with the smallest files.
        if (2 * ++stored >= tasks && begun > 0) {
            leastMillisATask = Math.min(leastMillisATask, (double) (now - firstMillis) / stored);
        }
    }

    /** @param storing the stage's attempts that are storing now */
    public boolean leavesRoom(int storing, long now) {
        return storing <= FEW || now - firstMillis > begun * leastMillisATask;
    }

    /**
     * Whether, in a store with room, one more attempt may repeat its uploads.
     *
     * @param repeating those that may already
     */
    public static boolean mayRepeat(long storingForMillis, int repeating, int workers) {
        return storingForMillis >= LEAST_WAIT_MILLIS && repeating < Math.max(FEW, workers / WORKERS_A_REPEAT);
    }
}
