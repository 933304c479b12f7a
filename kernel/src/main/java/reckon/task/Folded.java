package reckon.task;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.BatchStream;
import reckon.columns.Pages;
import reckon.operators.Aggregation;
import reckon.operators.Dedup;
import reckon.operators.Window;
import reckon.plan.Fold;
import reckon.plan.Rel;

/** An operator that has taken some of its task's blocks before the task began. */
sealed interface Folded {
    /** Pages from many producers can be tiny, and every operator has a cost for each batch. */
    int BATCH_ROWS = 4096;

    /** Still open for rows. */
    sealed interface Open extends Folded {
        void add(Batch batch);

        /** Does what needs all rows but no other input, if that fits so many more bytes. */
        default Folded close(long roomBytes) {
            return this;
        }
    }

    long bytes();

    record Winners(Dedup dedup) implements Open {
        @Override
        public void add(Batch batch) {
            dedup.add(batch);
        }

        @Override
        public long bytes() {
            return dedup.neededBytes();
        }
    }

    record Groups(Aggregation aggregation) implements Open {
        @Override
        public void add(Batch batch) {
            aggregation.add(batch);
        }

        @Override
        public long bytes() {
            return Aggregates.GROWTH * aggregation.sizeInBytes();
        }
    }

    record Unsorted(Window window) implements Open {
        @Override
        public void add(Batch batch) {
            window.add(batch);
        }

        @Override
        public long bytes() {
            return window.neededBytes();
        }

        @Override
        public Folded close(long roomBytes) {
            long bytes = bytes();
            return new Ranked(window.finish(), bytes);
        }
    }

    record Ranked(BatchStream rows, long bytes) implements Folded {}

    record Unindexed(Rel.Join join, BatchBuffer rows) implements Open {
        @Override
        public void add(Batch batch) {
            rows.add(batch);
        }

        @Override
        public long bytes() {
            return rows.bytes();
        }

        @Override
        public Folded close(long roomBytes) {
            if (rows.rows() == 0) {
                return this;
            }
            Batch all = rows.take();
            Optional<JoinTable> table = JoinTable.of(join, all, join.right().columns(), roomBytes);
            if (table.isEmpty()) {
                rows.add(all);
            }
            return table.<Folded>map(Indexed::new).orElse(this);
        }
    }

    record Indexed(JoinTable table) implements Folded {
        @Override
        public long bytes() {
            return table.sizeInBytes();
        }
    }

    /** Null for an operator that DuckDB runs, which takes all its rows in one query. */
    static @Nullable Open start(Fold fold) {
        if (SqlOperators.runs(fold.operator()) || KeyedQuery.suits(fold.operator())) {
            return null;
        }
        return switch (fold.operator()) {
            case Rel.Dedup dedup -> new Winners(new Dedup(dedup));
            case Rel.Aggregate aggregate ->
                new Groups(new Aggregation(aggregate, fold.input().columns()));
            case Rel.Window window -> new Unsorted(new Window(window));
            case Rel.Join join when Joins.supports(join) -> new Unindexed(join, new BatchBuffer());
            default -> null;
        };
    }

    /**
     * Rows of the fold's edges, with all columns of its input.
     *
     * @param rows of an edge, with the columns at some positions
     */
    static BatchStream rowsOf(Fold fold, BiFunction<Integer, int[], BatchStream> rows) {
        List<Supplier<BatchStream>> feeds = new ArrayList<>();
        for (Fold.Feed feed : fold.feeds()) {
            int[] positions =
                    feed.positions().stream().mapToInt(Integer::intValue).toArray();
            feeds.add(() -> rows.apply(feed.edge(), positions));
        }
        return Streams.concatenate(feeds);
    }

    static BatchStream rowsOf(Iterator<byte[]> pages, int[] positions) {
        return Pages.decode(pages, positions, BATCH_ROWS);
    }
}
