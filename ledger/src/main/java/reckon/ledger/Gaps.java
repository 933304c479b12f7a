package reckon.ledger;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.RunProfile;
import reckon.plan.index.AdoptAdvice;
import reckon.plan.index.Amendment;
import reckon.plan.night.Night;

/**
 * The runs that look like an index's own, and have no claims in it. One common table name or series refuses a pipeline.
 * Whose rows they are is for an operator to say.
 */
public record Gaps(PublishedRuns published, String index) {
    private record Declaring(String index) {}

    /** The standing runs for which the pipeline is refused, under some key. */
    public List<Run> before(RunProfile pipeline) {
        return before(null, pipeline, List.of(), List.of());
    }

    /**
     * @param drawn the pipeline's series, as far as they are known
     * @param open the undecided runs that were admitted before it
     */
    List<Run> before(@Nullable String key, RunProfile pipeline, Collection<String> drawn, List<Run> open) {
        Judge judge = new Judge(this, pipeline, Look.of(pipeline, drawn));
        List<Run> alike = Lists.filter(Lists.join(withoutClaims(), open), judge::mayBeItsNight);
        return alike.isEmpty() ? alike : judge.unexcused(alike, key);
    }

    /** For each kind of key among these runs, a pattern that spares the index's own runs and the new one. */
    Stream<String> patternsFor(List<Run> others, String key) {
        List<String> own = Lists.join(
                List.of(key), Lists.map(Lists.join(declaring(), runsWith(Indexes.Origin.ADOPTED)), Run::key));
        return others.reversed().stream()
                .map(run -> AdoptAdvice.patternsOf(run.key()))
                .distinct()
                .flatMap(patterns -> patterns.stream()
                        .filter(pattern -> own.stream().noneMatch(each -> FilenameUtils.wildcardMatch(each, pattern)))
                        .limit(1))
                .distinct();
    }

    /** The standing runs without an entry that look like a run which has declared the index, oldest first. */
    public List<Run> all() {
        return Lists.filter(
                withoutClaims(),
                run -> skipsOf(run).isEmpty()
                        && lastDeclaring(Look.of(run)::isLike).isPresent());
    }

    /** Until a run has declared the index, forgetting only takes an adoption back. */
    private List<Run> withoutClaims() {
        List<Run> never = published.indexes().neverClaiming(index);
        return declaring().isEmpty()
                ? Lists.join(Lists.filter(runsWith(Indexes.Origin.FORGOTTEN), published::stands), never)
                : never;
    }

    private List<Run> runsWith(Indexes.Origin origin) {
        return published.indexes().entriesOf(index).stream()
                .filter(entry -> entry.origin() == origin)
                .map(Indexes.Entry::run)
                .toList();
    }

    private List<Amendment.Skipped> skipsOf(Run run) {
        return published.indexes().skipsIn(index).getOrDefault(run.key(), List.of());
    }

    private List<Run> declaring() {
        return published.matching(
                new Declaring(index), (_, any) -> any.profile().use().declared().contains(index));
    }

    private Optional<Run> lastDeclaring(Predicate<Look> wanted) {
        return declaring().reversed().stream()
                .filter(run -> wanted.test(Look.of(run)))
                .findFirst();
    }

    private List<String> indexesOf(Run run) {
        return run.state().isUndecided()
                ? run.profile().use().declared()
                : published.indexes().declaredBy(run.key());
    }

    /** A pattern that also matches the index's own nights tells nothing of a later run. */
    private List<String> skippedPatterns() {
        return scopes().flatMap(scope -> Stream.ofNullable(scope.pattern()))
                .distinct()
                .filter(pattern -> declaring().stream().noneMatch(run -> matches(run, List.of(pattern))))
                .toList();
    }

    private Stream<Amendment.Scope> scopes() {
        return published.indexes().skipsIn(index).values().stream()
                .flatMap(List::stream)
                .flatMap(skip -> Stream.ofNullable(skip.scope()))
                .distinct();
    }

    private static boolean matches(Run run, List<String> patterns) {
        return patterns.stream().anyMatch(pattern -> FilenameUtils.wildcardMatch(run.key(), pattern));
    }

    /** The indexes that are declared to be other pipelines', and in which no run with this one has claims. */
    private List<String> neighbours() {
        return Lists.filter(
                published.indexes().names(),
                other -> isSetApartFrom(other) && !published.indexes().haveMet(index, List.of(other)));
    }

    /** Each has skipped a run of the other, or one did so by a pattern. */
    private boolean isSetApartFrom(String other) {
        List<Amendment.Skipped> ours = skipsBetween(index, other);
        List<Amendment.Skipped> theirs = skipsBetween(other, index);
        if (!ours.isEmpty() && !theirs.isEmpty()) {
            return true;
        }
        List<String> theirPatterns = theirs.isEmpty() ? List.of() : new Gaps(published, other).skippedPatterns();
        return declaring().stream().anyMatch(run -> matches(run, theirPatterns));
    }

    /** Up to stored format 6, one skip held both ways. */
    private boolean hasAnOldSkipWith(String other) {
        return Lists.join(skipsBetween(index, other), skipsBetween(other, index)).stream()
                .anyMatch(skip -> skip.scope() == null);
    }

