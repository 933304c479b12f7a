package reckon.schedule.policy;

/**
 * Whether a run is small, so that its tasks may pass those of other runs in a worker's lane, beside the slots. The
 * estimate knows nothing of a costly expression, so what the run does can end that, and for good.
 */
public final class Smallness {
    /** Below zero, no run is small. That is for tests in which a worker with busy slots must do nothing else. */
    private static final double MOST_ESTIMATED_SECONDS = Integer.getInteger("reckon.smallSeconds", 2);

    /** A task in the lane shares its core, and may be the first to load its code. */
    private static final long MOST_WORKED_MILLIS = 5_000;

    private boolean isSmall;

    /** @param estimatedSeconds of all the run's tasks together */
    public Smallness(double estimatedSeconds) {
        isSmall = estimatedSeconds <= MOST_ESTIMATED_SECONDS;
    }

    public boolean holds() {
        return isSmall;
    }

    /** @param millis of all the run's attempts together */
    public void worked(long millis) {
        isSmall &= millis <= MOST_WORKED_MILLIS;
    }

    /** A task needs more memory than the lane has. */
    public void outgrown() {
        isSmall = false;
    }
}
