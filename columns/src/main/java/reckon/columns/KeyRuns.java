package reckon.columns;

import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector.Longs;

/** Looks a key up once for all rows that have it in a row, as sorted rows do. */
public final class KeyRuns {
    private static final int PROBED_ROWS = 64;

    /** With shorter runs, finding them costs what it saves. */
    private static final int LEAST_MEAN_RUN = 4;

    /** The end of a shorter run costs more as a wrong guess of a branch than its rows do one by one. */
    private static final int LEAST_FILLED_RUN = 16;

    private KeyRuns() {}

    /** @param lookUp gives a number for each row of some keys, and the same for equal ones */
    public static int[] find(Batch canonicalKeys, Function<Batch, int[]> lookUp) {
        return find(canonicalKeys, LEAST_MEAN_RUN, lookUp);
    }

    public static int[] find(Batch canonicalKeys, int leastMeanRun, Function<Batch, int[]> lookUp) {
        int rows = canonicalKeys.rows();
        if (rows < 2 * PROBED_ROWS) {
            return lookUp.apply(canonicalKeys);
        }
        try (Scratch scratch = Scratch.open()) {
            int[] starts = scratch.ints(rows + 1);
            int runs = findStarts(canonicalKeys, PROBED_ROWS, starts, scratch) * leastMeanRun > PROBED_ROWS
                    ? rows
                    : findStarts(canonicalKeys, rows, starts, scratch);
            if (runs > rows / leastMeanRun) {
                return lookUp.apply(canonicalKeys);
            }
            int[] ofRuns = lookUp.apply(Batches.gather(canonicalKeys, starts, runs));
            return spread(ofRuns, starts, runs, rows);
        }
    }

    private static int[] spread(int[] ofRuns, int[] starts, int runs, int rows) {
        int[] found = new int[rows];
        if (runs * LEAST_FILLED_RUN <= rows) {
            starts[runs] = rows;
            for (int run = 0; run < runs; run++) {
                Arrays.fill(found, starts[run], starts[run + 1], ofRuns[run]);
            }
            return found;
        }
        for (int run = 0; run < runs; run++) {
            found[starts[run]] = 1;
        }
        for (int row = 0, run = -1; row < rows; row++) {
            run += found[row];
            found[row] = ofRuns[run];
        }
        return found;
    }

    /** Returns their count, which is that of the rows unless all keys are numbers or have dictionaries. */
    private static int findStarts(Batch keys, int rows, int[] starts, Scratch scratch) {
        long[] changes = scratch.longs(rows);
        Arrays.fill(changes, 0, rows, 0);
        changes[0] = 1;
        for (Vector key : keys.vectors()) {
            if (key instanceof Longs longs) {
                mark(longs.values(), rows, changes);
            } else if (key instanceof Vector.Dictionary coded) {
                mark(coded.codes(), rows, changes);
            } else {
                return rows;
            }
            mark(key.nulls(), rows, changes);
        }
        int count = 0;
        for (int row = 0; row < rows; row++) {
            starts[count] = row;
            count += (int) ((changes[row] | -changes[row]) >>> 63);
        }
        return count;
    }

    private static void mark(long[] values, int rows, long[] changes) {
        for (int row = 1; row < rows; row++) {
            changes[row] |= values[row] ^ values[row - 1];
        }
    }

    private static void mark(int[] codes, int rows, long[] changes) {
        for (int row = 1; row < rows; row++) {
            changes[row] |= codes[row] ^ codes[row - 1];
        }
    }

    private static void mark(boolean @Nullable [] nulls, int rows, long[] changes) {
        for (int row = 1; nulls != null && row < rows; row++) {
            changes[row] |= Vectors.bit(nulls[row]) ^ Vectors.bit(nulls[row - 1]);
        }
    }
}
