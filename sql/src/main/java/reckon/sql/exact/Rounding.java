package reckon.sql.exact;

import java.math.RoundingMode;
import java.util.stream.IntStream;

/**
 * The ways to round, and how they treat a DOUBLE. One that is as near to a tie or a whole unit as the quotient of two
 * DECIMALs may have fallen is taken for it. So 61.98 / 0.8, which is 77.47499999999999, is rounded as 77.475.
 */
public enum Rounding {
    ROUND(RoundingMode.HALF_UP),
    ROUND_EVEN(RoundingMode.HALF_EVEN),
    CEIL(RoundingMode.CEILING),
    FLOOR(RoundingMode.FLOOR),
    TRUNC(RoundingMode.DOWN);

    /** The dividend, the divisor and the quotient are each rounded once. */
    private static final double QUOTIENT_ERROR = 3 * 0x1p-53;

    /** Beyond so many units, that error is no longer small beside one of them. */
    private static final double MOST_UNITS = 1e14;

    private static final double[] POWERS = IntStream.rangeClosed(0, 38)
            .mapToDouble(zeros -> Double.parseDouble("1e" + zeros))
            .toArray();

    final RoundingMode mode;

    Rounding(RoundingMode mode) {
        this.mode = mode;
    }

    /** What cannot be scaled gives what it gave in DuckDB 1.5. */
    public double of(double value, int digits) {
        double units = units(value, digits);
        double rounded = digits < 0 ? units * power(digits) : units / power(digits);
        if (Double.isFinite(rounded)) {
            return rounded;
        }
        return digits < 0 && this != TRUNC ? 0 : value;
    }

    /** The rounded value as a whole number of its last digit's units. */
    public double units(double value, int digits) {
        double power = power(digits);
        double units = digits < 0 ? value / power : value * power;
        double mark = Math.rint(2 * units) / 2;
        double miss = digits < 0 ? Math.fma(mark, power, -value) / power : Math.fma(value, power, -mark);
        return whole(Math.abs(mark) < MOST_UNITS && Math.abs(miss) <= QUOTIENT_ERROR * Math.abs(mark) ? mark : units);
    }

    private double whole(double value) {
        return switch (this) {
            // Adding 0.5 would also carry the DOUBLE just below a tie over it.
            case ROUND -> Math.copySign(Math.floor(Math.abs(value) + Math.nextDown(0.5)), value);
            case ROUND_EVEN -> Math.rint(value);
            case CEIL -> Math.ceil(value);
            case FLOOR -> Math.floor(value);
            case TRUNC -> value < 0 ? Math.ceil(value) : Math.floor(value);
        };
    }

    /** @param denominator above zero, and below 2^62 */
    long whole(long numerator, long denominator) {
        long below = Math.floorDiv(numerator, denominator);
        long rest = numerator - below * denominator;
        long beyondHalf = 2 * rest - denominator;
        boolean goesUp = switch (this) {
            case ROUND -> beyondHalf > 0 || (beyondHalf == 0 && numerator > 0);
            case ROUND_EVEN -> beyondHalf > 0 || (beyondHalf == 0 && below % 2 != 0);
            case CEIL -> rest > 0;
            case FLOOR -> false;
            case TRUNC -> rest > 0 && numerator < 0;
        };
        return goesUp ? below + 1 : below;
    }

    private static double power(int digits) {
        long zeros = Math.abs((long) digits);
        return zeros < POWERS.length ? POWERS[(int) zeros] : Math.pow(10, (double) zeros);
    }
}
