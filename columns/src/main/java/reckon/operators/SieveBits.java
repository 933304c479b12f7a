package reckon.operators;

import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Canonical;
import reckon.columns.Hashes;
import reckon.columns.Memory;
import reckon.columns.Vector;
import reckon.plan.Rel;

/**
 * Makes one task's slice of a Bloom filter, sized by the distinct keys that it met. All bits of a key lie in one word,
 * so a {@link Sieve} tests a row with one read. A slice is its task's index, the number of tasks, and the words.
 */
public final class SieveBits {
    static final int HEADER_BYTES = 2 * Long.BYTES;

    /** About one other key in a hundred then passes. */
    private static final int BITS_PER_KEY = 12;

    private final Canonical keys;
    private final int task;
    private final int tasks;
    private final HashCounts hashes = new HashCounts();

    /** The task must get the rows that a hash of exactly the keys sends to it. */
    public SieveBits(Rel.SieveBits rel, int task, int tasks) {
        this.keys = new Canonical(rel.keys(), rel.input().columns());
        this.task = task;
        this.tasks = tasks;
    }

    public void add(Batch batch) {
        hashes.add(Hashes.ofRows(keys.of(batch)));
    }

    /** One row. */
    public Batch finish() {
        int words = (int) ((long) hashes.size() * BITS_PER_KEY / Long.SIZE + 1);
        byte[] slice = new byte[HEADER_BYTES + words * Long.BYTES];
        Memory.putLong(slice, 0, task);
        Memory.putLong(slice, Long.BYTES, tasks);
        for (int entry = 0; entry < hashes.size(); entry++) {
            long hash = hashes.hash(entry);
            if (Hashes.partition(hash, tasks) != task) {
                // A sieve would look for this key in another slice, and drop its rows.
                throw new IllegalStateException("The rows of a sieve's summary are not partitioned by its keys");
            }
            int at = HEADER_BYTES + wordOf(hash, words) * Long.BYTES;
            Memory.putLong(slice, at, Memory.getLong(slice, at) | bitsOf(hash));
        }
        return new Batch(1, List.of(new Vector.Bytes(slice, new int[] {0, slice.length}, null)));
    }

    static int wordOf(long hash, int words) {
        return (int) (((hash & 0xFFFFFFFFL) * words) >>> 32);
    }

    /** Five bits. A shift reads only the last six bits of its distance. */
    static long bitsOf(long hash) {
        long mixed = Hashes.mix(hash);
        return 1L << mixed | 1L << (mixed >>> 6) | 1L << (mixed >>> 12) | 1L << (mixed >>> 18) | 1L << (mixed >>> 24);
    }
}
