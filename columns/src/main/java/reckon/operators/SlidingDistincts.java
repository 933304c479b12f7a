package reckon.operators;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.plan.AggregateCall;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.WindowCall;

/**
 * {@code count(DISTINCT)} over frames of rows that do not fit. It reads them once as they enter and once as they leave,
 * and holds only the values of about one frame.
 */
public final class SlidingDistincts implements FrameFunction {
    private static final int LEAST_STALE_VALUES = 1 << 16;
    private static final int COPIED_VALUES = 1 << 14;

    private final class Cursor {
        final BatchStream unread;
        Batch values;
        boolean @Nullable [] skipped;
        int[] numbers = {};
        int position;
        int row;

        Cursor(BatchStream unread) {
            this.unread = unread;
            values = Batches.empty(List.of(type));
        }

        /** @param change 1 for rows that enter, and -1 for those that leave */
        void moveTo(int target, int change) {
            for (; row < target; row++, position++) {
                if (position == numbers.length) {
                    read(Objects.requireNonNull(unread.next()));
                }
                if (skipped == null || !skipped[position]) {
                    int before = counts[numbers[position]];
                    counts[numbers[position]] += change;
                    distinct += Integer.signum(before + change) - Integer.signum(before);
                }
            }
        }

        private void read(Batch batch) {
            if (groups.size() > 2L * distinct + LEAST_STALE_VALUES) {
                forgetStaleValues();
            }
            Batch own = arguments.of(batch);
            skipped = arguments.skipped(batch, own);
            values = new Batch(own.rows(), List.of(Canonical.of(type, own.vector(0), own.rows())));
            position = 0;
            number();
        }

        void number() {
            numbers = groups.numbersOf(values, true);
            counts = counts.length < groups.capacity() ? Arrays.copyOf(counts, groups.capacity()) : counts;
            room.accept(2 * (groups.sizeInBytes() + (long) Integer.BYTES * counts.length));
        }
    }

    private final Type type;
    private final Arguments arguments;
    private final LongConsumer room;
    private final Cursor entering;
    private final Cursor leaving;
    private Groups groups;
    private int[] counts = {};
    private int distinct;

    /**
     * @param rows gives what the call reads, in the window's order
     * @param room is told how much it needs
     */
    public SlidingDistincts(AggregateCall call, Supplier<BatchStream> rows, LongConsumer room) {
        this.room = room;
        type = call.arguments().getFirst().type();
        arguments = Arguments.of(call, call.reads()).orElseThrow();
        groups = new Groups(List.of(type));
        entering = new Cursor(rows.get());
        leaving = new Cursor(rows.get());
    }

    /** A frame that starts with its partition forgets nothing, and DuckDB can spill for it. */
    public static boolean suits(WindowCall call, Rel.Window window) {
        return call.call().distinct()
                && FrameFunction.of(call, window).isPresent()
                && call.frame().start().kind() != WindowCall.BoundKind.UNBOUNDED_PRECEDING;
    }

    private void forgetStaleValues() {
        Groups live = new Groups(List.of(type));
        int[] liveCounts = new int[distinct];
        for (int from = 0; from < groups.size(); from += COPIED_VALUES) {
            int first = from;
            int size = Math.min(COPIED_VALUES, groups.size() - from);
            int[] kept =
                    IntStream.range(0, size).filter(i -> counts[first + i] > 0).toArray();
            int[] numbers = live.numbersOf(
                    Batches.gather(new Batch(size, groups.keys(from, from + size)), kept, kept.length), true);
            for (int i = 0; i < kept.length; i++) {
                liveCounts[numbers[i]] = counts[from + kept[i]];
            }
        }
        groups = live;
        counts = liveCounts;
        entering.number();
        leaving.number();
    }

    @Override
    public Vector next(int[] starts, int[] ends) {
        long[] results = new long[starts.length];
        for (int i = 0; i < results.length; i++) {
            entering.moveTo(ends[i], 1);
            leaving.moveTo(starts[i], -1);
            results[i] = distinct;
        }
        return new Longs(results, null);
    }
}
