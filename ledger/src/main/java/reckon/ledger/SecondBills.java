package reckon.ledger;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.ledger.Twin.Sign;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.PublishedPath;
import reckon.plan.Retention;
import reckon.plan.night.Billed;
import reckon.plan.night.Likeness;
import reckon.plan.night.Night;
import reckon.plan.night.Resemblance;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The rule that a night is billed once, for a run that is about to commit. Against each earlier run of its series it must
 * leave that run's rows out, be for other values without having its rows, or show other rows. A doubt is raised once: it is dropped where
 * another run that stands already resembles that one as closely.
 */
final class SecondBills {
    /** @param deed what makes it a rival */
    private record Rival(Run run, Night night, String deed) {}

    private final Run run;
    private final Night night;
    private final PublishedRuns published;
    /** The latest first. */
    private final List<Rival> rivals;
    /** The same, with those that the run replaces. */
    private final List<Rival> history;

    /** For a pipeline without numbers, all runs from its own first one on. */
    private final List<Run> since;

    /** By whether the sample is an old one. */
    private final Map<Boolean, Boolean> unknownIsUsual = new HashMap<>();

    private final Map<String, Boolean> newEveryNight = new HashMap<>();
    private final Map<String, Boolean> newOnEveryDate = new HashMap<>();

    SecondBills(Run run, Set<String> series, PublishedRuns published) {
        this.run = run;
        this.published = published;
        night = nightOf(run, published);
        List<PublishedPath> paths = run.drawsNumbers() ? List.of() : Lists.map(night.leavesOut(), PublishedPath::new);
        since = published.all().stream()
                .dropWhile(own -> paths.stream().noneMatch(path -> published.wouldShow(own, path)))
                .toList();
        history = published.all().reversed().stream()
                .filter(other -> other.profile().night() != null)
                .flatMap(other -> series.stream()
                        .filter(name -> other.result().drawn().containsKey(name))
                        .findFirst()
                        .map("drew from the series '%s'"::formatted)
                        .or(() -> tableOfSamePipeline(other).map("wrote the table %s"::formatted))
                        .or(() -> tableUnderFormerSeries(other, series).map(Twin.OTHER_SERIES::formatted))
                        .map(deed -> new Rival(other, nightOf(other, published), deed))
                        .stream())
                .toList();
        List<Run> replaced = published.lineFrom(run.profile().replaces());
        rivals = history.stream().filter(other -> !replaced.contains(other.run)).toList();
    }

    /** The one with the surest sign, so that nobody overrules a doubt without hearing of a certainty. */
    Optional<Twin> twin() {
        return rivals.stream()
                .flatMap(rival -> twinIn(rival).stream())
                .min(Comparator.comparing(Twin::sign)
                        .thenComparing(twin -> twin.rows().likeness()));
    }

    /** A replacement that it covers counts as the run that it stands in for, unless a path spells out its key. */
    static Night nightOf(Run run, PublishedRuns published) {
        Night night = withCoveredRuns(run);
        if (night.sources().stream().noneMatch(Billed::isPublished)) {
            return night;
        }
        List<PublishedPath> paths = run.profile().paths();
        return night.withRunsAs(key -> {
            List<Run> line = published.lineFrom(key);
            return line.size() < 2 || paths.stream().anyMatch(path -> path.names(key))
                    ? key
                    : line.getLast().key();
        });
    }

    /** Up to release 0.4.0, only a roll-up's figures say which runs it covers. */
    private static Night withCoveredRuns(Run run) {
        Night night = Objects.requireNonNull(run.profile().night());
        if (night.covers().isEmpty()) {
            return night;
        }
        List<String> keys = coveredBy(run);
        List<PublishedPath> paths = run.profile().paths();
        return night.covering(IntStream.range(0, paths.size())
                .mapToObj(index -> Billed.published(
                        -1 - index,
                        paths.get(index).toString(),
                        keys.stream()
                                .filter(key -> paths.get(index).matchesKey(key)
                                        || paths.stream().noneMatch(path -> path.matchesKey(key)))
                                .toList(),
                        null))
                .filter(Billed::isPublished)
                .sorted(Comparator.comparingInt(source -> -source.runs().size()))
                .toList());
    }

