package reckon.commit;

import java.util.List;
import reckon.commit.Later.Done;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Comparisons;
import reckon.plan.Lists;
import reckon.plan.Trials;

/** Has the ledger forget the trials that are too old or too many. Their staging is then collected like a failed run's. */
final class TrialExpiry {
    private final Term term;
    private Later<Done> underWay = Later.done();

    TrialExpiry(Term term) {
        this.term = term;
    }

    void expireWhatIsDue() {
        List<Run> ended =
                Lists.filter(term.read(LedgerView::trials), run -> !run.state().isUndecided());
        // Comparisons are counted apart, so that none displaces the trial that it compares.
        List<Run> due = Lists.grouped(ended, run -> run.key().startsWith(Comparisons.KEY_PREFIX)).stream()
                .flatMap(alike -> alike.stream()
                        .filter(run -> alike.indexOf(run) < alike.size() - Trials.MOST_KEPT
                                || run.terms().hasExpiredAt(term.now.epochMillis())))
                .toList();
        if (underWay.isDone() && !due.isEmpty()) {
            underWay = Later.each(due, run -> term.apply(new Command.Expire(run.id())));
            term.detach(underWay);
        }
    }
}
