package reckon.task;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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
    static final int MOST_VALUES = 255;

    /** @param mostBytes for its bits */
    static Optional<DirectKeys> of(Batch keys, Places places, Batch others, long mostBytes) {
        return Builder.of(places, others, mostBytes)
                .filter(index -> index.add(keys, others))
                .map(Builder::build);
    }

    /** Takes the rows a batch at a time. */
    static final class Builder {
        private final Places places;
        private final Places kinds;
        private final int bits;
        private final long[] codes;
        private final List<Batch> examples;
        private final boolean[] met;

        private Builder(Places places, Places kinds, Batch anyRow) {
            this.places = places;
            this.kinds = kinds;
            bits = bitsFor(kinds);
            codes = new long[(int) wordsFor(places, kinds)];
            examples = new ArrayList<>(Collections.nCopies(kinds.count(), anyRow));
            met = new boolean[kinds.count()];
        }

        /** @param others rows whose {@link Places} are those of all */
        static Optional<Builder> of(Places places, Batch others, long mostBytes) {
            return Places.of(others, MOST_VALUES)
                    .filter(kinds -> wordsFor(places, kinds) * Long.BYTES <= mostBytes)
                    .map(kinds -> new Builder(places, kinds, rowOf(others, 0)));
        }

        private static int bitsFor(Places kinds) {
            return Integer.highestOneBit(2 * (Integer.SIZE - Integer.numberOfLeadingZeros(kinds.count())) - 1);
        }

        private static long wordsFor(Places places, Places kinds) {
            return Math.ceilDiv((long) places.count() * bitsFor(kinds), Long.SIZE);
        }

        private static Batch rowOf(Batch rows, int row) {
            return Batches.gather(rows, new int[] {row}, 1);
        }

        /** Returns whether no key has come twice. */
        boolean add(Batch keys, Batch others) {
            int[] kindOfRow = kinds.find(others);
            for (int row = 0; row < kindOfRow.length; row++) {
                if (!met[kindOfRow[row]]) {
                    met[kindOfRow[row]] = true;
                    examples.set(kindOfRow[row], rowOf(others, row));
                }
            }
            return fill(codes, bits, places.find(keys), kindOfRow);
        }

        DirectKeys build() {
            return new DirectKeys(places, bits, codes, Batches.concatenate(examples));
        }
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
