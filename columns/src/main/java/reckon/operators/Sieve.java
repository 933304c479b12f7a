package reckon.operators;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Canonical;
import reckon.columns.Hashes;
import reckon.columns.Memory;
import reckon.columns.RowFilter;
import reckon.columns.RowFilters;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.SieveShape;

/**
 * Passes every row whose keys some {@link SieveBits} met, and a few others. Its {@link #filters} also pass the rows that
 * its shape spares. Any number of threads may share one.
 */
public final class Sieve implements RowFilter {
    private final List<Column> keys;
    private final Canonical canonical;
    private final SieveShape shape;
    private final List<KeyValues> values;
    private final long[][] slices;

    /** Reads the rows of all tasks of the summary, and closes their stream. */
    public Sieve(List<Column> keys, SieveShape shape, BatchStream bits) {
        this.keys = keys;
        this.shape = shape;
        values = Lists.map(keys, _ -> new KeyValues());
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
                    for (int key = 0; key < keys.size(); key++) {
                        values.get(key).merge(rows.data(), start + SieveBits.placeOf(key));
                    }
                }
            }
        }
        if (byTask.size() != tasks) {
            throw new IllegalStateException("A sieve got " + byTask.size() + " of its " + tasks + " slices");
        }
        slices = byTask.values().toArray(long[][]::new);
    }

    /** All of its tests, for one thread. Those of single columns with few values come first, and spare the others. */
    public List<RowFilter> filters() {
        Stream<RowFilter> ofColumns = IntStream.range(0, keys.size())
                .filter(key -> values.get(key).areFew())
                .mapToObj(key -> new OfColumn(keys.get(key), values.get(key)));
        Optional<RowFilter> spared =
                shape.spared(keys).map(test -> RowFilters.compile(test).orElseThrow());
        return Stream.concat(ofColumns, Stream.of(this))
                .map(test -> spared.isPresent() ? new Either(spared.get(), test) : test)
                .toList();
    }

    private record OfColumn(Column key, KeyValues values) implements RowFilter {
        @Override
        public List<Column> columns() {
            return List.of(key);
        }

        @Override
        public int select(Batch batch, int[] selected) {
            return values.select(Canonical.of(key.type(), batch.vector(0), batch.rows()), batch.rows(), selected);
        }

        @Override
        public boolean mayPass(Batch bounds) {
            return values.mayMeet(Canonical.of(key.type(), bounds.vector(0), bounds.rows()));
        }
    }

    @Override
    public boolean mayPass(Batch bounds) {
        Batch ends = canonical.of(bounds);
        return IntStream.range(0, keys.size()).allMatch(key -> values.get(key).mayMeet(ends.vector(key)));
    }

    @Override
    public List<Column> columns() {
        return keys;
    }

    @Override
    public int select(Batch batch, int[] selected) {
        try (Scratch scratch = Scratch.open()) {
            long[] hashes = Hashes.ofRows(canonical.of(batch), scratch);
            return select(hashes, wordsOf(hashes, batch.rows(), scratch.longs(batch.rows())), batch.rows(), selected);
        }
    }

    private int select(long[] hashes, long[] words, int rows, int[] selected) {
        long used = SieveBits.usedBits(shape);
        int count = 0;
        for (int row = 0; row < rows; row++) {
            long missing = SieveBits.bitsOf(hashes[row], used) & ~words[row];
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
    private long[] wordsOf(long[] hashes, int rows, long[] words) {
        long[][] slices = this.slices;
        for (int row = 0; row < rows; row++) {
            long[] slice = slices[Hashes.partition(hashes[row], slices.length)];
            words[row] = slice[SieveBits.wordOf(hashes[row], slice.length)];
        }
        return words;
    }

    private long[] words(Vector.Bytes rows, int row) {
        int start = rows.offsets()[row] + SieveBits.placeOf(keys.size());
        long[] words = new long[(rows.offsets()[row + 1] - start) / Long.BYTES];
        for (int i = 0; i < words.length; i++) {
            words[i] = Memory.getLong(rows.data(), start + i * Long.BYTES);
        }
        return words;
    }
}
