package reckon.commit;

import java.time.Duration;
import java.util.Optional;
import reckon.commit.Later.Done;
import reckon.ledger.Command;
import reckon.ledger.Reply;
import reckon.raft.Outcome;

/** Gets the steps of runs into the ledger. Every step can be repeated, and the ledger refuses it in any later term. */
record Steps(Term term) {
    static final Duration RETRY = Duration.ofMillis(100);

    /** Never ends for a step that cannot be stored. Its run fails instead. */
    Later<Reply> insist(Command.Step step) {
        return insist(step, 0);
    }

    /**
     * An entry that a leader appends without its majority counts whenever that is back, however late. So a step with a
     * deadline is proposed only once the majority has answered in time.
     *
     * @param deadlineMillis since the epoch, or 0 for none; past it this never ends, and the scheduler's host fails the run
     */
    Later<Reply> insist(Command.Step step, long deadlineMillis) {
        return Later.until(() -> isPast(deadlineMillis)
                ? new Later<>()
                : submit(step, deadlineMillis).then(outcome -> switch (outcome) {
                    case Outcome.Applied applied -> Later.of(Optional.of(applied.reply()));
                    case Outcome.Rejected refused ->
                        fail(step.runId(), Command.Fail.ANY_EXECUTION, refused.reason(), "")
                                .then(_ -> new Later<Optional<Reply>>());
                    case Outcome.NotSubmitted _, Outcome.Unknown _ ->
                        term.after(RETRY).map(_ -> Optional.<Reply>empty());
                }));
    }

    private Later<Outcome> submit(Command.Step step, long deadlineMillis) {
        if (deadlineMillis == 0) {
            return term.submit(step);
        }
        return term.submit(new Command.NoOp())
                .then(heard -> heard instanceof Outcome.Applied && !isPast(deadlineMillis)
                        ? term.submit(step)
                        : Later.of(new Outcome.NotSubmitted("No majority in time")));
    }

    private boolean isPast(long deadlineMillis) {
        return deadlineMillis != 0 && deadlineMillis <= term.now.epochMillis();
    }

    Later<Done> fail(String runId, int execution, String error, String summary) {
        term.effects.warn("Run %s fails: %s".formatted(runId, error), null);
        return insist(new Command.Fail(runId, term.number, execution, error, summary))
                .ignored();
    }
}
