package reckon.operators;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.Memory;
import reckon.columns.Vector;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Wides;
import reckon.columns.Vectors;
import reckon.plan.Type;

/** {@code min} and {@code max}. */
final class Extremes {
    private Extremes() {}

    /** Empty for the types whose order is not that of their bits or bytes, but for floating point. */
    static Optional<Supplier<Accumulator>> of(Type type, boolean greatest) {
        return Optional.ofNullable(
                switch (type.kind()) {
                    case VARCHAR, BLOB -> () -> new OfTexts(greatest);
                    case UBIGINT, UHUGEINT, TIMETZ, INTERVAL, LIST, ARRAY, STRUCT, MAP -> null;
                    default ->
                        () -> Vectors.isWide(type)
                                ? new OfWides(greatest)
                                : new OfLongs(greatest, type.isFloatingPoint());
                });
    }

    /**
     * Numbers of which the greatest wins. Of two zeros or two NaNs, the positive one does, for a {@code min} too.
     *
     * @param values none is NULL, unless its rank does not matter
     */
    static long[] ranksOfDoubles(long[] values, int rows, boolean greatest) {
        long[] ranks = new long[rows];
        for (int row = 0; row < rows; row++) {
            long sign = values[row] >> 63;
            long size = values[row] & Long.MAX_VALUE;
            if (size == 0) {
                ranks[row] = sign;
            } else if (Double.isNaN(Double.longBitsToDouble(size))) {
                ranks[row] = (greatest ? Long.MAX_VALUE : Long.MIN_VALUE + 2) + sign;
            } else {
                ranks[row] = size ^ (greatest ? sign : ~sign);
            }
        }
        return ranks;
    }

    static long doubleOfRank(long rank, boolean greatest) {
        long sign = rank >> 63;
        if (rank == sign) {
            return sign << 63;
        }
        return Double.isNaN(Double.longBitsToDouble(rank ^ sign))
                ? Double.doubleToLongBits(Double.NaN)
                        | (rank == Long.MAX_VALUE || rank == Long.MIN_VALUE + 2 ? 0 : Long.MIN_VALUE)
                : (rank ^ sign) | ((greatest ? sign : ~sign) << 63);
    }

    private static final class OfLongs implements Accumulator {
        private final boolean greatest;
        private final boolean isFloating;
        /** Turns a least value into a greatest. */
        private final long flip;

        private long[] best = {};

        OfLongs(boolean greatest, boolean isFloating) {
            this.greatest = greatest;
            this.isFloating = isFloating;
            this.flip = greatest || isFloating ? 0 : -1;
        }

        @Override
        public void reserve(int capacity) {
            int before = best.length;
            best = Arrays.copyOf(best, capacity);
            Arrays.fill(best, before, capacity, Long.MIN_VALUE);
        }

        @Override
        public void add(Batch arguments, int[] groups) {
            long[] values = ((Longs) arguments.vector(0)).values();
            long[] ranks = isFloating ? ranksOfDoubles(values, groups.length, greatest) : values;
            for (int row = 0; row < groups.length; row++) {
                best[groups[row]] = Math.max(best[groups[row]], ranks[row] ^ flip);
            }
        }

        @Override
        public Vector results(int from, long[] counts) {
            long[] values = new long[counts.length];
            Arrays.setAll(
                    values,
                    i -> counts[i] == 0
                            ? 0
                            : isFloating ? doubleOfRank(best[from + i], greatest) : best[from + i] ^ flip);
            return new Longs(values, Accumulator.nullsOf(counts));
        }

        @Override
        public long sizeInBytes() {
            return (long) Long.BYTES * best.length;
        }
    }

    private static final class OfWides implements Accumulator {
        /** Turns a least value into a greatest. */
        private final long flip;

        private long[] low = {};
        private long[] high = {};

        OfWides(boolean greatest) {
            flip = greatest ? 0 : -1;
        }

