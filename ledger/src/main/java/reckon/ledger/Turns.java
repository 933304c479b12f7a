package reckon.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Run.State;
import reckon.plan.Lists;
import reckon.plan.Priority;
import reckon.plan.PublishedPath;
import reckon.plan.index.IndexUse;

/**
 * When a queued run may start. Two runs whose series can meet, that share an index, or of which one reads what the other
 * writes, take turns, and a reader sees all that started before it. So the outcome is that of running them one after
 * another, in the order of their last starts. Runs of different projects never meet.
 *
 * <p>The higher run goes first, and of equal ones the earlier. It also sends a lower one that is running back to the queue.
 * The oldest run that is passed counts that, and after {@link Terms#MOST_YIELDS} times ranks as high, so none starves.
 * A trial takes no turn: it only waits until the committed runs that it reads are visible.
 */
final class Turns {
    record Obstacle(Run run, String why) {
        String text() {
            return "run '" + run.key() + "', " + why;
        }
    }

    private final Book book;

    /** Readers ask about one run after another, and lending ranks can compare each run with every other. */
    private volatile @Nullable Line lastAsked;

    Turns(Book book) {
        this.book = book;
    }

    /** A turn takes no entry of its own: it comes with the entry that admits the run or ends the one before it. */
    void startWhatMayRun() {
        Line line = new Line();
        for (Run listed : line.runs) {
            Run run = book.runById(listed.id()).orElseThrow();
            if (run.state() == State.QUEUED && line.obstacleOf(run).isEmpty() && isCurrent(run)) {
                book.unlessReached(run.terms().lastSeen())
                        .or(() -> IndexRules.beforeStart(book, run.key(), run.profile(), run.isTrial()))
                        .or(() -> StaleReaders.beforeStart(run, book.publishedBeside(run)))
                        .ifPresentOrElse(refused -> book.turnAway(run, refused.message(), ""), () -> start(run));
                line = new Line();
            }
        }
    }

    /** Empty if the run's turn has come. It is then queued only if it must be planned again. */
    Optional<Obstacle> obstacleOf(Run run) {
        Line line = lastAsked;
        if (line == null || line.isOutdated()) {
            line = new Line();
            lastAsked = line;
        }
        return line.obstacleOf(run);
    }

    /**
     * The earlier commit that must be visible or void before this one may be. Turns keep most such pairs from being committed
     * together, but not a run and its replacement, nor those of earlier releases.
     */
    Optional<Run> commitBefore(Run run) {
        List<String> replaced =
                Lists.map(book.publishedBeside(run).lineFrom(run.profile().replaces()), Run::id);
        return committed()
                .takeWhile(first -> !first.id().equals(run.id()))
                .filter(first ->
                        replaced.contains(first.id()) || conflict(first, run).isPresent())
                .findFirst();
    }

    private void start(Run queued) {
        int number = book.execution(queued.id()).orElseThrow().number();
        book.begin(
                queued.id(),
                number,
                queued.isTrial()
                        ? Collections.emptySortedMap()
                        : new ProjectRules(book).seriesIn(queued.profile().project()));
        Run run = book.put(
                StaleReaders.started(queued, book.publishedBeside(queued)).in(State.RUNNING, queued.result()));
        if (run.isTrial()) {
            return;
        }
        for (Run other : others(run)) {
            if (other.state() == State.RUNNING && conflict(other, run).isPresent() && !couldStartNow(other)) {
                sendBack(other);
            }
        }
        book.undecided().stream()
                .takeWhile(earlier -> !earlier.id().equals(run.id()))
                .filter(earlier -> !earlier.isTrial() && earlier.state() == State.QUEUED)
                .filter(earlier -> conflict(earlier, run).isPresent()
                        || conflict(run, earlier).isPresent())
                .findFirst()
                .ifPresent(passed -> book.put(passed.with(passed.terms().yielded())));
    }

    /** A run whose workers read claims that the change adopts or forgets is planned again. */
    void requeueIfOutdatedBy(Runnable change) {
        List<Run> running = Lists.filter(
                book.undecided(), run -> run.state() == State.RUNNING && !run.isTrial() && !run.buildsClaims());
        List<Optional<String>> before = Lists.map(running, this::claimsReadBy);
        change.run();
        for (int i = 0; i < running.size(); i++) {
            if (!claimsReadBy(running.get(i)).equals(before.get(i))) {
                sendBack(running.get(i));
            }
        }
    }

