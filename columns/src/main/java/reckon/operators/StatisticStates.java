package reckon.operators;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.Vector;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Longs;
import reckon.columns.Vectors;
import reckon.plan.Statistic;
import reckon.statistics.States;

/** An exact statistic of DOUBLE, as a whole or as one of its two steps. */
final class StatisticStates implements Accumulator {
    private static final int PREFETCHED_ROWS = 64;
    private static final int CACHED_WORDS = 1 << 16;

    private final Statistic.Step step;
    private final States kind;
    private final int words;
    private long[] states = {};

    @SuppressWarnings("UnusedVariable") // Written only, so that the compiler keeps the loads of prefetch.
    private long touched;

    StatisticStates(Statistic.Exact exact) {
        step = exact.step();
        kind = States.of(exact.statistic());
        words = kind.words();
    }

    @Override
    public void reserve(int capacity) {
        states = Arrays.copyOf(states, Vectors.arrayLength((long) capacity * words));
    }

    @Override
    public void add(Batch arguments, int[] groups) {
        if (step == Statistic.Step.MERGED) {
            merge(Vectors.plain(arguments.vector(0), groups.length), groups);
            return;
        }
        long[] y = ((Longs) arguments.vectors().getFirst()).values();
        long[] x = ((Longs) arguments.vectors().getLast()).values();
        for (int row = 0; row < groups.length; row++) {
            prefetch(groups, row);
            kind.add(states, groups[row] * words, Double.longBitsToDouble(y[row]), Double.longBitsToDouble(x[row]));
        }
    }

    /** Loads the states of the next rows at once. One by one, each would wait for memory alone. */
    private void prefetch(int[] groups, int from) {
        if (from % PREFETCHED_ROWS != 0 || states.length < CACHED_WORDS) {
            return;
        }
        long sum = 0;
        for (int row = from; row < Math.min(groups.length, from + PREFETCHED_ROWS); row++) {
            int at = groups[row] * words;
            sum += states[at] + states[at + Math.min(words - 1, 7)] + states[at + words * 3 / 4];
        }
        touched = sum;
    }

    private void merge(Bytes parts, int[] groups) {
        long[] part = new long[words];
        for (int row = 0; row < groups.length; row++) {
            prefetch(groups, row);
            kind.read(parts.data(), parts.offsets()[row], part);
            kind.combine(part, 0, states, groups[row] * words);
        }
    }

    @Override
    public Vector results(int from, long[] counts) {
        return step == Statistic.Step.PART
                ? written(from, counts.length)
                : doubles(counts.length, i -> kind.result(states, (from + i) * words));
    }

    static Vector doubles(int rows, IntFunction<@Nullable Double> values) {
        long[] bits = new long[rows];
        boolean[] nulls = new boolean[rows];
        for (int row = 0; row < rows; row++) {
            Double value = values.apply(row);
            nulls[row] = value == null;
            bits[row] = value == null ? 0 : Double.doubleToRawLongBits(value);
        }
        return new Longs(bits, Vectors.nullsWhere(rows, row -> nulls[row]));
    }

    private Vector written(int from, int count) {
        byte[] bytes = new byte[kind.mostBytes()];
        int[] offsets = new int[count + 1];
        for (int i = 0; i < count; i++) {
            if (bytes.length - offsets[i] < kind.mostBytes()) {
                bytes = Arrays.copyOf(bytes, 2 * bytes.length);
            }
            offsets[i + 1] = kind.write(states, (from + i) * words, bytes, offsets[i]);
        }
        return new Bytes(bytes, offsets, null);
    }

    @Override
    public long sizeInBytes() {
        return (long) Long.BYTES * states.length;
    }
}
