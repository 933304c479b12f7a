package reckon.parquet;

/** Which rows of a page have a value. NULLs take no place among the values, so a row's value is found by counting. */
final class Presence {
    private final long[] bitmap;
    private final int[] valuesBefore;

    Presence(long[] bitmap) {
        this.bitmap = bitmap;
        valuesBefore = new int[bitmap.length];
        for (int word = 1; word < bitmap.length; word++) {
            valuesBefore[word] = valuesBefore[word - 1] + Long.bitCount(bitmap[word - 1]);
        }
    }

    int valuesBefore(int row) {
        return valuesBefore[row >>> 6] + Long.bitCount(bitmap[row >>> 6] & ((1L << row) - 1));
    }

    /** Replaces rows by the indexes of their values, marks those without one, and returns how many have one. */
    int toValueIndexes(int[] rows, int count, boolean[] nulls, int offset) {
        int present = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            int bit = (int) (bitmap[row >>> 6] >>> row) & 1;
            nulls[offset + i] = bit == 0;
            rows[present] = valuesBefore(row);
            present += bit;
        }
        return present;
    }
}
