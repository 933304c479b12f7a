package reckon.operators;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Canonical;
import reckon.columns.Hashes;
import reckon.columns.Memory;
import reckon.columns.RowFilter;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Column;

/** Passes every row whose keys some {@link SieveBits} met, and a few others. Any number of threads may share one. */
public final class Sieve implements RowFilter {
    private final List<Column> keys;
    private final Canonical canonical;
    private final long[][] slices;

    /** Reads the rows of all tasks of the summary, and closes their stream. */
    public Sieve(List<Column> keys, BatchStream bits) {
        this.keys = keys;
        canonical = new Canonical(keys, keys);
        SortedMap<Long, long[]> byTask = new TreeMap<>();
        long tasks = 1;
        try (bits) {
            for (Batch batch = bits.next(); batch != null; batch = bits.next()) {
                Vector.Bytes rows = Vectors.plain(batch.vector(0), batch.rows());
                for (int row = 0; row < batch.rows(); row++) {
                    int start = rows.offsets()[row];
                    tasks = Memory.getLong(rows.data(), start + Long.BYTES);
                    byTask.put(Memory.getLong(rows.data(), start), words(rows, row));
                }
            }
        }
        if (byTask.size() != tasks) {
            throw new IllegalStateException("A sieve got " + byTask.size() + " of its " + tasks + " slices");
        }
        slices = byTask.values().toArray(long[][]::new);
    }

    @Override
    public List<Column> columns() {
        return keys;
    }

    @Override
    public int select(Batch batch, int[] selected) {
        long[] hashes = Hashes.ofRows(canonical.of(batch));
        long[] words = wordsOf(hashes);
        int count = 0;
        for (int row = 0; row < hashes.length; row++) {
            long missing = SieveBits.bitsOf(hashes[row]) & ~words[row];
            selected[count] = row;
            count += (int) (~(missing | -missing) >>> 63);
        }
        return count;
    }

    public long sizeInBytes() {
        long words = 0;
        for (long[] slice : slices) {
            words += slice.length;
        }
        return words * Long.BYTES;
    }

    /** A loop of its own, short enough for many reads from memory to overlap. */
    private long[] wordsOf(long[] hashes) {
        long[] words = new long[hashes.length];
        for (int row = 0; row < hashes.length; row++) {
            long[] slice = slices[Hashes.partition(hashes[row], slices.length)];
            words[row] = slice[SieveBits.wordOf(hashes[row], slice.length)];
        }
        return words;
    }

    private static long[] words(Vector.Bytes rows, int row) {
        int start = rows.offsets()[row] + SieveBits.HEADER_BYTES;
        long[] words = new long[(rows.offsets()[row + 1] - start) / Long.BYTES];
        for (int i = 0; i < words.length; i++) {
            words[i] = Memory.getLong(rows.data(), start + i * Long.BYTES);
        }
        return words;
    }
}
