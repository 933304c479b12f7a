package reckon.coordinator.admission;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.coordinator.Laps;
import reckon.ledger.Announcement;
import reckon.ledger.LedgerState;

/** A submission that is not in the ledger yet. Cancelling it and recording it exclude each other. */
public final class Ticket {
    /** A plan that is ready by then reaches the ledger even if late, so that its run can say what it waited for. */
    private static final Duration LEAST_TIME_TO_PLAN = Duration.ofSeconds(3);

    /** Equal for the repeats of one submission. */
    public final String id;

    public final Submission submission;
    /** The name of its token. */
    public final String submitter;

    final Laps laps = new Laps();

    /** Of the run whose time and snapshots its plan has. */
    volatile @Nullable String repeatedRunId;

    private volatile boolean cancelled;
    private volatile String hold = "";
    private volatile String waitingFor = "its plan, which needs workers and its input";

    Ticket(String id, Submission submission, String submitter) {
        this.submitter = submitter;
        this.id = id;
        this.submission = submission;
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
    Optional<String> whyUnwanted(Instant now) {
        if (cancelled) {
            return Optional.of(LedgerState.CANCELLED);
        }
        Instant deadline = Instant.ofEpochMilli(submission.deadlineMillis());
        return submission.deadlineMillis() != 0
                        && now.isAfter(deadline)
                        && now.isAfter(submission.time().plus(LEAST_TIME_TO_PLAN))
                ? Optional.of("The deadline " + deadline + " passed while the run was planned" + hold)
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
