package reckon.schedule.policy;

/** How long the tasks of one stage take on a usual worker: as planned until one has left its slot, and then as measured. */
public final class StageTimes {
    /**
     * What an attempt has to compute.
     *
     * @param foldedMillis what its worker had spent on its input before it began, which any other would have to spend again
     */
    public record Input(long bytes, long foldedMillis) {
        public static final Input USUAL = new Input(0, 0);
    }

    private static final class Mean {
        int count;
        double millis;
        double bytes;

        void add(long takenMillis, long inputBytes) {
            count++;
            millis += takenMillis;
            bytes += inputBytes;
        }

        /** More input takes longer, but less need not be quicker. */
        double millisFor(long inputBytes) {
            return millis / count * (bytes == 0 ? 1 : Math.max(1, (double) inputBytes * count / bytes));
        }
    }

    private final double plannedMillis;

    /** Folding included. */
    private final Mean whole = new Mean();

    /** Of the attempts that found input folded, from their start. */
    private final Mean afterFolding = new Mean();

    private long storeMillis;

    public StageTimes(double plannedMillis) {
        this.plannedMillis = plannedMillis;
    }

    /** An attempt has left its slot. Its worker's speed is judged by the others' times. */
    public void computed(Input input, long millis, Speed worker) {
        overtaken(input, millis, worker);
        // A slow worker's times would hide the next straggler.
        if (!worker.isSlow() || !isMeasured()) {
            whole.add(millis + input.foldedMillis(), input.bytes());
            if (input.foldedMillis() > 0) {
                afterFolding.add(millis, input.bytes());
            }
        }
    }

    /** An attempt would have taken at least so long. */
    public void overtaken(Input input, long millis, Speed worker) {
        if (isMeasured()) {
            worker.learn((double) millis, computeMillis(input));
        }
    }

    public void stored(long millis) {
        storeMillis = Math.max(storeMillis, millis);
    }

    /** Of an attempt that finds nothing folded. */
    public double usualSeconds() {
        return awayMillis(0) / 1000;
    }

    boolean isMeasured() {
        return whole.count > 0;
    }

    double computeMillis(Input input) {
        return input.foldedMillis() > 0 ? homeMillis(input.bytes()) : awayMillis(input.bytes());
    }

    /** Where its blocks were pushed, and perhaps folded. */
    double homeMillis(long bytes) {
        return afterFolding.count > 0 ? afterFolding.millisFor(bytes) : awayMillis(bytes);
    }

    double awayMillis(long bytes) {
        return isMeasured() ? whole.millisFor(bytes) : plannedMillis;
    }

    /** The longest so far, since uploads queue behind each other. */
    double storeMillis() {
        return (double) storeMillis;
    }
}