    /** The ledger accepts any text for a run's figures. */
    private static List<String> coveredBy(Run run) {
        try {
            return Json.TEXT
                    .readTree(run.result().summary())
                    .path("covers")
                    .valueStream()
                    .map(JsonNode::asString)
                    .toList();
        } catch (JacksonException notFigures) {
            return List.of();
        }
    }

    private Optional<Twin> twinIn(Rival rival) {
        Run standing = published.standingFor(rival.run);
        boolean replaced = !standing.id().equals(rival.run.id());
        boolean undone = replaced && (leavesOutItsBills() || isUndoneBy(standing, rival));
        // A replacement that is not visible yet may still be made void. A run that leaves it out has waited for it.
        if (isLeftOut(rival.run) || (undone && (leavesOutItsBills() || standing.state() == Run.State.PUBLISHED))) {
            return Optional.empty();
        }
        String deed = rival.deed + (undone ? " (its replacement is not visible yet, so submit again once it is)" : "");
        return Resemblance.of(night, rival.night)
                .flatMap(
                        rows -> signOf(rival, rows).map(sign -> new Twin(rival.run, standing.key(), deed, sign, rows)));
    }

    private Optional<Sign> signOf(Rival rival, Resemblance rows) {
        boolean retired = rival.run.retention() != Retention.KEPT;
        if (leavesOutItsBills()) {
            if (rows.sharesARow() && isTakenOver(rival, retired)) {
                return Optional.empty();
            }
            // Whoever retired a night with --forget has said that later nights bring none of its rows to bill.
            if (rows.sharesARow() && (!retired || run.profile().replaces() != null)) {
                return Optional.of(retired ? Sign.ROW_OF_RETIRED_RUN : Sign.ROW_NOT_LEFT_OUT);
            }
            if ((night.isForOtherValuesThan(rival.night) && !(rows.sharesARow() && rows.outweighsVariables()))
                    || (retired && !rows.sharesARow() && !night.isForThePeriodOf(rival.night))) {
                return Optional.empty();
            }
        }
        if (night.isForOtherValuesThan(rival.night)) {
            return signUnderOtherValues(rival, rows);
        }
        if (rows.mayBeTheSameNight() && !isSettled(rival, rows)) {
            return Optional.of(rows.isCertain() ? Sign.SAME_ROWS : Sign.DOUBT);
        }
        if (!rows.mayBeTheSameNight()
                && !leavesOutItsBills()
                && rows.keepsItsEvents(this::wasNewEveryNight)
                && !isSettled(rival, rows)) {
            return Optional.of(Sign.SAME_EVENTS);
        }
        if (mayBeACopy(rival, rows)) {
            return Optional.of(Sign.DOUBT);
        }
        return rows.repeatedFile(rival.run.key())
                .filter(_ -> !(retired && leavesOutItsBills()))
                .filter(_ -> witnesses(rival)
                        .noneMatch(witness -> witness.night.mayOverlap()
                                && namesItsNightSince(witness)
                                && witness.night.mayShareAFileWith(rival.night)))
                .map(_ -> Sign.SAME_FILE);
    }

    private Optional<Sign> signUnderOtherValues(Rival rival, Resemblance rows) {
        if (!rows.outweighsVariables()) {
            return rows.repeatedFile(rival.run.key())
                    .filter(_ -> !night.filtersOtherwiseThan(rival.night)
                            && !isDue(rival, precedents(rival, _ -> true), SecondBills::shareAFile))
                    .map(_ -> Sign.SAME_FILE)
                    .or(() -> signOfStaleEvents(rival, rows));
        }
        boolean certain = rows.isCertainWhateverIsChosen();
        Predicate<Resemblance> related = theirs -> theirs.isOfOneKind() || !rows.isOfOneKind();
        boolean movedBound = night.filtersUnseenOtherwiseThan(rival.night);
        BiPredicate<Rival, Rival> alike = (one, two) -> one.night.filtersUnseenOtherwiseThan(two.night) == movedBound
                && Resemblance.of(one.night, two.night)
                        .filter(related.and(rows::keepsNoMoreThan))
                        .filter(certain ? Resemblance::isCertainWhateverIsChosen : Resemblance::outweighsVariables)
                        .isPresent();
        Sign sign = certain && !movedBound && isOneDaysEvents(rival, rows) ? Sign.RELABELLED : Sign.OTHER_LABEL;
        // A surcharge on some of the events is due with whatever events come next.
        Stream<Rival> precedents = precedents(
                rival, related.and(theirs -> movedBound || theirs.likeness().isAtLeastAsAlikeAs(Likeness.CHANGED)));
        boolean due = (sign == Sign.OTHER_LABEL && isDue(rival, precedents, alike)) || areUsualLabels(rival, alike);
        return Optional.of(sign).filter(_ -> !due);
    }

