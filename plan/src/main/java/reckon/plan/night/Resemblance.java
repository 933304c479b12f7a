package reckon.plan.night;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How the rows of one night stand to those of another, whatever their variables. The largest sources decide. */
public final class Resemblance {
    private final Night night;
    private final Night other;
    /** For each source of either night, the other night's that is most like it. */
    private final List<Match> own;

    private final List<Match> others;
    private final Match deciding;

    private record Match(SourcePair pair, Likeness likeness) {
        boolean isNew() {
            return likeness == Likeness.CHANGED || likeness == Likeness.OTHER;
        }
    }

    private Resemblance(Night night, Night other, List<Billed> sources, List<Billed> otherSources) {
        this.night = night;
        this.other = other;
        List<Match> all = sources.stream()
                .flatMap(source -> otherSources.stream()
                        .map(former ->
                                new SourcePair(source, former, night.selectsAs(other), areApart(source, former))))
                .map(pair -> new Match(pair, pair.likeness()))
                .toList();
        own = sources.stream()
                .map(source -> closest(all.stream()
                        .filter(match -> match.pair.own().source() == source.source())
                        .toList()))
                .toList();
        others = otherSources.stream()
                .map(source -> closest(all.stream()
                        .filter(match -> match.pair.other().source() == source.source())
                        .toList()))
                .toList();
        deciding = decide(asReferenceTable(own.getFirst()), asReferenceTable(others.getFirst()));
    }

    /** Beside another source, it may be versions of the rates for the same events. */
    private boolean areApart(Billed source, Billed former) {
        return night.sources().size() == 1 && other.sources().size() == 1 && night.picksApart(source, other, former);
    }

    /** Empty if one of them bills from no source. */
    public static Optional<Resemblance> of(Night night, Night other) {
        List<Billed> sources = withRows(night);
        List<Billed> otherSources = withRows(other);
        return sources.isEmpty() || otherSources.isEmpty()
                ? Optional.empty()
                : Optional.of(new Resemblance(night, other, sources, otherSources));
    }

    public Likeness likeness() {
        return deciding.likeness;
    }

    /** The name of the source that the likeness is of. */
    public String source() {
        return deciding.pair.own().name();
    }

    /** Whether the other night is of release 0.4.0 or before, which sampled only the columns that it read. */
    public boolean isWithAnOldSample() {
        return deciding.pair.other().sample().passed() == null;
    }

    /** The names of the two sources that the likeness is of: one, if they have the same. */
    public Set<String> sources() {
        return Set.copyOf(List.of(source(), deciding.pair.other().name()));
    }

    /** Whether nothing shows another night. If a variable says that it is the same one, only new ids do. */
    public boolean mayBeTheSameNight() {
        return likeness().isAtLeastAsAlikeAs(night.sharesAVariableWith(other) ? Likeness.CHANGED : Likeness.UNKNOWN);
    }

    /**
     * Whether a source is unchanged that may be the events although a larger one is new.
     *
     * @param wasNewEveryNight by the name of a source
     */
    public boolean keepsItsEvents(Predicate<String> wasNewEveryNight) {
        return own.stream()
                .filter(match -> match.likeness == Likeness.SAME && likeness() != Likeness.UNRELATED)
                .map(match -> match.pair.own())
                .anyMatch(source -> (night.isForThePeriodOf(other) && isDated(source) && !isDated(deciding.pair.own()))
                        || wasNewEveryNight.test(source.name()));
    }

    private boolean isDated(Billed source) {
        return night.days().anyMatch(source.sample()::isDated);
    }

    /** Whether every id is new in the source of this name. */
    public boolean hasOtherRowsIn(String source) {
        return own.stream()
                .anyMatch(match -> match.pair.own().name().equals(source) && match.likeness == Likeness.OTHER);
    }

    /** Whether all that both read is the same, so that neither can have new events. */
    public boolean isCertain() {
        return own.getFirst().likeness == Likeness.SAME
                && others.getFirst().likeness == Likeness.SAME
                && own.stream()
                        .allMatch(match -> match.likeness == Likeness.SAME || match.likeness == Likeness.UNRELATED);
    }

