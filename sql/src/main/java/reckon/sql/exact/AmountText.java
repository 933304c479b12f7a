package reckon.sql.exact;

import java.math.BigInteger;

/**
 * An {@link Amount} as a text that a column can carry. Equal fractions have one text, and texts sort as their values do, so
 * keys and comparisons need no arithmetic.
 *
 * <p>After a sign come the terms of the continued fraction, and an infinite one as its end. A greater term makes the value
 * greater and smaller in turn, so every other one is written in a mirrored alphabet. A term is one digit, or letters for
 * its length and then its digits.
 */
public final class AmountText {
    private static final String LEAST = "0";
    private static final char NEGATIVE = '1';
    private static final char POSITIVE = '2';
    private static final String GREATEST = "3";
    private static final String NAN = "4";

    /** Before the digits of a true DOUBLE, whose text does not sort. */
    private static final char INEXACT = '5';

    private static final char END = '~';
    private static final int MIRROR = '!' + '~';
    private static final int LENGTHS = 'z' - 'a';

    private AmountText() {}

    public static String of(Amount amount) {
        if (amount instanceof Amount.Inexact(double value)) {
            if (Double.isInfinite(value)) {
                return value < 0 ? LEAST : GREATEST;
            }
            return Double.isNaN(value) ? NAN : INEXACT + Double.toString(value);
        }
        boolean isMirrored = amount.signum() < 0;
        StringBuilder text = new StringBuilder(40).append(isMirrored ? NEGATIVE : POSITIVE);
        Amount rest = isMirrored ? amount.negated() : amount;
        while (rest instanceof Amount.Large(BigInteger above, BigInteger below)) {
            BigInteger[] parts = above.divideAndRemainder(below);
            append(text, parts[0].toString(), isMirrored);
            isMirrored = !isMirrored;
            rest = parts[1].signum() == 0 ? new Amount.Small(1, 0) : Amount.of(below, parts[1]);
        }
        long above = ((Amount.Small) rest).numerator();
        for (long below = ((Amount.Small) rest).denominator(); below != 0; isMirrored = !isMirrored) {
            long term = above / below;
            if (term < 10) {
                text.append(mirrored((int) ('0' + term), isMirrored));
            } else {
                append(text, Long.toString(term), isMirrored);
            }
            long remainder = above - term * below;
            above = below;
            below = remainder;
        }
        return text.append(mirrored(END, isMirrored)).toString();
    }

    private static void append(StringBuilder text, String digits, boolean isMirrored) {
        if (digits.length() > 1) {
            text.repeat(mirrored('z', isMirrored), digits.length() / LENGTHS);
            text.append(mirrored('a' + digits.length() % LENGTHS, isMirrored));
        }
        for (int i = 0; i < digits.length(); i++) {
            text.append(mirrored(digits.charAt(i), isMirrored));
        }
    }

    private static char mirrored(int letter, boolean isMirrored) {
        return (char) (isMirrored ? MIRROR - letter : letter);
    }

    public static Amount parse(String text) {
        char sign = text.charAt(0);
        if (sign == INEXACT) {
            return new Amount.Inexact(Double.parseDouble(text.substring(1)));
        }
        if (text.length() == 1) {
            return new Amount.Inexact(
                    text.equals(NAN) ? Double.NaN : (text.equals(LEAST) ? -1 : 1) * Double.POSITIVE_INFINITY);
        }
        Convergents value = new Convergents();
        boolean isMirrored = sign == NEGATIVE;
        for (int at = 1; at < text.length() - 1; isMirrored = !isMirrored) {
            int length = 0;
            while (mirrored(text.charAt(at), isMirrored) >= 'a') {
                length += mirrored(text.charAt(at++), isMirrored) - 'a';
            }
            int end = at + Math.max(length, 1);
            value.add(text, at, end, isMirrored);
            at = end;
        }
        return sign == NEGATIVE ? value.last().negated() : value.last();
    }

    /** The values of a continued fraction up to its last two terms, in longs until they would overflow. */
    private static final class Convergents {
        private long above = 1;
        private long below = 0;
        private long earlierAbove = 0;
        private long earlierBelow = 1;
        private BigInteger[] large = {};

        void add(String text, int from, int to, boolean isMirrored) {
            if (large.length == 0 && to - from <= 18) {
                long term = 0;
                for (int at = from; at < to; at++) {
                    term = term * 10 + mirrored(text.charAt(at), isMirrored) - '0';
                }
                if (Amount.Small.fits(term + 1, above | below | earlierAbove | earlierBelow)) {
                    long nextAbove = term * above + earlierAbove;
                    long nextBelow = term * below + earlierBelow;
                    earlierAbove = above;
                    earlierBelow = below;
                    above = nextAbove;
                    below = nextBelow;
                    return;
                }
            }
            if (large.length == 0) {
                large = new BigInteger[] {
                    BigInteger.valueOf(above),
                    BigInteger.valueOf(below),
                    BigInteger.valueOf(earlierAbove),
                    BigInteger.valueOf(earlierBelow)
                };
            }
            StringBuilder digits = new StringBuilder();
            text.substring(from, to).chars().forEach(letter -> digits.append(mirrored(letter, isMirrored)));
            BigInteger term = new BigInteger(digits.toString());
            large = new BigInteger[] {
                term.multiply(large[0]).add(large[2]), term.multiply(large[1]).add(large[3]), large[0], large[1]
            };
        }

        Amount last() {
            return large.length == 0 ? new Amount.Small(above, below) : Amount.of(large[0], large[1]);
        }
    }
}
