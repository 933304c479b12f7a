package reckon.operators;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.plan.SortKey;

/** Adds to each row the count of cuts that sort before or with it. */
public final class AssignRange {
    private final Ordering ordering;
    private final int columnCount;
    private final Keys cuts;
    private final int cutCount;

    /** For each cut, the next one that differs from it in the first column. */
    private final int[] endsOfEqualFirst;

    private final @Nullable CutIndex firstColumn;

    /** For any other first column: the cuts' {@link Prefixes}, which ascend. */
    private record ByPrefix(Prefixes prefixes, long[] ofCuts, CutIndex index) {}

    private final @Nullable ByPrefix byPrefix;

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
        cuts = new Keys(cutOrdering, Batches.gather(unsorted, order, cutCount));
        endsOfEqualFirst = new int[cutCount];
        for (int cut = cutCount - 1; cut >= 0; cut--) {
            boolean repeats = cut + 1 < cutCount && cuts.compare(cut, cuts, cut + 1, 0, Math.min(1, columnCount)) == 0;
            endsOfEqualFirst[cut] = repeats ? endsOfEqualFirst[cut + 1] : cut + 1;
        }
        firstColumn = cutCount > 0 && hasPlainNumbers(cuts, 0)
                ? new CutIndex(((Vector.Longs) cuts.get(0)).values(), cutCount, ordering.isDescending(0))
                : null;
        byPrefix = cutCount > 0 && columnCount > 0 && Prefixes.suit(cuts.get(0)) ? indexPrefixes() : null;
    }

    private ByPrefix indexPrefixes() {
        var prefixes = new Prefixes(cuts.get(0), cutCount, ordering.isDescending(0), ordering.hasNullsFirst(0));
        long[] ofCuts = prefixes.of(cuts.get(0), cutCount);
        return new ByPrefix(prefixes, ofCuts, new CutIndex(ofCuts, cutCount, false));
    }

    public Batch apply(Batch batch) {
        long[] ranges = new long[batch.rows()];
        try (Scratch scratch = Scratch.open()) {
            Keys keys = new Keys(ordering, scratch.view(batch));
            if (firstColumn != null && hasPlainNumbers(keys, 0)) {
                searchByFirstColumn(firstColumn, keys, ranges, scratch);
            } else if (byPrefix != null) {
                searchByPrefix(byPrefix, keys, ranges, scratch);
            } else {
                Arrays.setAll(ranges, row -> search(keys, row, 0, cutCount, 0));
            }
        }
        return Batches.extend(batch, List.of(new Vector.Longs(ranges, null)));
    }

    /** Only a row whose prefix is also a cut's is compared. */
    private void searchByPrefix(ByPrefix known, Keys keys, long[] ranges, Scratch scratch) {
        long[] values = known.prefixes().of(keys.get(0), ranges.length);
        int[] before = known.index().cutsBefore(values, ranges.length, scratch.ints(ranges.length));
        for (int row = 0; row < ranges.length; row++) {
            int cut = before[row];
            ranges[row] =
                    cut < cutCount && known.ofCuts()[cut] == values[row] ? search(keys, row, cut, cutCount, 0) : cut;
        }
    }

    /** Most rows differ from every cut in their first column, and need no other. */
    private void searchByFirstColumn(CutIndex index, Keys keys, long[] ranges, Scratch scratch) {
        long[] values = ((Vector.Longs) keys.get(0)).values();
        int[] before = index.cutsBefore(values, ranges.length, scratch.ints(ranges.length));
        long[] firstCuts = ((Vector.Longs) cuts.get(0)).values();
        int[] tied = scratch.ints(ranges.length);
        int ties = 0;
        for (int row = 0; row < ranges.length; row++) {
            ranges[row] = before[row];
            long difference = firstCuts[Math.min(before[row], cutCount - 1)] ^ values[row];
            tied[ties] = row;
            ties += 1 - (int) ((difference | -difference) >>> 63);
        }
        if (ties > 0 && hasPlainNumbers(cuts, 1) && hasPlainNumbers(keys, 1)) {
            searchBySecondColumn(keys, tied, ties, ranges, scratch);
            return;
        }
        for (int i = 0; i < ties; i++) {
            int cut = before[tied[i]];
            ranges[tied[i]] = search(keys, tied[i], cut, endsOfEqualFirst[cut], 1);
        }
    }

    /** A key with many rows ties with many cuts, and the second column mostly decides. All rows take each step together. */
    private void searchBySecondColumn(Keys keys, int[] tied, int ties, long[] ranges, Scratch scratch) {
        long[] all = ((Vector.Longs) keys.get(1)).values();
        long[] seconds = ((Vector.Longs) cuts.get(1)).values();
        long[] values = scratch.longs(ties);
        int[] found = scratch.ints(ties);
        int[] ends = scratch.ints(ties);
        int longest = 0;
        for (int i = 0; i < ties; i++) {
            values[i] = all[tied[i]];
            found[i] = (int) ranges[tied[i]];
            ends[i] = endsOfEqualFirst[found[i]];
            longest = Math.max(longest, ends[i] - found[i]);
        }
        for (int step = Integer.highestOneBit(longest); step > 0; step >>>= 1) {
            narrow(seconds, values, ends, ties, step, found);
        }
        for (int i = 0; i < ties; i++) {
            boolean tiesAgain = seconds[Math.min(found[i], ends[i] - 1)] == values[i];
            ranges[tied[i]] = tiesAgain ? search(keys, tied[i], found[i], ends[i], 1) : found[i];
        }
    }

    private void narrow(long[] seconds, long[] values, int[] ends, int count, int step, int[] found) {
        long flip = ordering.isDescending(1) ? -1 : 0;
        for (int i = 0; i < count; i++) {
            int tried = found[i] + step - 1;
            int inside = (tried - ends[i]) >> 31;
            found[i] += step & inside & CutIndex.below(seconds[tried & inside] ^ flip, values[i] ^ flip);
        }
    }

    private boolean hasPlainNumbers(Keys keys, int column) {
        return column < columnCount && keys.get(column) instanceof Vector.Longs longs && longs.nulls() == null;
    }

    private int search(Keys keys, int row, int fromCut, int toCut, int fromColumn) {
        int low = fromCut;
        int high = toCut;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (cuts.compare(middle, keys, row, fromColumn, columnCount) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
