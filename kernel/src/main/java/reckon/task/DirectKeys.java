package reckon.task;

import java.util.Optional;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.KeyTable;

/**
 * A whole join table as a few bits at each key's place, where no key repeats and the other columns have few values in all,
 * such as a flag or a class. The bits name one of the {@link #values}, so building and probing each touch memory once a row, and
 * the rows themselves are not kept.
 *
 * @param codes for each place, zero or one more than its row of the values
 * @param values the other columns, with a row for each of their own places
 */
record DirectKeys(Places places, int bits, long[] codes, Batch values) implements KeyIndex {
    private static final int MOST_VALUES = 255;

    /** @param mostBytes for its bits */
    static Optional<DirectKeys> of(Batch keys, Places places, Batch others, long mostBytes) {
        Places kinds = Places.of(others, MOST_VALUES).orElse(null);
        if (kinds == null) {
            return Optional.empty();
        }
        int bits = Integer.highestOneBit(2 * (Integer.SIZE - Integer.numberOfLeadingZeros(kinds.count())) - 1);
        long words = Math.ceilDiv((long) places.count() * bits, Long.SIZE);
        if (words * Long.BYTES > mostBytes) {
            return Optional.empty();
        }
        int[] kindOfRow = kinds.find(others);
        long[] codes = new long[(int) words];
        if (!fill(codes, bits, places.find(keys), kindOfRow)) {
            return Optional.empty();
        }
        int[] examples = new int[kinds.count()];
        for (int row = 0; row < kindOfRow.length; row++) {
            examples[kindOfRow[row]] = row;
        }
        return Optional.of(new DirectKeys(places, bits, codes, Batches.gather(others, examples, examples.length)));
    }

    /** Returns whether no place was taken twice. */
    private static boolean fill(long[] codes, int bits, int[] places, int[] kinds) {
        long earlier = 0;
        for (int row = 0; row < places.length; row++) {
            long bit = (long) places[row] * bits;
            int word = (int) (bit >>> 6);
            earlier |= codes[word] >>> bit;
            codes[word] |= (kinds[row] + 1L) << bit;
        }
        return (earlier & ((1 << bits) - 1)) == 0;
    }

    @Override
    public int[] find(Batch keys) {
        int[] found = places.find(keys);
        int mask = (1 << bits) - 1;
        for (int row = 0; row < found.length; row++) {
            long bit = (long) found[row] * bits;
            found[row] = ((int) (codes[(int) (bit >>> 6)] >>> bit) & mask) + KeyTable.NONE;
        }
        return found;
    }

    @Override
    public int next(int row) {
        return KeyTable.NONE;
    }

    @Override
    public boolean isUnique() {
        return true;
    }

    @Override
    public long sizeInBytes() {
        return (long) Long.BYTES * codes.length;
    }
}
