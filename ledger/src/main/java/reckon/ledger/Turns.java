package reckon.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import reckon.ledger.Run.State;
import reckon.plan.PublishedPath;

/**
 * When a queued run may start. Two runs that both draw numbers, that share an index, or of which one reads what the
 * other writes, start in the order of their admission, and a reader sees all that started before it. So the outcome is
 * that of running them one after another.
 */
final class Turns {
    record Obstacle(Run run, String why) {
        String text() {
            return "run '" + run.key() + "', " + why;
        }
    }

    private final Book book;

    Turns(Book book) {
        this.book = book;
    }

    /** A turn takes no entry of its own: it comes with the entry that admits the run or ends the one before it. */
    void startWhatMayRun() {
        for (Run run : book.undecided()) {
            if (run.state() == State.QUEUED && obstacleOf(run).isEmpty() && isCurrent(run)) {
                IndexRules.beforeStart(book, run.profile())
                        .ifPresentOrElse(refused -> book.turnAway(run, refused.message(), ""), () -> start(run));
            }
        }
    }

    private void start(Run run) {
        book.begin(run.id(), 0, book.series());
        book.put(run.in(State.RUNNING, run.result()));
    }

    /** Empty if the run's turn has come. It is then queued only if it must be planned again. */
    Optional<Obstacle> obstacleOf(Run run) {
        List<PublishedPath> paths = run.profile().paths();
        Indexes indexes = book.published().indexes();
        List<String> touched = indexes.touchedBy(run.profile());
        for (Run earlier : before(run)) {
            if (run.drawsNumbers() && earlier.drawsNumbers()) {
                return Optional.of(new Obstacle(earlier, "which is numbering"));
            }
            if (!paths.isEmpty() && book.published().wouldChange(earlier, paths)) {
                return Optional.of(new Obstacle(earlier, "whose tables it reads"));
            }
            // Until it is visible it can be made void, which would give its predecessor's keys back.
            if (!Collections.disjoint(touched, indexes.touchedBy(earlier.profile()))) {
                return Optional.of(new Obstacle(earlier, "with which it shares an index"));
            }
            // Once a reader has started, its files are pinned and no writer needs to wait for it.
            if (earlier.state() == State.QUEUED
                    && book.published().wouldChange(run, earlier.profile().paths())) {
                return Optional.of(new Obstacle(earlier, "which reads its tables and goes first"));
            }
        }
        return Optional.empty();
    }

    /** The runs that come first and are not visible yet. */
    private List<Run> before(Run run) {
        List<Run> runs = new ArrayList<>();
        book.undecided().stream()
                .takeWhile(other -> !other.id().equals(run.id()))
                .forEach(runs::add);
        book.unpublished()
                .forEach(publication ->
                        runs.add(book.runById(publication.receipt().runId()).orElseThrow()));
        return runs;
    }

    private boolean isCurrent(Run run) {
        return book.execution(run.id())
                .orElseThrow()
                .seen()
                .equals(book.published().seenBy(run.profile()));
    }
}
