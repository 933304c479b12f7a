package reckon.statistics;

import java.math.BigInteger;

/**
 * A sum of products of doubles, at a position in an array. Each term is cut into digits of 26 bits at fixed places,
 * and each place has a sum of its own, without carries. Only the highest places that any term reached are kept. So what is
 * dropped depends on the terms alone, and not on their order or grouping. A place holds at least 2^37 terms, and raises
 * beyond what it holds.
 *
 * <p>The first long is the highest place, or 0 for none. The sums follow, from that place down.
 *
 * @param places how many are kept
 */
record ExactSum(int places) {
    /** A product of four doubles has no more. */
    static final int TERM_DIGITS = 10;

    private static final int DIGIT_BITS = 26;
    private static final long DIGIT_MASK = (1L << DIGIT_BITS) - 1;
    /** The place of the digit that counts ones. Every place is then positive. */
    private static final int ONES = 200;

    private static final int FRACTION_BITS = 52;

    /** An integer that counts units of two to the {@code power}. */
    record Value(BigInteger units, int power) {
        private static final int LEADING_BITS = 900;

        static Value of(long number) {
            return new Value(BigInteger.valueOf(number), 0);
        }

        Value times(Value other) {
            return new Value(units.multiply(other.units), power + other.power);
        }

        Value times(long number) {
            return times(of(number));
        }

        Value minus(Value other) {
            int least = Math.min(power, other.power);
            return new Value(
                    units.shiftLeft(power - least).subtract(other.units.shiftLeft(other.power - least)), least);
        }

        int signum() {
            return units.signum();
        }

        /** Each side is rounded once, and so is the quotient. Only that can overflow. */
        double over(Value other) {
            int dropped = Math.max(0, units.bitLength() - LEADING_BITS);
            int otherDropped = Math.max(0, other.units.bitLength() - LEADING_BITS);
            return Math.scalb(
                    units.shiftRight(dropped).doubleValue()
                            / other.units.shiftRight(otherDropped).doubleValue(),
                    power + dropped - other.power - otherDropped);
        }

        double rounded() {
            return Math.scalb(units.doubleValue(), power);
        }
    }

    int words() {
        return 1 + places;
    }

    /** Adds a finite value. Its 53 bits lie in three digits. */
    void add(long[] sums, int at, double value) {
        long significand = significand(value);
        int power = lastBit(value);
        int shift = Math.floorMod(power, DIGIT_BITS);
        long sign = Double.doubleToRawLongBits(value) >> 63;
        long rest = significand >>> (DIGIT_BITS - shift);
        int top = (int) sums[at] - (ONES + 2 + Math.floorDiv(power, DIGIT_BITS));
        if (top < 0 || top + 2 >= places) {
            add(sums, at, 0, significand, power, sign);
            return;
        }
        addAt(sums, at + 1 + top, rest >>> DIGIT_BITS, sign);
        addAt(sums, at + 2 + top, rest & DIGIT_MASK, sign);
        addAt(sums, at + 3 + top, (significand << shift) & DIGIT_MASK, sign);
    }

    /** Adds the product of two finite values. */
    void add(long[] sums, int at, double x, double y) {
        long one = significand(x);
        long other = significand(y);
        long sign = (Double.doubleToRawLongBits(x) ^ Double.doubleToRawLongBits(y)) >> 63;
        add(sums, at, Math.multiplyHigh(one, other), one * other, lastBit(x) + lastBit(y), sign);
    }

    /** @param sign all ones for a negative term, else zero */
    private void add(long[] sums, int at, long high, long low, int power, long sign) {
        if ((high | low) == 0) {
            return;
        }
        int shift = Math.floorMod(power, DIGIT_BITS);
        int bits = high == 0
                ? Long.SIZE - Long.numberOfLeadingZeros(low)
                : 2 * Long.SIZE - Long.numberOfLeadingZeros(high);
        int lowest = ONES + Math.floorDiv(power, DIGIT_BITS);
        int count = 1 + (bits + shift - 1) / DIGIT_BITS;
        int below = raise(sums, at, lowest + count - 1) - lowest;
        long digit = low << shift;
        long restLow = low;
        long restHigh = high;
        for (int i = 0, step = DIGIT_BITS - shift; i < count; i++, step = DIGIT_BITS) {
            if (below - i < places) {
                addAt(sums, at + 1 + below - i, digit & DIGIT_MASK, sign);
            }
            restLow = (restLow >>> step) | (restHigh << -step);
            restHigh >>>= step;
            digit = restLow;
        }
    }

