package reckon.sql.exact;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.stream.IntStream;

/**
 * A value within a rounded formula. It is a fraction that never overflows, with a denominator above zero and in any terms.
 * A division by zero makes it a DOUBLE, and so it stays.
 */
public sealed interface Amount {
    sealed interface Fraction extends Amount {
        Large large();
    }

    /** Both parts have at most {@link #BITS}, so that a sum of two fits a long. */
    record Small(long numerator, long denominator) implements Fraction {
        private static final int BITS = 61;

        private static final long[] POWERS = IntStream.rangeClosed(0, 18)
                .mapToLong(zeros -> Math.powExact(10L, zeros))
                .toArray();

        static boolean fits(long factor, long other) {
            return 2 * Long.SIZE
                            - Long.numberOfLeadingZeros(Math.abs(factor))
                            - Long.numberOfLeadingZeros(Math.abs(other))
                    < BITS;
        }

        @Override
        public Large large() {
            return new Large(BigInteger.valueOf(numerator), BigInteger.valueOf(denominator));
        }
    }

    record Large(BigInteger numerator, BigInteger denominator) implements Fraction {
        @Override
        public Large large() {
            return this;
        }
    }

    record Inexact(double value) implements Amount {}

    static Amount decimal(long units, int scale) {
        return scale < Small.POWERS.length && Small.fits(units, 1)
                ? new Small(units, Small.POWERS[scale])
                : decimal(BigInteger.valueOf(units), scale);
    }

    static Amount decimal(BigInteger units, int scale) {
        return of(units, BigInteger.TEN.pow(scale));
    }

    static Amount of(BigDecimal number) {
        int scale = Math.max(0, number.scale());
        return decimal(number.setScale(scale).unscaledValue(), scale);
    }

    static Amount of(BigInteger numerator, BigInteger denominator) {
        return Math.max(numerator.bitLength(), denominator.bitLength()) < Small.BITS
                ? new Small(numerator.longValue(), denominator.longValue())
                : new Large(numerator, denominator);
    }

    /** A finite DOUBLE becomes the decimal that it prints as. */
    default Amount byDigits() {
        return this instanceof Inexact(double value) && Double.isFinite(value) ? of(BigDecimal.valueOf(value)) : this;
    }

    /** The nearest. */
    default double toDouble() {
        if (this instanceof Small a && (Math.abs(a.numerator) | a.denominator) < 1L << 53) {
            return (double) a.numerator / a.denominator;
        }
        return switch (this) {
            case Inexact a -> a.value;
            case Fraction a ->
                new BigDecimal(a.large().numerator)
                        .divide(new BigDecimal(a.large().denominator), new MathContext(60))
                        .doubleValue();
        };
    }

    default Amount negated() {
        return switch (this) {
            case Small a -> new Small(-a.numerator, a.denominator);
            case Large a -> new Large(a.numerator.negate(), a.denominator);
            case Inexact a -> new Inexact(-a.value);
        };
    }

    /** NaN counts as above zero. */
    default int signum() {
        return switch (this) {
            case Small a -> Long.signum(a.numerator);
            case Large a -> a.numerator.signum();
            case Inexact a -> Double.compare(a.value + 0.0, 0);
        };
    }

    /** As in SQL, NaN is the greatest value, and equal to itself. */
    default int compare(Amount other) {
        return this instanceof Fraction && other instanceof Fraction
                ? plus(other.negated()).signum()
                : Double.compare(toDouble() + 0.0, other.toDouble() + 0.0);
    }

    default Amount plus(Amount other) {
        if (this instanceof Small a
                && other instanceof Small b
                && Small.fits(Math.abs(a.numerator) | a.denominator, b.denominator)
                && Small.fits(b.numerator, a.denominator)) {
            return new Small(a.numerator * b.denominator + b.numerator * a.denominator, a.denominator * b.denominator);
        }
        if (this instanceof Fraction one && other instanceof Fraction two) {
            Large a = one.large();
            Large b = two.large();
            return of(
                    a.numerator.multiply(b.denominator).add(b.numerator.multiply(a.denominator)),
                    a.denominator.multiply(b.denominator));
        }
        return new Inexact(toDouble() + other.toDouble());
    }

    default Amount times(Amount other) {
        if (this instanceof Small a
                && other instanceof Small b
                && Small.fits(a.numerator, b.numerator)
                && Small.fits(a.denominator, b.denominator)) {
            return new Small(a.numerator * b.numerator, a.denominator * b.denominator);
        }
        if (this instanceof Fraction one && other instanceof Fraction two) {
            Large a = one.large();
            Large b = two.large();
            return of(a.numerator.multiply(b.numerator), a.denominator.multiply(b.denominator));
        }
        return new Inexact(toDouble() * other.toDouble());
    }

    default Amount over(Amount divisor) {
        if (this instanceof Inexact || divisor.signum() == 0) {
            return new Inexact(toDouble() / divisor.toDouble());
        }
        return switch (divisor) {
            case Small b -> times(new Small(b.signum() * b.denominator, Math.abs(b.numerator)));
            case Large b ->
                times(new Large(b.signum() < 0 ? b.denominator.negate() : b.denominator, b.numerator.abs()));
            case Inexact b -> new Inexact(toDouble() / b.value);
        };
    }

    /** With the sign of this one. */
    default Amount remainder(Amount divisor) {
        return over(divisor) instanceof Fraction quotient
                ? plus(quotient.units(Rounding.TRUNC, 0).times(divisor).negated())
                : new Inexact(toDouble() % divisor.toDouble());
    }

    default Amount rounded(Rounding rounding, int digits) {
        return this instanceof Inexact a
                ? new Inexact(rounding.of(a.value, digits))
                : units(rounding, digits).times(unit(digits));
    }

    /** The rounded value as a whole number of its last digit's units. A fraction then has the denominator 1. */
    default Amount units(Rounding rounding, int digits) {
        return switch (this instanceof Inexact ? this : over(unit(digits))) {
            case Small a -> new Small(rounding.whole(a.numerator, a.denominator), 1);
            case Large a ->
                of(
                        new BigDecimal(a.numerator)
                                .divide(new BigDecimal(a.denominator), 0, rounding.mode)
                                .toBigInteger(),
                        BigInteger.ONE);
            case Inexact a -> new Inexact(rounding.units(a.value, digits));
        };
    }

    /** No DOUBLE has a digit beyond these. */
    private static Amount unit(int digits) {
        Amount fraction = decimal(1, Math.abs(Math.clamp(digits, -400, 400)));
        return digits < 0 ? decimal(1, 0).over(fraction) : fraction;
    }
}
