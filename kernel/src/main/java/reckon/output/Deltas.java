package reckon.output;

import java.util.Arrays;
import reckon.columns.ByteOutput;

/**
 * Parquet's DELTA_BINARY_PACKED, in one of the layouts that it leaves to the writer.
 *
 * @param wholeBytes equal differences become equal bytes throughout, so that a codec can see those that repeat
 */
record Deltas(int blockValues, int miniblockValues, boolean wholeBytes) {
    static final Deltas SHORT_BLOCKS = new Deltas(128, 32, false);
    static final Deltas LONG_BLOCKS = new Deltas(2048, 256, false);
    static final Deltas WHOLE_BYTES = new Deltas(2048, 256, true);

    /** At least one value. The differences between their differences must not overflow. */
    void write(long[] values, int count, ByteOutput out) {
        out.unsigned(blockValues);
        out.unsigned(blockValues / miniblockValues);
        out.unsigned(count);
        out.signed(values[0]);
        long[] deltas = new long[blockValues];
        long[] before = new long[blockValues];
        long leastOfAll = Long.MAX_VALUE;
        for (int from = 1; wholeBytes && from < count; from += blockValues) {
            int length = Math.min(blockValues, count - from);
            leastOfAll = Math.min(leastOfAll, findDeltas(values, from, length, before, deltas));
        }
        for (int from = 1; from < count; from += blockValues) {
            int length = Math.min(blockValues, count - from);
            long least = Math.min(leastOfAll, findDeltas(values, from, length, before, deltas));
            subtract(deltas, length, least);
            Arrays.fill(deltas, length, blockValues, 0);
            out.signed(least);
            miniblocks(deltas, out);
        }
    }

    /** Returns the least. The copies stand at the same indexes, so that the compiler can use vector instructions. */
    private static long findDeltas(long[] values, int from, int length, long[] before, long[] deltas) {
        System.arraycopy(values, from - 1, before, 0, length);
        System.arraycopy(values, from, deltas, 0, length);
        long least = Long.MAX_VALUE;
        for (int i = 0; i < length; i++) {
            deltas[i] -= before[i];
            least = Math.min(least, deltas[i]);
        }
        return least;
    }

    private static void subtract(long[] values, int length, long amount) {
        for (int i = 0; i < length; i++) {
            values[i] -= amount;
        }
    }

    private void miniblocks(long[] deltas, ByteOutput out) {
        int unitBits = wholeBytes ? Byte.SIZE : 1;
        int[] widths = new int[blockValues / miniblockValues];
        for (int miniblock = 0; miniblock < widths.length; miniblock++) {
            long used = 0;
            for (int i = 0; i < miniblockValues; i++) {
                used |= deltas[miniblock * miniblockValues + i];
            }
            widths[miniblock] = Math.ceilDiv(Encodings.bitsOf(used), unitBits) * unitBits;
            out.fixed(widths[miniblock], 1);
        }
        for (int miniblock = 0; miniblock < widths.length; miniblock++) {
            if (widths[miniblock] > 0) {
                out.pack(deltas, miniblock * miniblockValues, miniblockValues, 0, widths[miniblock]);
            }
        }
    }
}
