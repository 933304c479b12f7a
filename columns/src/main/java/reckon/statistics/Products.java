package reckon.statistics;

import org.jspecify.annotations.Nullable;

/**
 * Products with a significand of 128 bits, and an exponent that does not overflow. The order of n factors can change the
 * 53 bits of the result only if it lies within n * 2^-126 of the middle between two doubles, without being there.
 */
final class Products implements States {
    private static final int FLAGS = 0;
    /** The significand's first bit is set, and counts two to the exponent. */
    private static final int HIGH = 1;

    private static final int LOW = 2;
    private static final int EXPONENT = 3;

    private static final long ANY = 1;
    private static final long NEGATIVE = 2;
    private static final long ZERO = 4;
    /** Together with {@link #ZERO}, it is NaN. */
    private static final long INFINITE = 8;

    @Override
    public int words() {
        return 4;
    }

    @Override
    public void add(long[] states, int at, double y, double x) {
        long special = Double.isNaN(y) ? ZERO | INFINITE : y == 0 ? ZERO : Double.isInfinite(y) ? INFINITE : 0;
        long significand = special == 0 ? ExactSum.significand(y) : 1;
        int zeros = Long.numberOfLeadingZeros(significand);
        multiply(
                states,
                at,
                ANY | special | (Math.copySign(1, y) < 0 ? NEGATIVE : 0),
                significand << zeros,
                0,
                ExactSum.lastBit(y) + Long.SIZE - 1L - zeros);
    }

    @Override
    public void combine(long[] sources, int from, long[] states, int at) {
        if (sources[from + FLAGS] != 0) {
            multiply(
                    states,
                    at,
                    sources[from + FLAGS],
                    sources[from + HIGH],
                    sources[from + LOW],
                    sources[from + EXPONENT]);
        }
    }

    private static void multiply(long[] states, int at, long flags, long high, long low, long exponent) {
        long ownFlags = states[at + FLAGS];
        long ownHigh = ownFlags == 0 ? Long.MIN_VALUE : states[at + HIGH];
        long ownLow = states[at + LOW];
        long top = Math.unsignedMultiplyHigh(ownHigh, high);
        long rest = ownHigh * high;
        for (long part :
                new long[] {Math.unsignedMultiplyHigh(ownHigh, low), Math.unsignedMultiplyHigh(ownLow, high)}) {
            rest += part;
            top += Long.compareUnsigned(rest, part) < 0 ? 1 : 0;
        }
        boolean reachesTwo = top < 0;
        states[at + FLAGS] = ((ownFlags | flags) & ~NEGATIVE) | ((ownFlags ^ flags) & NEGATIVE);
        states[at + HIGH] = reachesTwo ? top : (top << 1) | (rest >>> (Long.SIZE - 1));
        states[at + LOW] = reachesTwo ? rest : rest << 1;
        states[at + EXPONENT] = states[at + EXPONENT] + exponent + (reachesTwo ? 1 : 0);
    }

    @Override
    public @Nullable Double result(long[] states, int at) {
        long flags = states[at + FLAGS];
        if (flags == 0) {
            return null;
        }
        if ((flags & ZERO) != 0 && (flags & INFINITE) != 0) {
            return Double.NaN;
        }
        // The last bit stands for all that follow it, so that the cast rounds as it would with them.
        long leading = (states[at + HIGH] >>> 1) | ((states[at + HIGH] & 1) != 0 || states[at + LOW] != 0 ? 1 : 0);
        int power = Math.clamp(states[at + EXPONENT] - (Long.SIZE - 2), Short.MIN_VALUE, Short.MAX_VALUE);
        double size = (flags & ZERO) != 0
                ? 0
                : (flags & INFINITE) != 0 ? Double.POSITIVE_INFINITY : Math.scalb((double) leading, power);
        return (flags & NEGATIVE) == 0 ? size : -size;
    }
}
