package reckon.task;

import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.KeyTable;
import reckon.plan.Column;
import reckon.plan.Rel.JoinKey;

/** The right side of a join, found by its keys. It never changes, so several tasks may probe it at once. */
record JoinTable(Batch rows, List<Column> layout, KeyTable keys) {
    /** What building the table needs besides the rows: hashes, chains and slots. */
    static final long BYTES_PER_ROW = 44;

    static JoinTable of(Batch rows, List<Column> layout, List<JoinKey> keys) {
        Canonical canonical = new Canonical(keys.stream().map(JoinKey::right).toList(), layout);
        return new JoinTable(rows, layout, new KeyTable(canonical.of(rows)));
    }

    long sizeInBytes() {
        return Batches.sizeInBytes(rows) + keys.sizeInBytes();
    }
}
