package reckon.sql.exact;

import static java.math.BigInteger.ONE;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * The sum of fractions over many rows, from three sums of integers, which any plan adds up alike. Each row gives its whole
 * part, the first 86 bits of its rest, and a tally.
 *
 * <p>A rest is cut by less than one of its units, so the true sum lies in a known, narrow range. The result is the
 * simplest fraction there. That is the true sum if its denominator is below 2^43 / sqrt(rows), and within rows / 2^86 of it
 * otherwise.
 */
final class Totals {
    private static final int REST_BITS = 86;

    /** A tally has two counts: of all rows, and above it of those that are DOUBLEs, or too large for the sum of wholes. */
    private static final int COUNT_BITS = 62;

    private static final double TOO_LARGE = 1e38;

    private static final Amount.Fraction ZERO = new Amount.Small(0, 1);

    private Totals() {}

    static Amount whole(Amount row) {
        return summed(row).units(Rounding.FLOOR, 0);
    }

    static Amount rest(Amount row) {
        Amount.Large value = summed(row).large();
        return new Amount.Large(
                value.numerator().mod(value.denominator()).shiftLeft(REST_BITS).divide(value.denominator()), ONE);
    }

    static Amount tally(Amount row) {
        return isSummed(row) ? new Amount.Small(1, 1) : new Amount.Large(ONE.setBit(COUNT_BITS), ONE);
    }

    private static boolean isSummed(Amount row) {
        return row instanceof Amount.Small
                || (row instanceof Amount.Large large && large.numerator().bitLength() < 2 * COUNT_BITS)
                || (row instanceof Amount.Large && Math.abs(row.toDouble()) < TOO_LARGE);
    }

    private static Amount.Fraction summed(Amount row) {
        return isSummed(row) ? (Amount.Fraction) row : ZERO;
    }

    private static BigInteger integer(Amount whole) {
        return ((Amount.Fraction) whole).large().numerator();
    }

    /**
     * From the three sums, which are NULL without a row.
     *
     * @param plain the result in DOUBLEs, which counts if a row could not be summed
     */
    static @Nullable Amount of(
            @Nullable Amount wholes,
            @Nullable Amount rests,
            @Nullable Amount tallies,
            @Nullable Amount plain,
            boolean isMean) {
        if (wholes == null || rests == null || tallies == null) {
            return null;
        }
        BigInteger rows = integer(tallies);
        if (rows.bitLength() > COUNT_BITS) {
            return plain;
        }
        BigInteger unit = ONE.shiftLeft(REST_BITS);
        Amount sum = wholes.plus(simplest(integer(rests), unit, integer(rests).add(rows), unit));
        return isMean ? sum.over(tallies) : sum;
    }

    /** The fraction of the least denominator from a / b to c / d, by the continued fraction that the two share. */
    private static Amount.Large simplest(BigInteger a, BigInteger b, BigInteger c, BigInteger d) {
        BigInteger[] whole = a.divideAndRemainder(b);
        BigInteger next = whole[1].signum() == 0 ? whole[0] : whole[0].add(ONE);
        if (next.multiply(d).compareTo(c) <= 0) {
            return new Amount.Large(next, ONE);
        }
        Amount.Large inverse = simplest(d, c.subtract(whole[0].multiply(d)), b, whole[1]);
        return new Amount.Large(whole[0].multiply(inverse.numerator()).add(inverse.denominator()), inverse.numerator());
    }
}
