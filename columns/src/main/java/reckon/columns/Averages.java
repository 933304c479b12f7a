package reckon.columns;

import java.math.BigInteger;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Wides;
import reckon.plan.Type;

/**
 * Divides exact sums by counts, with the bits of DuckDB's {@code avg}. That works in C's {@code long double}, so each step
 * is rounded to 64 bits, and the quotient then once more to 53.
 */
public final class Averages {
    private static final boolean HAS_64_BITS = "amd64".equals(System.getProperty("os.arch"));
    private static final long EXACT_IN_A_DOUBLE = 1L << 53;
    private static final int MOST_SCALE = 18;

    private Averages() {}

    /** Other processors have another {@code long double}. */
    public static boolean supports(Type values) {
        return HAS_64_BITS && values.scale() <= MOST_SCALE;
    }

    /** NULL where the count is zero or NULL. */
    public static Longs of(Type values, Wides sums, long[] counts, int rows) {
        long power = Math.powExact(10L, values.scale());
        boolean inDoubles =
                values.kind() == Type.Kind.SMALLINT || (values.kind() == Type.Kind.DECIMAL && values.width() <= 4);
        long[] bits = new long[rows];
        for (int row = 0; row < rows; row++) {
            if (counts[row] > 0) {
                bits[row] = Double.doubleToRawLongBits(
                        inDoubles
                                ? sums.low()[row] / ((double) counts[row] * power)
                                : divide(sums.high()[row], sums.low()[row], counts[row], power));
            }
        }
        return new Longs(bits, Vectors.nullsWhere(rows, row -> counts[row] == 0));
    }

    private static double divide(long high, long low, long count, long power) {
        double divisor = (double) count * power;
        if (high == low >> 63 && -EXACT_IN_A_DOUBLE < low && low < EXACT_IN_A_DOUBLE && divisor < EXACT_IN_A_DOUBLE) {
            // The first rounding matters only to a quotient that is very near the middle between two doubles.
            double quotient = low / divisor;
            double error = Math.abs(Math.fma(-quotient, divisor, (double) low)) / divisor;
            if (error < 0.499 * Math.ulp(Math.nextDown(Math.abs(quotient))) || error == 0) {
                return quotient;
            }
        }
        BigInteger sum =
                rounded(BigInteger.valueOf(high).shiftLeft(Long.SIZE).add(new BigInteger(Long.toUnsignedString(low))));
        int extraBits = 200;
        BigInteger[] parts = sum.abs()
                .shiftLeft(extraBits)
                .divideAndRemainder(rounded(BigInteger.valueOf(count).multiply(BigInteger.valueOf(power))));
        BigInteger quotient = parts[1].signum() == 0 ? parts[0] : parts[0].setBit(0);
        return sum.signum() * Math.scalb(rounded(quotient).doubleValue(), -extraBits);
    }

    /** To 64 bits, and halves to even. */
    private static BigInteger rounded(BigInteger value) {
        int dropped = value.abs().bitLength() - Long.SIZE;
        if (dropped <= 0) {
            return value;
        }
        boolean up = value.testBit(dropped - 1) && (value.getLowestSetBit() < dropped - 1 || value.testBit(dropped));
        return value.shiftRight(dropped)
                .add(up ? BigInteger.ONE : BigInteger.ZERO)
                .shiftLeft(dropped);
    }
}
