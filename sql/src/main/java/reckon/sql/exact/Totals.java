package reckon.sql.exact;

import static java.math.BigInteger.ONE;

import java.math.BigDecimal;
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

    /** A tally has three counts: of all rows, of those that are +infinity or NaN, and of those that are -infinity or NaN. */
    private static final int COUNT_BITS = 42;

    private static final int TALLY_BITS = 3 * COUNT_BITS;

    private static final Amount.Fraction ZERO = new Amount.Small(0, 1);

    private Totals() {}

    static Amount whole(Amount row) {
        return finite(row).units(Rounding.FLOOR, 0);
    }

    static Amount rest(Amount row) {
        Amount.Large value = finite(row).large();
        return new Amount.Large(
                value.numerator().mod(value.denominator()).shiftLeft(REST_BITS).divide(value.denominator()), ONE);
    }

    static Amount tally(Amount row) {
        if (row instanceof Amount.Inexact(double value) && !Double.isFinite(value)) {
            BigInteger above = value < 0 ? ONE : ONE.setBit(COUNT_BITS);
            return new Amount.Large(value > 0 ? above : above.setBit(2 * COUNT_BITS), ONE);
        }
        return new Amount.Small(1, 1);
    }

    /** All three in one integer of any length, for a place that takes only one aggregate. */
    static Amount pack(Amount row) {
        BigInteger cut = integer(whole(row)).shiftLeft(REST_BITS).add(integer(rest(row)));
        return new Amount.Large(cut.shiftLeft(TALLY_BITS).add(integer(tally(row))), ONE);
    }

    static Amount ofPacked(Amount sum, boolean isMean) {
        BigInteger cut = integer(sum).shiftRight(TALLY_BITS);
        return of(
                cut.shiftRight(REST_BITS),
                cut.mod(ONE.shiftLeft(REST_BITS)),
                integer(sum).mod(ONE.shiftLeft(TALLY_BITS)),
                isMean);
    }

    private static BigInteger integer(Amount whole) {
        return finite(whole).large().numerator();
    }

    private static Amount.Fraction finite(Amount row) {
        return switch (row) {
            case Amount.Fraction fraction -> fraction;
            case Amount.Inexact(double value)
            when Double.isFinite(value) -> {
                BigDecimal digits = BigDecimal.valueOf(value);
                int scale = Math.max(0, digits.scale());
                yield new Amount.Large(digits.setScale(scale).unscaledValue(), BigInteger.TEN.pow(scale));
            }
            case Amount.Inexact _ -> ZERO;
        };
    }

    /** From the three sums, which are NULL without a row. */
    static @Nullable Amount of(
            @Nullable Amount wholes, @Nullable Amount rests, @Nullable Amount tallies, boolean isMean) {
        if (wholes == null || rests == null || tallies == null) {
            return null;
        }
        return of(integer(wholes), integer(rests), integer(tallies), isMean);
    }

    private static Amount of(BigInteger wholes, BigInteger least, BigInteger tally, boolean isMean) {
        boolean isAbove = count(tally, 1) > 0;
        boolean isBelow = count(tally, 2) > 0;
        if (isAbove || isBelow) {
            return new Amount.Inexact(
                    (isAbove ? Double.POSITIVE_INFINITY : 0) + (isBelow ? Double.NEGATIVE_INFINITY : 0));
        }
        BigInteger unit = ONE.shiftLeft(REST_BITS);
        Amount sum = Amount.decimal(wholes, 0).plus(simplest(least, unit, least.add(tally), unit));
        return isMean ? sum.over(Amount.decimal(tally, 0)) : sum;
    }

    private static long count(BigInteger tally, int place) {
        return tally.shiftRight(place * COUNT_BITS).longValue() & ((1L << COUNT_BITS) - 1);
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