    private List<Amendment.Skipped> skipsBetween(String skipping, String skipped) {
        return published.indexes().skipsIn(skipping).entrySet().stream()
                .filter(run -> published.indexes().declaredBy(run.getKey()).contains(skipped))
                .flatMap(run -> run.getValue().stream())
                .toList();
    }

    /** Judges the runs without claims for one pipeline. */
    private static final class Judge {
        /** Without the names of its series, which may change with the year. */
        private record Kind(
                Set<String> tables, List<String> indexes, boolean hasASeriesOfItsOwn, boolean sharesASeries) {}

        private final Gaps gaps;
        private final RunProfile pipeline;
        private final Look own;
        private final Map<Look, Optional<Run>> forerunners = new HashMap<>();

        Judge(Gaps gaps, RunProfile pipeline, Look own) {
            this.gaps = gaps;
            this.pipeline = pipeline;
            this.own = own;
        }

        boolean mayBeItsNight(Run run) {
            List<String> indexes = gaps.indexesOf(run);
            if (run.buildsClaims() || run.key().equals(pipeline.replaces()) || indexes.contains(gaps.index)) {
                return false;
            }
            // A renamed index must also cover the nights from before the tables and series were renamed.
            List<String> former = Lists.filter(
                    indexes,
                    name -> gaps.declaring().isEmpty() || !own.indexes().contains(name));
            Look look = Look.of(run);
            return own.sharesASeriesWith(look)
                    || (own.isLike(look)
                            && !(readsOnlyOtherRuns(run) && pipeline.reads().isEmpty()))
                    || (!former.isEmpty() && gaps.published.indexes().haveMet(gaps.index, former));
        }

        /** As far as is known: a run has the record of its input from its commit on. */
        private static boolean readsOnlyOtherRuns(Run run) {
            Night night = run.profile().night();
            return !run.profile().reads().isEmpty()
                    && night != null
                    && night.input().isEmpty();
        }

        List<Run> unexcused(List<Run> alike, @Nullable String key) {
            List<Run> unsettled = Lists.filter(alike, run -> !wasPassed(run) && !isSkipped(run));
            if (unsettled.isEmpty()) {
                return unsettled;
            }
            Map<Look, Boolean> together = new HashMap<>();
            boolean isFirst = gaps.declaring().isEmpty();
            List<String> patterns = Lists.filter(
                    gaps.skippedPatterns(),
                    pattern -> key == null ? !isFirst : !FilenameUtils.wildcardMatch(key, pattern));
            List<Amendment.Scope> scopes = gaps.scopes()
                    .filter(scope -> scope.pattern() != null && patterns.contains(scope.pattern()))
                    .toList();
            List<String> neighbours = gaps.neighbours();
            Predicate<Run> isANeighbours = run -> !Collections.disjoint(gaps.indexesOf(run), neighbours);
            Set<Kind> accustomed =
                    kindsPassedUnnamed(Lists.filter(alike, run -> !matches(run, patterns) && !isANeighbours.test(run)));
            return Lists.filter(
                    unsettled,
                    run -> isFirst
                            ? scopes.stream().noneMatch(scope -> covers(scope, run))
                            : (forerunnerBeside(run).isEmpty()
                                            && !together.computeIfAbsent(Look.of(run), this::hasChangedTogetherWith))
                                    || !(isANeighbours.test(run)
                                            || matches(run, patterns)
                                            || accustomed.contains(kindOf(run))));
        }

        /** The last run with the index that was as like this one as the pipeline is. What held for it holds for the pipeline. */
        private Optional<Run> forerunnerBeside(Run run) {
            return forerunners.computeIfAbsent(
                    Look.of(run), look -> gaps.lastDeclaring(earlier -> own.isNoCloserTo(look, earlier)));
        }

        private boolean covers(Amendment.Scope skip, Run run) {
            return FilenameUtils.wildcardMatch(run.key(), skip.pattern()) && own.isNoCloserTo(Look.of(run), skip);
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
            return isBefore(run, forerunnerBeside(run));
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

        private Kind kindOf(Run run) {
            Look look = Look.of(run);
            return new Kind(look.tables(), look.indexes(), look.namesASeriesBeyond(own), look.sharesASeriesWith(own));
        }

        /** A table or series of its own let a run stand beside the index: up to stored format 5 by itself, and then after one skip. */
        private boolean wasApartBeforeNaming(Run run, Look look) {
            boolean isOld = run.profile().use().buildsClaims() == null;
            return look.hasANameBeyond(own)
                    && (look.indexes().isEmpty()
                            ? isOld && !own.sharesASeriesWith(look)
                            : !gaps.published.indexes().haveMet(gaps.index, look.indexes())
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
                boolean isItself = !look.hasANameBeyond(own) && own.indexes().containsAll(look.indexes());
                if (!isItself && gaps.skipsOf(run).isEmpty() && (wasPassed(run) || wasApartBeforeNaming(run, look))) {
                    kinds.add(kindOf(run));
                }
            }
            if (!kinds.isEmpty()) {
                gaps.runsWith(Indexes.Origin.ADOPTED).forEach(run -> kinds.remove(kindOf(run)));
            }
            return kinds;
        }
    }
}
