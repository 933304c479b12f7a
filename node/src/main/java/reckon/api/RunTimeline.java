package reckon.api;

import java.util.List;
import reckon.schedule.AttemptView;
import reckon.schedule.RunView;

/** The attempts of a run that this leader knows of. Their times count from the run's submission. */
public record RunTimeline(List<RunView.StageView> stages, List<AttemptView> attempts) {
    /** @param attempts with times since the epoch */
    public static RunTimeline since(long submittedMillis, List<RunView.StageView> stages, List<AttemptView> attempts) {
        return new RunTimeline(
                stages,
                attempts.stream()
                        .map(attempt -> new AttemptView(
                                attempt.stage(),
                                attempt.task(),
                                attempt.worker(),
                                relative(attempt.assignedMillis(), submittedMillis),
                                relative(attempt.startedMillis(), submittedMillis),
                                relative(attempt.endedMillis(), submittedMillis),
                                attempt.state(),
                                attempt.copy(),
                                attempt.note()))
                        .toList());
    }

    /** An earlier leader's clock may have been ahead of this one's. */
    private static long relative(long millis, long submittedMillis) {
        return millis < 0 ? millis : Math.max(0, millis - submittedMillis);
    }
}
