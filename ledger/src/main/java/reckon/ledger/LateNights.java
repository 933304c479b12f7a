package reckon.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import reckon.plan.Expr.Comparison;
import reckon.plan.Limit;
import reckon.plan.Lists;
import reckon.plan.Reading;
import reckon.plan.Span;

/**
 * The order of the nights of a carried table, which their filters declare: a night that reads its own table {@code WHERE
 * night < 2} comes before one that reads it {@code WHERE night < 3}, whichever was published first.
 *
 * <p>A roll-up is a run that reads tables which are not its own. A further night leaves it as it is, but not one that was
 * already behind a later night when the roll-up started. For that the days in their keys order nights too.
 */
final class LateNights {
    /** @param fixed the equalities that the night's own table passes, such as its region's */
    private record Series(String path, List<Limit> fixed, String column, boolean text) {}

    private record Night(Run run, Reading reading, Series series, Limit end) {
        boolean comesBefore(Night other) {
            return series.equals(other.series) && end.compareWith(other.end) < 0;
        }
    }

    private final PublishedRuns runs;
    private final Lineage lineage;

    /** Those that were published after a later one, their corrections, and the corrections that have moved a night. */
    private final Map<Series, List<Night>> late = new HashMap<>();

    /** By the key of a night that came after a later one, the turn of the first such. */
    private final Map<String, Long> overtaken = new HashMap<>();

    LateNights(PublishedRuns runs, Lineage lineage) {
        this.runs = runs;
        this.lineage = lineage;
        Map<Series, Night> last = new HashMap<>();
        Map<Series, NavigableMap<Limit, Long>> fronts = new HashMap<>();
        List<Run> filtering = runs.matching(
                "filters with an end",
                (_, run) -> Lineage.provenanceOf(run).readings().stream()
                        .anyMatch(reading -> limitsOf(reading).anyMatch(Limit::isAnEnd)));
        List<String> lateKeys = new ArrayList<>();
        for (Run run : filtering.stream().sorted(PublishedRuns.IN_TURNS).toList()) {
            Run place = Lineage.placeOf(run, runs);
            for (Night night : nightsOf(run)) {
                Night latest = last.merge(night.series, night, (one, other) -> one.comesBefore(other) ? other : one);
                if (place.equals(run)
                        ? night.comesBefore(latest)
                        : lateKeys.contains(place.key()) || (night.comesBefore(latest) && hasMoved(night, place))) {
                    late.computeIfAbsent(night.series, _ -> new ArrayList<>()).add(night);
                    lateKeys.add(run.key());
                }
                if (place.equals(run)) {
                    noteOvertaken(
                            run,
                            fronts.computeIfAbsent(night.series, _ -> new TreeMap<>(Limit::compareWith)),
                            night.end);
                }
            }
        }
        if (!runs.matching("roll-ups", LateNights::isRollUp).isEmpty()) {
            Map<String, NavigableMap<Integer, Long>> days = new HashMap<>();
            runs
                    .matching(
                            "first runs of a night",
                            (_, run) -> run.profile().replaces() == null
                                    && run.profile().provenance() != null)
                    .stream()
                    .sorted(PublishedRuns.IN_TURNS)
                    .forEach(run -> DatedKey.of(run.key())
                            .ifPresent(key -> noteOvertaken(
                                    run, days.computeIfAbsent(key.stem(), _ -> new TreeMap<>()), key.day())));
        }
    }

    /** @param front the turn of each night that was the latest when it came, by its place in the order */
    private <T> void noteOvertaken(Run run, NavigableMap<T, Long> front, T place) {
        Map.Entry<T, Long> later = front.higherEntry(place);
        if (later == null) {
            front.putIfAbsent(place, Lineage.turnOf(run));
        } else {
            overtaken.merge(run.key(), later.getValue(), Math::min);
        }
    }

    private static boolean isRollUp(PublishedRuns runs, Run run) {
        Lineage lineage = new Lineage(runs);
        return Lineage.provenanceOf(run).readings().stream()
                .anyMatch(reading ->
                        run.profile().tables().stream().noneMatch(table -> lineage.shows(reading, run, table)));
    }

