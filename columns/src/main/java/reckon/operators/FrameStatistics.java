package reckon.operators;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.plan.Statistic;
import reckon.statistics.States;

/**
 * An exact statistic over frames. A row cannot be taken out of a state, so a frame is two states: one of its rows from a
 * middle on, which grows, and one of those before. The latter are made backwards from the middle, once the frame's start
 * has passed the last one. Only those at the ends of blocks are kept, and the others are made for a block at a time.
 */
final class FrameStatistics implements FrameFunction {
    private static final int BLOCK_ROWS = 256;

    private final States kind;
    private final int words;
    private final SortedRows.Called called;
    private final long[] y;
    private final long[] x;

    private final long[] back;
    private final long[] work;
    private final long[] inBlock;
    private long[] afterBlocks = {};

    /** Where the first block begins. */
    private int first;

    private int block;
    private int middle;
    private int start = -1;
    private int end;
    private @Nullable Double result;

    FrameStatistics(Statistic statistic, SortedRows.Called called) {
        this.called = called;
        kind = States.of(statistic);
        words = kind.words();
        y = ((Longs) called.arguments().vectors().getFirst()).values();
        x = ((Longs) called.arguments().vectors().getLast()).values();
        back = new long[words];
        work = new long[words];
        inBlock = new long[BLOCK_ROWS * words];
    }

    /** For the state at the end of each block. */
    static long bytesPerRow(Statistic statistic) {
        return Math.ceilDiv((long) Long.BYTES * States.of(statistic).words(), BLOCK_ROWS);
    }

    @Override
    public Vector next(int[] starts, int[] ends) {
        return StatisticStates.doubles(starts.length, i -> {
            if (starts[i] != start || ends[i] != end) {
                result = moveTo(starts[i], ends[i]);
            }
            return result;
        });
    }

    private @Nullable Double moveTo(int newStart, int newEnd) {
        start = newStart;
        if (start > middle) {
            end = Math.max(end, start);
            middle = end;
            Arrays.fill(back, 0);
            makeBlocks();
        }
        for (; end < newEnd; end++) {
            add(back, end);
        }
        if (start == middle) {
            return kind.result(back, 0);
        }
        if (block != (start - first) / BLOCK_ROWS) {
            enter((start - first) / BLOCK_ROWS);
        }
        System.arraycopy(inBlock, (start - first) % BLOCK_ROWS * words, work, 0, words);
        kind.combine(back, 0, work, 0);
        return kind.result(work, 0);
    }

    private void makeBlocks() {
        first = start;
        block = -1;
        int blocks = Math.ceilDiv(middle - first, BLOCK_ROWS);
        afterBlocks = afterBlocks.length < blocks * words ? new long[blocks * words] : afterBlocks;
        Arrays.fill(work, 0);
        for (int after = blocks - 1, row = middle - 1; after >= 0; after--) {
            for (; row >= first + (after + 1L) * BLOCK_ROWS; row--) {
                add(work, row);
            }
            System.arraycopy(work, 0, afterBlocks, after * words, words);
        }
    }

    private void enter(int newBlock) {
        block = newBlock;
        int from = first + block * BLOCK_ROWS;
        System.arraycopy(afterBlocks, block * words, work, 0, words);
        for (int row = Math.min(middle - from, BLOCK_ROWS) - 1; row >= 0; row--) {
            add(work, from + row);
            System.arraycopy(work, 0, inBlock, row * words, words);
        }
    }

    private void add(long[] state, int row) {
        if (called.counts(row)) {
            kind.add(state, 0, Double.longBitsToDouble(y[row]), Double.longBitsToDouble(x[row]));
        }
    }
}
