package reckon.task;

import reckon.columns.Batch;
import reckon.columns.KeyTable;

/** Finds the rows that have a canonical key, with the meaning of {@link KeyTable}. It does not change once built. */
sealed interface KeyIndex permits DenseKeys, DirectKeys, KeyIndex.Hashed {
    /** About the most that building one needs. */
    long MOST_BYTES_PER_ROW = 44;

    int[] find(Batch keys);

    int next(int row);

    boolean isUnique();

    long sizeInBytes();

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
