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
