package reckon.operators;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Canonical;
import reckon.columns.Hashes;
import reckon.columns.Memory;
import reckon.columns.Vector;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SieveShape;

/**
 * Makes one task's slice of a Bloom filter, sized by the distinct keys that it met. All bits of a key lie in one word,
 * so a {@link Sieve} tests a row with one read. A slice is its task's index, the number of tasks, the
 * {@link KeyValues} of each key column, and the words.
 */
public final class SieveBits {
    /** With more keys than a slice of 64 MB is made for, more rows pass. */
    private static final int MOST_WORDS = 1 << 23;

    /** Up to this many keys are counted exactly, and more are estimated to within a percent. */
    private static final int MOST_SAMPLED_KEYS = 1 << 16;

    private final Canonical keys;
    private final SieveShape shape;
    private final List<KeyValues> values;
    private final int task;
    private final int tasks;

    /** The distinct hashes that are in the sample: one in {@code 2 ^ halvings}, whatever the order of the rows. */
    private HashCounts sample = new HashCounts();

    private int halvings;

    /** The task must get the rows that a hash of exactly the keys sends to it. */
    public SieveBits(Rel.SieveBits rel, int task, int tasks) {
        this.keys = new Canonical(rel.keys(), rel.input().columns());
        this.shape = rel.shape();
        this.values = Lists.map(rel.keys(), _ -> new KeyValues());
        this.task = task;
        this.tasks = tasks;
    }

    /** Counts the keys, and notes each column's values. */
    public void add(Batch batch) {
        Batch canonical = keys.of(batch);
        for (int key = 0; key < values.size(); key++) {
            values.get(key).add(canonical.vector(key), batch.rows());
        }
        keepSampled(Hashes.ofRows(canonical));
        while (sample.size() > MOST_SAMPLED_KEYS) {
            long[] hashes =
                    IntStream.range(0, sample.size()).mapToLong(sample::hash).toArray();
            sample = new HashCounts();
            halvings++;
            keepSampled(hashes);
        }
    }

    private void keepSampled(long[] hashes) {
        int count = 0;
        for (long hash : hashes) {
            hashes[count] = hash;
            count += Long.numberOfLeadingZeros(Hashes.mix(hash)) >= halvings ? 1 : 0;
        }
        sample.add(Arrays.copyOf(hashes, count));
    }

    /**
     * One row.
     *
     * @param rows all that were added, once more
     */
    public Batch finish(BatchStream rows) {
        int words = (int) Math.min(MOST_WORDS, ((long) sample.size() << halvings) * shape.bitsPerKey() / Long.SIZE + 1);
        byte[] slice = new byte[placeOf(values.size()) + words * Long.BYTES];
        Memory.putLong(slice, 0, task);
        Memory.putLong(slice, Long.BYTES, tasks);
        for (int key = 0; key < values.size(); key++) {
            values.get(key).write(slice, placeOf(key));
        }
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
            set(Hashes.ofRows(keys.of(batch)), slice, words);
        }
        return new Batch(1, List.of(new Vector.Bytes(slice, new int[] {0, slice.length}, null)));
    }

    private void set(long[] hashes, byte[] slice, int words) {
        int first = placeOf(values.size());
        long used = usedBits(shape);
        for (long hash : hashes) {
            if (Hashes.partition(hash, tasks) != task) {
                // A sieve would look for this key in another slice, and drop its rows.
                throw new IllegalStateException("The rows of a sieve's summary are not partitioned by its keys");
            }
            int at = first + wordOf(hash, words) * Long.BYTES;
            Memory.putLong(slice, at, Memory.getLong(slice, at) | bitsOf(hash, used));
        }
    }

    /** Where a key column's values stand in a slice. The words follow the last. */
    static int placeOf(int key) {
        return 2 * Long.BYTES + key * KeyValues.BYTES;
    }

    static int wordOf(long hash, int words) {
        return (int) (((hash & 0xFFFFFFFFL) * words) >>> 32);
    }

    /** Has a one for each of the bits that a key sets. */
    static long usedBits(SieveShape shape) {
        return (1L << shape.bitsSet()) - 1;
    }

    /** A shift reads only the last six bits of its distance. */
    static long bitsOf(long hash, long used) {
        long mixed = Hashes.mix(hash);
        return 1L << mixed
                | (used >>> 1 & 1) << (mixed >>> 6)
                | (used >>> 2 & 1) << (mixed >>> 12)
                | (used >>> 3 & 1) << (mixed >>> 18)
                | (used >>> 4 & 1) << (mixed >>> 24);
    }
}