    /** Whether that holds of the rows that the scans pass. */
    public boolean passesTheSameRows() {
        return isCertain()
                && (night.filtersAs(other)
                        || own.stream()
                                .allMatch(match -> match.likeness != Likeness.SAME || match.pair.passesTheSameRows()));
    }

    /** Whether it holds of the rows that both have billed, whatever their variables chose. */
    public boolean isCertainWhateverIsChosen() {
        boolean sameInput = own.stream()
                .allMatch(match -> match.pair
                        .own()
                        .sample()
                        .hasAsManyRowsAs(match.pair.other().sample()));
        return passesTheSameRows() && !night.picksUnseenBeside(other, sameInput);
    }

    /**
     * Whether the rows say more than a variable with another value does. The same rows always do. If the variable is in no
     * filter, so do the other night's events. A resend or a correction does too, unless the variable is the only date.
     * Up to release 0.4.0, a date may be another spelling.
     */
    public boolean outweighsVariables() {
        boolean otherDate = night.isForAnotherPeriodThan(other)
                && other.isForAnotherPeriodThan(night)
                && !night.isForThePeriodOf(other);
        boolean alike = hasEventsOfTheOtherDay()
                || keepsItsLargestSource()
                || (night.isForThePeriodOf(other) && rollsUpARunAgain())
                || (!otherDate && likeness().isAtLeastAsAlikeAs(Likeness.SAME_KEYS));
        return isCertainWhateverIsChosen()
                || (alike
                        && !night.filtersOtherwiseThan(other)
                        && own.stream().noneMatch(match -> match.likeness == Likeness.OTHER));
    }

    /**
     * The source that has the other date's events, chosen as they were then, whatever the date picks of another source.
     *
     * @param wasNewEveryNight by the name of a source
     */
    public Optional<String> staleEvents(Predicate<String> wasNewEveryNight) {
        if (!night.isForAnotherPeriodThan(other) || night.picksAnotherDayThan(other)) {
            return Optional.empty();
        }
        return own.stream()
                .filter(events -> events.likeness.isAtLeastAsAlikeAs(Likeness.SAME_KEYS) && isChosenAlike(events))
                // One row is the rate of the day, whatever its id.
                .filter(_ ->
                        own.stream().noneMatch(match -> match.likeness == Likeness.OTHER && match.pair.mostRows() >= 2))
                .filter(events -> (other.daysUnlike(night).stream().anyMatch(events.pair::keepsTimesOf)
                                && isNoTable(events))
                        || (events.likeness == Likeness.SAME
                                && wasNewEveryNight.test(events.pair.own().name())))
                .map(events -> events.pair.own().name())
                .findFirst();
    }

    /** Whether the two are for other periods, and chose alike among rows of this source that all have other ids. */
    public boolean hasTheNextEventsIn(String source) {
        return night.isForAnotherPeriodThan(other)
                && own.stream()
                        .anyMatch(match -> match.pair.own().name().equals(source)
                                && match.likeness == Likeness.OTHER
                                && isChosenAlike(match));
    }

    private boolean isChosenAlike(Match match) {
        return night.choiceOf(match.pair.own())
                .constants()
                .equals(other.choiceOf(match.pair.other()).constants());
    }

    /** Rates may be dated a day too. Whether nothing looks it up, and what differs beside it is too small to be the events. */
    private boolean isNoTable(Match events) {
        return !events.pair.keepsLookedUpKeys()
                && own.stream()
                        .filter(match ->
                                !match.equals(events) && !(match.likeness == Likeness.SAME && isChosenAlike(match)))
                        .map(match -> match.pair.mostRows())
                        .allMatch(rows -> 2 * rows < events.pair.mostRows()
                                && (rows < SourcePair.LEAST_KEYS
                                        || (events.equals(own.getFirst())
                                                && events.pair.own().sample().hasAUniqueId())));
    }