    private Optional<Sign> signOfStaleEvents(Rival rival, Resemblance rows) {
        BiPredicate<Rival, Rival> alike = (one, two) -> Resemblance.of(one.night, two.night)
                .flatMap(theirs -> theirs.staleEvents(_ -> false))
                .isPresent();
        return rows.staleEvents(this::wasNewOnEveryDate)
                .filter(_ -> !isDue(rival, precedents(rival, Resemblance::isOfOneKind), alike))
                .map(_ -> Sign.STALE_EVENTS);
    }

    /** Whether these very two values have had the same rows before, as two charges on each night's events do. */
    private boolean areUsualLabels(Rival rival, BiPredicate<Rival, Rival> alike) {
        return night.variablesUnlike(rival.night).stream()
                .anyMatch(name -> isDue(
                        rival,
                        history.stream().filter(one -> one.night.hasTheLabelOf(night, name)),
                        (one, two) -> one.night.hasTheLabelOf(night, name)
                                && two.night.hasTheLabelOf(rival.night, name)
                                && alike.test(one, two)));
    }

    /** Those are not due again under any label, as fees are. */
    private boolean isOneDaysEvents(Rival rival, Resemblance rows) {
        return !night.isForAnotherPeriodThan(rival.night)
                && !night.daysSharedWith(rival.night).isEmpty()
                && (rows.isOfTheirDay()
                        || history.stream()
                                .filter(other -> night.isForAnotherPeriodThan(other.night))
                                .flatMap(other -> Resemblance.of(night, other.night).stream())
                                .anyMatch(theirs -> theirs.hasOtherRowsIn(rows.source())));
    }

    /** The samples of many files cannot show it, and then --again has said so. */
    private static boolean shareAFile(Rival one, Rival two) {
        return (one.night.mayOverlap() && one.night.mayShareAFileWith(two.night))
                || Resemblance.of(one.night, two.night)
                        .filter(rows -> rows.isCertain()
                                || rows.repeatedFile(two.run.key()).isPresent())
                        .isPresent();
    }

    private boolean wasNewEveryNight(String source) {
        return newEveryNight.computeIfAbsent(
                source, _ -> holdsNightAfterNight(source, rows -> rows.hasOtherRowsIn(source)));
    }

    /** Runs for two regions in turn have other customers each time. Once a run is given --again, nothing is concluded. */
    private boolean wasNewOnEveryDate(String source) {
        return newOnEveryDate.computeIfAbsent(
                source,
                _ -> holdsNightAfterNight(source, rows -> rows.hasTheNextEventsIn(source))
                        && standingWith(source).stream().noneMatch(Night::mayOverlap));
    }

    /** Of the runs that stand and have a source of this name, if there are two. */
    private boolean holdsNightAfterNight(String source, Predicate<Resemblance> test) {
        List<Night> nights = standingWith(source);
        return nights.size() > 1
                && IntStream.range(1, nights.size())
                        .allMatch(index -> Resemblance.of(nights.get(index - 1), nights.get(index))
                                .filter(test)
                                .isPresent());
    }

    private List<Night> standingWith(String source) {
        return history.stream()
                .filter(other -> published.replacementOf(other.run.key()).isEmpty())
                .map(Rival::night)
                .filter(other -> other.sources().stream().map(Billed::name).anyMatch(source::equals))
                .toList();
    }

    /** Whether every way to its numbers passes a table of that run, which it has really read. */
    private boolean isLeftOut(Run other) {
        return !night.leftOutBy().isEmpty()
                && night.leftOutBy().stream()
                        .allMatch(paths -> paths.stream()
                                .anyMatch(path -> published.shows(
                                        other,
                                        new PublishedPath(path),
                                        run.profile().replaces())));
    }

    /** Such a pipeline means to bill no row twice, whatever night it is for. */
    private boolean leavesOutItsBills() {
        return night.leavesOut().stream()
                .map(PublishedPath::new)
                .anyMatch(path -> run.profile().tables().stream().anyMatch(path::matchesTable));
    }

