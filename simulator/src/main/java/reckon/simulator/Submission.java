package reckon.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reckon.plan.StagePlan;
import reckon.schedule.AttemptView;
import reckon.schedule.RunFigures;
import reckon.schedule.RunRequest;

/** One key, from its client's point of view. */
final class Submission {
    final String key;
    final TaskModel tasks;
    final boolean drawsNumbers;
    final double submittedSeconds;
    /** Why each of its runs failed. */
    final List<String> failures = new ArrayList<>();

    private final Map<String, Long> lastNumbers = new HashMap<>();

    /** From submit to publication; negative until then. */
    double seconds = -1;

    @Nullable
    RunFigures figures;

    List<AttemptView> timeline = List.of();
    int restarts;

    Submission(String key, StagePlan plan, boolean drawsNumbers, double nowSeconds) {
        this.key = key;
        this.tasks = new TaskModel(plan, drawsNumbers);
        this.drawsNumbers = drawsNumbers;
        this.submittedSeconds = nowSeconds;
    }

    void noteLastNumber(String runId, long number) {
        lastNumbers.put(runId, number);
    }

    long lastNumber(String runName) {
        return lastNumbers.getOrDefault(RunRequest.runIdOf(runName), 0L);
    }

    boolean isPublished() {
        return seconds >= 0;
    }
}
