package reckon.task;

import java.util.List;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.operators.Aggregation;
import reckon.plan.Column;
import reckon.plan.Rel;

/**
 * Aggregates in Java while the groups fit. After that Java keeps the groups that it has, and DuckDB, which can spill, gets
 * the rows of all others.
 */
record Aggregates(Task task, Operators operators, SqlOperators sql) {
    /** While a table doubles, the old one and the new one exist at once. */
    static final int GROWTH = 3;

    /** What a row can add to each column of the table, apart from its strings. */
    private static final int CELL_BYTES = 24;

    BatchStream open(Rel.Aggregate rel, List<Column> wanted) {
        List<Column> arguments = rel.calls().stream()
                .flatMap(call -> call.arguments().stream())
                .flatMap(argument -> argument.reads().stream())
                .toList();
        Task.Resumed resumed = task.resume(rel.input()).orElse(null);
        if (resumed != null && resumed.folded() instanceof Folded.Groups(Aggregation aggregation)) {
            return run(rel, aggregation, resumed.rest(), rel.input().columns(), wanted);
        }
        List<Column> layout = Layouts.union(rel.keys(), arguments);
        return run(rel, new Aggregation(rel, layout), operators.open(rel.input(), layout), layout, wanted);
    }

    private BatchStream run(
            Rel.Aggregate rel, Aggregation aggregation, BatchStream rows, List<Column> layout, List<Column> wanted) {
        MemoryBudget.Share share = task.budget().share();
        share.occupy(aggregation.sizeInBytes());
        BatchStream results =
                Streams.pick(Streams.atEnd(Streams.lazy(aggregation::finish), share::release), rel.columns(), wanted);
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
            long added = Batches.sizeInBytes(batch)
                    + (long) batch.rows() * rel.columns().size() * CELL_BYTES;
            if (!rel.keys().isEmpty() && !share.demand(GROWTH * aggregation.sizeInBytes() + added)) {
                share.resize(aggregation.sizeInBytes());
                BatchStream others = Streams.map(
                        Streams.followedBy(Batches.stream(List.of(batch)), rows), aggregation::addToKnownGroups);
                Rel narrow = new Rel.Aggregate(new Rel.Values(layout, List.of()), rel.keys(), rel.calls());
                return Streams.followedBy(sql.runAlone(narrow, List.of(others), wanted), results);
            }
            aggregation.add(batch);
            share.resize(aggregation.sizeInBytes());
        }
        return results;
    }
}
