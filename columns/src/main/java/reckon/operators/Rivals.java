package reckon.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Rel;

/**
 * Finds the losers among some rows of a {@link Dedup}, a column of the order at a time. A row stays open while it equals its key's
 * best and is not alone in that, and only open rows have their next column read.
 */
final class Rivals {
    private final Ordering ordering;
    private final List<Batch> batches;
    private final boolean[] lost;

    /** The open rows, counted through all batches, and for each its key's number. */
    private final int[] open;

    private int[] keyOf = {};
    private int count;

    private Rivals(Ordering ordering, List<Batch> batches) {
        this.ordering = ordering;
        this.batches = batches;
        count = batches.stream().mapToInt(Batch::rows).sum();
        lost = new boolean[count];
        open = new int[count];
        Arrays.setAll(open, row -> row);
    }

    /**
     * For each row, counted through all batches, whether another of its key comes first.
     *
     * @param tags the hashes of their keys
     */
    static boolean[] losers(Rel.Dedup rel, List<Batch> batches, int[] tags) {
        Rivals rivals = new Rivals(Ordering.of(rel.keys(), rel.orderBy(), rel.ties(), rel.columns()), batches);
        if (rivals.count > 0) {
            rivals.judge(rel.keys().size(), tags);
        }
        return rivals.lost;
    }

    private void judge(int keyColumns, int[] tags) {
        List<Vector> keys = new ArrayList<>();
        for (int column = 0; column < keyColumns; column++) {
            keys.add(read(column));
        }
        keyOf = EqualRows.of(new Batch(count, keys), tags);
        int[] byKey = new int[count];
        dropSettled(byKey);
        for (int column = keyColumns; count > 0 && column < ordering.size(); column++) {
            Vector values = read(column);
            if (values instanceof Vector.Longs longs && longs.nulls() == null) {
                markGreater(longs.values(), ordering.isDescending(column) ? -1 : 0);
            } else {
                findBest(column, values, byKey);
                markLosers(column, values, byKey);
            }
            dropSettled(byKey);
        }
        // What is still open differs in nothing.
        for (int i = 0; i < count; i++) {
            lost[open[i]] = byKey[keyOf[i]] == 0;
            byKey[keyOf[i]] = 0;
        }
    }

    /** One column of the order, for the open rows. */
    private Vector read(int column) {
        List<Batch> pieces = new ArrayList<>();
        int next = 0;
        int firstRow = 0;
        for (Batch batch : batches) {
            int found = Arrays.binarySearch(open, next, count, firstRow + batch.rows());
            int[] own = within(next, found < 0 ? ~found : found, firstRow);
            if (own.length > 0) {
                pieces.add(new Batch(own.length, List.of(ordering.keyOf(batch, own, column))));
            }
            next += own.length;
            firstRow += batch.rows();
        }
        return Batches.concatenate(pieces).vector(0);
    }

    private int[] within(int from, int to, int firstRow) {
        int[] own = new int[to - from];
        for (int i = 0; i < own.length; i++) {
            own[i] = open[from + i] - firstRow;
        }
        return own;
    }

    /** @param flip all ones for a descending order */
    private void markGreater(long[] values, long flip) {
        try (Scratch scratch = Scratch.open()) {
            long[] least = scratch.longs(lost.length);
            for (int i = 0; i < count; i++) {
                least[keyOf[i]] = Long.MAX_VALUE;
            }
            for (int i = 0; i < count; i++) {
                long best = least[keyOf[i]];
                long value = values[i] ^ flip;
                least[keyOf[i]] = best ^ ((best ^ value) & CutIndex.below(value, best));
            }
            for (int i = 0; i < count; i++) {
                lost[open[i]] = CutIndex.below(least[keyOf[i]], values[i] ^ flip) != 0;
            }
        }
    }

    private void findBest(int column, Vector values, int[] best) {
        for (int i = 0; i < count; i++) {
            best[keyOf[i]] = i;
        }
        for (int i = 0; i < count; i++) {
            if (best[keyOf[i]] != i && ordering.compare(column, values, i, values, best[keyOf[i]]) < 0) {
                best[keyOf[i]] = i;
            }
        }
    }

    private void markLosers(int column, Vector values, int[] best) {
        for (int i = 0; i < count; i++) {
            lost[open[i]] = best[keyOf[i]] != i && ordering.compare(column, values, i, values, best[keyOf[i]]) != 0;
        }
    }

    /** Closes the rows that have lost or have no rival left, and leaves for each key the count of those that have not lost. */
    private void dropSettled(int[] left) {
        for (int i = 0; i < count; i++) {
            left[keyOf[i]] = 0;
        }
        for (int i = 0; i < count; i++) {
            left[keyOf[i]] += 1 - Vectors.bit(lost[open[i]]);
        }
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = open[i];
            int key = keyOf[i];
            open[kept] = row;
            keyOf[kept] = key;
            kept += ((1 - left[key]) >>> 31) & ~Vectors.bit(lost[row]);
        }
        count = kept;
    }
}
