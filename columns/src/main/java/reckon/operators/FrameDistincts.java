package reckon.operators;

import java.util.Arrays;
import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.plan.Column;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.cost.Footprint;

/** {@code count(DISTINCT)} over frames. Each value gets a number, and a count of its rows in the frame. */
final class FrameDistincts implements FrameFunction {
    static final long BYTES_PER_ROW = Footprint.SORTING_BYTES_PER_ROW;

    private final SortedRows.Called called;
    private final int[] numbers;
    private final int[] counts;
    private int start;
    private int end;
    private long distinct;

    FrameDistincts(Type type, SortedRows.Called called) {
        this.called = called;
        numbers = numbersOf(type, called.arguments());
        counts = new int[Arrays.stream(numbers).max().orElse(0) + 1];
    }

    /** Numbers the different values from zero. Sorting takes less room than a table of them would. */
    static int[] numbersOf(Type type, Batch values) {
        int rows = values.rows();
        Column value = new Column(0, "value", type);
        Ordering ordering = new Ordering(List.of(SortKey.ascending(value)), List.of(value));
        Keys keys = new Keys(ordering, values);
        int[] order = Sorter.sort(ordering, keys, rows);
        int[] numbers = new int[rows];
        for (int i = 1; i < rows; i++) {
            numbers[order[i]] = numbers[order[i - 1]] + (keys.compare(order[i - 1], keys, order[i], 0, 1) == 0 ? 0 : 1);
        }
        return numbers;
    }

    @Override
    public Vector next(int[] starts, int[] ends) {
        long[] results = new long[starts.length];
        for (int i = 0; i < results.length; i++) {
            for (; end < ends[i]; end++) {
                distinct += called.counts(end) && counts[numbers[end]]++ == 0 ? 1 : 0;
            }
            for (; start < starts[i]; start++) {
                distinct -= called.counts(start) && --counts[numbers[start]] == 0 ? 1 : 0;
            }
            results[i] = distinct;
        }
        return new Longs(results, null);
    }
}
