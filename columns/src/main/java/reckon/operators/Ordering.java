package reckon.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Deferred;
import reckon.columns.Values;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.SortKey;
import reckon.plan.Type;

/**
 * An order of rows. After its own columns come the raw bits of those in which equal values can differ, so that arrival
 * never decides between 0.0 and -0.0.
 */
final class Ordering {
    /** Of the order's own columns. */
    private final List<Type> types;

    private final int[] positions;
    private final boolean[] descending;
    private final boolean[] nullsFirst;

    Ordering(List<SortKey> order, List<Column> layout) {
        List<Column> columns = SortKey.columnsOf(order);
        List<Column> raw = columns.stream()
                .filter(column -> column.type().hidesDifferences())
                .toList();
        types = Lists.map(columns, Column::type);
        positions = Batches.positions(Lists.join(columns, raw), layout);
        descending = new boolean[order.size() + raw.size()];
        nullsFirst = new boolean[descending.length];
        for (int i = 0; i < order.size(); i++) {
            descending[i] = order.get(i).descending();
            nullsFirst[i] = order.get(i).nullsFirst();
        }
    }

    /** By the keys, then the order, then the ties. */
    static Ordering of(List<Column> keys, List<SortKey> orderBy, List<Column> ties, List<Column> layout) {
        List<SortKey> order = new ArrayList<>();
        keys.forEach(key -> order.add(SortKey.ascending(key)));
        order.addAll(orderBy);
        for (Column tie : ties) {
            if (order.stream().noneMatch(earlier -> earlier.column().id() == tie.id())) {
                order.add(SortKey.ascending(tie));
            }
        }
        return new Ordering(order, layout);
    }

    /** What the other methods compare: one vector for each column of the order. */
    Vector[] keysOf(Batch batch) {
        Vector[] keys = new Vector[size()];
        Arrays.setAll(keys, column -> keyOf(batch, column));
        return keys;
    }

    Vector keyOf(Batch batch, int column) {
        return keyOf(batch.vector(positions[column]), batch.rows(), column);
    }

    /** For some of the rows. */
    Vector keyOf(Batch batch, int[] ascending, int column) {
        Batch alone = Batches.pick(batch, new int[] {positions[column]});
        return keyOf(Deferred.select(alone, ascending, ascending.length).vector(0), ascending.length, column);
    }

    private Vector keyOf(Vector vector, int rows, int column) {
        return column < types.size() ? Canonical.of(types.get(column), vector, rows) : vector;
    }

    /** How many of its columns come before the first whose position in the rows passes the test. */
    int columnsBefore(IntPredicate isAt) {
        return (int) Arrays.stream(positions).takeWhile(isAt.negate()).count();
    }

    int size() {
        return positions.length;
    }

    boolean isDescending(int column) {
        return descending[column];
    }

    boolean hasNullsFirst(int column) {
        return nullsFirst[column];
    }

    int compare(Vector[] left, int leftRow, Vector[] right, int rightRow, int fromColumn, int toColumn) {
        int order = 0;
        for (int column = fromColumn; order == 0 && column < toColumn; column++) {
            order = compare(column, left[column], leftRow, right[column], rightRow);
        }
        return order;
    }

    int compare(int column, Vector left, int leftRow, Vector right, int rightRow) {
        int order = Values.compare(left, leftRow, right, rightRow);
        if (order == 0) {
            return 0;
        }
        boolean byNull = left.isNull(leftRow) || right.isNull(rightRow);
        return (byNull ? nullsFirst[column] : descending[column]) ? -order : order;
    }
}
