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

    /** The places of some rows' values, in the given array. Marks the rows that have none, by their indexes. */
    Picks valuesOf(Picks picks, boolean[] nulls, int[] places) {
        int[] rows = picks.rows();
        int shift = picks.shift();
        int present = 0;
        for (int i = picks.from(), to = picks.to(); i < to; i++) {
            int row = rows[i] + shift;
            int bit = (int) (bitmap[row >>> 6] >>> row) & 1;
            nulls[i] = bit == 0;
            places[present] = valuesBefore(row);
            present += bit;
        }
        return new Picks(places, 0, present, 0);
    }
}
