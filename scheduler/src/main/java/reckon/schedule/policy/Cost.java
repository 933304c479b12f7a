package reckon.schedule.policy;

/**
 * What a task takes that has not begun.
 *
 * @param pullMillis for a worker other than its home to get the input
 */
public record Cost(StageTimes stage, StageTimes.Input input, double pullMillis) {
    double atHomeMillis(double slowness) {
        return slowness * stage.homeMillis(input.bytes());
    }

    /** Without the pull, but with the folding that its home has done already. */
    double awayMillis(double slowness) {
        return slowness * stage.awayMillis(input.bytes());
    }
}
