package reckon.schedule;

import java.util.List;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport;

/** What a {@link Scheduler} asks of its host. None of these may block, or call the scheduler before returning. */
public interface Effects extends Surroundings {
    /** To be answered with {@link Scheduler#decided} for as long as this leader leads. */
    void propose(String runId, int execution, int round, List<RoundItem> items);

    /**
     * Every task that reads input has a report. It is a chance to work ahead, and no promise: it may not be called, and
     * {@link #finished} may bring other reports.
     *
     * @param reports by stage and task
     */
    default void scanned(String runId, int execution, List<TaskReport> reports) {}

    /**
     * Every task has a report, every round is agreed and the digests match. Workers keep their blocks and reports
     * until {@link Scheduler#end}, in case another leader has to publish.
     *
     * @param reports one for each task, by stage and task
     */
    void finished(String runId, int execution, List<TaskReport> reports, RunFigures figures);

    /** Its attempts are cancelled. Record the failure, then {@link Scheduler#end} it. */
    void failed(String runId, int execution, ReckonException.Kind kind, String cause);

    /** An agreed choice was lost. Record a new execution, then {@link Scheduler#start} that. It inherits what has not read the choice, so keep the staged files. */
    void restart(String runId, int execution, String cause);

    /** Whether the ledger has the run running. Its work is then kept for it, however late it is started. */
    default boolean isRunning(String runId) {
        return false;
    }
}
