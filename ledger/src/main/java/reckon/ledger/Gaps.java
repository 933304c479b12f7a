package reckon.ledger;

import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import reckon.plan.Lists;
import reckon.plan.RunProfile;
import reckon.plan.index.KeyColumn;
import reckon.plan.night.Night;

/**
 * The runs that look like an index's own, and have neither claims in it nor a skip. Likeness only refuses a run and
 * shows a gap. Whose rows they are is for an operator to say.
 */
public record Gaps(PublishedRuns published, String index) {
    private record Declaring(String index) {}

    /** What can be seen of a pipeline from outside. */
    private record Look(Set<String> tables, List<String> series, List<String> prefixes) {
        static Look of(RunProfile profile, Collection<String> drawn) {
            return new Look(
                    Set.copyOf(Lists.map(profile.ownTables(), name -> name.toLowerCase(Locale.ROOT))),
                    Lists.join(profile.use().series(), drawn),
                    profile.use().seriesPrefixes());
        }

        static Look of(Run run) {
            return of(run.profile(), run.result().drawn().keySet());
        }

        boolean isLike(Look other) {
            return !Collections.disjoint(tables, other.tables) || sharesASeriesWith(other);
        }

        boolean sharesASeriesWith(Look other) {
            return !Collections.disjoint(series, other.series) || beginsANameOf(other) || other.beginsANameOf(this);
        }

        /** An empty prefix tells nothing until the commit, which knows the names. */
        private boolean beginsANameOf(Look other) {
            return prefixes.stream()
                    .filter(prefix -> !prefix.isEmpty())
                    .anyMatch(prefix -> Lists.join(other.series, other.prefixes).stream()
                            .anyMatch(name -> name.startsWith(prefix)));
        }
    }

    private record Kind(Look look, List<String> indexes) {
        static Kind of(Run run) {
            return new Kind(
                    Look.of(run.profile(), List.of()), run.profile().use().declared());
        }
    }

    /** The standing runs for which the pipeline is refused. */
    public List<Run> before(RunProfile pipeline) {
        return before(pipeline, List.of(), List.of());
    }

    /**
     * @param drawn the pipeline's series, as far as they are known
     * @param open the undecided runs that were admitted before it
     */
    List<Run> before(RunProfile pipeline, Collection<String> drawn, List<Run> open) {
        Look own = Look.of(pipeline, drawn);
        List<Run> alike = Lists.filter(
                Lists.join(
                        withoutClaims(),
                        Lists.filter(open, run -> !indexesOf(run).contains(index))),
                run -> !run.buildsClaims()
                        && !run.key().equals(pipeline.replaces())
                        && (own.isLike(Look.of(run)) || sharesAnIndexWithAnAdoptedRun(run)));
        if (alike.isEmpty()) {
            return alike;
        }
        Set<Kind> neighbours = neighboursOf(pipeline, Lists.filter(alike, run -> hasRunBeside(run, own)));
        List<String> foreign = Lists.filter(
                published.indexes().names(),
                other -> declaring().isEmpty()
                        && !pipeline.use().declared().contains(other)
                        && skipsARunOf(index, other)
                        && skipsARunOf(other, index));
        return Lists.filter(
                alike,
                run -> isNewTo(run, pipeline, own)
                        ? Collections.disjoint(run.profile().use().declared(), foreign)
                        : !hasRunBeside(run, own)
                                && !neighbours.contains(Kind.of(run))
                                && mayBeANightBetween(run, pipeline, own));
    }

    /** Until a run has declared the index, forgetting only takes an adoption back. */
    private List<Run> withoutClaims() {
        List<Run> never = published.indexes().withoutEntry(index);
        return declaring().isEmpty()
                ? Lists.join(Lists.filter(runsWith(index, Indexes.Origin.FORGOTTEN), published::stands), never)
                : never;
    }

    /** A renamed index must also cover the nights from before the tables and series were renamed. */
    private boolean sharesAnIndexWithAnAdoptedRun(Run run) {
        return declaring().isEmpty() && published.indexes().haveMet(index, indexesOf(run));
    }

    private boolean skipsARunOf(String skipping, String other) {
        return runsWith(skipping, Indexes.Origin.SKIPPED).stream()
                .anyMatch(run -> indexesOf(run).contains(other));
    }

