package reckon.operators;

import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.plan.Column;

/** Sorts one batch. */
public final class BatchSort {
    private BatchSort() {}

    /** Ascending in all of its columns. */
    public static Batch of(Batch rows, List<Column> columns) {
        Ordering ordering = Ordering.of(columns, List.of(), List.of(), columns);
        return Batches.gather(rows, Sorter.sort(ordering, ordering.keysOf(rows), rows.rows()), rows.rows());
    }
}
