package reckon.output;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import reckon.columns.ByteOutput;
import reckon.columns.Vector;

/** Parquet's encodings of values, none of which is NULL. */
final class Encodings {
    static final int PLAIN = 0;
    static final int RLE = 3;
    static final int DELTA_BINARY_PACKED = 5;
    static final int RLE_DICTIONARY = 8;

    private static final int BLOCK_VALUES = 128;
    private static final int MINIBLOCK_VALUES = 32;
    /** The longest packed run whose header is one byte, which is what other writers keep to. */
    private static final int RUN_VALUES = 63 * 8;

    private Encodings() {}

    static int bitsOf(long highest) {
        return Long.SIZE - Long.numberOfLeadingZeros(highest);
    }

    /** Runs of one value, or of packed ones. */
    static void runs(IntToLongFunction values, int count, int bits, ByteOutput out) {
        long[] run = new long[RUN_VALUES];
        for (int from = 0; from < count; from += RUN_VALUES) {
            int length = Math.min(RUN_VALUES, count - from);
            long differences = 0;
            for (int i = 0; i < length; i++) {
                run[i] = values.applyAsLong(from + i);
                differences |= run[i] ^ run[0];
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
     * @param wholeBytes each difference takes whole bytes, so that a codec can see those that repeat
     */
    static void deltas(long[] values, int count, boolean wholeBytes, ByteOutput out) {
        out.unsigned(BLOCK_VALUES);
        out.unsigned(BLOCK_VALUES / MINIBLOCK_VALUES);
        out.unsigned(count);
        out.signed(values[0]);
        long[] deltas = new long[BLOCK_VALUES];
        for (int from = 1; from < count; from += BLOCK_VALUES) {
            deltaBlock(values, from, Math.min(BLOCK_VALUES, count - from), wholeBytes, deltas, out);
        }
    }

    private static void deltaBlock(
            long[] values, int from, int length, boolean wholeBytes, long[] deltas, ByteOutput out) {
        long least = Long.MAX_VALUE;
        for (int i = 0; i < length; i++) {
            deltas[i] = values[from + i] - values[from + i - 1];
            least = Math.min(least, deltas[i]);
        }
        Arrays.fill(deltas, length, BLOCK_VALUES, least);
        int[] widths = new int[BLOCK_VALUES / MINIBLOCK_VALUES];
        out.signed(least);
        for (int miniblock = 0; miniblock < widths.length; miniblock++) {
            long used = 0;
            for (int i = 0; i < MINIBLOCK_VALUES; i++) {
                used |= deltas[miniblock * MINIBLOCK_VALUES + i] - least;
            }
            widths[miniblock] = wholeBytes ? Math.ceilDiv(bitsOf(used), Byte.SIZE) * Byte.SIZE : bitsOf(used);
            out.fixed(widths[miniblock], 1);
        }
        for (int miniblock = 0; miniblock < widths.length; miniblock++) {
            if (widths[miniblock] > 0) {
                out.pack(deltas, miniblock * MINIBLOCK_VALUES, MINIBLOCK_VALUES, least, widths[miniblock]);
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
