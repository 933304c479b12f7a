package reckon.task;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.KeyTable;
import reckon.plan.Column;
import reckon.plan.Rel.JoinKey;

/**
 * The right side of a join, found by its keys. It never changes, so several tasks may probe it at once.
 *
 * @param dense a faster way to each key's first row, where the keys allow one
 */
record JoinTable(
        Batch rows,
        List<Column> layout,
        KeyTable keys,
        @Nullable DenseKeys dense) {
    /** What building the table needs besides the rows: hashes, chains and slots. */
    static final long BYTES_PER_ROW = 48;

    static JoinTable of(Batch rows, List<Column> layout, List<JoinKey> keys) {
        Batch canonical = new Canonical(keys.stream().map(JoinKey::right).toList(), layout).of(rows);
        return new JoinTable(
                rows, layout, new KeyTable(canonical), DenseKeys.of(canonical).orElse(null));
    }

    int[] find(Batch canonicalKeys) {
        return dense == null ? keys.find(canonicalKeys) : dense.find(canonicalKeys);
    }

    long sizeInBytes() {
        return Batches.sizeInBytes(rows) + keys.sizeInBytes() + (dense == null ? 0 : dense.sizeInBytes());
    }
}
