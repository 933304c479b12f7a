package reckon.schedule.policy;

/** One worker's task times over those of other workers, as a moving average across stages and runs. */
public final class Speed {
    /** A worker that is slower than this runs only what is its own. */
    private static final double SLOW = 1.8;

    /** One that is slower than this is spared what other workers leave behind. */
    private static final double BEHIND = 1.5;

    /** Shorter times are mostly noise. */
    private static final double LEAST_TELLING_MILLIS = 200;

    /** A task of this length weighs as much as all before it. */
    private static final double WEIGHTY_MILLIS = 3_000;

    private double slowness = 1;

    void learn(double takenMillis, double usualMillis) {
        double ratio = Math.max(LEAST_TELLING_MILLIS, takenMillis) / Math.max(LEAST_TELLING_MILLIS, usualMillis);
        double weight = Math.min(1, Math.max(takenMillis, usualMillis) / WEIGHTY_MILLIS) / 2;
        slowness += weight * (ratio - slowness);
    }

    /** For a new run: what made the worker slow, such as a cold compiler, may have passed. */
    public void fade() {
        slowness = Math.sqrt(slowness);
    }

    public double slowness() {
        return slowness;
    }

    public boolean isBehind() {
        return slowness > BEHIND;
    }

    public boolean isSlow() {
        return slowness > SLOW;
    }
}
