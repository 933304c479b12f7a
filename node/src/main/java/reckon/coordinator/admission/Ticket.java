package reckon.coordinator.admission;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.coordinator.member.Laps;
import reckon.ledger.Announcement;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.plan.ReckonException;

/** A submission that is not in the ledger yet. Cancelling it and recording it exclude each other. */
public final class Ticket {
    /** A plan that is ready by then reaches the ledger even if late, so that its run can say what it waited for. */
    private static final Duration LEAST_TIME_TO_PLAN = Duration.ofSeconds(3);

    /** The cause of the failure of a submission that was cancelled, or has failed before. */
    public static final class Ended extends Exception {
        private static final long serialVersionUID = 1;
    }

    /** Equal for the repeats of one submission. */
    public final String id;

    public final Submission submission;
    /** The name of its token. */
    public final String submitter;

    /** As in {@link Command.Submit}. */
    final @Nullable String comparedWith;

    final Laps laps = new Laps();

    private volatile boolean cancelled;
    private volatile String hold = "";
    private volatile String waitingFor = "its plan, which needs workers and its input";

    Ticket(String id, Submission submission, String submitter) {
        this(id, submission, submitter, null);
    }

    Ticket(String id, Submission submission, String submitter, @Nullable String comparedWith) {
        this.comparedWith = comparedWith;
        this.submitter = submitter;
        this.id = id;
        this.submission = submission;
    }

    static ReckonException ended(String why) {
        return new ReckonException(ReckonException.Kind.DATA, why, new Ended());
    }

    void waitFor(String what) {
        waitingFor = what;
    }

    /** As {@link #waitFor}, and a deadline that passes names it too. */
    void holdFor(String what) {
        waitFor(what);
        hold = ". It waited for " + what;
    }

    public String waitingFor() {
        return waitingFor;
    }

    /** Waits for a record that is under way, which the ledger then has to cancel. */
    synchronized void cancel() {
        cancelled = true;
    }

    boolean isCancelled() {
        return cancelled;
    }

    /** Why it is not worth planning any further. */
    Optional<ReckonException> whyUnwanted(Instant now) {
        if (cancelled) {
            return Optional.of(ended(LedgerState.CANCELLED));
        }
        Instant deadline = Instant.ofEpochMilli(submission.deadlineMillis());
        return submission.deadlineMillis() != 0
                        && now.isAfter(deadline)
                        && now.isAfter(submission.time().plus(LEAST_TIME_TO_PLAN))
                ? Optional.of(new ReckonException(
                        ReckonException.Kind.DATA,
                        "The deadline " + deadline + " passed while the run was planned" + hold))
                : Optional.empty();
    }

    synchronized <T> Optional<T> unlessCancelled(Supplier<T> record) {
        return cancelled ? Optional.empty() : Optional.of(record.get());
    }

    public Announcement announcement() {
        return new Announcement(
                id, submission.key(), submitter, submission.time().toEpochMilli());
    }
}
