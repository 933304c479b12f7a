package reckon.operators;

import java.util.Arrays;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.KeyTable;
import reckon.columns.Scratch;
import reckon.columns.Values;
import reckon.columns.Vector;

/**
 * Names one row for all rows that are equal. Each writes its number to its hash's slot, and then takes the row that stayed there. The
 * few that differ from it go to a {@link KeyTable}. So most rows meet no branch, and no read of memory waits for another.
 */
final class EqualRows {
    private static final int SLOTS_PER_ROW = 4;

    private EqualRows() {}

    /** @param tags a hash of each row */
    static int[] of(Batch canonical, int[] tags) {
        int rows = canonical.rows();
        int[] named = new int[rows];
        try (Scratch scratch = Scratch.open()) {
            int size = (int) Math.min(1 << 30, (long) SLOTS_PER_ROW * rows);
            guess(tags, scratch.ints(size), size, named);
            long[] differences = scratch.longs(rows);
            Arrays.fill(differences, 0, rows, 0);
            for (Vector column : canonical.vectors()) {
                compare(column, named, differences);
            }
            int[] wrong = scratch.ints(rows);
            Batch rest = Batches.gather(canonical, wrong, findWrong(differences, rows, wrong));
            int[] found = new KeyTable(rest).find(rest);
            for (int i = 0; i < found.length; i++) {
                named[wrong[i]] = wrong[found[i]];
            }
        }
        return named;
    }

    private static void guess(int[] tags, int[] slots, int size, int[] named) {
        for (int row = 0; row < named.length; row++) {
            slots[Repeats.placeOf(tags[row], size)] = row;
        }
        for (int row = 0; row < named.length; row++) {
            named[row] = slots[Repeats.placeOf(tags[row], size)];
        }
    }

    private static void compare(Vector column, int[] others, long[] differences) {
        if (column instanceof Vector.Longs longs && longs.nulls() == null) {
            compare(longs.values(), others, differences);
            return;
        }
        int[] codes = column instanceof Vector.Dictionary coded && coded.nulls() == null ? coded.codes() : null;
        for (int row = 0; row < others.length; row++) {
            if (codes == null ? others[row] != row : codes[row] != codes[others[row]]) {
                differences[row] |= Values.compare(column, row, column, others[row]);
            }
        }
    }

    private static void compare(long[] values, int[] others, long[] differences) {
        for (int row = 0; row < others.length; row++) {
            differences[row] |= values[row] ^ values[others[row]];
        }
    }

    private static int findWrong(long[] differences, int rows, int[] wrong) {
        int count = 0;
        for (int row = 0; row < rows; row++) {
            wrong[count] = row;
            count += (int) ((differences[row] | -differences[row]) >>> 63);
        }
        return count;
    }
}
