package reckon.columns;

/**
 * Divides its own multiples, unsigned, with a shift and a multiplication. Times in whole seconds and prices in whole
 * units lose many bits to one.
 *
 * @param inverse the number that gives 1 when multiplied by the odd part of the value, modulo 2 to the 64th
 */
public record Divisor(long value, int shift, long inverse) {
    static final Divisor ONE = new Divisor(1, 0, 1);

    private static final int PROBED_VALUES = 16;

    /** The greatest that divides the distance of every value from the lowest. Most data shows it to be 1 at once. */
    public static Divisor common(long[] values, int from, int count, long lowest) {
        int at = from;
        int end = from + count;
        while (at < end && values[at] == lowest) {
            at++;
        }
        long candidate = 0;
        while (at < end) {
            candidate = greatestCommon(values[at] - lowest, candidate);
            if (candidate == 1) {
                return ONE;
            }
            at = of(candidate).firstIndivisible(values, at + 1, end, lowest);
        }
        return candidate == 0 ? ONE : of(candidate);
    }

    /** @param common zero for any */
    static long greatestCommon(long common, long other) {
        return other == 0 ? common : greatestCommon(other, Long.remainderUnsigned(common, other));
    }

    public long divide(long multiple) {
        return (multiple >>> shift) * inverse;
    }

    static Divisor of(long value) {
        int shift = Long.numberOfTrailingZeros(value);
        long odd = value >>> shift;
        long inverse = odd;
        // Newton's method: three bits are right at the start, and each step doubles them.
        for (int step = 0; step < 5; step++) {
            inverse *= 2 - odd * inverse;
        }
        return new Divisor(value, shift, inverse);
    }

    /** The values after the first few are mostly multiples, which a loop without a branch shows soonest. */
    private int firstIndivisible(long[] values, int from, int end, long lowest) {
        long largestQuotient = Long.divideUnsigned(-1, value);
        for (int i = from; i < end; i++) {
            if (excess(values[i] - lowest, largestQuotient) < 0) {
                return i;
            }
            if (i == from + PROBED_VALUES && dividesAll(values, i, end, lowest, largestQuotient)) {
                break;
            }
        }
        return end;
    }

    private boolean dividesAll(long[] values, int from, int end, long lowest, long largestQuotient) {
        long signs = 0;
        for (int i = from; i < end; i++) {
            signs |= excess(values[i] - lowest, largestQuotient);
        }
        return signs >= 0;
    }

    /** Negative unless the number is a multiple. */
    private long excess(long number, long largestQuotient) {
        long quotient = Long.rotateRight(number * inverse, shift);
        return quotient | (largestQuotient - quotient);
    }
}