    /** Whether two other nights kept as much of what may be these events. New readings are no precedent for stale ones. */
    public boolean keepsNoMoreThan(Resemblance precedent) {
        return own.stream()
                .filter(match ->
                        isOfTheOtherDay(match) || (match.likeness == Likeness.SAME && match.equals(own.getFirst())))
                .allMatch(match -> precedent.own.stream()
                        .filter(theirs -> theirs.pair.own().isKindOf(match.pair.own()))
                        .map(theirs -> theirs.likeness == Likeness.SAME
                                || (match.likeness != Likeness.SAME && precedent.isOfTheOtherDay(theirs)))
                        .reduce(Boolean::logicalOr)
                        .orElse(true));
    }

    /** Whether its filters may drop rows that the other night billed, though the samples look the same. */
    public boolean mayLeaveRowsBehind() {
        return night.mayLeaveBehindRowsOf(
                other,
                own.stream()
                        .anyMatch(match -> match.pair
                                .own()
                                .sample()
                                .hasFewerRowsThan(match.pair.other().sample())));
    }

    private boolean rollsUpARunAgain() {
        return likeness() == Likeness.CHANGED
                && own.stream().allMatch(match -> match.pair.own().isPublished() || match.likeness == Likeness.SAME);
    }

    /** Whether neither reads a kind of source that the other does not. Fees and usage may share their customers. */
    public boolean isOfOneKind() {
        return Stream.concat(own.stream(), others.stream()).noneMatch(match -> match.likeness == Likeness.UNRELATED);
    }

    private boolean hasEventsOfTheOtherDay() {
        return own.stream().anyMatch(this::isOfTheOtherDay);
    }

    private boolean isOfTheOtherDay(Match match) {
        return match.likeness.isAtLeastAsAlikeAs(Likeness.SAME_KEYS)
                && other.days()
                        .anyMatch(
                                match.likeness == Likeness.SAME_KEYS
                                        ? match.pair::keepsTimesOf
                                        : match.pair.own().sample()::isDated);
    }

    /** Whether it is unchanged and no reference table, and what has changed is too small to be the events, and not new. */
    private boolean keepsItsLargestSource() {
        Match largest = own.getFirst();
        return (largest.likeness == Likeness.SAME
                        || (largest.likeness == Likeness.SAME_VALUES && largest.pair.hasAnotherLayout()))
                && isOfOneKind()
                && !largest.pair.own().isPublished()
                && !largest.pair.keepsLookedUpKeys()
                && !largest.pair.hasANewIdOrTime()
                && own.stream()
                        .skip(1)
                        .filter(match -> match.likeness != Likeness.SAME)
                        .allMatch(match ->
                                !match.pair.hasANewIdOrTime() && 2 * match.pair.mostRows() < largest.pair.mostRows());
    }

    /** Whether a source is dated a day that both nights name. */
    public boolean isOfTheirDay() {
        return own.stream()
                .anyMatch(match -> night.daysSharedWith(other).stream().anyMatch(match.pair::keepsTimesOf));
    }

    /** Whether both chose alike among the same or corrected events, of a day that this night names. */
    public boolean areEventsOfItsDay() {
        return likeness().isAtLeastAsAlikeAs(Likeness.SAME_KEYS)
                && !night.filtersOtherwiseThan(other)
                && night.days().anyMatch(deciding.pair::keepsTimesOf);
    }

    /** Whether it has the same kind of rows, and would pass for another night. A roll-up of more runs is none. */
    public boolean showsAnotherNight() {
        return !mayBeTheSameNight()
                && likeness() != Likeness.UNRELATED
                && (likeness() == Likeness.OTHER || !deciding.pair.own().isPublished());
    }

    /** A largest source that is the same may be the customers, and then the other sources tell. */
    public boolean sharesARow() {
        List<Match> related = own.stream()
                .filter(match -> match.likeness != Likeness.UNRELATED
                        && !match.pair.own().isPublished())
                .toList();
        return deciding.likeness != Likeness.UNRELATED
                && deciding.pair.sharesARow()
                && (deciding.likeness != Likeness.SAME || related.stream().allMatch(match -> match.pair.sharesARow()));
    }