    /** Once a correction has committed, a run that reads what it outdates is judged and planned again. */
    void requeueOvertaken() {
        book.undecided().stream()
                .filter(run -> run.state() == State.RUNNING && !run.isTrial())
                .filter(run -> book.publishedBeside(run).stale().hasOvertaken(run))
                .forEach(this::sendBack);
    }

    /** A discarded commit's turn is given out again, so no run may go on as one that has seen it. */
    void takeBackTurnOf(Run discarded) {
        long last = book.publishedBeside(discarded).lastTurn();
        for (Run run : Lists.filter(book.undecided(), discarded::isBeside)) {
            Long known = run.terms().knownTurn();
            if (known != null && known > last) {
                book.put(run.with(run.terms().knowing(last)));
            }
        }
        book.undecided().stream()
                .filter(run -> run.state() == State.RUNNING && !run.isTrial() && !run.buildsClaims())
                .filter(discarded::isBeside)
                .forEach(this::sendBack);
    }

    private Optional<String> claimsReadBy(Run run) {
        return book.publishedBeside(run).indexes().versionFor(run.profile());
    }

    private void sendBack(Run running) {
        book.begin(running.id(), book.execution(running.id()).orElseThrow().nextTurn(), Collections.emptySortedMap());
        book.put(running.in(State.QUEUED, running.result()));
    }

    /** Then nothing is gained by sending it back, as for a writer whose tables a higher run has just pinned. */
    private boolean couldStartNow(Run run) {
        return isCurrent(run)
                && Stream.concat(committed(), others(run).stream().filter(other -> other.state() == State.RUNNING))
                        .allMatch(other -> conflict(other, run).isEmpty());
    }

    private List<Run> others(Run run) {
        return Lists.filter(
                book.undecided(), other -> !other.isTrial() && !other.id().equals(run.id()));
    }

    private Stream<Run> committed() {
        return book.unpublished().stream()
                .map(publication -> book.runById(publication.receipt().runId()).orElseThrow());
    }

    /** Why a run cannot start while another, which goes first, is not visible yet. */
    private Optional<String> conflict(Run first, Run run) {
        if (!first.isBeside(run)) {
            return Optional.empty();
        }
        PublishedRuns published = book.publishedBeside(run);
        if (!run.isTrial() && maySeriesMeet(first, run)) {
            return Optional.of("which is numbering");
        }
        List<PublishedPath> paths = run.profile().paths();
        if (!paths.isEmpty() && published.wouldChange(first, paths)) {
            return Optional.of("whose tables it reads");
        }
        // Until it is visible it can be made void, which would give its predecessor's keys back.
        Indexes indexes = published.indexes();
        if (!Collections.disjoint(indexes.touchedBy(run.profile()), indexes.touchedBy(first.profile()))) {
            return Optional.of("with which it shares an index");
        }
        if (first.state() == State.COMMITTED && hidesARunLike(first, run)) {
            return Optional.of("which replaces a run like it");
        }
        // Once a reader has started, its files are pinned and no writer needs to wait for it.
        return Optional.of("which reads its tables and goes first")
                .filter(_ -> first.state() == State.QUEUED
                        && published.wouldChange(run, first.profile().paths()));
    }

    private boolean mayBringWhatItLacks(Run earlier, Run unplanned) {
        PublishedRuns published = book.publishedBeside(unplanned);
        return earlier.isUnplanned()
                || published.wouldChange(earlier, unplanned.namedPaths())
                || earlier.profile().use().declared().stream()
                        .anyMatch(index -> published.indexes().columnsOf(index).isEmpty());
    }

    /** That one would stand again if its replacement were made void, and might then need claims in the run's indexes. */
    private boolean hidesARunLike(Run replacement, Run run) {
        return !run.profile().use().declared().isEmpty()
                && book.publishedBeside(run).lineFrom(replacement.profile().replaces()).stream()
                        .limit(1)
                        .anyMatch(hidden -> Look.of(hidden).isLike(Look.of(run)));
    }

    /** A run whose plan names no series may draw from any. */
    private static boolean maySeriesMeet(Run one, Run other) {
        IndexUse own = one.profile().use();
        IndexUse theirs = other.profile().use();
        return one.drawsNumbers()
                && other.drawsNumbers()
                && (!own.namesSeries() || !theirs.namesSeries() || own.mayShareASeriesWith(theirs));
    }

