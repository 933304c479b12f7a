package reckon.operators;

import java.util.Arrays;
import reckon.columns.Values;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.plan.AggregateCall;

/** {@code min} and {@code max} over frames. It queues the rows that no later row of the frame beats, so the first is the best. */
final class FrameExtremes implements FrameFunction {
    private final SortedRows.Called called;
    private final Vector compared;
    /** 1 if the greater of the compared values wins, else -1. */
    private final int sign;

    private int[] queue = new int[16];
    private int head;
    private int tail;
    private int end;

    FrameExtremes(AggregateCall call, SortedRows.Called called) {
        this.called = called;
        boolean greatest = call.function().equals("max") || call.function().equals("bool_or");
        boolean isFloating = call.result().type().isFloatingPoint();
        Vector values = called.arguments().vector(0);
        sign = greatest || isFloating ? 1 : -1;
        // Rows with NULLs are never compared.
        compared = values instanceof Longs longs
                ? new Longs(
                        isFloating
                                ? Extremes.ranksOfDoubles(
                                        longs.values(), called.arguments().rows(), greatest)
                                : longs.values(),
                        null)
                : values;
    }

    @Override
    public Vector next(int[] starts, int[] ends) {
        int[] best = new int[starts.length];
        for (int i = 0; i < best.length; i++) {
            while (head < tail && queue[head] < starts[i]) {
                head++;
            }
            for (end = Math.max(end, starts[i]); end < ends[i]; end++) {
                if (called.counts(end)) {
                    enter(end);
                }
            }
            best[i] = head < tail ? queue[head] : -1;
        }
        return PickedRows.at(called.arguments().vector(0), best);
    }

    private void enter(int row) {
        while (head < tail && sign * Values.compare(compared, row, compared, queue[tail - 1]) >= 0) {
            tail--;
        }
        if (tail == queue.length) {
            queue = Arrays.copyOfRange(queue, head, head + Math.max(16, 2 * (tail - head)));
            tail -= head;
            head = 0;
        }
        queue[tail++] = row;
    }
}
