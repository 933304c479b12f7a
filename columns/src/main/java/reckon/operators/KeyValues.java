package reckon.operators;

import java.util.Arrays;
import reckon.columns.Hashes;
import reckon.columns.Memory;
import reckon.columns.Vector;
import reckon.columns.Vectors;

/**
 * What a sieve knows of one key column alone: its bounds, by which a scan skips files and row groups, and a small set of
 * its values. While those are few, the set drops rows before their other keys are decoded. Vectors are canonical.
 */
final class KeyValues {
    private static final int SET_BITS = 12;
    private static final int WORDS = (1 << SET_BITS) / Long.SIZE;
    static final int BYTES = (WORDS + 3) * Long.BYTES;

    private final long[] set = new long[WORDS];
    private long least = Long.MAX_VALUE;
    private long greatest = Long.MIN_VALUE;
    private boolean hasNull;

    void add(Vector vector, int rows) {
        long[] values = summaries(vector, rows);
        for (int row = 0; row < rows; row++) {
            if (vector.isNull(row)) {
                hasNull = true;
            } else {
                int bit = bitOf(values[row]);
                set[bit >>> 6] |= 1L << bit;
                least = Math.min(least, values[row]);
                greatest = Math.max(greatest, values[row]);
            }
        }
    }

    void write(byte[] bytes, int at) {
        Memory.putLong(bytes, at, least);
        Memory.putLong(bytes, at + Long.BYTES, greatest);
        Memory.putLong(bytes, at + 2 * Long.BYTES, hasNull ? 1 : 0);
        for (int word = 0; word < WORDS; word++) {
            Memory.putLong(bytes, at + (3 + word) * Long.BYTES, set[word]);
        }
    }

    /** Adds what another has written. */
    void merge(byte[] bytes, int at) {
        least = Math.min(least, Memory.getLong(bytes, at));
        greatest = Math.max(greatest, Memory.getLong(bytes, at + Long.BYTES));
        hasNull |= Memory.getLong(bytes, at + 2 * Long.BYTES) != 0;
        for (int word = 0; word < WORDS; word++) {
            set[word] |= Memory.getLong(bytes, at + (3 + word) * Long.BYTES);
        }
    }

    boolean areFew() {
        return Arrays.stream(set).map(Long::bitCount).sum() <= WORDS * Long.SIZE / 8;
    }

    /** Lists the rows whose value may have been added, and returns their count. */
    int select(Vector vector, int rows, int[] selected) {
        long[] values = summaries(vector, rows);
        int ofNull = hasNull ? 1 : 0;
        int count = 0;
        for (int row = 0; row < rows; row++) {
            int bit = bitOf(values[row]);
            selected[count] = row;
            count += vector.isNull(row) ? ofNull : (int) (set[bit >>> 6] >>> bit) & 1;
        }
        return count;
    }

    /** Whether NULL or a value between the vector's two may have been added. */
    boolean mayMeet(Vector bounds) {
        if (hasNull || bounds.isNull(0) || bounds.isNull(1)) {
            return true;
        }
        if (bounds instanceof Vector.Longs ends) {
            long from = ends.values()[0];
            long to = ends.values()[1];
            return from <= greatest && to >= least && (from < to || select(bounds, 1, new int[1]) > 0);
        }
        return !isOneText(bounds) || select(bounds, 1, new int[1]) > 0;
    }

    /** As in a folder that is named by a key. */
    private static boolean isOneText(Vector bounds) {
        if (!(bounds instanceof Vector.Bytes || bounds instanceof Vector.Dictionary)) {
            return false;
        }
        Vector.Bytes texts = Vectors.plain(bounds, 2);
        int[] at = texts.offsets();
        return Arrays.equals(texts.data(), at[0], at[1], texts.data(), at[1], at[2]);
    }

    private static long[] summaries(Vector vector, int rows) {
        return ((Vector.Longs) Hashes.summary(vector, rows)).values();
    }

    /** Numbers that follow each other get bits of their own. */
    private static int bitOf(long summary) {
        return (int) ((summary * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SET_BITS));
    }
}
