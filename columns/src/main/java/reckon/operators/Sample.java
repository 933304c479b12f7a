package reckon.operators;

import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Hashes;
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
        threshold = (long) (rel.fraction() * 0x1p53);
    }

    /** The rows taken, of which there may be none. */
    public Batch apply(Batch batch) {
        long[] hashes = Hashes.ofRows(wholeRows.of(batch));
        int[] earlierCopies = copies.add(hashes);
        int[] taken = new int[batch.rows()];
        int count = 0;
        for (int row = 0; row < hashes.length; row++) {
            if (Hashes.mix(hashes[row] + earlierCopies[row]) >>> (Long.SIZE - 53) < threshold) {
                taken[count++] = row;
            }
        }
        return Batches.keep(batch, taken, count);
    }
}
