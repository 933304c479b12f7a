package reckon.operators;

import java.util.List;
import reckon.columns.Batch;
import reckon.columns.RowFilter;
import reckon.columns.Vector;
import reckon.plan.Column;

/**
 * A set of whole numbers as one bit each, which passes those and at most about one other in 32. Neighbouring numbers have
 * neighbouring bits and are not hashed, so dense keys stay in the cache, and sorted ones are read in order. NULL counts as 0.
 * Once it is filled, any number of threads may test rows on it.
 */
public final class KeyBits {
    private static final int BITS_PER_KEY = 32;
    private static final int LEAST_BITS = 1 << 21;
    private static final int MOST_BITS = 1 << 27;

    /** Wider bounds are not searched for a key. */
    private static final int MOST_SEARCHED_VALUES = 1 << 20;

    private final long[] words;
    private final int shift;
    private long least = Long.MAX_VALUE;
    private long greatest = Long.MIN_VALUE;
    private boolean hasNull;

    /** What it passes depends only on this count and the set of keys. */
    public KeyBits(long rows) {
        words = new long[(int) (bytesFor(rows) / Long.BYTES)];
        shift = Integer.numberOfTrailingZeros(words.length * Long.SIZE);
    }

    public static long bytesFor(long rows) {
        return Integer.highestOneBit(2 * Math.clamp(rows * BITS_PER_KEY, LEAST_BITS, MOST_BITS) - 1) / Byte.SIZE;
    }

    public KeyBits add(Vector keys, int rows) {
        long[] values = ((Vector.Longs) keys).values();
        long low = least;
        long high = greatest;
        for (int row = 0; row < rows; row++) {
            long place = placeOf(values[row], shift);
            words[(int) (place >>> 6) & (words.length - 1)] |= 1L << place;
            low = Math.min(low, values[row]);
            high = Math.max(high, values[row]);
        }
        least = low;
        greatest = high;
        for (int row = 0; keys.nulls() != null && row < rows && !hasNull; row++) {
            hasNull = keys.isNull(row);
        }
        return this;
    }

    /** The numbers wrap around the bits, and each lap starts at a random one. */
    private static long placeOf(long value, int shift) {
        return value + (((value >>> shift) * 0x9E3779B97F4A7C15L) >>> -shift);
    }

    public RowFilter on(Column key) {
        return new RowFilter() {
            @Override
            public List<Column> columns() {
                return List.of(key);
            }

            @Override
            public int select(Batch batch, int[] selected) {
                return test(words, shift, ((Vector.Longs) batch.vector(0)).values(), batch.rows(), selected);
            }

            @Override
            public boolean mayPass(Batch bounds) {
                Vector.Longs ends = (Vector.Longs) bounds.vector(0);
                return hasNull
                        || ends.nulls() != null
                        || mayHaveAny(Math.max(least, ends.values()[0]), Math.min(greatest, ends.values()[1]));
            }
        };
    }

    private static int test(long[] words, int shift, long[] values, int rows, int[] selected) {
        int count = 0;
        for (int row = 0; row < rows; row++) {
            long place = placeOf(values[row], shift);
            selected[count] = row;
            count += (int) (words[(int) (place >>> 6) & (words.length - 1)] >>> place) & 1;
        }
        return count;
    }

    private boolean mayHaveAny(long from, long to) {
        if (from > to || Long.compareUnsigned(to - from, MOST_SEARCHED_VALUES) >= 0) {
            return from <= to;
        }
        for (long done = 0, step; done <= to - from; done += step) {
            long value = from + done;
            long place = placeOf(value, shift);
            // Up to the end of the word, and never into the next lap.
            step = Math.min(to - value + 1, Long.SIZE - Math.max(place & 63, value & 63));
            if ((words[(int) (place >>> 6) & (words.length - 1)] >>> place) << -step != 0) {
                return true;
            }
        }
        return false;
    }

    public long sizeInBytes() {
        return (long) words.length * Long.BYTES;
    }
}
