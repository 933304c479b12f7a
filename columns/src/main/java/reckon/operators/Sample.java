package reckon.operators;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Deferred;
import reckon.columns.Hashes;
import reckon.columns.Scratch;
import reckon.plan.Rel;

/**
 * Takes the same rows in whatever order they come. Each copy of a row has its own chance: decided by the row's hash
 * alone, a row that makes up 40% of the input would be missed whole, and would then land in one range.
 */
public final class Sample {
    private final Canonical wholeRows;
    private final long threshold;
    private final HashCounts copies = new HashCounts();

    public Sample(Rel.Sample rel) {
        wholeRows = new Canonical(rel.columns(), rel.columns());
        threshold = thresholdOf(rel);
    }

    /** For a sample of keys, which needs no memory: the rows taken, of which there may be none. */
    public static UnaryOperator<Batch> ofKeys(Rel.Sample rel) {
        Canonical keys = new Canonical(rel.keys(), rel.columns());
        long threshold = thresholdOf(rel);
        return batch -> take(batch, Hashes.ofRows(keys.of(batch)), new int[batch.rows()], threshold);
    }

    private static long thresholdOf(Rel.Sample rel) {
        return (long) (rel.fraction() * 0x1p53);
    }

    public int[] tagsOf(Batch batch) {
        try (Scratch scratch = Scratch.open()) {
            return Hashes.tagsOf(wholeRows.of(scratch.view(batch)));
        }
    }

    /** Leaves out most of the rows that would not be taken. A row without a copy needs no counting to show that. */
    public Batch candidates(Batch batch, int[] tags, Repeats repeats) {
        int[] repeated = repeats.among(tags);
        try (Scratch scratch = Scratch.open()) {
            int[] rows = scratch.ints(tags.length);
            int count = 0;
            for (int row = 0, next = 0; row < tags.length; row++) {
                if (next < repeated.length && repeated[next] == row) {
                    next++;
                    rows[count++] = row;
                } else if (isTaken(tags[row], 0, threshold)) {
                    rows[count++] = row;
                }
            }
            return Deferred.select(batch, Arrays.copyOf(rows, count), count);
        }
    }

    private static boolean isTaken(int tag, int earlierCopies, long threshold) {
        return Hashes.mix((long) tag << Integer.SIZE | (earlierCopies + 1L)) >>> (Long.SIZE - 53) < threshold;
    }

    /** The most memory that it needs if it gets so many more rows. */
    public long bytesAfter(int rows) {
        return ((long) copies.size() + rows) * HashCounts.MOST_BYTES_PER_HASH;
    }

    /** Samples the rows of which it has met a copy, and so does not grow. It hands on the others, if there are any. */
    public Batch applyToKnown(Batch batch, Consumer<Batch> others) {
        long[] hashes = Hashes.ofRows(wholeRows.of(batch));
        int[] known = new int[hashes.length];
        int[] unknown = new int[hashes.length];
        int knownCount = 0;
        for (int row = 0; row < hashes.length; row++) {
            if (copies.has(hashes[row])) {
                known[knownCount++] = row;
            } else {
                unknown[row - knownCount] = row;
            }
        }
        if (knownCount < hashes.length) {
            others.accept(Batches.keep(batch, unknown, hashes.length - knownCount));
        }
        return apply(Batches.keep(batch, known, knownCount));
    }

    /** The rows taken, of which there may be none. */
    public Batch apply(Batch batch) {
        long[] hashes = Hashes.ofRows(wholeRows.of(batch));
        return take(batch, hashes, copies.add(hashes), threshold);
    }

    private static Batch take(Batch batch, long[] hashes, int[] earlierCopies, long threshold) {
        int[] taken = new int[batch.rows()];
        int count = 0;
        for (int row = 0; row < hashes.length; row++) {
            if (isTaken((int) hashes[row], earlierCopies[row], threshold)) {
                taken[count++] = row;
            }
        }
        return Batches.keep(batch, taken, count);
    }
}
