package reckon.commit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import reckon.commit.Later.Done;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.Trials;

/** Has the ledger forget the trials that are too old or too many. Their staging is then collected like a failed run's. */
final class TrialExpiry {
    private final Term term;
    private Later<Done> underWay = Later.done();
    /** In the order in which this leader saw them end. */
    private final List<String> endedIds = new ArrayList<>();

    TrialExpiry(Term term) {
        this.term = term;
    }

    void expireWhatIsDue() {
        List<Run> ended = inOrderOfEnds(
                Lists.filter(term.read(LedgerView::trials), run -> !run.state().isUndecided()));
        // Each kind is counted apart, so that no comparison displaces the trial that it compares. So is each project.
        List<Run> due =
                Lists.grouped(ended, run -> List.of(run.profile().project(), Trials.kindOf(run.shortKey()))).stream()
                        .flatMap(alike -> alike.stream()
                                .filter(run -> alike.indexOf(run) < alike.size() - Trials.MOST_KEPT
                                        || run.terms().hasExpiredAt(term.now.epochMillis())))
                        .toList();
        if (underWay.isDone() && !due.isEmpty()) {
            underWay = Later.each(due, run -> term.apply(new Command.Expire(run.id())));
            term.detach(underWay);
        }
    }

    /** The ledger has the time of the end only for a trial that succeeded. */
    private List<Run> inOrderOfEnds(List<Run> ended) {
        endedIds.retainAll(Lists.map(ended, Run::id));
        ended.stream()
                .filter(run -> !endedIds.contains(run.id()))
                .sorted(Comparator.comparingLong(
                        run -> Objects.requireNonNull(run.terms().trial()).expiresAtMillis()))
                .forEach(run -> endedIds.add(run.id()));
        return ended.stream()
                .sorted(Comparator.comparingInt(run -> endedIds.indexOf(run.id())))
                .toList();
    }
}
