package reckon.input.scan;

import java.util.ArrayList;
import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Deferred;
import reckon.columns.RowFilter;
import reckon.columns.Scratch;
import reckon.plan.Column;

/** Two tests of the same column, such as the ends of a range, so that its codes are looked up once. */
record BothFilters(RowFilter first, RowFilter second) implements RowFilter {
    static List<RowFilter> joinNeighbours(List<RowFilter> filters) {
        List<RowFilter> joined = new ArrayList<>();
        for (RowFilter filter : filters) {
            boolean joins = !joined.isEmpty()
                    && filter.columns().size() == 1
                    && filter.columns().equals(joined.getLast().columns())
                    && filter.isFixed() == joined.getLast().isFixed();
            joined.add(joins ? new BothFilters(joined.removeLast(), filter) : filter);
        }
        return joined;
    }

    @Override
    public List<Column> columns() {
        return first.columns();
    }

    @Override
    public int select(Batch batch, int[] selected) {
        try (Scratch scratch = Scratch.open()) {
            int[] rows = scratch.ints(batch.rows());
            int count = first.select(batch, rows);
            int passed = count == 0 ? 0 : second.select(Deferred.select(scratch.view(batch), rows, count), selected);
            for (int i = 0; i < passed; i++) {
                selected[i] = rows[selected[i]];
            }
            return passed;
        }
    }

    @Override
    public boolean isFixed() {
        return first.isFixed();
    }

    @Override
    public boolean mayPass(Batch bounds) {
        return first.mayPass(bounds) && second.mayPass(bounds);
    }
}