    private boolean isCurrent(Run run) {
        return book.publishedBeside(run)
                .isCurrent(run.profile(), book.execution(run.id()).orElseThrow().seen());
    }

    /** The undecided runs at one moment, in the order in which they get their turns. */
    private final class Line {
        final List<Run> runs = new ArrayList<>();
        private final Map<String, Priority> ranks = new HashMap<>();
        private final List<Run> started;
        private final List<Run> admitted = book.undecided();
        private final List<PublishedRuns> published = Lists.map(admitted, book::publishedBeside);

        Line() {
            for (Run run : admitted) {
                ranks.put(run.id(), rankBehindEarlierRuns(run));
                if (run.isUnplanned()) {
                    lendRankOf(run);
                }
                runs.add(run);
            }
            sortByRank();
            started = Lists.filter(runs, run -> run.state() == State.RUNNING);
        }

        /** Its order rests on nothing else. */
        boolean isOutdated() {
            return !admitted.equals(book.undecided()) || !published.equals(Lists.map(admitted, book::publishedBeside));
        }

        /** A rank that was won by waiting takes no run past an earlier one that its priority lets go first. */
        private Priority rankBehindEarlierRuns(Run run) {
            Priority priority = run.terms().priority();
            Priority rank = run.terms().rank();
            for (Run earlier : runs) {
                if (rank.isAbove(rankOf(earlier))
                        && !priority.isAbove(earlier.terms().priority())
                        && !earlier.isTrial()
                        && holdsUp(earlier, run)) {
                    rank = rankOf(earlier);
                }
            }
            return rank;
        }

        /** The earlier runs without which it cannot be planned must stay ahead of it, and so must those that they wait for. */
        private void lendRankOf(Run unplanned) {
            sortByRank();
            List<Run> needed = new ArrayList<>();
            for (Run earlier : runs.reversed()) {
                if (!earlier.isTrial()
                        && earlier.isBeside(unplanned)
                        && rankOf(unplanned).isAbove(rankOf(earlier))
                        && (mayBringWhatItLacks(earlier, unplanned)
                                || needed.stream()
                                        .anyMatch(
                                                next -> conflict(earlier, next).isPresent()))) {
                    needed.add(earlier);
                    ranks.put(earlier.id(), rankOf(unplanned));
                }
            }
        }

        private void sortByRank() {
            runs.sort(Comparator.comparing(this::rankOf).reversed());
        }

        private Priority rankOf(Run run) {
            return ranks.getOrDefault(run.id(), Priority.LOW);
        }

        Optional<Obstacle> obstacleOf(Run run) {
            Stream<Run> running = started.stream().filter(other -> !maySendBack(run, other));
            Stream<Run> ahead = runs.stream()
                    .takeWhile(other -> !other.id().equals(run.id()))
                    .filter(other -> other.state() == State.QUEUED);
            Stream<Run> undecided = Stream.concat(running, ahead)
                    .filter(other ->
                            !run.isTrial() && !other.isTrial() && !other.id().equals(run.id()));
            return Stream.concat(undecided, committed())
                    .flatMap(first -> conflict(first, run).map(why -> new Obstacle(first, why)).stream())
                    .findFirst();
        }

        /** A rank that was won by waiting sends another run back only for a higher one that it holds up, also through others. */
        private boolean maySendBack(Run run, Run running) {
            if (!rankOf(run).isAbove(rankOf(running))) {
                return false;
            }
            List<Run> waiting = new ArrayList<>(List.of(run));
            Iterator<Run> behind = runs.stream()
                    .dropWhile(other -> !other.id().equals(run.id()))
                    .skip(1)
                    .takeWhile(other -> rankOf(other).isAbove(rankOf(running)))
                    .iterator();
            while (!outranks(waiting.getLast(), running) && behind.hasNext()) {
                Run next = behind.next();
                if (waiting.stream().anyMatch(ahead -> holdsUp(ahead, next))) {
                    waiting.add(next);
                }
            }
            return outranks(waiting.getLast(), running);
        }

        private boolean outranks(Run run, Run running) {
            return run.terms().priority().isAbove(rankOf(running));
        }

        private boolean holdsUp(Run first, Run run) {
            return run.state() == State.QUEUED
                    && !run.isTrial()
                    && conflict(first, run).isPresent();
        }
    }
}
