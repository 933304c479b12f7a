package reckon.output;

import java.util.Arrays;
import reckon.columns.ByteOutput;
import reckon.columns.Vector;

/** Parquet's encodings of values, none of which is NULL. */
final class Encodings {
    static final int PLAIN = 0;
    static final int RLE = 3;
    static final int DELTA_BINARY_PACKED = 5;
    static final int RLE_DICTIONARY = 8;

    private static final int BLOCK_VALUES = 2048;
    private static final int MINIBLOCK_VALUES = 256;
    /** The longest packed run whose header is one byte, which is what other writers keep to. */
    private static final int RUN_VALUES = 63 * 8;

    private Encodings() {}

    static int bitsOf(long highest) {
        return Long.SIZE - Long.numberOfLeadingZeros(highest);
    }

    /** No code straddles a byte needlessly, so that a codec can give the frequent ones fewer bits. */
    static void codes(int[] codes, int words, ByteOutput out) {
        int least = Math.max(1, bitsOf(words - 1));
        int bits = least <= 2 ? least : least <= 4 ? 4 : Math.ceilDiv(least, Byte.SIZE) * Byte.SIZE;
        runs(codes, bits, out.fixed(bits, 1));
    }

    /** Runs of one value, or of packed ones. */
    static void runs(int[] values, int bits, ByteOutput out) {
        int count = values.length;
        long[] run = new long[RUN_VALUES];
        for (int from = 0; from < count; from += RUN_VALUES) {
            int length = Math.min(RUN_VALUES, count - from);
            long differences = 0;
            for (int i = 0; i < length; i++) {
                run[i] = values[from + i];
                differences |= values[from + i] ^ values[from];
            }
            if (differences == 0) {
                repeat(run[0], length, bits, out);
            } else {
                int groups = Math.ceilDiv(length, 8);
                out.unsigned(2L * groups + 1);
                out.pack(run, 0, groups * 8, 0, bits);
            }
        }
    }

    static void repeat(long value, int count, int bits, ByteOutput out) {
        out.unsigned(2L * count);
        out.fixed(value, Math.ceilDiv(bits, 8));
    }

    /**
     * At least one value. The differences between their differences must not overflow.
     *
     * @param wholeBytes equal differences become equal bytes throughout, so that a codec can see those that repeat
     */
    static void deltas(long[] values, int count, boolean wholeBytes, ByteOutput out) {
        out.unsigned(BLOCK_VALUES);
        out.unsigned(BLOCK_VALUES / MINIBLOCK_VALUES);
        out.unsigned(count);
        out.signed(values[0]);
        long leastOfAll = wholeBytes ? leastDelta(values, 1, count) : 0;
        long[] deltas = new long[BLOCK_VALUES];
        for (int from = 1; from < count; from += BLOCK_VALUES) {
            int length = Math.min(BLOCK_VALUES, count - from);
            long least = wholeBytes ? leastOfAll : leastDelta(values, from, from + length);
            for (int i = 0; i < length; i++) {
                deltas[i] = values[from + i] - values[from + i - 1] - least;
            }
            Arrays.fill(deltas, length, BLOCK_VALUES, 0);
            out.signed(least);
            miniblocks(deltas, wholeBytes ? Byte.SIZE : 1, out);
        }
    }

    private static long leastDelta(long[] values, int from, int to) {
        long least = Long.MAX_VALUE;
        for (int i = from; i < to; i++) {
            least = Math.min(least, values[i] - values[i - 1]);
        }
        return least;
    }

    private static void miniblocks(long[] deltas, int unitBits, ByteOutput out) {
        int[] widths = new int[BLOCK_VALUES / MINIBLOCK_VALUES];
        for (int miniblock = 0; miniblock < widths.length; miniblock++) {
            long used = 0;
            for (int i = 0; i < MINIBLOCK_VALUES; i++) {
                used |= deltas[miniblock * MINIBLOCK_VALUES + i];
            }
            widths[miniblock] = Math.ceilDiv(bitsOf(used), unitBits) * unitBits;
            out.fixed(widths[miniblock], 1);
        }
        for (int miniblock = 0; miniblock < widths.length; miniblock++) {
            if (widths[miniblock] > 0) {
                out.pack(deltas, miniblock * MINIBLOCK_VALUES, MINIBLOCK_VALUES, 0, widths[miniblock]);
            }
        }
    }

    static void fixed(long[] values, int count, int bytes, ByteOutput out) {
        for (int i = 0; i < count; i++) {
            out.fixed(values[i], bytes);
        }
    }

    static void floats(long[] doubleBits, int count, ByteOutput out) {
        for (int i = 0; i < count; i++) {
            out.fixed(Float.floatToRawIntBits((float) Double.longBitsToDouble(doubleBits[i])), Float.BYTES);
        }
    }

    static void booleans(long[] values, int count, ByteOutput out) {
        int padded = Math.ceilDiv(count, 8) * 8;
        out.pack(Arrays.copyOf(Arrays.copyOf(values, count), padded), 0, padded, 0, 1);
    }

    /** Unlike all other numbers, these have their highest byte first. */
    static void wideDecimals(Vector.Wides values, int count, ByteOutput out) {
        for (int i = 0; i < count; i++) {
            out.fixed(Long.reverseBytes(values.high()[i]), Long.BYTES);
            out.fixed(Long.reverseBytes(values.low()[i]), Long.BYTES);
        }
    }

    static void strings(Vector.Bytes strings, int count, ByteOutput out) {
        int[] offsets = strings.offsets();
        for (int i = 0; i < count; i++) {
            int length = offsets[i + 1] - offsets[i];
            out.fixed(length, Integer.BYTES).append(strings.data(), offsets[i], length);
        }
    }
}
