package reckon.ledger;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;
import reckon.plan.Project;
import reckon.plan.index.AdoptAdvice;
import reckon.plan.index.Amendment;

/**
 * {@code INV} and {@code acme/INV} give out one sequence of numbers if the later of them was started where the other had begun,
 * or beyond, or while one has no runs to show where it began. Only the one that is further may then draw. All of that follows from the runs, so it holds after any restore, and
 * for what earlier releases have moved. See journal/continued-series.md.
 */
public record ContinuedSeries(LedgerView book) {
    /** @param further has the same name across the border, and has given out more */
    private record Pair(String own, String further, long furtherEnd) {}

    /** @param after the number before the first that a run has drawn */
    private record Start(long after, long atMillis) {
        /** A restore without a backup leaves two that have no runs, of which the further is then taken for the later. */
        boolean continues(Start other) {
            boolean isLater = atMillis == other.atMillis ? other.after > 0 : atMillis > other.atMillis;
            return isLater && after > 0 && after >= other.after;
        }

        boolean hasRuns() {
            return atMillis != Long.MAX_VALUE;
        }

        /** A restore may have lost all of its runs, and with them where it began. */
        boolean isUnknown() {
            return !hasRuns() && after > 0;
        }

        Start earliest(Start other) {
            return after <= other.after ? this : other;
        }
    }

    Optional<Refused> unlessAhead(String project, Collection<String> series) {
        List<Pair> pairs = pairsOf(project, Set.copyOf(series));
        Map<String, Start> starts = startsOf(pairs.stream().flatMap(pair -> Stream.of(pair.own, pair.further)));
        return pairs.stream()
                .flatMap(pair -> continuationIn(pair, starts).map(later -> refusal(pair, later)).stream())
                .findFirst();
    }

    /** Whether a project's series without runs would come to continue the one outside, if it stood there. */
    public boolean wouldJoinTheOutside(String series, long last) {
        String project = book.ownerOf(series);
        return last > 0
                && outsideOf(project, series)
                        .filter(twin -> book.committedEndOf(twin).isPresent()
                                && !continuedBy(project).containsKey(twin))
                        .isPresent()
                && !isSeparated(series)
                && endOf(series) < last
                && !startOf(series).hasRuns();
    }

    /** Another project's series of that name, whose runs have stopped just where this new one is to begin. */
    public Optional<String> leftBehindBy(String series, long last) {
        String project = book.ownerOf(series);
        return project.isEmpty() || last == 0 || book.committedEndOf(series).isPresent() || isSeparated(series)
                ? Optional.empty()
                : book.projects().stream()
                        .map(other -> Project.fullName(other.name(), Project.shortName(project, series)))
                        .filter(twin -> endOf(twin) == last && startOf(twin).hasRuns())
                        .findFirst();
    }

    /** Where the series outside stand that the project's continue. One that is not there may be lost, and stands at 0. */
    public SortedMap<String, Long> continuedBy(String project) {
        List<Pair> pairs = book.committedSeriesIn(project).keySet().stream()
                .flatMap(own -> outsideOf(project, own).map(twin -> new Pair(own, twin, endOf(twin))).stream())
                .toList();
        Map<String, Start> starts = startsOf(pairs.stream().flatMap(pair -> Stream.of(pair.own, pair.further)));
        SortedMap<String, Long> ends = new TreeMap<>();
        pairs.stream()
                .filter(pair -> book.committedEndOf(pair.further).isPresent()
                        ? continuationIn(pair, starts).isPresent()
                        : requireNonNull(starts.get(pair.own)).after > 0 && !isSeparated(pair.own))
                .forEach(pair -> ends.put(pair.further, pair.furtherEnd));
        return ends;
    }

    private Optional<String> outsideOf(String project, String series) {
        return Optional.of(Project.shortName(project, series))
                .filter(twin -> !project.isEmpty() && book.ownerOf(twin).isEmpty());
    }

    private Start startOf(String series) {
        return requireNonNull(startsOf(Stream.of(series)).get(series));
    }

    private boolean isSeparated(String series) {
        return book.amendments().stream()
                .anyMatch(batch -> batch.amendments().contains(new Amendment.Separated(series)));
    }

    private List<Pair> pairsOf(String project, Set<String> series) {
        Stream<Map.Entry<String, String>> twins = !project.isEmpty() || series.isEmpty()
                ? series.stream()
                        .sorted()
                        .map(name -> Map.entry(name, Project.shortName(project, name)))
                        .filter(twin -> book.ownerOf(twin.getValue()).isEmpty())
                : book.projects().stream()
                        .flatMap(other -> book.committedSeriesIn(other.name()).keySet().stream()
                                .map(name -> Map.entry(Project.shortName(other.name(), name), name)))
                        .filter(twin -> series.contains(twin.getKey()));
        return twins.map(twin -> new Pair(twin.getKey(), twin.getValue(), endOf(twin.getValue())))
                .filter(pair -> pair.furtherEnd > endOf(pair.own))
                .toList();
    }

    private long endOf(String name) {
        return book.committedEndOf(name).orElse(0L);
    }

    /** A series from which no run has drawn begins where it stands, and after all others. */
    private Map<String, Start> startsOf(Stream<String> names) {
        Map<String, Start> starts = new HashMap<>();
        names.collect(Collectors.groupingBy(book::ownerOf, Collectors.toSet())).forEach((project, own) -> {
            own.forEach(name -> starts.put(name, new Start(endOf(name), Long.MAX_VALUE)));
            for (Run run : book.published(project).looking(look -> Look.meet(look.drawn(), own))) {
                run.result()
                        .drawn()
                        .forEach((name, numbers) -> starts.computeIfPresent(
                                name,
                                (_, known) -> known.earliest(new Start(numbers.first() - 1, run.admittedAtMillis()))));
            }
        });
        return starts;
    }

    /** The one of the two that continues the other, unless an operator has said that it does not. */
    private Optional<String> continuationIn(Pair pair, Map<String, Start> starts) {
        Start own = requireNonNull(starts.get(pair.own));
        Start further = requireNonNull(starts.get(pair.further));
        return Optional.ofNullable(own.continues(further) ? pair.own : further.continues(own) ? pair.further : null)
                .or(() -> Optional.of(pair.own).filter(_ -> own.isUnknown() && !isSeparated(pair.further)))
                .filter(later -> !isSeparated(later));
    }

    private static Refused refusal(Pair pair, String later) {
        return new Refused(Reason.SERIES_MOVED, """
                The series '%s' has gone on as '%s', which stands at %d, so this run would give out numbers again. Check the \
                beginning of its key. If it belongs here, as the correction of an older night does, pass over those numbers:
                    reckon series advance %s
                If the two are separate, and may have equal numbers, an operator says so with `reckon series separate %s`.""".formatted(
                        pair.own,
                        pair.further,
                        pair.furtherEnd,
                        AdoptAdvice.words(List.of(pair.own, Long.toString(pair.furtherEnd))),
                        AdoptAdvice.words(List.of(later))));
    }
}