    /**
     * A file that both bill, in the largest source that is new, or else that is not the same as a whole. Part of a
     * reference table may well be unchanged.
     *
     * @param key of the other night's run
     */
    public Optional<String> repeatedFile(String key) {
        return own.stream()
                .filter(match -> match.isNew() && !match.pair.own().isPublished())
                .findFirst()
                .or(() -> own.stream()
                        .filter(match -> match.likeness != Likeness.SAME)
                        .findFirst())
                .filter(match -> match.likeness != Likeness.UNRELATED && !match.pair.picksOtherRows())
                .map(Match::pair)
                .flatMap(pair -> night.repeatedFiles().stream()
                        .filter(file -> file.key().equals(key)
                                && file.source() == pair.own().source())
                        .map(Night.RepeatedFile::path)
                        .findFirst()
                        .or(() -> Optional.of("a file of " + pair.own().name())
                                .filter(_ ->
                                        pair.own().filesSharedWith(pair.other()).isSome())));
    }

    /**
     * Whether its night is no more like the other one, in any source, than a third night is like that same one. Beside a
     * source that is new in both, it does not matter whether a reference table has been updated.
     */
    public boolean isNoCloserThan(Resemblance third) {
        boolean bothHaveNews = IntStream.range(0, others.size())
                .anyMatch(source ->
                        others.get(source).isNew() && third.others.get(source).isNew());
        BiPredicate<Likeness, Likeness> isCovered = (ours, theirs) ->
                theirs.isAtLeastAsAlikeAs(ours) || (bothHaveNews && theirs.isAtLeastAsAlikeAs(Likeness.SAME_KEYS));
        boolean keepsMoreTimes = likeness() != Likeness.SAME
                && third.others.stream()
                        .anyMatch(theirs -> theirs.pair.other().source()
                                        == deciding.pair.other().source()
                                && deciding.pair.keepsTimesUnlike(theirs.pair));
        return isCovered.test(likeness(), third.likeness())
                && (bothHaveNews || !keepsMoreTimes)
                && IntStream.range(0, others.size())
                        .filter(source -> others.get(source).likeness.isAtLeastAsAlikeAs(Likeness.UNKNOWN))
                        .allMatch(source ->
                                isCovered.test(others.get(source).likeness, third.others.get(source).likeness));
    }

    /** On a quiet night the customers may be the largest source. The other night's events then tell the two apart. */
    private Match decide(Match ours, Match theirs) {
        Match closer = ours.likeness.isAtLeastAsAlikeAs(theirs.likeness) ? ours : theirs;
        Match farther = ours.likeness.isAtLeastAsAlikeAs(theirs.likeness) ? theirs : ours;
        // A source that only one has may be a reference table that an edit added, unless they are for other kinds of
        // period.
        boolean otherPipeline = !night.variables().isEmpty()
                && !other.variables().isEmpty()
                && !night.sharesAVariableWith(other)
                && Collections.disjoint(
                        night.variables().values(), other.variables().values())
                && Collections.disjoint(night.values().values(), other.values().values());
        return farther.likeness == Likeness.UNRELATED && !otherPipeline ? closer : farther;
    }

    /** A table that keeps its keys, and in which a smaller source looks them up, is as new as that source is. */
    private Match asReferenceTable(Match match) {
        Billed table = match.pair.own();
        Match asking = own.stream()
                .filter(source ->
                        table.lookedUpBy() != null && source.pair.own().merged().contains(table.lookedUpBy()))
                .findFirst()
                .orElse(null);
        if (asking == null || match.likeness == Likeness.UNRELATED || match.pair.picksOtherIdsUnseen()) {
            return match;
        }
        if (asking.likeness.isAtLeastAsAlikeAs(Likeness.SAME_KEYS) && (table.isPublished() || match.pair.keepsKeys())) {
            return new Match(match.pair, match.likeness.orCloser(Likeness.SAME_KEYS));
        }
        boolean newEvents =
                asking.likeness == Likeness.OTHER && !asking.pair.own().isPublished();
        return newEvents
                        && (table.isPublished()
                                || match.likeness == Likeness.SAME_KEYS
                                || match.pair.keepsLookedUpKeys())
                ? asking
                : match;
    }

    private static Match closest(List<Match> matches) {
        return matches.stream().min(Comparator.comparing(Match::likeness)).orElseThrow();
    }

    private static List<Billed> withRows(Night night) {
        return night.sources().stream()
                .filter(source -> !source.sample().isEmpty())
                .toList();
    }
}