    /** Whether a later run that is left out had the rival's rows: it was told to bill them anew, or the folder keeps them. */
    private boolean isTakenOver(Rival rival, boolean retired) {
        return !(retired && (run.profile().replaces() != null || night.isForThePeriodOf(rival.night)))
                && rivals.stream()
                        .takeWhile(later -> !later.run.id().equals(rival.run.id()))
                        .filter(later -> (retired || later.night.mayOverlap()) && isLeftOut(later.run))
                        .flatMap(later -> Resemblance.of(later.night, rival.night).stream())
                        .anyMatch(rows -> rows.likeness() == Likeness.SAME);
    }

    /**
     * A run that was given the wrong day, folder or file, and was replaced for that, has billed nothing of it that stands. A
     * correction may also just bear a later date.
     */
    private boolean isUndoneBy(Run replacement, Rival replaced) {
        if (replacement.profile().night() == null) {
            return false;
        }
        Night standing = nightOf(replacement, published);
        return (standing.isForOtherValuesThan(replaced.night)
                        && Resemblance.of(night, standing)
                                .filter(Resemblance::areEventsOfItsDay)
                                .isEmpty())
                || Resemblance.of(standing, replaced.night)
                        .filter(rows -> rows.likeness().compareTo(Likeness.OTHER) >= 0)
                        .isPresent()
                || night.hasOnlyRowsTakenOut(replaced.night, standing);
    }

    /** The rival, and the runs that were given --again and resemble it in this way. */
    private Stream<Rival> precedents(Rival rival, Predicate<Resemblance> resembles) {
        return Stream.concat(
                Stream.of(rival),
                history.stream()
                        .filter(other -> other.night.mayOverlap()
                                && Resemblance.of(other.night, rival.night)
                                        .filter(resembles)
                                        .isPresent()));
    }

    /** Whether one of the runs stands beside its like, for other values of the very variables that differ now: fixed fees do. */
    private boolean isDue(Rival rival, Stream<Rival> runs, BiPredicate<Rival, Rival> alike) {
        List<String> names = night.variablesUnlike(rival.night);
        return runs.anyMatch(one -> history.stream()
                .anyMatch(two -> differOnlyIn(names, one.night, two.night)
                        && standApart(one, two)
                        && (alike.test(one, two) || alike.test(two, one))));
    }

    private boolean standApart(Rival one, Rival two) {
        return !published
                .standingFor(one.run)
                .id()
                .equals(published.standingFor(two.run).id());
    }

    /** Published rows have no sample, so they may be a copy of the files that billed the period, until two such runs stand. */
    private boolean mayBeACopy(Rival rival, Resemblance rows) {
        BiPredicate<Night, Night> bothWays = (one, two) -> one.billsPublishedRows() != two.billsPublishedRows()
                && one.isForThePeriodOf(two)
                && !one.isForOtherValuesThan(two);
        return rows.likeness() == Likeness.UNRELATED
                && bothWays.test(night, rival.night)
                && !Collections.disjoint(
                        run.profile().tables(), rival.run.profile().tables())
                && history.stream()
                        .filter(one -> one.night.billsPublishedRows())
                        .noneMatch(one -> history.stream()
                                .anyMatch(two -> bothWays.test(one.night, two.night) && standApart(one, two)));
    }

    /** To have begun to read one of them counts too. */
    private static boolean differOnlyIn(List<String> names, Night one, Night two) {
        List<String> unlike = one.variablesUnlike(two);
        return unlike.isEmpty()
                ? names.stream()
                        .anyMatch(name -> one.variables().containsKey(name)
                                != two.variables().containsKey(name))
                : names.containsAll(unlike);
    }

    /** Whether another run was let through that is as much like the rival. Two bills for one date are never usual. */
    private boolean isSettled(Rival rival, Resemblance rows) {
        boolean usual = !rows.isCertain() && !night.isForThePeriodOf(rival.night);
        if (areTwoPipelines(rows) || (usual && rows.likeness() == Likeness.UNKNOWN && unknownIsUsual(rows))) {
            return true;
        }
        boolean needsNoVariable = usual && rows.likeness() != Likeness.UNKNOWN;
        return witnesses(rival)
                .filter(witness -> needsNoVariable || namesItsNightSince(witness))
                .anyMatch(witness -> Resemblance.of(witness.night, rival.night)
                        .filter(rows::isNoCloserThan)
                        .filter(theirs -> !theirs.isCertain() || namesItsNightSince(witness))
                        .isPresent());
    }