    /**
     * The kinds of run that are known to be another pipeline's, so that they do not stop this one night after night. One
     * of them was skipped or has run beside it, none was adopted, and they differ by more than a missing index.
     */
    private Set<Kind> neighboursOf(RunProfile pipeline, List<Run> beside) {
        Set<Kind> kinds = new HashSet<>(kindsWith(Indexes.Origin.SKIPPED));
        kinds.addAll(Lists.map(beside, Kind::of));
        kinds.removeAll(kindsWith(Indexes.Origin.ADOPTED));
        kinds.removeIf(kind -> kind.look.equals(Look.of(pipeline, List.of()))
                && pipeline.use().declared().containsAll(kind.indexes));
        return kinds;
    }

    private Set<Kind> kindsWith(Indexes.Origin origin) {
        return Set.copyOf(Lists.map(runsWith(index, origin), Kind::of));
    }

    private List<Run> runsWith(String name, Indexes.Origin origin) {
        return published.indexes().entriesOf(name).stream()
                .filter(entry -> entry.origin() == origin)
                .map(Indexes.Entry::run)
                .toList();
    }

    private List<Run> declaring() {
        return published.matching(
                new Declaring(index), (_, any) -> any.profile().use().declared().contains(index));
    }

    /** The standing runs without an entry that look like a run which has declared the index, oldest first. */
    public List<Run> all() {
        return Lists.filter(
                published.indexes().withoutEntry(index),
                run -> lastDeclaring(Look.of(run)::isLike).isPresent());
    }

    private Optional<Run> lastDeclaring(Predicate<Look> wanted) {
        return declaring().reversed().stream()
                .filter(run -> wanted.test(Look.of(run)))
                .findFirst();
    }

    /** Whether no run with the index has been as like this one as the pipeline is, which may be joining another's index. */
    private boolean isNewTo(Run run, RunProfile pipeline, Look own) {
        Look look = Look.of(run);
        List<String> common = Lists.filter(List.copyOf(look.tables), own.tables::contains);
        // A run with an index guards its series itself, and two pipelines may begin each year's together.
        boolean bySeries = indexesOf(run).isEmpty() && own.sharesASeriesWith(look);
        List<String> indexes = Lists.filter(indexesOf(run), pipeline.use().declared()::contains);
        return declaring().reversed().stream()
                .filter(other -> indexesOf(other).containsAll(indexes))
                .map(Look::of)
                .noneMatch(other -> look.isLike(other)
                        && other.tables.containsAll(common)
                        && (!bySeries || other.sharesASeriesWith(look)));
    }

    private boolean hasRunBeside(Run run, Look own) {
        return run.state().isCommitted()
                && lastDeclaring(other -> other.tables.equals(own.tables))
                        .filter(last -> PublishedRuns.IN_TURNS.compare(run, last) < 0)
                        .isPresent();
    }

    /** Once an index is in use, one common table name does not stop a night: the run must lack little but the index. */
    private boolean mayBeANightBetween(Run run, RunProfile pipeline, Look own) {
        Look look = Look.of(run);
        if (readsOnlyOtherRuns(run) && pipeline.reads().isEmpty() && !own.sharesASeriesWith(look)) {
            return false;
        }
        return indexesOf(run).isEmpty()
                ? own.sharesASeriesWith(look)
                        || look.tables.containsAll(own.tables)
                        || (own.series.equals(look.series) && own.prefixes.equals(look.prefixes))
                : published.indexes().haveMet(index, indexesOf(run))
                        || (Kind.of(run).look.equals(Look.of(pipeline, List.of()))
                                && indexesOf(run).stream().anyMatch(this::hasItsColumns));
    }

    private boolean hasItsColumns(String other) {
        return KeyColumn.match(
                published.indexes().columnsOf(index), published.indexes().columnsOf(other));
    }

    /** As far as is known: a run has the record of its input from its commit on. */
    private static boolean readsOnlyOtherRuns(Run run) {
        Night night = run.profile().night();
        return !run.profile().reads().isEmpty()
                && night != null
                && night.input().isEmpty();
    }

    private List<String> indexesOf(Run run) {
        return run.state().isUndecided()
                ? run.profile().use().declared()
                : published.indexes().declaredBy(run.key());
    }
}
