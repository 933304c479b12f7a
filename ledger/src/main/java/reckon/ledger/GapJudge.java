package reckon.ledger;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.RunProfile;
import reckon.plan.index.Amendment;
import reckon.plan.night.Night;

/** Judges the runs without claims for one pipeline. */
final class GapJudge {
    /** Without the names of its series, which may change with the year. */
    private record Kind(Set<String> tables, List<String> indexes, boolean hasASeriesOfItsOwn, boolean sharesASeries) {}

    private final Gaps gaps;
    private final RunProfile pipeline;
    private final Look own;
    private final Map<Look, Optional<Run>> forerunners = new HashMap<>();

    /** The runs that declare the index, in their turns. It is filled only if some run needs an excuse. */
    private final NavigableSet<Run> nights = new TreeSet<>(PublishedRuns.IN_TURNS);

    /** It is set with them. */
    private Predicate<Run> mayHaveBeenExcused = _ -> true;

    GapJudge(Gaps gaps, RunProfile pipeline, Look own) {
        this.gaps = gaps;
        this.pipeline = pipeline;
        this.own = own;
    }

    boolean mayBeItsNight(Run run) {
        List<String> indexes = gaps.indexesOf(run);
        if (run.buildsClaims() || run.key().equals(pipeline.replaces()) || indexes.contains(gaps.index())) {
            return false;
        }
        // A renamed index must also cover the nights from before the tables and series were renamed.
        List<String> former = Lists.filter(
                indexes, name -> gaps.declaring().isEmpty() || !own.indexes().contains(name));
        Look look = Look.of(run);
        return own.sharesASeriesWith(look)
                || (own.isLike(look)
                        && !(readsOnlyOtherRuns(run) && pipeline.reads().isEmpty()))
                || (!former.isEmpty() && gaps.published().indexes().haveMet(gaps.index(), former));
    }

    /** As far as is known: a run has the record of its input from its commit on. */
    private static boolean readsOnlyOtherRuns(Run run) {
        Night night = run.profile().night();
        return !run.profile().reads().isEmpty()
                && night != null
                && night.input().isEmpty();
    }

    List<Run> unexcused(List<Run> alike, @Nullable String key) {
        nights.addAll(gaps.declaring());
        mayHaveBeenExcused = anyExcuse();
        List<Run> unsettled = Lists.filter(alike, run -> !wasPassed(run) && !isSkipped(run));
        if (unsettled.isEmpty()) {
            return unsettled;
        }
        Map<Look, Boolean> together = new HashMap<>();
        List<String> patterns = Lists.filter(
                gaps.skippedPatterns(), pattern -> key == null || !FilenameUtils.wildcardMatch(key, pattern));
        List<String> neighbours = gaps.neighbours();
        Predicate<Run> isANeighbours = run -> !Collections.disjoint(gaps.indexesOf(run), neighbours);
        // Before the first night, a pattern may be that of the pipeline's own keys.
        if (nights.isEmpty()) {
            List<Amendment.Scope> scopes = gaps.scopes().toList();
            return Lists.filter(
                    unsettled,
                    run -> !isANeighbours.test(run)
                            || scopes.stream().noneMatch(scope -> own.isNoCloserTo(Look.of(run), scope)));
        }
        Set<Kind> accustomed = kindsPassedUnnamed(
                Lists.filter(alike, run -> !Gaps.matches(run, patterns) && !isANeighbours.test(run)));
        return Lists.filter(
                unsettled,
                run -> (forerunnerBeside(run).isEmpty()
                                && !together.computeIfAbsent(Look.of(run), this::hasChangedTogetherWith))
                        || !(isANeighbours.test(run)
                                || Gaps.matches(run, patterns)
                                || accustomed.contains(kindOf(run, own))));
    }

    /** The last run with the index that was as like this one as the pipeline is. What held for it holds for the pipeline. */
    private Optional<Run> forerunnerBeside(Run run) {
        return forerunners.computeIfAbsent(
                Look.of(run), look -> gaps.lastDeclaring(earlier -> own.isNoCloserTo(look, earlier)));
    }

    /** Two pipelines come no closer by both beginning this month's series, or by both getting a new table. */
    private boolean hasChangedTogetherWith(Look run) {
        return anyEarlierPair(
                        own::differsOnlyInSeriesFrom,
                        (last, then) -> then.differsOnlyInSeriesFrom(run)
                                && last.sharesASeriesWith(then)
                                && (!last.namesASeriesBeyond(then) || own.namesASeriesBeyond(run)))
                || anyEarlierPair(
                        own::differsOnlyInTablesFrom,
                        (last, then) -> then.differsOnlyInTablesFrom(run)
                                && last.tablesBeyond(then).equals(own.tablesBeyond(run))
                                && then.tablesBeyond(last).equals(run.tablesBeyond(own))
                                && (!own.sharesASeriesWith(run) || last.sharesASeriesWith(then))
                                && (own.hasANameBeyond(run) || run.hasANameBeyond(own)));
    }

