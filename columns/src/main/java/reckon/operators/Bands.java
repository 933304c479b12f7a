package reckon.operators;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.Canonical;
import reckon.columns.Expressions;
import reckon.columns.KeyTable;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.columns.Vectors;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.SortKey;
import reckon.plan.Type;

/**
 * Narrows the right rows of a key to those that can pass a condition such as {@code day BETWEEN valid_from AND valid_to}.
 * They are chained from the greatest lower bound down, and each knows the greatest upper bound of the rest of its chain.
 * It may leave a row that fails, so the condition is still tested.
 */
public final class Bands {
    /** While it is built. */
    public static final long BYTES_PER_ROW = 64;

    private static final int NONE = KeyTable.NONE;
    private static final List<Column> SORTED =
            List.of(new Column(0, "key", Type.BIGINT), new Column(1, "lower", Type.BIGINT));

    /** A term that holds only if the right value is at most the left one, or for an upper bound at least. */
    private record Bound(Function<Batch, Vector> left, Function<Batch, Vector> right, Type type, boolean isUpper) {
        /** The bits of an upper bound are inverted, which makes it a lower one. */
        long[] values(Function<Batch, Vector> side, Batch batch) {
            long[] values = ((Longs) Canonical.of(type, side.apply(batch), batch.rows())).values();
            long[] result = new long[batch.rows()];
            Arrays.setAll(result, row -> isUpper ? ~values[row] : values[row]);
            return result;
        }
    }

    private final Bound sortedBy;
    private final @Nullable Bound other;

    /** By row: the last row of its key's own chain, which names the key. */
    private final long[] keyOf;
    /** By key: where its rows stand in the order. */
    private final int[] starts;

    private final int[] ends;
    private final int[] order;
    private final long[] sorted;

    /** By row. */
    private final int[] following;

    private final long[] reach;

    /** By left row of the batch. */
    private long[] limits = {};

    private Bands(Batch right, IntUnaryOperator nextOfKey, Bound sortedBy, @Nullable Bound other) {
        this.sortedBy = sortedBy;
        this.other = other;
        int rows = right.rows();
        long[] values = sortedBy.values(sortedBy.right, right);
        reach = other == null ? new long[rows] : other.values(other.right, right);
        keyOf = new long[rows];
        for (int row = rows - 1; row >= 0; row--) {
            int next = nextOfKey.applyAsInt(row);
            keyOf[row] = next == NONE ? row : keyOf[next];
        }
        Ordering ordering = new Ordering(SortKey.allAscending(SORTED), SORTED);
        order = Sorter.sort(ordering, new Vector[] {new Longs(keyOf, null), new Longs(values, null)}, rows);
        starts = new int[rows];
        ends = new int[rows];
        sorted = new long[rows];
        following = new int[rows];
        for (int i = 0; i < rows; i++) {
            int row = order[i];
            int key = (int) keyOf[row];
            boolean isFirst = ends[key] == 0;
            starts[key] = isFirst ? i : starts[key];
            ends[key] = i + 1;
            sorted[i] = values[row];
            following[row] = isFirst ? NONE : order[i - 1];
            reach[row] = isFirst ? reach[row] : Math.min(reach[row], reach[order[i - 1]]);
        }
    }

    /**
     * Empty if the condition has no bound that Java can compute for all right rows.
     *
     * @param nextOfKey as {@link KeyTable#next}, whose chains ascend
     */
    public static Optional<Bands> of(
            Expr condition,
            List<Column> leftLayout,
            List<Column> rightLayout,
            Batch right,
            IntUnaryOperator nextOfKey) {
        List<Bound> bounds = condition.conjuncts().stream()
                .flatMap(term -> term instanceof Expr.Compare compare
                        ? Stream.concat(
                                bound(compare, false, leftLayout, rightLayout).stream(),
                                bound(compare, true, leftLayout, rightLayout).stream())
                        : Stream.empty())
                .toList();
        try {
            return bounds.stream()
                    .findFirst()
                    .map(first -> new Bands(
                            right,
                            nextOfKey,
                            first,
                            bounds.stream()
                                    .filter(bound -> bound.isUpper != first.isUpper)
                                    .findFirst()
                                    .orElse(null)));
        } catch (ArithmeticException _) {
            return Optional.empty();
        }
    }

    private static Optional<Bound> bound(
            Expr.Compare term, boolean swapped, List<Column> leftLayout, List<Column> rightLayout) {
        Expr left = swapped ? term.right() : term.left();
        Expr right = swapped ? term.left() : term.right();
        boolean less = term.comparison() == Expr.Comparison.LESS || term.comparison() == Expr.Comparison.LESS_OR_EQUAL;
        boolean greater =
                term.comparison() == Expr.Comparison.GREATER || term.comparison() == Expr.Comparison.GREATER_OR_EQUAL;
        if (!(less || greater)
                || !(Vectors.nulls(left.type(), 0) instanceof Longs)
                || !readsOnly(left, leftLayout)
                || !readsOnly(right, rightLayout)) {
            return Optional.empty();
        }
        return Expressions.compile(left, leftLayout)
                .flatMap(ofLeft -> Expressions.compile(right, rightLayout)
                        .map(ofRight -> new Bound(ofLeft, ofRight, left.type(), less != swapped)));
    }

    private static boolean readsOnly(Expr value, List<Column> layout) {
        return !value.reads().isEmpty() && layout.containsAll(value.reads());
    }

    /**
     * Turns the first row of each left row's key into the first of its band. False, and nothing is changed, if Java cannot
     * compute the batch's values.
     */
    public boolean narrow(Batch left, int[] firsts) {
        long[] values;
        try {
            values = sortedBy.values(sortedBy.left, left);
            limits = other == null ? new long[left.rows()] : other.values(other.left, left);
        } catch (ArithmeticException _) {
            return false;
        }
        for (int row = 0; row < values.length; row++) {
            if (firsts[row] != NONE) {
                int key = (int) keyOf[firsts[row]];
                int end = endOfBand(starts[key], ends[key], values[row]);
                firsts[row] = end == starts[key] ? NONE : within(order[end - 1], row);
            }
        }
        return true;
    }

    private int endOfBand(int start, int end, long value) {
        int base = start;
        for (int count = end - start; count > 1; count -= count / 2) {
            base += sorted[base + count / 2] <= value ? count / 2 : 0;
        }
        return sorted[base] <= value ? base + 1 : base;
    }

    /** The next right row for a row of the batch that was narrowed last, or {@link KeyTable#NONE}. */
    public int next(int right, int leftRow) {
        return within(following[right], leftRow);
    }

    private int within(int right, int leftRow) {
        return right == NONE || reach[right] > limits[leftRow] ? NONE : right;
    }
}
