package reckon.operators;

import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.RowFilter;
import reckon.plan.Column;
import reckon.plan.Lists;

/** Passes the rows that one of two filters passes. */
record Either(RowFilter first, RowFilter second) implements RowFilter {
    @Override
    public List<Column> columns() {
        return Lists.distinct(Lists.join(first.columns(), second.columns()));
    }

    @Override
    public int select(Batch batch, int[] selected) {
        byte[] passes = new byte[batch.rows()];
        for (RowFilter filter : List.of(first, second)) {
            mark(selected, filter.select(columnsOf(filter, batch), selected), passes);
        }
        int count = 0;
        for (int row = 0; row < passes.length; row++) {
            selected[count] = row;
            count += passes[row];
        }
        return count;
    }

    private static void mark(int[] rows, int count, byte[] passes) {
        for (int i = 0; i < count; i++) {
            passes[rows[i]] = 1;
        }
    }

    @Override
    public boolean mayPass(Batch bounds) {
        return first.mayPass(columnsOf(first, bounds)) || second.mayPass(columnsOf(second, bounds));
    }

    private Batch columnsOf(RowFilter filter, Batch batch) {
        return Batches.pick(batch, Batches.positions(filter.columns(), columns()));
    }
}
