package reckon.task;

import java.util.Optional;
import reckon.columns.Batch;
import reckon.columns.KeyTable;

/** Finds the rows that have a canonical key, with the meaning of {@link KeyTable}. It does not change once built. */
sealed interface KeyIndex permits DenseKeys, KeyIndex.Hashed {
    /** About the most that building one needs. */
    long MOST_BYTES_PER_ROW = 44;

    int[] find(Batch keys);

    int next(int row);

    boolean isUnique();

    long sizeInBytes();

    /** Empty if no kind of index can be built in so many bytes. */
    static Optional<KeyIndex> of(Batch keys, long roomBytes) {
        return DenseKeys.of(keys, roomBytes)
                .or(() -> MOST_BYTES_PER_ROW * keys.rows() <= roomBytes
                        ? Optional.of(new Hashed(new KeyTable(keys)))
                        : Optional.empty());
    }

    record Hashed(KeyTable table) implements KeyIndex {
        @Override
        public int[] find(Batch keys) {
            return table.find(keys);
        }

        @Override
        public int next(int row) {
            return table.next(row);
        }

        @Override
        public boolean isUnique() {
            return table.isUnique();
        }

        @Override
        public long sizeInBytes() {
            return table.sizeInBytes();
        }
    }
}
