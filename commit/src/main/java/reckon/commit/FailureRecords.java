package reckon.commit;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import reckon.commit.Later.Done;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.ledger.Token;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** Gives each admitted run that has failed, and each revoked token, a record in the warehouse, which outlasts the ledger. */
final class FailureRecords {
    private static final Duration RETRY = Duration.ofSeconds(1);

    /** After an upgrade all of the ledger's are due. */
    private static final int AT_ONCE = 4;

    private final Term term;
    private final Custody custody;
    private final Set<String> underWay = new HashSet<>();
    private final Set<String> confirming = new HashSet<>();
    /** The ids of the runs whose commit an earlier leader may have proposed. */
    private final List<String> inherited;

    FailureRecords(Term term, Custody custody) {
        this.term = term;
        this.custody = custody;
        inherited = term.read(view -> Lists.join(Lists.map(view.undecided(), Run::id), view.unconfirmedFailures()));
    }

    void writeWhatIsDue() {
        confirmWhatLasts();
        if (!custody.isInStep()) {
            return;
        }
        List<String> due = term.read(view -> Stream.of(
                        view.unconfirmedFailures().stream(),
                        view.tokens().stream().filter(Token::revoked).map(Token::recordId),
                        view.failed().reversed().stream()
                                .filter(Run::needsRecordOfFailure)
                                .map(Run::id))
                .flatMap(ids -> ids)
                .distinct()
                .filter(id -> !custody.recordedFailures().contains(id))
                .limit(AT_ONCE)
                .toList());
        for (String runId : due) {
            if (underWay.add(runId)) {
                // The routine look reports a warehouse that fails.
                Later<Done> written = custody.recordFailure(runId)
                        .run(_ -> confirmWhatLasts())
                        .recover(ReckonException.class, _ -> term.after(RETRY))
                        .recover(NoMajority.class, _ -> term.after(RETRY));
                written.atEnd(() -> underWay.remove(runId));
                term.detach(written);
            }
        }
    }

    /** The ledger notes it, so that a later leader which cannot read the warehouse does not take a failure back. */
    private void confirmWhatLasts() {
        for (String runId : term.read(LedgerView::unconfirmedFailures)) {
            if ((custody.recordedFailures().contains(runId) || wouldFailAgain(runId)) && confirming.add(runId)) {
                Later<Done> noted =
                        term.submit(new Command.ConfirmFailure(runId)).ignored();
                noted.atEnd(() -> confirming.remove(runId));
                term.detach(noted);
            }
        }
    }

    /** No log has its commit, and no leader proposes one after the deadline. */
    private boolean wouldFailAgain(String runId) {
        return !inherited.contains(runId)
                && term.read(view -> view.runEver(runId))
                        .filter(run -> run.deadlineMillis() != 0 && run.deadlineMillis() < term.now.epochMillis())
                        .isPresent();
    }
}
