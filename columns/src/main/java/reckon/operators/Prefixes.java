package reckon.operators;

import java.util.Arrays;
import reckon.columns.Memory;
import reckon.columns.Values;
import reckon.columns.Vector;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vectors;

/**
 * Gives each value of a column a number that never falls along an order, so that most comparisons are of numbers. Texts are
 * read behind the bytes that some given ones all begin with, such as {@code https://www.} or {@code INV-2027-}.
 */
final class Prefixes {
    private final boolean descending;
    private final boolean nullsFirst;
    private final byte[] shared;

    /** @param typical values that are not nested */
    Prefixes(Vector typical, int rows, boolean descending, boolean nullsFirst) {
        this.descending = descending;
        this.nullsFirst = nullsFirst;
        shared = isText(typical) ? sharedStart(Vectors.plain(typical, rows), rows) : new byte[0];
    }

    static boolean suit(Vector vector) {
        return !(vector instanceof Vector.Lists || vector instanceof Vector.Structs);
    }

    private static boolean isText(Vector vector) {
        return vector instanceof Bytes || vector instanceof Vector.Dictionary;
    }

    private static byte[] sharedStart(Bytes texts, int rows) {
        byte[] shared = null;
        for (int row = 0; row < rows; row++) {
            if (!texts.isNull(row)) {
                byte[] text = Arrays.copyOfRange(texts.data(), texts.offsets()[row], texts.offsets()[row + 1]);
                int differs = shared == null ? -1 : Arrays.mismatch(shared, text);
                shared = differs < 0 ? text : Arrays.copyOf(text, differs);
            }
        }
        return shared == null ? new byte[0] : shared;
    }

    long[] of(Vector vector, int rows) {
        long[] ascending = isText(vector) ? ofTexts(Vectors.plain(vector, rows), rows) : Values.prefixes(vector, rows);
        long[] numbers = new long[rows];
        long flip = descending ? -1 : 0;
        long ofNull = nullsFirst ? Long.MIN_VALUE : Long.MAX_VALUE;
        for (int row = 0; row < rows; row++) {
            numbers[row] = vector.isNull(row) ? ofNull : ascending[row] ^ flip;
        }
        return numbers;
    }

    private long[] ofTexts(Bytes texts, int rows) {
        byte[] data = texts.data();
        int[] offsets = texts.offsets();
        long[] numbers = new long[rows];
        for (int row = 0; row < rows; row++) {
            int end = offsets[row + 1];
            int rest = Math.min(end, offsets[row] + shared.length);
            int order = Arrays.compareUnsigned(data, offsets[row], rest, shared, 0, shared.length);
            long next = end - rest < Long.BYTES
                    ? Memory.getPartialLong(data, rest, end - rest)
                    : Memory.getLong(data, rest);
            numbers[row] =
                    order == 0 ? Long.reverseBytes(next) ^ Long.MIN_VALUE : order < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
        return numbers;
    }
}
