package reckon.operators;

import java.util.Arrays;
import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Canonical;
import reckon.columns.Deferred;
import reckon.columns.Scratch;
import reckon.columns.Values;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.TopRanks;

/**
 * Drops most of the rows that cannot be among a window's {@link TopRanks}, before they are sorted. It keeps each
 * partition's best values of the first sort key so far, cut down to 64 bits.
 */
public final class RankBounds {
    private static final int MOST_VALUES = 1 << 18;

    private final Canonical keys;
    private final Canonical sorted;
    private final SortKey order;
    private final int count;
    private final Groups groups;
    /** A heap for each partition, with the worst on top. */
    private long[] best = {};

    public RankBounds(TopRanks top) {
        Rel.Window window = top.window();
        order = window.orderBy().getFirst();
        count = (int) top.count();
        keys = new Canonical(window.keys(), window.input().columns());
        sorted = new Canonical(List.of(order.column()), window.input().columns());
        groups = new Groups(Lists.map(window.keys(), Column::type));
    }

    public static boolean suits(TopRanks top) {
        return top.count() <= MOST_VALUES
                && Lists.join(
                                top.window().keys(),
                                List.of(top.window().orderBy().getFirst().column()))
                        .stream()
                        .allMatch(column -> column.type().children().isEmpty());
    }

    public long sizeInBytes() {
        return groups.sizeInBytes() + (long) Long.BYTES * best.length;
    }

    public Batch thin(Batch batch) {
        int most = MOST_VALUES / count;
        if (groups.size() > most) {
            return batch;
        }
        int[] kept = new int[batch.rows()];
        int found = 0;
        try (Scratch scratch = Scratch.open()) {
            Batch view = scratch.view(batch);
            int[] partitions = groups.numbersOf(keys.of(view), true);
            if (groups.size() > most) {
                return batch;
            }
            reserve(Math.min(most, groups.capacity()) * count);
            Vector column = sorted.of(view).vector(0);
            long[] values = Values.prefixes(column, batch.rows());
            boolean[] nulls = column.nulls();
            long ofNull = order.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
            long flip = order.descending() ? -1 : 0;
            for (int row = 0; row < kept.length; row++) {
                long value = nulls != null && nulls[row] ? ofNull : values[row] ^ flip;
                if (value <= best[partitions[row] * count]) {
                    kept[found++] = row;
                    replaceWorst(partitions[row] * count, value);
                }
            }
        }
        return Deferred.select(batch, kept, found);
    }

    private void reserve(int length) {
        int before = best.length;
        if (length > before) {
            best = Arrays.copyOf(best, length);
            Arrays.fill(best, before, length, Long.MAX_VALUE);
        }
    }

    private void replaceWorst(int heap, long value) {
        int node = 0;
        for (int child = 1; child < count; child = 2 * node + 1) {
            child += child + 1 < count && best[heap + child + 1] > best[heap + child] ? 1 : 0;
            if (best[heap + child] <= value) {
                break;
            }
            best[heap + node] = best[heap + child];
            node = child;
        }
        best[heap + node] = value;
    }
}
