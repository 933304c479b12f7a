package reckon.commit;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import reckon.commit.Later.Done;
import reckon.ledger.Run;
import reckon.ledger.Token;
import reckon.plan.ReckonException;

/** Gives each admitted run that has failed, and each revoked token, a record in the warehouse, which outlasts the ledger. */
final class FailureRecords {
    private static final Duration RETRY = Duration.ofSeconds(1);

    /** After an upgrade all of the ledger's are due. */
    private static final int AT_ONCE = 4;

    private final Term term;
    private final Custody custody;
    private final Set<String> underWay = new HashSet<>();

    FailureRecords(Term term, Custody custody) {
        this.term = term;
        this.custody = custody;
    }

    /** A submission that was turned away has no digest, and no log has it open. A trial that goes on does no harm. */
    static boolean isNeededFor(Run run) {
        return run.state() == Run.State.FAILED && !run.digest().isEmpty() && !run.isTrial();
    }

    void writeWhatIsDue() {
        if (!custody.isInStep()) {
            return;
        }
        List<String> due = term.read(view -> Stream.concat(
                        view.tokens().stream().filter(Token::revoked).map(Token::recordId),
                        view.failed().reversed().stream()
                                .filter(FailureRecords::isNeededFor)
                                .map(Run::id))
                .filter(id -> !custody.recordedFailures().contains(id))
                .limit(AT_ONCE)
                .toList());
        for (String runId : due) {
            if (underWay.add(runId)) {
                // The routine look reports a warehouse that fails.
                Later<Done> written =
                        custody.recordFailure(runId).recover(ReckonException.class, _ -> term.after(RETRY));
                written.atEnd(() -> underWay.remove(runId));
                term.detach(written);
            }
        }
    }
}
