package reckon.schedule.policy;

/**
 * Says when work is worth storing: when doing it again would take many times as long as the upload. Work is in the measured
 * milliseconds of tasks, and the store's speed is learnt from the uploads. The journal's entry is checkpoints.md.
 */
public final class CheckpointPrice {
    public enum Occasion {
        /** The work is likely never to be lost, so storing it may add a twentieth. */
        RUNNING(20),
        /** It is lost unless it is stored now, and the run is likely to be submitted again. */
        ENDING(2);

        private final int leastRatio;

        Occasion(int leastRatio) {
            this.leastRatio = leastRatio;
        }
    }

    /** A run that has worked for less stores nothing. */
    public static final long LEAST_RUN_MILLIS = 2_000;

    private static final double REQUEST_MILLIS = 50;

    /** The time of a smaller upload says little of the store's speed. */
    private static final long TELLING_BYTES = 4 << 20;

    /** Of one connection to an object store. */
    private static final double USUAL_BYTES_A_MILLISECOND = 80_000;

    /** Less is done again in the time that new workers take to start. */
    private static final double LEAST_PLANNED_MILLIS = 30_000;

    private static final double LEAST_PLANNED_MILLIS_A_SLOT = 2_000;

    /* The usual speed, with the weight of one large upload. */
    private double uploadMillis = 200;
    private double uploadedBytes = uploadMillis * USUAL_BYTES_A_MILLISECOND;

    public void uploaded(long bytes, long millis) {
        if (bytes >= TELLING_BYTES) {
            uploadedBytes += (double) bytes;
            uploadMillis += Math.max(1, (double) millis - REQUEST_MILLIS);
        }
    }

    /** For one upload or download. */
    public double millis(long bytes) {
        return REQUEST_MILLIS + transferMillis(bytes);
    }

    public double transferMillis(long bytes) {
        return (double) bytes * uploadMillis / uploadedBytes;
    }

    /** @param slots of a worker. They share its link, and an upload is taken to hold up half of them. */
    public boolean isWorthItsBytes(double workMillis, long bytes, double slots, Occasion occasion) {
        return workMillis >= occasion.leastRatio * transferMillis(bytes) * Math.max(1, slots / 2);
    }

    /**
     * For a run that plans for the loss of all its workers. The work is then taken to be lost, so it need only outweigh one upload
     * and one download. It must also be most of the work so far, which leaves a run one such checkpoint each time that its work doubles.
     * The speed is not the learnt one, since these uploads get only what the run leaves.
     */
    public static boolean isWorthAPlannedLoss(double workMillis, double allMillis, double bytes, int slots) {
        return workMillis >= Math.max(LEAST_PLANNED_MILLIS, LEAST_PLANNED_MILLIS_A_SLOT * slots)
                && 2 * workMillis >= allMillis
                && workMillis >= 2 * bytes / USUAL_BYTES_A_MILLISECOND;
    }

    public static boolean isWorthARequest(double workMillis, Occasion occasion) {
        return workMillis >= occasion.leastRatio * REQUEST_MILLIS;
    }
}
