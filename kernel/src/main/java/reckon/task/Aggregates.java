package reckon.task;

import java.util.List;
import java.util.function.Supplier;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Deferred;
import reckon.columns.Scratch;
import reckon.operators.Aggregation;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;

/**
 * Aggregates in Java while the groups fit. After that it keeps the groups that it has, and splits the rows of all others
 * by key into parts on disk, which run one after another. If there is no room for a part, DuckDB gets them.
 */
record Aggregates(Task task, Operators operators, SqlOperators sql) {
    /** While a table doubles, the old one and the new one exist at once. */
    static final int GROWTH = 3;

    private static final int SPLITS = 3;

    /** What a row can add to each column of the table, apart from its strings. */
    private static final int CELL_BYTES = 24;

    BatchStream open(Rel.Aggregate rel, List<Column> wanted) {
        Task.Resumed resumed = task.resume(rel.input()).orElse(null);
        if (resumed != null && resumed.folded() instanceof Folded.Groups(Aggregation aggregation)) {
            return run(rel, aggregation, resumed.rest(), wanted, SPLITS);
        }
        List<Column> layout = Aggregation.reads(rel);
        Rel.Aggregate narrow = new Rel.Aggregate(new Rel.Values(layout, List.of()), rel.keys(), rel.calls());
        return run(narrow, new Aggregation(rel, layout), operators.open(rel.input(), layout), wanted, SPLITS);
    }

    private BatchStream run(
            Rel.Aggregate rel, Aggregation aggregation, BatchStream rows, List<Column> wanted, int splitsLeft) {
        MemoryBudget.Share share = task.budget().share();
        share.occupy(aggregation.sizeInBytes());
        BatchStream results =
                Streams.pick(Streams.atEnd(Streams.lazy(aggregation::finish), share::release), rel.columns(), wanted);
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
            long added = Deferred.madeBytes(batch)
                    + (long) batch.rows() * rel.columns().size() * CELL_BYTES;
            if (!rel.keys().isEmpty() && !share.demand(aggregation.neededBytes(batch.rows()) + added)) {
                share.resize(aggregation.sizeInBytes());
                BatchStream others = Streams.map(
                        Streams.followedBy(Batches.stream(List.of(batch)), rows), aggregation::addToKnownGroups);
                return splitsLeft > 0 && share.availableBytes() > task.budget().limitBytes() / KeyParts.COUNT + added
                        ? inParts(rel, others, results, wanted, splitsLeft)
                        : Streams.followedBy(sql.runAlone(rel, List.of(others), wanted), results);
            }
            try (Scratch scratch = Scratch.open()) {
                aggregation.add(scratch.view(batch));
            }
            share.resize(aggregation.sizeInBytes());
        }
        return results;
    }

    /** @param known the results of the groups in memory, which make room for the parts once they are read */
    private BatchStream inParts(
            Rel.Aggregate rel, BatchStream others, BatchStream known, List<Column> wanted, int splitsLeft) {
        List<Column> layout = rel.input().columns();
        List<HeldRows> parts = KeyParts.split(task, others, new Canonical(rel.keys(), layout), splitsLeft);
        return Streams.followedBy(
                known,
                Streams.concatenate(Lists.<HeldRows, Supplier<BatchStream>>map(
                        parts,
                        part -> () -> run(
                                rel,
                                new Aggregation(rel, layout),
                                task.whileWanted(part.take()),
                                wanted,
                                splitsLeft - 1))));
    }
}
