package reckon.task;

import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.plan.Column;

/** The right side of a join, found by its keys. It never changes, so several tasks may probe it at once. */
record JoinTable(Batch rows, List<Column> layout, KeyIndex keys) {
    /** About the most that building an index needs besides the rows. */
    static final long BYTES_PER_ROW = 44;

    static JoinTable of(Batch rows, List<Column> layout, List<Column> keys) {
        return new JoinTable(rows, layout, KeyIndex.of(new Canonical(keys, layout).of(rows)));
    }

    long sizeInBytes() {
        return Batches.sizeInBytes(rows) + keys.sizeInBytes();
    }
}
