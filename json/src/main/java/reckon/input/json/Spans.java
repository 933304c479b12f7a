package reckon.input.json;

import java.util.Arrays;

/** Where some values stand in a text. One that is absent starts and ends at 0. */
final class Spans {
    /** The start and the end of each. */
    private int[] bounds;

    Spans(int capacity) {
        bounds = new int[2 * Math.max(1, capacity)];
    }

    int start(int row) {
        return bounds[2 * row];
    }

    int end(int row) {
        return bounds[2 * row + 1];
    }

    boolean has(int row) {
        return end(row) != 0;
    }

    boolean isNull(byte[] text, int row) {
        return !has(row) || text[start(row)] == 'n';
    }

    void set(int row, int start, int end) {
        bounds[2 * row] = start;
        bounds[2 * row + 1] = end;
    }

    /** As {@link #set}, for the row after the last one. */
    void add(int row, int start, int end) {
        if (2 * row == bounds.length) {
            bounds = Arrays.copyOf(bounds, 2 * bounds.length);
        }
        set(row, start, end);
    }

    void clear(int count) {
        Arrays.fill(bounds, 0, 2 * count, 0);
    }

    Spans at(int[] rows, int count) {
        Spans some = new Spans(count);
        for (int i = 0; i < count; i++) {
            some.set(i, start(rows[i]), end(rows[i]));
        }
        return some;
    }
}
