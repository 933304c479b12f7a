package reckon.ledger;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.index.Amendment;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;

/**
 * What can be seen of a pipeline from outside.
 *
 * @param series those that its SQL names
 * @param prefixes of the series that it computes
 * @param drawn the series that it drew from, which only its commit knows
 */
record Look(
        String project,
        Set<String> tables,
        List<String> series,
        List<String> prefixes,
        Set<String> drawn,
        List<String> indexes) {
    static Look of(RunProfile profile, Collection<String> drawn) {
        IndexUse use = profile.use();
        return new Look(
                profile.project(),
                inLowerCase(profile.tellingTables()),
                use.series(),
                use.seriesPrefixes(),
                Set.copyOf(drawn),
                use.declared());
    }

    static Look of(Run run) {
        return of(run.profile(), run.result().drawn().keySet());
    }

    private static Set<String> inLowerCase(List<String> tables) {
        return Set.copyOf(Lists.map(tables, name -> name.toLowerCase(Locale.ROOT)));
    }

    boolean isLike(Look other) {
        return !Collections.disjoint(tables, other.tables) || sharesASeriesWith(other);
    }

    Stream<String> tablesSharedWith(Look other) {
        return tables.stream().filter(other.tables::contains).sorted();
    }

    boolean sharesASeriesWith(Look other) {
        return !Collections.disjoint(series, other.series)
                || !Collections.disjoint(drawn, other.series)
                || !Collections.disjoint(other.drawn, series)
                || meet(drawn, other.drawn)
                || beginsANameOf(other)
                || other.beginsANameOf(this);
    }

    /** A run can draw from thousands of series, so it goes through the smaller set. */
    static boolean meet(Set<String> some, Set<String> others) {
        return some.size() <= others.size() ? !Collections.disjoint(others, some) : meet(others, some);
    }

    /** A prefix that is empty, or only the project's, tells nothing until the commit, which knows the names. */
    private boolean beginsANameOf(Look other) {
        return !prefixes.isEmpty()
                && prefixes.stream()
                        .filter(prefix -> !prefix.equals(Project.prefixOf(project)))
                        .anyMatch(prefix -> Lists.join(other.named(), other.drawn).stream()
                                .anyMatch(name -> name.startsWith(prefix)));
    }

    private List<String> named() {
        return Lists.join(series, prefixes);
    }

    /**
     * Whether this pipeline is no more like the run than an earlier one was. If it shares another name with the run, or has
     * lost all that set the two apart, it may be the run's own pipeline, which has come over to the earlier one's index.
     */
    boolean isNoCloserTo(Look run, Look earlier) {
        Set<String> apart = earlier.tablesBeyond(run);
        boolean staysApart = !Collections.disjoint(apart, tables)
                || (earlier.namesASeriesBeyond(run) ? namesASeriesBeyond(run) : apart.isEmpty());
        return staysApart
                && tables.stream().filter(run.tables::contains).allMatch(earlier.tables::contains)
                && indexes.stream().filter(run.indexes::contains).allMatch(earlier.indexes::contains)
                && (!sharesASeriesWith(run) || earlier.sharesASeriesWith(run));
    }

    /** Likewise for the text of a pipeline, which may leave its series open. */
    boolean isNoCloserTo(Look run, Amendment.Scope text) {
        Set<String> its = inLowerCase(text.tables());
        return isNoCloserTo(
                run,
                hasOnlySeriesOf(text)
                        ? new Look(project, its, series, prefixes, drawn, text.indexes())
                        : new Look(project, its, text.series(), text.seriesPrefixes(), Set.of(), text.indexes()));
    }

    /** Whether this is a numbered run of that text, under whichever of its series. */
    boolean drewAs(Amendment.Scope text) {
        return tables.equals(inLowerCase(text.tables())) && !named().isEmpty() && hasOnlySeriesOf(text);
    }

    private boolean hasOnlySeriesOf(Amendment.Scope text) {
        return Lists.join(named(), drawn).stream()
                .allMatch(name -> text.series().contains(name)
                        || text.seriesPrefixes().stream().anyMatch(name::startsWith)
                        || (prefixes.contains(name)
                                && Lists.join(text.series(), text.seriesPrefixes()).stream()
                                        .anyMatch(written -> written.startsWith(name))));
    }

    /** Then only its key and its index tell it from the other. */
    boolean isTwinOf(Look other) {
        return tables.equals(other.tables) && !namesASeriesBeyond(other);
    }

    private Set<String> tablesBeyond(Look other) {
        return Set.copyOf(Lists.filter(List.copyOf(tables), table -> !other.tables.contains(table)));
    }

    private boolean namesASeriesBeyond(Look other) {
        return !other.named().containsAll(named());
    }
}
