package reckon.ledger;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.index.Amendment;
import reckon.plan.published.RunProfile;

/**
 * Judges the runs without claims for one submission. A pattern of keys is a pipeline's name: its skip covers that
 * pipeline's later runs, and never holds for a submission that has such a key itself.
 */
final class GapJudge {
    private final Gaps gaps;
    private final RunProfile pipeline;
    private final Look own;

    /** The submission's key and the one that it replaces, as far as they are known. */
    private final List<String> keys;

    /** The runs that declare the index, in their turns. It is filled only if some run needs an excuse. */
    private final NavigableSet<Run> nights = new TreeSet<>(PublishedRuns.IN_TURNS);

    private final Map<Look, Optional<Run>> lastAsClose = new HashMap<>();
    private final Map<Look, List<String>> keysOfLikeNights = new HashMap<>();

    private final SkippedFor skippedFor;
    private boolean underOtherKeys;

    GapJudge(Gaps gaps, RunProfile pipeline, Look own, List<String> keys) {
        this.gaps = gaps;
        this.pipeline = pipeline;
        this.own = own;
        this.keys = keys;
        skippedFor = new SkippedFor(keys, nights);
    }

    /** Whether one of the runs that it found lacking was skipped, but not for this submission's key. */
    boolean isSkippedUnderOtherKeys() {
        return underOtherKeys;
    }

    /** @param open the undecided runs that count too */
    List<Run> lacking(List<Run> open) {
        // A renamed index must also cover the nights from before the tables and series were renamed.
        Set<String> former = gaps.published().indexes().beside(gaps.index());
        if (!gaps.declaring().isEmpty()) {
            own.indexes().forEach(former::remove);
        }
        PublishedRuns published = gaps.published();
        Stream<Run> near = Stream.concat(
                published.looking(look -> !look.indexes().contains(gaps.index()) && own.isLike(look)).stream(),
                published.indexes().runsIn(former).stream());
        List<Run> withoutClaims = gaps.withoutClaims(published.withKeys(near.map(Run::key)));
        List<Run> alike = Lists.filter(Lists.join(withoutClaims, open), run -> mayBeItsNight(run, former));
        if (alike.isEmpty()) {
            return alike;
        }
        nights.addAll(gaps.declaring());
        List<Amendment.Scope> byPattern = gaps.scopesWithPatterns();
        List<String> ownKeys = Lists.join(keys, gaps.ownKeys());
        List<Amendment.Scope> ofOthers = Lists.filter(byPattern, scope -> !matchesAny(scope, ownKeys));
        return Lists.filter(alike, run -> !isExcused(run, covering(run, byPattern), covering(run, ofOthers)));
    }

    private boolean mayBeItsNight(Run run, Set<String> formerIndexes) {
        List<String> indexes = gaps.indexesOf(run);
        if (run.buildsClaims() || run.key().equals(pipeline.replaces()) || indexes.contains(gaps.index())) {
            return false;
        }
        return own.isLike(Look.of(run)) || !Collections.disjoint(indexes, formerIndexes);
    }

    private static boolean matchesAny(Amendment.Scope scope, List<String> keys) {
        return scope.pattern() != null
                && keys.stream().anyMatch(key -> FilenameUtils.wildcardMatch(key, scope.pattern()));
    }

    private static List<Amendment.Scope> covering(Run run, List<Amendment.Scope> scopes) {
        return Lists.filter(scopes, scope -> matchesAny(scope, List.of(run.key())));
    }

    /**
     * @param matching the skips whose patterns match the run
     * @param ofOthers those of them that match none of the pipeline's keys
     */
    private boolean isExcused(Run run, List<Amendment.Scope> matching, List<Amendment.Scope> ofOthers) {
        List<Amendment.Skipped> skips = gaps.skipsOf(run);
        List<Amendment.Scope> scopes = Lists.join(
                matching,
                skips.stream().flatMap(skip -> Stream.ofNullable(skip.scope())).toList());
        boolean isTwin = !ofOthers.isEmpty()
                && ofOthers.equals(matching)
                && !gaps.indexesOf(run).isEmpty()
                && own.isTwinOf(Look.of(run));
        if (!skippedFor.holds(scopes, isTwin ? run : null)) {
            underOtherKeys = true;
            return false;
        }
        if (matching.stream().anyMatch(scope -> namesTheSubmission(scope, run))) {
            // Only what the operator has said of the run since then counts.
            return skips.reversed().stream()
                    .takeWhile(skip -> !namesTheSubmission(skip.scope(), run))
                    .anyMatch(skip -> skip.scope() != null && holds(skip, run));
        }
        return (wasPassed(run) && (!skips.isEmpty() || !ofOthers.isEmpty() || neededNoSkip(run)))
                || skips.stream().anyMatch(skip -> holds(skip, run))
                || ofOthers.stream()
                        .anyMatch(scope -> own.isNoCloserTo(Look.of(run), scope) && isConfirmed(scope, run));
    }

    /**
     * Whether more than the skip shows that the pattern is not that of the pipeline's own keys: it has had a night under
     * another key, perhaps in another month's series, or the two pipelines have skipped each other.
     */
    private boolean isConfirmed(Amendment.Scope scope, Run run) {
        if (nights.isEmpty()) {
            return gaps.indexesOf(run).stream().anyMatch(gaps::isSetApartFrom);
        }
        return lastAsCloseTo(run).isPresent()
                || (own.drewAs(scope)
                        && gaps.lastDeclaring(night -> night.drewAs(scope)).isPresent());
    }

    /** A pattern that the index's own nights have too was given for the pipeline's own past, and names nobody else. */
    private boolean namesTheSubmission(Amendment.@Nullable Scope scope, Run run) {
        if (scope == null || !matchesAny(scope, keys)) {
            return false;
        }
        List<String> alike = keysOfLikeNights.computeIfAbsent(
                Look.of(run),
                look -> nights.stream()
                        .filter(night -> look.isLike(Look.of(night)))
                        .map(Run::key)
                        .toList());
        return !alike.isEmpty() && !matchesAny(scope, alike);
    }

    /** A skip that has not recorded its pipeline is that of the first one to pass the run. */
    private boolean holds(Amendment.Skipped skip, Run run) {
        Look look = Look.of(run);
        return skip.scope() == null
                ? !isBefore(run, gaps.lastDeclaring(look::isLike))
                : own.isNoCloserTo(look, skip.scope());
    }

    /** By a night that was as like the run as the pipeline is, so that small edits do not add up to a new question. */
    private boolean wasPassed(Run run) {
        return isBefore(run, lastAsCloseTo(run));
    }

    private Optional<Run> lastAsCloseTo(Run run) {
        return lastAsClose.computeIfAbsent(
                Look.of(run), look -> gaps.lastDeclaring(night -> own.isNoCloserTo(look, night)));
    }

    /** Up to stored format 5, a night passed without one. If any other has, a restore has lost the skip or an adoption. */
    private boolean neededNoSkip(Run run) {
        Run next = nights.higher(run);
        return next != null
                && (next.profile().use().buildsClaims() == null || !Look.of(run).isLike(Look.of(next)));
    }

    private static boolean isBefore(Run run, Optional<Run> other) {
        return run.state().isCommitted()
                && other.filter(last -> PublishedRuns.IN_TURNS.compare(run, last) < 0)
                        .isPresent();
    }
}