    /**
     * Adds a power of a finite value.
     *
     * @param digits room to work in
     */
    void addPower(long[] sums, int at, double value, int times, long[] digits) {
        if (value == 0) {
            return;
        }
        int power = times * lastBit(value);
        digits[0] = 1L << Math.floorMod(power, DIGIT_BITS);
        int count = 1;
        for (int factor = 0; factor < times; factor++) {
            count = multiply(digits, count, significand(value));
        }
        int highest = ONES + Math.floorDiv(power, DIGIT_BITS) + count - 1;
        int below = raise(sums, at, highest) - highest;
        for (int digit = count - 1; digit >= 0 && below < places; digit--) {
            addAt(sums, at + 1 + below++, digits[digit], value < 0 && times % 2 == 1 ? -1 : 0);
        }
    }

    void combine(long[] sources, int from, long[] sums, int at) {
        int highest = (int) sources[from];
        int below = raise(sums, at, highest) - highest;
        for (int place = 1; highest != 0 && below + place <= places; place++) {
            addAt(sums, at + below + place, sources[from + place], 0);
        }
    }

    Value value(long[] sums, int at) {
        int used = used(sums, at);
        BigInteger units = BigInteger.ZERO;
        for (int place = 1; place <= used; place++) {
            units = units.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(sums[at + place]));
        }
        return new Value(units, used == 0 ? 0 : lastPower(sums, at, used));
    }

    /** The nearest double. Most sums fit 128 bits, and are rounded without a {@link BigInteger}. */
    double rounded(long[] sums, int at) {
        int used = used(sums, at);
        long high = 0;
        long low = 0;
        for (int place = 1; place <= used; place++) {
            if (Math.abs(high) >= 1L << (Long.SIZE - 3 - DIGIT_BITS)) {
                return value(sums, at).rounded();
            }
            long shifted = low << DIGIT_BITS;
            high = ((high << DIGIT_BITS) | (low >>> -DIGIT_BITS)) + (sums[at + place] >> 63);
            low = shifted + sums[at + place];
            high += Long.compareUnsigned(low, shifted) < 0 ? 1 : 0;
        }
        if (high == low >> 63) {
            return Math.scalb((double) low, lastPower(sums, at, used));
        }
        // The last bit stands for all that follow it, so that the cast rounds as it would with them.
        int dropped = Long.SIZE + 1 - Long.numberOfLeadingZeros(high ^ (high >> 63));
        long leading = (high << -dropped) | (low >>> dropped) | (low << -dropped == 0 ? 0 : 1);
        return Math.scalb((double) leading, lastPower(sums, at, used) + dropped);
    }

    private int used(long[] sums, int at) {
        int used = places;
        while (used > 0 && sums[at + used] == 0) {
            used--;
        }
        return used;
    }

    private static int lastPower(long[] sums, int at, int used) {
        return DIGIT_BITS * ((int) sums[at] - ONES - used + 1);
    }

    /** Makes the sum reach this place, and gives its highest. */
    private int raise(long[] sums, int at, int place) {
        int steps = place - (int) sums[at];
        if (steps > 0) {
            for (int i = places; i > 0; i--) {
                sums[at + i] = i > steps ? sums[at + i - steps] : 0;
            }
            sums[at] = place;
        }
        return (int) sums[at];
    }

    /** The digits are least first. It gives their new count. */
    private static int multiply(long[] digits, int count, long factor) {
        long carry = 0;
        int digit = 0;
        for (; digit < count; digit++) {
            long low = digits[digit] * (factor & DIGIT_MASK) + (carry & DIGIT_MASK);
            carry = digits[digit] * (factor >>> DIGIT_BITS) + (carry >>> DIGIT_BITS) + (low >>> DIGIT_BITS);
            digits[digit] = low & DIGIT_MASK;
        }
        for (; carry != 0; carry >>>= DIGIT_BITS) {
            digits[digit++] = carry & DIGIT_MASK;
        }
        return digit;
    }

    static int lastBit(double value) {
        return Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - FRACTION_BITS;
    }

    static long significand(double value) {
        long fraction = Double.doubleToRawLongBits(value) & ((1L << FRACTION_BITS) - 1);
        return Math.getExponent(value) < Double.MIN_EXPONENT ? fraction : fraction | (1L << FRACTION_BITS);
    }

    private static void addAt(long[] sums, int position, long amount, long sign) {
        sums[position] = Math.addExact(sums[position], (amount ^ sign) - sign);
    }
}
