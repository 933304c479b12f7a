package reckon.schedule;

import java.util.OptionalInt;
import reckon.plan.ReckonException.Kind;
import reckon.plan.StagePlan;
import reckon.protocol.Report;
import reckon.schedule.policy.Retries;

/** Stored rows are only a shortcut, so a task that keeps failing with them is tried without them before it fails its run. */
final class Fallbacks {
    private final Run run;
    private final Lineage lineage;
    private final Progress progress;

    Fallbacks(Run run, Lineage lineage, Progress progress) {
        this.run = run;
        this.lineage = lineage;
        this.progress = progress;
    }

    /** Returns whether it has dealt with the failure. Bad data is not its concern, since stored rows give the files' errors. */
    boolean take(Attempt attempt, Report.Failed failure) {
        Task task = attempt.task;
        Kind kind = failure.kind();
        boolean isLast = kind == Kind.MEMORY
                ? Retries.isTooLarge(task.shortages + 1)
                : kind == Kind.TRANSIENT
                        && Retries.pauseMillis(kind, task.failures + 1).isEmpty();
        // A first failure may be its machine's.
        if ((kind == Kind.STORED_WORK_GONE && task.failures > 0) || (isLast && getsReferences(task))) {
            progress.startAgainWithoutStoredWork(failure.cause());
            return true;
        }
        if (!isLast || !attempt.reuses || !mayHaveStoredRows(task)) {
            return false;
        }
        run.close(attempt, AttemptView.State.FAILED, failure.cause());
        run.note(task + " is tried without stored rows: " + failure.cause());
        task.reuses = false;
        lineage.consider(task);
        return true;
    }

    /** Only its producers could read the files in their place. */
    private boolean getsReferences(Task task) {
        return run.request.settings().refers()
                && !run.request.plan().referringEdgesOf(task.stage.stage).isEmpty();
    }

    private boolean mayHaveStoredRows(Task task) {
        StagePlan plan = run.request.plan();
        OptionalInt source = task.stage.stage.source();
        return source.isPresent() && plan.sources().get(source.getAsInt()).hints() != null;
    }
}
