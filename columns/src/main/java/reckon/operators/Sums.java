package reckon.operators;

import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reckon.columns.Averages;
import reckon.columns.Batch;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Wides;
import reckon.columns.Vectors;
import reckon.plan.ReckonException;
import reckon.plan.Type;

/** Sums of integers and decimals in 128 bits, and their averages. */
final class Sums implements Accumulator {
    private static final BigInteger LEAST_OF_39_DIGITS = BigInteger.TEN.pow(38);

    /** A sum whose upper half is nearer to zero than this has fewer digits. */
    private static final long SAFE_HIGH = 1L << 62;

    private final Type result;
    private final @Nullable Type averaged;
    private long[] low = {};
    private long[] high = {};

    Sums(Type result, @Nullable Type averaged) {
        this.result = result;
        this.averaged = averaged;
    }

    static boolean suits(Type values, Type result) {
        return values.isExact() && result.isExact() && Vectors.isWide(result) && result.scale() == values.scale();
    }

    @Override
    public void reserve(int capacity) {
        low = Arrays.copyOf(low, capacity);
        high = Arrays.copyOf(high, capacity);
    }

    @Override
    public void add(Batch arguments, int[] groups) {
        if (arguments.vector(0) instanceof Wides wides) {
            addWides(wides.low(), wides.high(), groups);
        } else {
            addLongs(((Longs) arguments.vector(0)).values(), groups);
        }
    }

    /** The carry and the sign's extension cancel unless the lower half changes its sign. */
    private void addLongs(long[] values, int[] groups) {
        long[] lows = low;
        for (int row = 0; row < groups.length; row++) {
            int group = groups[row];
            long before = lows[group];
            long sum = before + values[row];
            lows[group] = sum;
            if ((before ^ sum) < 0) {
                high[group] += (values[row] >> 63) + carry(before, sum);
            }
        }
    }

    private void addWides(long[] lows, long[] highs, int[] groups) {
        for (int row = 0; row < groups.length; row++) {
            int group = groups[row];
            long sum = low[group] + lows[row];
            long upper = high[group] + highs[row] + carry(low[group], sum);
            if (((high[group] ^ upper) & (highs[row] ^ upper)) < 0) {
                throw overflow("128 bits");
            }
            low[group] = sum;
            high[group] = upper;
        }
    }

    static long carry(long before, long sum) {
        return Long.compareUnsigned(sum, before) < 0 ? 1 : 0;
    }

    static ReckonException overflow(String room) {
        return new ReckonException(ReckonException.Kind.DATA, "Overflow in a sum, which needs more than " + room);
    }

    @Override
    public Vector results(int from, long[] counts) {
        int to = from + counts.length;
        return finish(Arrays.copyOfRange(low, from, to), Arrays.copyOfRange(high, from, to), counts);
    }

    /** The results of these sums of so many values. */
    Vector finish(long[] lows, long[] highs, long[] counts) {
        for (int i = 0; result.kind() == Type.Kind.DECIMAL && i < counts.length; i++) {
            if (highs[i] <= -SAFE_HIGH || highs[i] >= SAFE_HIGH) {
                checkDigits(lows[i], highs[i]);
            }
        }
        Wides sums = new Wides(lows, highs, Accumulator.nullsOf(counts));
        return averaged == null ? sums : Averages.of(averaged, sums, counts, counts.length);
    }

    private static void checkDigits(long low, long high) {
        BigInteger sum = BigInteger.valueOf(high).shiftLeft(Long.SIZE).add(new BigInteger(Long.toUnsignedString(low)));
        if (sum.abs().compareTo(LEAST_OF_39_DIGITS) >= 0) {
            throw overflow("38 digits");
        }
    }

    @Override
    public long sizeInBytes() {
        return 2L * Long.BYTES * low.length;
    }
}
