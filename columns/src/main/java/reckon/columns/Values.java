package reckon.columns;

import java.util.Arrays;
import java.util.List;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Lists;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Structs;
import reckon.columns.Vector.Wides;

/** Compares single values of {@link Canonical} vectors of one type. NULL equals NULL and follows all other values. */
public final class Values {
    private Values() {}

    public static int compare(Vector left, int leftRow, Vector right, int rightRow) {
        // The common case stays small enough to be inlined.
        if (left instanceof Longs a && right instanceof Longs b && a.nulls() == null && b.nulls() == null) {
            return Long.compare(a.values()[leftRow], b.values()[rightRow]);
        }
        return compareAny(left, leftRow, right, rightRow);
    }

    /** Column by column, until one differs. */
    public static int compareRows(List<Vector> left, int leftRow, List<Vector> right, int rightRow) {
        int order = 0;
        for (int i = 0; order == 0 && i < left.size(); i++) {
            order = compare(left.get(i), leftRow, right.get(i), rightRow);
        }
        return order;
    }

    /** For each value, which is not nested, a number that never falls as the values rise. Those of NULLs mean nothing. */
    public static long[] prefixes(Vector vector, int rows) {
        if (vector instanceof Longs longs) {
            return longs.values();
        }
        long[] prefixes = new long[rows];
        if (vector instanceof Wides(long[] low, long[] high, boolean[] _)) {
            for (int row = 0; row < rows; row++) {
                prefixes[row] = high[row] == low[row] >> 63 ? low[row] : Long.MAX_VALUE ^ (high[row] >> 63);
            }
        } else if (vector instanceof Dictionary coded && coded.size() <= rows) {
            Vectors.gather(prefixes(coded.words(), coded.size()), coded.codes(), rows, prefixes);
        } else {
            Bytes texts = Vectors.plain(vector, rows);
            int[] offsets = texts.offsets();
            for (int row = 0; row < rows; row++) {
                int length = offsets[row + 1] - offsets[row];
                long first = length < Long.BYTES
                        ? Memory.getPartialLong(texts.data(), offsets[row], length)
                        : Memory.getLong(texts.data(), offsets[row]);
                prefixes[row] = Long.reverseBytes(first) ^ Long.MIN_VALUE;
            }
        }
        return prefixes;
    }

    private static int compareAny(Vector left, int leftRow, Vector right, int rightRow) {
        return switch (left) {
            case Longs a -> {
                Longs b = (Longs) right;
                yield a.isNull(leftRow) || b.isNull(rightRow)
                        ? compareNulls(a, leftRow, b, rightRow)
                        : Long.compare(a.values()[leftRow], b.values()[rightRow]);
            }
            case Vector _
            when left.isNull(leftRow) || right.isNull(rightRow) -> compareNulls(left, leftRow, right, rightRow);
            case Bytes a -> compareString(a, leftRow, right, rightRow);
            case Dictionary a -> compareString(a.words(), a.codes()[leftRow], right, rightRow);
            case Wides a -> compareWides(a, leftRow, (Wides) right, rightRow);
            case Lists a -> compareLists(a, leftRow, (Lists) right, rightRow);
            case Structs a -> compareRows(a.fields(), leftRow, ((Structs) right).fields(), rightRow);
        };
    }

    private static int compareNulls(Vector left, int leftRow, Vector right, int rightRow) {
        return Boolean.compare(left.isNull(leftRow), right.isNull(rightRow));
    }

    private static int compareString(Bytes left, int leftRow, Vector right, int rightRow) {
        return right instanceof Dictionary dictionary
                ? compareBytes(left, leftRow, dictionary.words(), dictionary.codes()[rightRow])
                : compareBytes(left, leftRow, (Bytes) right, rightRow);
    }

    private static int compareBytes(Bytes left, int leftRow, Bytes right, int rightRow) {
        return Arrays.compareUnsigned(
                left.data(),
                left.offsets()[leftRow],
                left.offsets()[leftRow + 1],
                right.data(),
                right.offsets()[rightRow],
                right.offsets()[rightRow + 1]);
    }

    private static int compareWides(Wides left, int leftRow, Wides right, int rightRow) {
        int order = Long.compare(left.high()[leftRow], right.high()[rightRow]);
        return order != 0 ? order : Long.compareUnsigned(left.low()[leftRow], right.low()[rightRow]);
    }

    private static int compareLists(Lists left, int leftRow, Lists right, int rightRow) {
        int leftStart = left.offsets()[leftRow];
        int rightStart = right.offsets()[rightRow];
        int leftLength = left.offsets()[leftRow + 1] - leftStart;
        int rightLength = right.offsets()[rightRow + 1] - rightStart;
        int order = 0;
        for (int i = 0; order == 0 && i < Math.min(leftLength, rightLength); i++) {
            order = compare(left.elements(), leftStart + i, right.elements(), rightStart + i);
        }
        return order != 0 ? order : Integer.compare(leftLength, rightLength);
    }
}
