package reckon.planner.stage;

/**
 * The failures that are expected between the making of a block and the end of its run, when they come at random. From a run's second
 * failure on, the scheduler gives kept output spare copies where that pays, so only the first two are sure to cost a rerun.
 *
 * @param unguarded those that are the run's first or second
 * @param chanceOfCopies that the run has two failures or more
 */
record Exposure(double failures, double unguarded, double chanceOfCopies) {
    /** Takes the failures that are expected before the block is made, and in the whole run. */
    static Exposure between(double before, double inAll) {
        return new Exposure(inAll - before, firstTwoOf(inAll) - firstTwoOf(before), chanceOfTwo(inAll));
    }

    private static double firstTwoOf(double expected) {
        return -Math.expm1(-expected) + chanceOfTwo(expected);
    }

    private static double chanceOfTwo(double expected) {
        return -Math.expm1(-expected) - expected * Math.exp(-expected);
    }

    /**
     * What kept output is expected to cost beyond output that has its copy from the start.
     *
     * @param savedSeconds by a copy, at each failure
     */
    double keptSeconds(double savedSeconds, double spareCopySeconds) {
        return Math.min(failures * savedSeconds, unguarded * savedSeconds + chanceOfCopies * spareCopySeconds);
    }
}
