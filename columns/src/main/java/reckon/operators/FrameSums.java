package reckon.operators;

import org.jspecify.annotations.Nullable;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Wides;

/** Counts, exact sums and averages over frames. Each row is added once as it enters, and taken away as it leaves. */
final class FrameSums implements FrameFunction {
    private final @Nullable Sums sums;
    private final SortedRows.Called called;
    private final long[] lows;
    private final long @Nullable [] highs;

    private int start;
    private int end;
    private long count;

    // With a third word, no sum on the way to a result overflows.
    private long low;
    private long high;
    private long top;

    /** @param accumulator the call's, which tells what to make of a sum */
    FrameSums(Accumulator accumulator, SortedRows.Called called) {
        this.called = called;
        sums = accumulator instanceof Sums summing ? summing : null;
        Vector values =
                sums == null ? new Longs(new long[0], null) : called.arguments().vector(0);
        lows = values instanceof Wides wides ? wides.low() : ((Longs) values).values();
        highs = values instanceof Wides wides ? wides.high() : null;
    }

    @Override
    public Vector next(int[] starts, int[] ends) {
        long[] counts = new long[starts.length];
        long[] sumLows = new long[sums == null ? 0 : starts.length];
        long[] sumHighs = new long[sumLows.length];
        for (int i = 0; i < counts.length; i++) {
            moveTo(starts[i], ends[i]);
            counts[i] = count;
            if (sums != null) {
                if (top != high >> 63) {
                    throw Sums.overflow("128 bits");
                }
                sumLows[i] = low;
                sumHighs[i] = high;
            }
        }
        return sums == null ? new Longs(counts, null) : sums.finish(sumLows, sumHighs, counts);
    }

    private void moveTo(int newStart, int newEnd) {
        if (newStart >= end) {
            start = newStart;
            end = newStart;
            count = 0;
            low = 0;
            high = 0;
            top = 0;
        }
        for (; start < newStart; start++) {
            add(start, -1);
        }
        for (; end < newEnd; end++) {
            add(end, 0);
        }
    }

    /** @param flip all ones to take the row away. That is adding it to the sum's complement. */
    private void add(int row, long flip) {
        if (!called.counts(row)) {
            return;
        }
        count += flip | 1;
        if (sums != null) {
            long valueHigh = highs == null ? lows[row] >> 63 : highs[row];
            long lower = (low ^ flip) + lows[row];
            long middle = (high ^ flip) + valueHigh;
            long upper = middle + Sums.carry(low ^ flip, lower);
            top = ((top ^ flip) + (valueHigh >> 63) + Sums.carry(high ^ flip, middle) + Sums.carry(middle, upper))
                    ^ flip;
            high = upper ^ flip;
            low = lower ^ flip;
        }
    }
}
