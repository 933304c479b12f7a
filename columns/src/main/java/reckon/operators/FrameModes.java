package reckon.operators;

import java.util.Arrays;
import java.util.Optional;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.OrderSensitivity;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.plan.cost.Footprint;

/** {@code mode} over frames. Of the values with the most rows, it is the one that comes first in the frame. */
final class FrameModes implements FrameFunction {
    private static final long BYTES_PER_ROW = 2 * Integer.BYTES + Footprint.SORTING_BYTES_PER_ROW;
    private static final long ONE_ROW = 1L << Integer.SIZE;

    private final SortedRows.Called called;
    private final int[] numbers;
    /** The next row that counts and has the same value. */
    private final int[] following;
    /** A tournament. A value's leaf has its count above the complement of its first row. */
    private final long[] best;

    private int start;
    private int end;

    private FrameModes(Type type, SortedRows.Called called) {
        this.called = called;
        numbers = FrameDistincts.numbersOf(type, called.arguments());
        following = new int[numbers.length];
        best = new long[2 * (Arrays.stream(numbers).max().orElse(0) + 1)];
        int[] upcoming = new int[best.length / 2];
        for (int row = numbers.length - 1; row >= 0; row--) {
            following[row] = upcoming[numbers[row]];
            upcoming[numbers[row]] = called.counts(row) ? row : following[row];
        }
    }

    /** Only for frames that DuckDB would sort for each row. In others, its choice depends on the frames before. */
    static Optional<Plan> of(WindowCall call, Rel.Window window) {
        Type type = call.call().arguments().getFirst().type();
        boolean suits = !window.ties().isEmpty()
                && OrderSensitivity.dependsOnOrder(call.call())
                && type.equals(call.result().type())
                && type.children().isEmpty()
                && !type.hidesDifferences();
        return Frames.Shape.of(call.frame(), window)
                .filter(shape -> suits && shape.has(Frames.Kind.VALUES))
                .map(shape ->
                        new Plan(shape, rows -> new FrameModes(type, rows.argumentsOf(call.call())), BYTES_PER_ROW));
    }

    @Override
    public Vector next(int[] starts, int[] ends) {
        int[] rows = new int[starts.length];
        for (int i = 0; i < rows.length; i++) {
            for (; end < ends[i]; end++) {
                long leaf = best[leafOf(end)];
                set(end, leaf < ONE_ROW ? entry(1, end) : leaf + ONE_ROW);
            }
            for (; start < starts[i]; start++) {
                set(start, entry((best[leafOf(start)] >>> Integer.SIZE) - 1, following[start]));
            }
            rows[i] = best[1] < ONE_ROW ? -1 : ~(int) best[1];
        }
        return Vectors.gatherOrNull(called.arguments().vector(0), rows, rows.length);
    }

    private static long entry(long count, int firstRow) {
        return count << Integer.SIZE | Integer.toUnsignedLong(~firstRow);
    }

    private int leafOf(int row) {
        return best.length / 2 + numbers[row];
    }

    private void set(int row, long entry) {
        if (called.counts(row)) {
            best[leafOf(row)] = entry;
            for (int node = leafOf(row) / 2; node > 0; node /= 2) {
                best[node] = Math.max(best[2 * node], best[2 * node + 1]);
            }
        }
    }
}
