package reckon.task;

import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Canonical;
import reckon.columns.KeyTable;
import reckon.columns.RowFilter;
import reckon.columns.Vector;
import reckon.plan.Column;

/**
 * Drops inside a scan the rows that a join will find no match for, so that their other columns are never decoded. The
 * rows that pass are looked up twice, so once most of them do, it lets all pass.
 */
final class JoinFilter implements RowFilter {
    private static final int TRIAL_ROWS = 1 << 15;
    private static final double MOST_PASSING_SHARE = 0.3;

    private final List<Column> keys;
    private final Canonical canonical;
    private final JoinTable table;
    private long triedRows;
    private long passedRows;

    JoinFilter(List<Column> keys, JoinTable table) {
        this.keys = keys;
        this.canonical = new Canonical(keys, keys);
        this.table = table;
    }

    @Override
    public List<Column> columns() {
        return keys;
    }

    @Override
    public int select(Batch batch, int[] selected) {
        if (triedRows >= TRIAL_ROWS && passedRows > MOST_PASSING_SHARE * triedRows) {
            for (int row = 0; row < batch.rows(); row++) {
                selected[row] = row;
            }
            return batch.rows();
        }
        int[] matches = table.keys().find(canonical.of(batch));
        int count = 0;
        for (int row = 0; row < matches.length; row++) {
            selected[count] = row;
            count += matches[row] == KeyTable.NONE ? 0 : 1;
        }
        triedRows += matches.length;
        passedRows += count;
        return count;
    }

    /** A table of the days of one month spares a scan the row groups of all other months. */
    @Override
    public boolean mayPass(Batch bounds) {
        Batch canonicalBounds = canonical.of(bounds);
        for (int key = 0; key < keys.size(); key++) {
            if (canonicalBounds.vector(key) instanceof Vector.Longs longs
                    && longs.nulls() == null
                    && !table.spans().get(key).meets(longs.values()[0], longs.values()[1])) {
                return false;
            }
        }
        return true;
    }
}
