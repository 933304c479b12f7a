package reckon.schedule.policy;

import reckon.schedule.policy.Estimate.Phase;
import reckon.schedule.policy.StageTimes.Input;

/** Stages for the policies to judge. */
final class Stages {
    private Stages() {}

    /** One task has finished, in so many milliseconds. */
    static StageTimes measured(long millis) {
        var stage = new StageTimes(1);
        stage.computed(Input.USUAL, millis, new Speed());
        return stage;
    }

    /** Tasks take 1 s at their homes, which had folded for 3 s before. */
    static StageTimes folded() {
        var stage = new StageTimes(1);
        stage.computed(new Input(0, 3_000), 1_000, new Speed());
        return stage;
    }

    static Cost task(StageTimes stage, double pullMillis) {
        return new Cost(stage, Input.USUAL, pullMillis);
    }

    /** On a usual worker, with nothing to pull. */
    static Estimate attempt(StageTimes stage, Phase phase, long elapsedMillis, double othersPast) {
        return new Estimate(task(stage, 0), phase, elapsedMillis, 1, othersPast);
    }
}