    /** Whether the last such run with the index, and any run without claims, pass the test. */
    private boolean anyEarlierPair(Predicate<Look> withTheIndex, BiPredicate<Look, Look> test) {
        return gaps.lastDeclaring(withTheIndex).stream()
                .map(Look::of)
                .anyMatch(last ->
                        gaps.withoutClaims().reversed().stream().anyMatch(then -> test.test(last, Look.of(then))));
    }

    private boolean wasPassed(Run run) {
        return isBefore(run, forerunnerBeside(run)) && !hasLostItsEntry(run);
    }

    /**
     * From stored format 6 on, only an amendment lets an index's first run pass a like one, or any run pass its own
     * pipeline without the index, or one that nothing else could excuse. If there is none, a restore has lost it.
     */
    private boolean hasLostItsEntry(Run run) {
        Run next = nights.higher(run);
        if (next == null
                || next.profile().use().buildsClaims() == null
                || !gaps.skipsOf(run).isEmpty()
                || readsOnlyOtherRuns(run)) {
            return false;
        }
        Look look = Look.of(run);
        Look night = Look.of(next);
        boolean isItself = look.indexes().isEmpty() && !look.hasANameBeyond(night) && !night.hasANameBeyond(look);
        return look.isLike(night) && (nights.lower(run) == null || isItself || !mayHaveBeenExcused.test(run));
    }

    /** By a pattern, as a neighbour's, or because an earlier release let its like pass, even if that holds no longer. */
    private Predicate<Run> anyExcuse() {
        List<String> patterns = gaps.patterns();
        List<String> neighbours = Lists.filter(gaps.published().indexes().names(), gaps::hasASkipWith);
        Set<Set<String>> accustomed = gaps.withoutClaims().stream()
                .filter(run -> run.profile().use().buildsClaims() == null
                        || run.profile().indexes() == null
                        || gaps.skipsOf(run).stream().anyMatch(skip -> skip.scope() == null))
                .map(run -> Look.of(run).tables())
                .collect(Collectors.toSet());
        return run -> Gaps.matches(run, patterns)
                || !Collections.disjoint(gaps.indexesOf(run), neighbours)
                || accustomed.contains(Look.of(run).tables());
    }

    private static boolean isBefore(Run run, Optional<Run> other) {
        return run.state().isCommitted()
                && other.filter(last -> PublishedRuns.IN_TURNS.compare(run, last) < 0)
                        .isPresent();
    }

    /** A skip that has not recorded its pipeline is that of the first one to pass the run. */
    private boolean isSkipped(Run run) {
        Look look = Look.of(run);
        return gaps.skipsOf(run).stream()
                .anyMatch(skip -> skip.scope() == null
                        ? !isBefore(run, gaps.lastDeclaring(look::isLike))
                        : own.isNoCloserTo(look, skip.scope()));
    }

    private static Kind kindOf(Run run, Look night) {
        Look look = Look.of(run);
        return new Kind(look.tables(), look.indexes(), look.namesASeriesBeyond(night), look.sharesASeriesWith(night));
    }

    /** The pipeline, also with the series that it had when it passed the run. */
    private Stream<Look> thenAndNow(Run run) {
        return Stream.concat(
                Stream.ofNullable(nights.higher(run)).map(Look::of).filter(own::differsOnlyInSeriesFrom),
                Stream.of(own));
    }

    /** A table or series of its own let a run stand beside the index: up to stored format 5 by itself, and then after one skip. */
    private boolean wasApartBeforeNaming(Run run, Look look) {
        boolean isOld = run.profile().use().buildsClaims() == null;
        return look.hasANameBeyond(own)
                && (look.indexes().isEmpty()
                        ? isOld && !own.sharesASeriesWith(look)
                        : !gaps.published().indexes().haveMet(gaps.index(), look.indexes())
                                && (isOld || look.indexes().stream().anyMatch(gaps::hasAnOldSkipWith)));
    }

    /**
     * Earlier releases let pipelines run side by side without a skip, and those go on. That is not so for a kind of run
     * that was ever adopted, or that has no name that the pipeline lacks.
     */
    private Set<Kind> kindsPassedUnnamed(List<Run> runs) {
        Set<Kind> kinds = new HashSet<>();
        for (Run run : runs) {
            Look look = Look.of(run);
            if (gaps.skipsOf(run).isEmpty() && (wasPassed(run) || wasApartBeforeNaming(run, look))) {
                thenAndNow(run)
                        .filter(night ->
                                look.hasANameBeyond(night) || !night.indexes().containsAll(look.indexes()))
                        .forEach(night -> kinds.add(kindOf(run, night)));
            }
        }
        if (!kinds.isEmpty()) {
            gaps.runsWith(Indexes.Origin.ADOPTED)
                    .forEach(run -> thenAndNow(run).forEach(night -> kinds.remove(kindOf(run, night))));
        }
        return kinds;
    }
}
