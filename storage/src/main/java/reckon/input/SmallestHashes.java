package reckon.input;

import java.util.Arrays;
import reckon.plan.night.Sketch;

/** Collects a {@link Sketch}. Once it is full, nearly every hash costs one comparison. */
final class SmallestHashes {
    private static final int RECENT = 256;

    private final long[] smallest;
    /** Spares the search for a column of few values, which never fills the sketch. */
    private final long[] recent = new long[RECENT];

    private int count;
    private long limit = Long.MAX_VALUE;

    SmallestHashes(int size) {
        smallest = new long[size + 1];
        Arrays.fill(recent, -1);
    }

    void add(long[] hashes) {
        for (long signed : hashes) {
            long hash = signed >>> 1;
            if (hash <= limit && recent[(int) hash & (RECENT - 1)] != hash) {
                recent[(int) hash & (RECENT - 1)] = hash;
                insert(hash);
            }
        }
    }

    /** Some of the set cannot be read, so the rest must not pass for all of it. */
    void giveUp() {
        count = 0;
        limit = Sketch.UNKNOWN.limit();
    }

    Sketch sketch() {
        return new Sketch(limit, Arrays.stream(smallest, 0, count).boxed().toList());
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
