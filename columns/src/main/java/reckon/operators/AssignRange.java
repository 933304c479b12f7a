package reckon.operators;

import java.util.Arrays;
import java.util.List;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.plan.SortKey;

/** Adds to each row the count of cuts that sort before or with it. */
public final class AssignRange {
    private final Ordering ordering;
    private final int columnCount;
    private final Vector[] cuts;
    private final int cutCount;

    /** For each cut, the next one that differs from it in the first column. */
    private final int[] endsOfEqualFirst;

    /** Reads all cuts, and closes their stream. */
    public AssignRange(Rel.AssignRange rel, BatchStream cutRows) {
        ordering = new Ordering(rel.order(), rel.input().columns());
        columnCount = rel.order().size();
        List<Column> columns = SortKey.columnsOf(rel.order());
        Batch unsorted =
                Batches.collect(cutRows, columns.stream().map(Column::type).toList());
        Ordering cutOrdering = new Ordering(rel.order(), columns);
        cutCount = unsorted.rows();
        int[] order = Sorter.sort(cutOrdering, cutOrdering.keysOf(unsorted), cutCount);
        cuts = cutOrdering.keysOf(Batches.gather(unsorted, order, cutCount));
        endsOfEqualFirst = new int[cutCount];
        for (int cut = cutCount - 1; cut >= 0; cut--) {
            boolean repeats =
                    cut + 1 < cutCount && ordering.compare(cuts, cut, cuts, cut + 1, 0, Math.min(1, columnCount)) == 0;
            endsOfEqualFirst[cut] = repeats ? endsOfEqualFirst[cut + 1] : cut + 1;
        }
    }

    public Batch apply(Batch batch) {
        Vector[] keys = ordering.keysOf(batch);
        long[] ranges = new long[batch.rows()];
        if (columnCount > 0
                && cutCount > 0
                && keys[0] instanceof Vector.Longs first
                && first.nulls() == null
                && cuts[0].nulls() == null) {
            searchByFirstColumn(first.values(), keys, ranges);
        } else {
            Arrays.setAll(ranges, row -> search(keys, row, 0, cutCount, 0));
        }
        return Batches.extend(batch, List.of(new Vector.Longs(ranges, null)));
    }

    /** Most rows differ from every cut in their first column, and need no other. */
    private void searchByFirstColumn(long[] values, Vector[] keys, long[] ranges) {
        long[] firstCuts = ((Vector.Longs) cuts[0]).values();
        long flip = ordering.isDescending(0) ? -1 : 0;
        int[] before = new int[ranges.length];
        for (int length = cutCount; length > 1; length -= length >>> 1) {
            narrow(firstCuts, flip, values, length >>> 1, before);
        }
        narrow(firstCuts, flip, values, 1, before);
        for (int row = 0; row < ranges.length; row++) {
            int cut = before[row];
            boolean tied = cut < cutCount && firstCuts[cut] == values[row];
            ranges[row] = tied ? search(keys, row, cut, endsOfEqualFirst[cut], 1) : cut;
        }
    }

    /** One step of a binary search for all rows. It has no branch, and no row waits for another. */
    private static void narrow(long[] firstCuts, long flip, long[] values, int step, int[] before) {
        for (int row = 0; row < before.length; row++) {
            before[row] += step & below(firstCuts[before[row] + step - 1] ^ flip, values[row] ^ flip);
        }
    }

    /** All ones if the first is less, else zero: the sign of the difference, mended where that overflows. */
    private static int below(long first, long second) {
        long difference = first - second;
        return (int) ((difference ^ ((first ^ second) & (difference ^ first))) >> 63);
    }

    private int search(Vector[] keys, int row, int fromCut, int toCut, int fromColumn) {
        int low = fromCut;
        int high = toCut;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (ordering.compare(cuts, middle, keys, row, fromColumn, columnCount) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
