package reckon.schedule.policy;

/**
 * When a live attempt will end. It gets its input, computes, and perhaps stores files, and each phase is expected to take
 * what it took the stage's other tasks. Once a phase is overdue, the end moves away faster than time passes.
 *
 * @param elapsedMillis in its present phase
 * @param slowness of its worker
 * @param othersPast the share of the stage's other tasks that are past that phase
 */
public record Estimate(Cost task, Phase phase, long elapsedMillis, double slowness, double othersPast) {
    /** What is left of a phase, for each millisecond that it is overdue. */
    private static final double OVERDUE_FACTOR = 1.5;

    /** Until so many are past a phase that shares the network or the store, a long one shows only that those are busy. */
    private static final double MOST_OF_A_STAGE = 0.75;

    /** With nothing to compare a phase to, it is overdue only when it seems to hang: at so many usual times, and a margin. */
    private static final double HANG_FACTOR = 3;

    public enum Phase {
        /** Its margin is the time to ask for what was not pushed, and to report who does not answer. */
        FETCHING(1_700, 5_000),
        COMPUTING(250, 15_000),
        STORING(250, 15_000);

        private final long marginMillis;
        private final long hangMarginMillis;

        Phase(long marginMillis, long hangMarginMillis) {
            this.marginMillis = marginMillis;
            this.hangMarginMillis = hangMarginMillis;
        }
    }

    /** Until its files are durable. */
    double endMillis() {
        return phase == Phase.STORING
                ? Math.max(usualMillis() - elapsedMillis, OVERDUE_FACTOR * overdueMillis())
                : slotMillis() + task.stage().storeMillis();
    }

    /** Until it leaves its slot, and its blocks can be read. */
    public double slotMillis() {
        double ownMillis = slowness * task.stage().computeMillis(task.input());
        return switch (phase) {
            case FETCHING -> ownMillis + OVERDUE_FACTOR * overdueMillis();
            case COMPUTING -> Math.max(ownMillis - elapsedMillis, OVERDUE_FACTOR * overdueMillis());
            case STORING -> 0;
        };
    }

    /** Until another attempt would end, if it began now on an idle worker that has none of the input. */
    double copyEndMillis(double idleSlowness) {
        return task.pullMillis() + task.awayMillis(idleSlowness) + task.stage().storeMillis();
    }

    double overdueMillis() {
        double dueMillis = isComparable()
                ? usualMillis() + phase.marginMillis
                : HANG_FACTOR * usualMillis() + phase.hangMarginMillis;
        return Math.max(0, elapsedMillis - dueMillis);
    }

    private double usualMillis() {
        return switch (phase) {
            // It may wait for a slot as well.
            case FETCHING -> task.pullMillis() + task.awayMillis(1);
            case COMPUTING -> task.stage().computeMillis(task.input());
            case STORING -> task.stage().storeMillis();
        };
    }

    private boolean isComparable() {
        return task.stage().isMeasured() && (phase == Phase.COMPUTING || othersPast >= MOST_OF_A_STAGE);
    }
}
