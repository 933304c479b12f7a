package reckon.schedule.direct;

import java.util.function.Consumer;
import java.util.function.Function;
import reckon.ledger.Command;
import reckon.ledger.Execution;
import reckon.ledger.LedgerView;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.schedule.Surroundings;

/**
 * What a {@link Director} asks of its term. None of these may block, or call the director before returning. An answer is given
 * later, on the director's thread.
 */
public interface Host<R extends HostedRun> extends Surroundings {
    /**
     * What the leader knows of its warehouse.
     *
     * @param hasLooked whether this term's first look at it has ended, well or not
     * @param wasCurrent whether this process has found its ledger current before, as a follower too
     */
    record Trust(boolean isInStep, boolean hasLooked, boolean wasCurrent) {
        /** A new leader that found its ledger current as a follower goes on with the runs during its own first look. */
        boolean mayExecute() {
            return isInStep || (wasCurrent && !hasLooked);
        }
    }

    /** Never goes back, and reads as the time since the epoch. */
    long nowMillis();

    /** The clock by which users give deadlines. It may jump. */
    long calendarMillis();

    <T> T read(Function<LedgerView, T> query);

    Trust trust();

    boolean isOfThisRelease(byte[] plan);

    /** Decodes the execution's plan, or throws. */
    R open(Run run, Execution execution);

    /** The scheduler still has the run, and is about to forget it. */
    void ending(R run);

    /** Logs the step for as long as this leader leads. */
    void insist(Command.Step step, Consumer<Reply> then);

    /** Likewise for a run's failure. */
    void fail(String runId, int execution, ReckonException failure);
}
