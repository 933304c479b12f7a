package reckon.task;

import java.util.List;
import java.util.function.Supplier;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Deferred;
import reckon.columns.RowFilter;
import reckon.operators.BlockingOperator;
import reckon.operators.Dedup;
import reckon.plan.Column;
import reckon.plan.Rel;

/**
 * Runs an operator that needs all rows of a key at once. When they do not all fit, they are split by key into parts on
 * disk, which run one after another. What cannot be split, such as one large key, is a {@link LargeWindow}. DuckDB,
 * which spills but is several times slower, is the last resort.
 *
 * @param filters the result holds only the rows that pass them
 */
record Blocking(
        Task task,
        SqlOperators sql,
        Rel rel,
        List<Column> keys,
        Supplier<BlockingOperator> operators,
        List<RowFilter> filters,
        List<Column> wanted) {
    private static final int LEAST_BATCH_ROWS = 1024;
    private static final int SPLITS = 2;
    private static final long LEAST_ROOM_BYTES = 1 << 16;

    /** @param rows those of its input, which are read only if it was not folded ahead */
    BatchStream resumeOrRun(BatchStream rows) {
        Rel input = rel.inputs().getFirst();
        int splits = keys.isEmpty() ? 0 : SPLITS;
        Task.Resumed resumed = task.resume(input).orElse(null);
        if (resumed == null) {
            return run(rows);
        }
        return switch (resumed.folded()) {
            case Folded.Winners winners -> run(winners.dedup(), resumed.rest(), splits);
            case Folded.Unsorted unsorted -> run(unsorted.window(), resumed.rest(), splits);
            case Folded.Ranked ranked -> {
                MemoryBudget.Share share = task.budget().share();
                share.occupy(ranked.bytes());
                yield Filters.apply(filters, Streams.atEnd(ranked.rows(), share::release), rel.columns(), wanted);
            }
            case Folded.Groups _, Folded.Unindexed _, Folded.Indexed _ ->
                throw new IllegalStateException("Another operator's rows were folded for " + rel);
        };
    }

    BatchStream run(BatchStream rows) {
        return run(operators.get(), rows, keys.isEmpty() ? 0 : SPLITS);
    }

    private BatchStream run(BlockingOperator operator, BatchStream rows, int splitsLeft) {
        MemoryBudget.Share share = task.budget().share();
        share.occupy(operator.neededBytes());
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
            operator.add(batch);
            if (!share.demand(operator.neededBytes())) {
                BatchStream all = Streams.followedBy(Streams.atEnd(operator.giveUp(), share::release), rows);
                // When the operators around this one have taken the memory, no part would be small enough.
                boolean hasRoom = share.availableBytes()
                        > Math.max(LEAST_ROOM_BYTES, task.budget().limitBytes() / KeyParts.COUNT);
                if (splitsLeft > 0 && hasRoom) {
                    return runInParts(all, splitsLeft);
                }
                if (rel instanceof Rel.Window window && hasRoom) {
                    // The rows that were given up become its first run, and are counted there.
                    share.release();
                    BatchStream results =
                            new LargeWindow(task, sql, window).run(all, sorted -> inDuckDb(sorted, rel.columns()));
                    return Filters.apply(filters, results, rel.columns(), wanted);
                }
                List<Column> layout = Layouts.union(wanted, Filters.reads(filters));
                return Filters.apply(filters, inDuckDb(all, layout), layout, wanted);
            }
        }
        return operator instanceof Dedup dedup
                ? winners(dedup, share)
                : Filters.apply(filters, Streams.atEnd(operator.finish(), share::release), rel.columns(), wanted);
    }

    /** A dedup lets go of its rows as they are read, and a window only at its end. */
    private BatchStream winners(Dedup dedup, MemoryBudget.Share share) {
        BatchStream winners = Streams.map(dedup.finish(), batch -> {
            share.resize(Math.max(0, share.bytes() - Deferred.madeBytes(batch)));
            return batch;
        });
        return Batches.coalesce(
                Filters.apply(filters, Streams.atEnd(winners, share::release), rel.columns(), wanted),
                LEAST_BATCH_ROWS);
    }

    private BatchStream inDuckDb(BatchStream rows, List<Column> layout) {
        return KeyedQuery.holdsFrames(rel)
                ? new KeyedQuery(task, sql, rel, keys, layout).run(rows)
                : sql.runAlone(rel, List.of(rows), layout);
    }

    private BatchStream runInParts(BatchStream rows, int splitsLeft) {
        Canonical canonical = new Canonical(keys, rel.inputs().getFirst().columns());
        List<HeldRows> parts = KeyParts.split(task, rows, canonical, splitsLeft);
        long allRows = parts.stream().mapToLong(HeldRows::rows).sum();
        return Streams.concatenate(parts.stream()
                .<Supplier<BatchStream>>map(part -> () -> run(
                        operators.get(), task.whileWanted(part.take()), part.rows() > allRows / 2 ? 0 : splitsLeft - 1))
                .toList());
    }
}
