package reckon.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Divisor;
import reckon.columns.Extent;
import reckon.columns.Scratch;
import reckon.columns.Vector;

/**
 * Sorts rows by many columns, as one array of numbers. Each number holds a row's position below as many of its leading
 * {@link Digit}s as fit, each cut down to the range that it really has. Rows that are still equal are sorted in the
 * same way from the next digit on, so later columns are read only for the rows that need them.
 */
final class Sorter {
    /** Learns of the places of several rows that the sort cannot tell apart, in ascending order. */
    interface Ties {
        void found(int from, int to);
    }

    private static final int MAX_COMPARED_ROWS = 8;

    /**
     * @param digit null where the rest of the order has to be found by comparing
     * @param nulls the rows for which the digit means nothing
     */
    private record Step(int column, @Nullable Digit digit, boolean descending, boolean @Nullable [] nulls) {}

    private final Ordering ordering;
    private final int columns;
    private final @Nullable Ties ties;
    private final Keys keys;
    private final int[] order;
    private final long[] packed;
    private final long[] scratch;
    private final int rowBits;
    private final List<Step> steps = new ArrayList<>();
    private int spelledColumns;

    private Sorter(Ordering ordering, int columns, @Nullable Ties ties, Keys keys, int rows, Scratch arrays) {
        this.columns = columns;
        this.ties = ties;
        this.ordering = ordering;
        this.keys = keys;
        order = new int[rows];
        for (int row = 0; row < rows; row++) {
            order[row] = row;
        }
        packed = arrays.longs(rows);
        scratch = arrays.longs(rows);
        rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows);
    }

    /** The rows' positions in order. Equal rows stay as they were. */
    static int[] sort(Ordering ordering, Vector[] keys, int rows) {
        return sort(ordering, new Keys(ordering, keys, rows), rows);
    }

    static int[] sort(Ordering ordering, Keys keys, int rows) {
        return sort(ordering, ordering.size(), keys, rows, null);
    }

    /** By only the first columns of the order. */
    static int[] sort(Ordering ordering, int columns, Keys keys, int rows, @Nullable Ties ties) {
        try (Scratch arrays = Scratch.open()) {
            Sorter sorter = new Sorter(ordering, columns, ties, keys, rows, arrays);
            sorter.sortRange(0, rows, 0);
            return sorter.order;
        }
    }

    /** For rows that are equal in all earlier steps. */
    private void sortRange(int from, int to, int firstStep) {
        Step step = step(firstStep);
        if (step == null) {
            if (ties != null) {
                ties.found(from, to);
            }
            return;
        }
        if (to - from <= MAX_COMPARED_ROWS || step.digit() == null) {
            sortByComparing(from, to, step.column());
            if (ties != null) {
                findTies(from, to, step.column(), ties);
            }
            return;
        }
        Arrays.fill(packed, from, to, 0);
        int room = Long.SIZE - 1 - rowBits;
        int usedBits = 0;
        int next = firstStep;
        while (step != null && step.digit() != null && usedBits < room) {
            step.digit().load(order, from, to, scratch);
            usedBits += appendDigit(step, from, to, room - usedBits);
            if (usedBits <= room) {
                step = step(++next);
            }
        }
        sortPacked(from, to, Math.min(usedBits, room));
        if (step != null || ties != null) {
            sortRuns(from, to, next);
        }
    }

    /** Appends the loaded digit, or its top bits if there is no room for all, and returns how many it has. */
    private int appendDigit(Step step, int from, int to, int room) {
        if (step.nulls() != null) {
            clearNulls(step.nulls(), from, to);
        }
        Extent extent = Extent.of(scratch, from, to - from);
        int bits = extent.bits();
        if (bits > 0) {
            int taken = Math.min(bits, room);
            append(
                    from,
                    to,
                    extent.lowest(),
                    extent.divisor(),
                    bits - taken,
                    taken,
                    step.descending() ? (1L << taken) - 1 : 0);
        }
        return bits;
    }

    private void clearNulls(boolean[] nulls, int from, int to) {
        for (int i = from; i < to; i++) {
            scratch[i] &= nulls[order[i]] ? 0 : -1;
        }
    }

    private void append(int from, int to, long base, Divisor divisor, int droppedBits, int bits, long flip) {
        for (int i = from; i < to; i++) {
            packed[i] = packed[i] << bits | (divisor.divide(scratch[i] - base) >>> droppedBits ^ flip);
        }
    }

    private void sortPacked(int from, int to, int keyBits) {
        for (int i = from; i < to; i++) {
            packed[i] = packed[i] << rowBits | order[i];
        }
        RadixSort.sort(packed, scratch, from, to, rowBits, keyBits);
        long rowMask = (1L << rowBits) - 1;
        for (int i = from; i < to; i++) {
            order[i] = (int) (packed[i] & rowMask);
        }
    }

    private void sortRuns(int from, int to, int nextStep) {
        int start = from;
        while (start < to) {
            int end = start + 1;
            while (end < to && (packed[end] ^ packed[start]) >>> rowBits == 0) {
                end++;
            }
            if (end - start > 1) {
                sortRange(start, end, nextStep);
            }
            start = end;
        }
    }

    private void findTies(int from, int to, int column, Ties listener) {
        for (int start = from, end = from + 1; end <= to; end++) {
            if (end == to || keys.compare(order[start], keys, order[end], column, columns) != 0) {
                if (end - start > 1) {
                    listener.found(start, end);
                }
                start = end;
            }
        }
    }

    /** A merge sort. */
    private void sortByComparing(int from, int to, int column) {
        if (to - from < 2) {
            return;
        }
        int middle = (from + to) >>> 1;
        sortByComparing(from, middle, column);
        sortByComparing(middle, to, column);
        for (int i = from; i < middle; i++) {
            scratch[i] = order[i];
        }
        int right = middle;
        for (int left = from, at = from; left < middle; at++) {
            int leftRow = (int) scratch[left];
            if (right < to && keys.compare(order[right], keys, leftRow, column, columns) < 0) {
                order[at] = order[right++];
            } else {
                order[at] = leftRow;
                left++;
            }
        }
    }

    /** Null after the last. A column is spelled only when the sort reaches it. */
    private @Nullable Step step(int index) {
        while (index >= steps.size() && spelledColumns < columns) {
            spell(spelledColumns++);
        }
        return index < steps.size() ? steps.get(index) : null;
    }

    private void spell(int column) {
        boolean[] nulls = keys.get(column).nulls();
        if (nulls != null) {
            steps.add(new Step(column, new Digit.Nulls(nulls), ordering.hasNullsFirst(column), null));
        }
        Digit.Spelling spelling = Digit.spell(keys.get(column), order.length);
        for (Digit digit : spelling.digits()) {
            steps.add(new Step(column, digit, ordering.isDescending(column), nulls));
        }
        if (!spelling.isWhole()) {
            steps.add(new Step(column, null, false, null));
        }
    }
}
