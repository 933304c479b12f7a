package reckon.columns;

import reckon.plan.Edge;

/** What a {@link Router} would report of some rows on an edge that is hashed: their digest, and how many each partition gets. */
public final class Tally {
    private final Canonical keys;
    private final Canonical wholeRows;
    private final long[] counts;
    private long digest;

    public Tally(Edge edge) {
        keys = new Canonical(edge.routing().columns(), edge.columns());
        wholeRows = new Canonical(edge.columns(), edge.columns());
        counts = new long[edge.partitions()];
    }

    /** @param batch has the edge's columns */
    public void add(Batch batch) {
        try (Scratch scratch = Scratch.open()) {
            Batch view = scratch.view(batch);
            long[] hashes = Hashes.ofRows(keys.of(view), scratch);
            for (int row = 0; row < batch.rows(); row++) {
                counts[Hashes.partition(hashes[row], counts.length)]++;
            }
            digest += Hashes.digest(wholeRows.of(view));
        }
    }

    public long digest() {
        return digest;
    }

    public long[] counts() {
        return counts;
    }
}
