package reckon.ledger;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.index.AdoptAdvice;
import reckon.plan.index.Amendment;
import reckon.plan.published.RunProfile;

/**
 * The runs that look like an index's own, and have no claims in it. One common table name or series refuses a pipeline.
 * Whose rows they are is for an operator to say.
 */
public record Gaps(PublishedRuns published, String index) {

    /** The standing runs for which the pipeline is refused, under some key. */
    public List<Run> before(RunProfile pipeline) {
        return before(null, pipeline, List.of(), List.of());
    }

    /**
     * @param drawn the pipeline's series, as far as they are known
     * @param open the undecided runs that were admitted before it
     */
    List<Run> before(@Nullable String key, RunProfile pipeline, Collection<String> drawn, List<Run> open) {
        return judgeFor(key, pipeline, drawn).lacking(open);
    }

    GapJudge judgeFor(@Nullable String key, RunProfile pipeline, Collection<String> drawn) {
        List<String> keys =
                Stream.of(key, pipeline.replaces()).filter(Objects::nonNull).toList();
        return new GapJudge(this, pipeline, Look.of(pipeline, drawn), keys);
    }

    /** For each kind of key among these runs, a pattern that spares the index's own runs and these keys. */
    Stream<String> patternsFor(List<Run> others, List<String> keys) {
        List<String> own = Lists.join(keys, ownKeys());
        return others.reversed().stream()
                .map(run -> Lists.map(
                        AdoptAdvice.patternsOf(run.shortKey()),
                        pattern -> Project.fullName(published.project(), pattern)))
                .distinct()
                .flatMap(patterns -> patterns.stream()
                        .filter(pattern -> own.stream().noneMatch(each -> FilenameUtils.wildcardMatch(each, pattern)))
                        .limit(1))
                .distinct();
    }

    /**
     * The standing runs without an entry that look like a run which has declared the index, oldest first, each with whether
     * it refuses the last such run's pipeline.
     */
    public Map<Run, Boolean> all() {
        Map<Run, Set<Run>> lacking = new HashMap<>();
        Map<Run, Boolean> all = new LinkedHashMap<>();
        for (Run run : Lists.filter(
                withoutClaims(published.all()), each -> skipsOf(each).isEmpty())) {
            lastDeclaring(Look.of(run)::isLike)
                    .map(night -> lacking.computeIfAbsent(night, this::beforeAnotherLike))
                    .ifPresent(refusing -> all.put(run, refusing.contains(run)));
        }
        return all;
    }

    private Set<Run> beforeAnotherLike(Run night) {
        return Set.copyOf(
                before(night.key(), night.profile(), night.result().drawn().keySet(), List.of()));
    }

    /** Until a run has declared the index, forgetting only takes an adoption back. */
    List<Run> withoutClaims(List<Run> among) {
        List<Run> never = published.indexes().neverClaiming(index, among);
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

    List<Amendment.Skipped> skipsOf(Run run) {
        return published.indexes().skipsIn(index).getOrDefault(run.key(), List.of());
    }

    List<Run> declaring() {
        return Lists.filter(
                published.indexes().runsIn(List.of(index)),
                run -> run.profile().use().declared().contains(index));
    }

    List<String> ownKeys() {
        return Lists.map(Lists.join(declaring(), runsWith(Indexes.Origin.ADOPTED)), Run::key);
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

    /** Whether each index has skipped a run of the other, and no run has claims in both. */
    boolean isSetApartFrom(String other) {
        return !published.indexes().beside(index).contains(other)
                && hasSkipped(index, other)
                && hasSkipped(other, index);
    }

    private boolean hasSkipped(String skipping, String skipped) {
        return published.indexes().skipsIn(skipping).keySet().stream()
                .anyMatch(key -> published.indexes().declaredBy(key).contains(skipped));
    }

    List<Amendment.Scope> scopesWithPatterns() {
        return published.indexes().skipsIn(index).values().stream()
                .flatMap(List::stream)
                .flatMap(skip -> Stream.ofNullable(skip.scope()))
                .filter(scope -> scope.pattern() != null)
                .distinct()
                .toList();
    }
}
