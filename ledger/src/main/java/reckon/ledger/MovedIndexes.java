package reckon.ledger;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import reckon.plan.Lists;
import reckon.plan.index.AdoptAdvice;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.published.RunProfile;

/**
 * Claims that were adopted for a first try at an index say nothing of the table to which the index has moved since. Once
 * a run has published the index on their table, they are as good as that run's own, and outlast a renaming like those.
 */
public final class MovedIndexes {
    private static final int NAMED_RUNS = 10;

    private MovedIndexes() {}

    /** The standing runs with a table of the pipeline that were adopted into its index on another table, oldest first. */
    public static List<Indexes.Entry> adoptedElsewhere(LedgerView ledger, RunProfile pipeline, Claims own) {
        PublishedRuns published = ledger.published(pipeline.project());
        List<String> others = published.amendments().stream()
                .flatMap(batch -> batch.amendments().stream())
                .filter(amendment -> amendment.index().equals(own.index()))
                .map(amendment -> amendment instanceof Amendment.Adopted adopted
                        ? adopted.claims().table()
                        : null)
                .filter(table -> table != null && own.table() != null && !table.equals(own.table()))
                .distinct()
                .filter(table -> !wasPublishedOn(table, own.index(), published))
                .toList();
        return others.isEmpty()
                ? List.of()
                : Lists.filter(
                        published.indexes().entriesOf(own.index()),
                        entry -> entry.claims() != null
                                && others.contains(
                                        Objects.toString(entry.claims().table(), ""))
                                && published.stands(entry.run())
                                && !entry.run().key().equals(pipeline.replaces())
                                && !entry.run().profile().use().declared().contains(own.index())
                                && mayBeANightOf(pipeline, entry.run().profile()));
    }

    static Optional<String> objection(LedgerView ledger, RunProfile pipeline, Claims own) {
        List<Indexes.Entry> moved = adoptedElsewhere(ledger, pipeline, own);
        List<String> keys =
                moved.stream().limit(NAMED_RUNS).map(entry -> entry.run().key()).toList();
        return moved.stream().findFirst().map(first -> """
                %d run(s) were adopted into the unique index %s while it was on the table %s, and this pipeline has it on %s, \
                so their claims may not be what they billed. Build them again:
                    %s
                If the claims are right, as after a renaming, add --from with the query that gives those keys.""".formatted(
                        moved.size(),
                        own.index(),
                        Objects.requireNonNull(first.claims()).table(),
                        own.table(),
                        AdoptAdvice.forRuns(keys)));
    }

    private static boolean wasPublishedOn(String table, String index, PublishedRuns published) {
        return published.all().reversed().stream()
                .flatMap(run -> run.profile().use().claims().stream())
                .anyMatch(claims -> claims.index().equals(index) && table.equals(claims.table()));
    }

    /** Pipelines may share an index, each with a table of its own. */
    private static boolean mayBeANightOf(RunProfile pipeline, RunProfile run) {
        return !run.recorded() || !Collections.disjoint(run.tellingTables(), pipeline.tellingTables());
    }
}