    /** Whether two runs are too unequal to be compared depends on chance, so one that was let through speaks for all. */
    private boolean unknownIsUsual(Resemblance rows) {
        return unknownIsUsual.computeIfAbsent(
                rows.isWithAnOldSample(),
                old -> overruled(_ -> true)
                        .anyMatch(
                                theirs -> theirs.likeness() == Likeness.UNKNOWN && theirs.isWithAnOldSample() == old));
    }

    /** Whether a doubt between these two paths was overruled before, on whatever date. */
    private boolean areTwoPipelines(Resemblance rows) {
        return rows.sources().size() > 1
                && !rows.likeness().isAtLeastAsAlikeAs(Likeness.SAME_VALUES)
                && overruled(told -> hasASourceOf(told, rows))
                        .anyMatch(theirs -> theirs.sources().equals(rows.sources()) && rows.isNoCloserThan(theirs));
    }

    private static boolean hasASourceOf(Rival rival, Resemblance rows) {
        return rival.night.sources().stream().map(Billed::name).anyMatch(rows.sources()::contains);
    }

    /** How the runs that were given --again resembled those that they would have been refused for. */
    private Stream<Resemblance> overruled(Predicate<Rival> wanted) {
        return history.stream()
                .filter(told -> told.night.mayOverlap() && wanted.test(told))
                .flatMap(told -> history.stream()
                        .dropWhile(other -> !other.run.id().equals(told.run.id()))
                        .skip(1)
                        .filter(other -> !told.night.isForOtherValuesThan(other.night))
                        .flatMap(other -> Resemblance.of(told.night, other.night).stream()));
    }

    private Stream<Rival> witnesses(Rival rival) {
        return history.stream()
                .filter(other -> !other.run.id().equals(rival.run.id())
                        && !other.night.isForOtherValuesThan(rival.night)
                        && (other.night.leavesOut().isEmpty() || other.night.mayOverlap())
                        && published.replacementOf(other.run.key()).isEmpty()
                        && !published.lineFrom(other.run.key()).contains(rival.run));
    }

    /** Whether the run comes after a witness by a variable, which the witness's rival then does not read. */
    private boolean namesItsNightSince(Rival witness) {
        return night.isForOtherValuesThan(witness.night) && !night.isForAnEarlierPeriodThan(witness.night);
    }

    /** A key that continues another's may be that night under a renamed series, until the series is given --again. */
    private Optional<String> tableUnderFormerSeries(Run other, Set<String> series) {
        boolean mayBeRenamed = !series.isEmpty()
                && !other.result().drawn().isEmpty()
                && Replacements.continues(run.key(), other.key())
                && published.all().stream()
                        .filter(own ->
                                !Collections.disjoint(own.result().drawn().keySet(), series))
                        .flatMap(own -> Stream.ofNullable(own.profile().night()))
                        .noneMatch(Night::mayOverlap);
        return other.profile().tables().stream()
                .filter(table -> mayBeRenamed && run.profile().tables().contains(table))
                .findFirst();
    }

    /** Without a series, a pipeline is known by a table or its SQL, and by the keys among which it looks for its earlier runs. */
    private Optional<String> tableOfSamePipeline(Run other) {
        Night earlier = Objects.requireNonNull(other.profile().night());
        boolean looksForIt = !run.drawsNumbers()
                && earlier.leavesOut().stream()
                        .map(PublishedPath::new)
                        .anyMatch(path -> path.matchesKey(run.key()) && path.matchesKey(other.key()));
        return other.profile().tables().stream()
                .filter(table -> looksForIt
                        && (earlier.selectsAs(night)
                                || run.profile().tables().contains(table)
                                || mayHaveBecomeThis(other)))
                .findFirst();
    }

    /** A pipeline that has not run since this one began may have been renamed, unless this one began with --again. */
    private boolean mayHaveBecomeThis(Run other) {
        return leavesOutItsBills()
                && !other.drawsNumbers()
                && since.stream()
                        .limit(1)
                        .flatMap(first -> Stream.ofNullable(first.profile().night()))
                        .noneMatch(Night::mayOverlap)
                && since.stream()
                        .allMatch(later -> Collections.disjoint(
                                later.profile().tables(), other.profile().tables()));
    }
}
