package reckon.columns;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Longs;
import reckon.plan.Expr.Comparison;

/** The loops behind a {@link Mask}. Those that compare take {@link Canonical} vectors, and order NULL last. */
final class Masks {
    private static final long LEAST_ROWS_PER_WORD = 8;

    private Masks() {}

    static byte[] constant(int rows, boolean holds) {
        byte[] mask = new byte[rows];
        Arrays.fill(mask, bit(holds));
        return mask;
    }

    static byte[] all(List<Mask> terms, Batch batch) {
        byte[] mask = constant(batch.rows(), true);
        for (Mask term : terms) {
            byte[] more = term.of(batch);
            for (int i = 0; i < mask.length; i++) {
                mask[i] &= more[i];
            }
        }
        return mask;
    }

    static byte[] any(List<Mask> terms, Batch batch) {
        byte[] mask = new byte[batch.rows()];
        for (Mask term : terms) {
            byte[] more = term.of(batch);
            for (int i = 0; i < mask.length; i++) {
                mask[i] |= more[i];
            }
        }
        return mask;
    }

    /** Keeps the mask if the test was wanted true, else inverts it. */
    static byte[] wanting(boolean wanted, byte[] mask) {
        for (int i = 0; !wanted && i < mask.length; i++) {
            mask[i] ^= 1;
        }
        return mask;
    }

    /** Gives the vector's NULL rows one outcome. */
    static byte[] atNulls(Vector vector, boolean holds, byte[] mask) {
        boolean[] nulls = vector.nulls();
        int outcome = bit(holds);
        for (int i = 0; nulls != null && i < mask.length; i++) {
            mask[i] = (byte) (mask[i] ^ ((mask[i] ^ outcome) & Vectors.bit(nulls[i])));
        }
        return mask;
    }

    /** The outcomes of a comparison as three bits: for less, for equal and for greater. */
    static int outcomes(Comparison comparison) {
        return switch (comparison) {
            case LESS -> 0b001;
            case EQUAL, NOT_DISTINCT -> 0b010;
            case LESS_OR_EQUAL -> 0b011;
            case GREATER -> 0b100;
            case NOT_EQUAL, DISTINCT -> 0b101;
            case GREATER_OR_EQUAL -> 0b110;
        };
    }

    /** A step is 1 for a column, and 0 for a constant, which has one row. */
    static byte[] compare(int outcomes, Vector left, int leftStep, Vector right, int rightStep, int rows) {
        boolean equal = outcomes == outcomes(Comparison.EQUAL);
        if ((equal || outcomes == outcomes(Comparison.NOT_EQUAL))
                && leftStep > rightStep
                && left instanceof Bytes strings
                && !right.isNull(0)) {
            // Most strings differ from a constant in their length alone.
            Bytes word = Vectors.plain(right, 1);
            byte[] mask = equalTo(strings, rows, Arrays.copyOfRange(word.data(), word.offsets()[0], word.offsets()[1]));
            return wanting(equal, atNulls(strings, false, mask));
        }
        if (leftStep == 1
                && rightStep == 1
                && left instanceof Longs(long[] first, boolean[] firstNulls)
                && right instanceof Longs(long[] second, boolean[] secondNulls)
                && firstNulls == null
                && secondNulls == null) {
            return compare(outcomes, first, second, rows);
        }
        if (leftStep == 1
                && left instanceof Vector.Wides first
                && right instanceof Vector.Wides second
                && first.nulls() == null
                && second.nulls() == null) {
            return compareWides(outcomes, first, second, rightStep, rows);
        }
        if (leftStep == 1
                && rightStep == 1
                && left instanceof Vector.Dictionary one
                && right instanceof Vector.Dictionary other
                && LEAST_ROWS_PER_WORD * ((long) one.size() + other.size()) <= rows) {
            return compareWords(outcomes, one, other, rows);
        }
        byte[] mask = new byte[rows];
        for (int i = 0; i < rows; i++) {
            mask[i] = outcome(outcomes, Integer.signum(Values.compare(left, i * leftStep, right, i * rightStep)));
        }
        return mask;
    }