    /** Whether a correction is another night than the first run of its line, as after a wrong variable. */
    private boolean hasMoved(Night correction, Run place) {
        return nightsOf(place).stream()
                .noneMatch(first -> first.series.equals(correction.series) && first.end.equals(correction.end));
    }

    boolean isEmpty() {
        return late.isEmpty() && overtaken.isEmpty();
    }

    /** The late nights, or their replacements, that a run would have read by this path had they come in time. */
    Stream<Run> missedBy(Run run, Reading reading, long seen) {
        if (!overtaken.isEmpty() && carriedBy(run, reading).isEmpty()) {
            return missedByRollUp(reading, seen);
        }
        return (late.isEmpty() ? Stream.<Night>of() : nightsOf(run, reading))
                .flatMap(own -> late.getOrDefault(own.series, List.of()).stream()
                        .filter(other -> other.comesBefore(own)
                                && Lineage.turnOf(Lineage.placeOf(other.run, runs)) > seen
                                && lineage.wouldRead(reading, other.run)
                                && !lineage.wouldRead(other.reading, run)))
                .map(Night::run);
    }

    private Stream<Run> missedByRollUp(Reading reading, long seen) {
        return overtaken.entrySet().stream()
                .filter(night -> night.getValue() <= seen)
                .flatMap(night -> runs.find(night.getKey()).stream())
                .filter(night -> Lineage.turnOf(night) > seen)
                .map(runs::standingFor)
                .filter(night -> lineage.wouldRead(reading, night));
    }

    private List<String> carriedBy(Run run, Reading reading) {
        return Lists.filter(run.profile().tables(), table -> lineage.shows(reading, run, table));
    }

    /** Of the standing nights that a replacement's filter passes, the one with the greatest values in the column of its end. */
    Optional<Run> nightBefore(Run run, Run replaced) {
        return nightsOf(run).stream()
                .flatMap(own -> runs.standingBeside(replaced.key()).stream()
                        .flatMap(other -> other.profile().contents().stream()
                                .filter(table ->
                                        lineage.shows(own.reading, other, table.table()) && own.reading.mayRead(table))
                                .flatMap(table -> Span.of(own.series.column, table.spans()).stream())
                                .filter(span -> span.text() == own.series.text)
                                .map(span -> Map.entry(other, span)))
                        .max(Map.Entry.comparingByValue(Span.BY_GREATEST))
                        .map(Map.Entry::getKey)
                        .stream())
                .findFirst();
    }

    boolean comesBefore(Run one, Run other) {
        return nightsOf(one).stream().anyMatch(own -> nightsOf(other).stream().anyMatch(own::comesBefore));
    }

    private List<Night> nightsOf(Run run) {
        return Lineage.provenanceOf(run).readings().stream()
                .flatMap(reading -> nightsOf(run, reading))
                .toList();
    }

    private Stream<Night> nightsOf(Run run, Reading reading) {
        List<String> carried = carriedBy(run, reading);
        if (carried.isEmpty()) {
            return Stream.of();
        }
        List<Limit> fixed = limitsOf(reading)
                .filter(limit -> limit.comparison() == Comparison.EQUAL
                        && carried.stream()
                                .allMatch(table -> Lineage.outlineOf(run, table)
                                        .filter(own -> own.rows() > 0 && limit.mayPass(own))
                                        .isPresent()))
                .distinct()
                .toList();
        List<Limit> ends = limitsOf(reading)
                .filter(limit -> limit.isAnEnd() && !fixed.contains(limit))
                .toList();
        return Lists.grouped(ends, limit -> List.of(limit.column(), limit.text())).stream()
                .map(own -> own.stream().max(Limit::compareWith))
                .flatMap(Optional::stream)
                .map(end -> new Night(run, reading, new Series(reading.path(), fixed, end.column(), end.text()), end));
    }

    private static Stream<Limit> limitsOf(Reading reading) {
        return Objects.<List<List<Limit>>>requireNonNullElse(reading.filter(), List.of()).stream()
                .flatMap(List::stream);
    }
}