        @Override
        public void reserve(int capacity) {
            int before = low.length;
            low = Arrays.copyOf(low, capacity);
            high = Arrays.copyOf(high, capacity);
            Arrays.fill(high, before, capacity, Long.MIN_VALUE);
        }

        @Override
        public void add(Batch arguments, int[] groups) {
            Wides values = (Wides) arguments.vector(0);
            for (int row = 0; row < groups.length; row++) {
                int group = groups[row];
                long upper = values.high()[row] ^ flip;
                long lower = values.low()[row] ^ flip;
                if (upper > high[group] || (upper == high[group] && Long.compareUnsigned(lower, low[group]) > 0)) {
                    high[group] = upper;
                    low[group] = lower;
                }
            }
        }

        @Override
        public Vector results(int from, long[] counts) {
            return new Wides(part(low, from, counts), part(high, from, counts), Accumulator.nullsOf(counts));
        }

        private long[] part(long[] held, int from, long[] counts) {
            long[] values = new long[counts.length];
            Arrays.setAll(values, i -> counts[i] == 0 ? 0 : held[from + i] ^ flip);
            return values;
        }

        @Override
        public long sizeInBytes() {
            return 2L * Long.BYTES * low.length;
        }
    }

    private static final class OfTexts implements Accumulator {
        private static final int ARRAY_HEAD_BYTES = 24;

        private final boolean greatest;
        private byte[] @Nullable [] best = new byte[0][];
        /** The first bytes of each, as a number that is greater for a better text. Most rows lose to it. */
        private long[] starts = {};

        private long bytes;

        OfTexts(boolean greatest) {
            this.greatest = greatest;
        }

        @Override
        public void reserve(int capacity) {
            int before = starts.length;
            best = Arrays.copyOf(best, capacity);
            starts = Arrays.copyOf(starts, capacity);
            Arrays.fill(starts, before, capacity, Long.MIN_VALUE);
        }

        @Override
        public void add(Batch arguments, int[] groups) {
            Vector vector = arguments.vector(0);
            int[] codes = vector instanceof Dictionary coded ? coded.codes() : null;
            Bytes words = vector instanceof Dictionary coded ? coded.words() : (Bytes) vector;
            byte[] data = words.data();
            long flip = greatest ? Long.MIN_VALUE : Long.MAX_VALUE;
            for (int row = 0; row < groups.length; row++) {
                int word = codes == null ? row : codes[row];
                int from = words.offsets()[word];
                int to = words.offsets()[word + 1];
                long first = to - from < Long.BYTES
                        ? Memory.getPartialLong(data, from, to - from)
                        : Memory.getLong(data, from);
                long start = Long.reverseBytes(first) ^ flip;
                if (start >= starts[groups[row]]) {
                    offer(groups[row], start, data, from, to);
                }
            }
        }

        private void offer(int group, long start, byte[] data, int from, int to) {
            byte[] held = best[group];
            int order = held == null ? 0 : Arrays.compareUnsigned(data, from, to, held, 0, held.length);
            if (held == null || (greatest ? order > 0 : order < 0)) {
                bytes += to - from - (held == null ? -ARRAY_HEAD_BYTES : held.length);
                best[group] = Arrays.copyOfRange(data, from, to);
                starts[group] = start;
            }
        }

        @Override
        public Vector results(int from, long[] counts) {
            int[] offsets = new int[counts.length + 1];
            for (int i = 0; i < counts.length; i++) {
                byte[] text = best[from + i];
                offsets[i + 1] = Vectors.arrayLength((long) offsets[i] + (text == null ? 0 : text.length));
            }
            byte[] data = new byte[offsets[counts.length]];
            for (int i = 0; i < counts.length; i++) {
                byte[] text = best[from + i];
                if (text != null) {
                    System.arraycopy(text, 0, data, offsets[i], text.length);
                }
            }
            return new Bytes(data, offsets, Accumulator.nullsOf(counts));
        }

        @Override
        public long sizeInBytes() {
            return bytes + 2L * Long.BYTES * starts.length;
        }
    }
}
