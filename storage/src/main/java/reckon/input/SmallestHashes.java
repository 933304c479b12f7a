package reckon.input;

import java.util.Arrays;
import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Hashes;
import reckon.columns.Vector;
import reckon.plan.night.Sketch;

/** Collects a {@link Sketch}. Once it is full, nearly every hash costs one comparison. */
final class SmallestHashes {
    private static final int RECENT = 256;

    private final long[] smallest;
    /** Spares the search for a column of few values, which never fills the sketch. */
    private final long[] recent = new long[RECENT];

    private int count;
    private long limit = Long.MAX_VALUE;
    private long lowest = Long.MAX_VALUE;
    private long highest = Long.MIN_VALUE;

    SmallestHashes(int size) {
        smallest = new long[size + 1];
        Arrays.fill(recent, -1);
    }

    void add(long[] hashes) {
        for (long hash : hashes) {
            add(hash);
        }
    }

    /** The values of a column other than NULL. Returns a column that hashes alike, and at less cost. */
    Vector addValues(Vector values, int rows) {
        Vector summary = Hashes.summary(values, rows);
        long[] hashes = Hashes.ofRows(new Batch(rows, List.of(summary)));
        long[] numbers = values instanceof Vector.Longs longs ? longs.values() : null;
        boolean[] nulls = values.nulls();
        for (int row = 0; row < rows; row++) {
            if (nulls == null || !nulls[row]) {
                add(hashes[row]);
                if (numbers != null) {
                    lowest = Math.min(lowest, numbers[row]);
                    highest = Math.max(highest, numbers[row]);
                }
            }
        }
        return summary;
    }

    private void add(long signed) {
        long hash = signed >>> 1;
        if (hash <= limit && recent[(int) hash & (RECENT - 1)] != hash) {
            recent[(int) hash & (RECENT - 1)] = hash;
            insert(hash);
        }
    }

    /** Some of the set cannot be read, so the rest must not pass for all of it. */
    void giveUp() {
        count = 0;
        limit = Sketch.UNKNOWN.limit();
    }

    boolean isGivenUp() {
        return limit == Sketch.UNKNOWN.limit();
    }

    Sketch sketch() {
        return new Sketch(
                limit,
                Arrays.stream(smallest, 0, count).boxed().toList(),
                lowest > highest || isGivenUp() ? null : new Sketch.Range(lowest, highest));
    }

    private void insert(long hash) {
        int place = -Arrays.binarySearch(smallest, 0, count, hash) - 1;
        if (place >= 0) {
            System.arraycopy(smallest, place, smallest, place + 1, count++ - place);
            smallest[place] = hash;
            if (count == smallest.length) {
                limit = smallest[--count - 1];
            }
        }
    }
}