    private static byte[] compareWides(int outcomes, Vector.Wides left, Vector.Wides right, int step, int rows) {
        byte[] mask = new byte[rows];
        for (int i = 0; i < rows; i++) {
            mask[i] = left.high()[i] == right.high()[i * step]
                    ? outcome(outcomes, left.low()[i] ^ Long.MIN_VALUE, right.low()[i * step] ^ Long.MIN_VALUE)
                    : outcome(outcomes, left.high()[i], right.high()[i * step]);
        }
        return mask;
    }

    /** By their ranks among the words of both sides. */
    private static byte[] compareWords(int outcomes, Vector.Dictionary left, Vector.Dictionary right, int rows) {
        Vector words = Concatenation.of(List.of(
                new Concatenation.Piece(left.words(), left.size()),
                new Concatenation.Piece(right.words(), right.size())));
        long[] ranks = new long[left.size() + right.size()];
        Comparator<Integer> order = (one, other) -> Values.compare(words, one, words, other);
        List<Integer> sorted =
                IntStream.range(0, ranks.length).boxed().sorted(order).toList();
        for (int i = 1; i < ranks.length; i++) {
            ranks[sorted.get(i)] = order.compare(sorted.get(i - 1), sorted.get(i)) == 0 ? ranks[sorted.get(i - 1)] : i;
        }
        return compare(outcomes, ranksOf(left, ranks, 0, rows), ranksOf(right, ranks, left.size(), rows), rows);
    }

    private static long[] ranksOf(Vector.Dictionary column, long[] ofWords, int first, int rows) {
        long[] ranks = new long[rows];
        for (int i = 0; i < rows; i++) {
            ranks[i] = column.isNull(i) ? ofWords.length : ofWords[first + column.codes()[i]];
        }
        return ranks;
    }

    /** Takes no notice of NULLs. */
    static byte[] compare(int outcomes, Longs left, long right, int rows) {
        long[] values = left.values();
        byte[] mask = new byte[rows];
        for (int i = 0; i < rows; i++) {
            mask[i] = outcome(outcomes, values[i], right);
        }
        return mask;
    }

    private static byte[] compare(int outcomes, long[] left, long[] right, int rows) {
        byte[] mask = new byte[rows];
        for (int i = 0; i < rows; i++) {
            mask[i] = outcome(outcomes, left[i], right[i]);
        }
        return mask;
    }

    static byte[] found(int[] matches) {
        byte[] mask = new byte[matches.length];
        for (int i = 0; i < mask.length; i++) {
            mask[i] = (byte) (~matches[i] >>> 31);
        }
        return mask;
    }

    private static byte[] equalTo(Bytes strings, int rows, byte[] word) {
        int[] offsets = strings.offsets();
        byte[] data = strings.data();
        int headBytes = Math.min(word.length, Long.BYTES - 1);
        long head = Memory.getPartialLong(word, 0, headBytes);
        byte[] mask = new byte[rows];
        for (int i = 0; i < rows; i++) {
            // One branch, which is seldom taken: the length alone is often the same.
            long differences = (offsets[i + 1] - offsets[i] - word.length)
                    | (Memory.getPartialLong(data, offsets[i], Math.min(headBytes, data.length - offsets[i])) ^ head);
            mask[i] = bit(differences == 0 && standsAt(data, offsets[i], word));
        }
        return mask;
    }

    static boolean standsAt(byte[] data, int at, byte[] part) {
        return part.length == 0
                || (data[at] == part[0] && Arrays.equals(data, at, at + part.length, part, 0, part.length));
    }

    /** Without a branch, which unsorted data would defeat, and in steps that the compiler can vectorise. */
    private static byte outcome(int outcomes, long left, long right) {
        long difference = left - right;
        long less = (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
        long unequal = (difference | -difference) >>> 63;
        return (byte) ((less & outcomes) | (~unequal & (outcomes >> 1) & 1) | ((unequal ^ less) & (outcomes >> 2)));
    }

    private static byte outcome(int outcomes, int sign) {
        return (byte) (outcomes >> (sign + 1) & 1);
    }

    private static byte bit(boolean holds) {
        return holds ? (byte) 1 : (byte) 0;
    }
}
