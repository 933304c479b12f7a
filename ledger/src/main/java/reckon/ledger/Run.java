package reckon.ledger;

import java.util.Collections;
import java.util.SortedMap;
import reckon.plan.Receipt;

/**
 * The small record that the ledger keeps of a key's latest run. It is a stored format.
 *
 * @param id new at each admission, and safe as a file name
 * @param deadlineMillis since the epoch, or 0 for none
 * @param rounds the entries that it waited for after admission, publication included
 * @param logEntries from its commit on, this includes the entry that marks it published
 */
public record Run(
        String id,
        String key,
        String digest,
        boolean drawsNumbers,
        long admittedAtMillis,
        long deadlineMillis,
        State state,
        int rounds,
        int logEntries,
        Result result) {
    public enum State {
        QUEUED,
        RUNNING,
        COMMITTED,
        PUBLISHED,
        FAILED;

        public boolean isCommitted() {
            return this == COMMITTED || this == PUBLISHED;
        }

        /** Whether the run may still either commit or fail. */
        public boolean isUndecided() {
            return this == QUEUED || this == RUNNING;
        }
    }

    /**
     * All empty while the run is undecided.
     *
     * @param summary the run's figures, as JSON
     * @param error empty unless it failed
     */
    public record Result(SortedMap<String, Receipt.Numbers> drawn, String summary, String error) {
        static final Result NONE = new Result(Collections.emptySortedMap(), "", "");
    }

    Run in(State newState, Result newResult) {
        return new Run(
                id,
                key,
                digest,
                drawsNumbers,
                admittedAtMillis,
                deadlineMillis,
                newState,
                rounds,
                logEntries,
                newResult);
    }

    Run plus(int moreRounds, int moreEntries) {
        return new Run(
                id,
                key,
                digest,
                drawsNumbers,
                admittedAtMillis,
                deadlineMillis,
                state,
                rounds + moreRounds,
                logEntries + moreEntries,
                result);
    }
}
