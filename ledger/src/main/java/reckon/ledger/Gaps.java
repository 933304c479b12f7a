package reckon.ledger;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.RunProfile;
import reckon.plan.index.AdoptAdvice;
import reckon.plan.index.Amendment;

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
        GapJudge judge = new GapJudge(this, pipeline, Look.of(pipeline, drawn));
        List<Run> alike = Lists.filter(Lists.join(withoutClaims(), open), judge::mayBeItsNight);
        return alike.isEmpty() ? alike : judge.unexcused(alike, key);
    }

    /** For each kind of key among these runs, a pattern that spares the index's own runs and these keys. */
    Stream<String> patternsFor(List<Run> others, List<String> keys) {
        List<String> own = Lists.join(keys, Lists.map(ownRuns(), Run::key));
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
    List<Run> withoutClaims() {
        List<Run> never = published.indexes().neverClaiming(index);
        return declaring().isEmpty()
                ? Lists.join(Lists.filter(runsWith(Indexes.Origin.FORGOTTEN), published::stands), never)
                : never;
    }

    List<Run> runsWith(Indexes.Origin origin) {
        return published.indexes().entriesOf(index).stream()
                .filter(entry -> entry.origin() == origin)
                .map(Indexes.Entry::run)
                .toList();
    }

    List<Amendment.Skipped> skipsOf(Run run) {
        return published.indexes().skipsIn(index).getOrDefault(run.key(), List.of());
    }

    List<Run> declaring() {
        return published.matching(
                new Declaring(index), (_, any) -> any.profile().use().declared().contains(index));
    }

    private List<Run> ownRuns() {
        return Lists.join(declaring(), runsWith(Indexes.Origin.ADOPTED));
    }

    Optional<Run> lastDeclaring(Predicate<Look> wanted) {
        return declaring().reversed().stream()
                .filter(run -> wanted.test(Look.of(run)))
                .findFirst();
    }

    List<String> indexesOf(Run run) {
        return run.state().isUndecided()
                ? run.profile().use().declared()
                : published.indexes().declaredBy(run.key());
    }

    /** A pattern that also matches the index's own nights tells nothing of a later run. */
    List<String> skippedPatterns() {
        return Lists.filter(patterns(), pattern -> ownRuns().stream().noneMatch(run -> matches(run, List.of(pattern))));
    }

    List<String> patterns() {
        return scopes().flatMap(scope -> Stream.ofNullable(scope.pattern()))
                .distinct()
                .toList();
    }

    Stream<Amendment.Scope> scopes() {
        return published.indexes().skipsIn(index).values().stream()
                .flatMap(List::stream)
                .flatMap(skip -> Stream.ofNullable(skip.scope()))
                .distinct();
    }

    static boolean matches(Run run, List<String> patterns) {
        return patterns.stream().anyMatch(pattern -> FilenameUtils.wildcardMatch(run.key(), pattern));
    }

    /** The indexes that are declared to be other pipelines', and in which no run with this one has claims. */
    List<String> neighbours() {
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
    boolean hasAnOldSkipWith(String other) {
        return Lists.join(skipsBetween(index, other), skipsBetween(other, index)).stream()
                .anyMatch(skip -> skip.scope() == null);
    }

    boolean hasASkipWith(String other) {
        return !skipsBetween(index, other).isEmpty()
                || !skipsBetween(other, index).isEmpty();
    }

    private List<Amendment.Skipped> skipsBetween(String skipping, String skipped) {
        return published.indexes().skipsIn(skipping).entrySet().stream()
                .filter(run -> published.indexes().declaredBy(run.getKey()).contains(skipped))
                .flatMap(run -> run.getValue().stream())
                .toList();
    }
}
