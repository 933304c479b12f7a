package reckon.task;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.KeyTable;
import reckon.columns.RowSizes;
import reckon.columns.Vector;
import reckon.columns.WordTable;
import reckon.operators.KeyBits;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;

/**
 * The right side of a join, found by its keys. It never changes, so several tasks may probe it at once.
 *
 * @param layout may lack the keys, whose values are then those of the left rows that match
 * @param bits by their positions, the values of some of the keys, for a {@link JoinFilter}
 */
record JoinTable(
        Batch rows,
        List<Column> layout,
        KeyIndex keys,
        List<Span> spans,
        SortedMap<Integer, KeyBits> bits,
        long widestRowBytes,
        int rowsPerKey) {
    JoinTable(Batch rows, List<Column> layout, KeyIndex keys, List<Span> spans) {
        this(
                rows,
                layout,
                keys,
                spans,
                Collections.emptySortedMap(),
                RowSizes.widest(rows),
                keys.isUnique() ? 1 : rowsPerKey(keys, rows.rows()));
    }

    private static int rowsPerKey(KeyIndex keys, int rows) {
        int lastOfKey = 0;
        for (int row = 0; row < rows; row++) {
            lastOfKey += keys.next(row) >>> 31;
        }
        return rows / Math.max(1, lastOfKey);
    }

    /** The least and greatest canonical value of a key column. It is all values, unless they are 64 bits and none is NULL. */
    record Span(long least, long greatest) {
        static Span of(Vector column, int rows) {
            if (!(column instanceof Vector.Longs longs) || longs.nulls() != null) {
                return new Span(Long.MIN_VALUE, Long.MAX_VALUE);
            }
            long[] values = longs.values();
            long least = Long.MAX_VALUE;
            long greatest = Long.MIN_VALUE;
            for (int row = 0; row < rows; row++) {
                least = Math.min(least, values[row]);
                greatest = Math.max(greatest, values[row]);
            }
            return new Span(least, greatest);
        }

        boolean meets(long from, long to) {
            return from <= greatest && to >= least;
        }
    }

    /** With bits too, if they are wanted and there is ample room for them. */
    static Optional<JoinTable> of(Rel.Join join, Batch rows, List<Column> layout, long roomBytes) {
        return of(rows, layout, join.rightKeys(), roomBytes, join.kind() == Rel.JoinKind.FULL)
                .map(table -> {
                    SortedMap<Integer, KeyBits> bits = new TreeMap<>();
                    int[] positions = Batches.positions(join.rightKeys(), layout);
                    long spareBytes = (roomBytes - table.keys.sizeInBytes()) / 4;
                    for (int key = 0; key < positions.length && JoinFilter.wantsBits(join); key++) {
                        if (layout.get(positions[key]).type().isCounted()
                                && (bits.size() + 1) * KeyBits.bytesFor(rows.rows()) <= spareBytes) {
                            bits.put(key, new KeyBits(rows.rows()).add(rows.vector(positions[key]), rows.rows()));
                        }
                    }
                    return new JoinTable(
                            withWords(table.rows, table.layout, join),
                            table.layout,
                            table.keys,
                            table.spans,
                            bits,
                            table.widestRowBytes,
                            table.rowsPerKey);
                });
    }

    /** Texts with a dictionary are never copied, and are routed and grouped by their codes. */
    private static Batch withWords(Batch rows, List<Column> layout, Rel.Join join) {
        return new Batch(
                rows.rows(),
                IntStream.range(0, layout.size())
                        .mapToObj(i -> Layouts.contains(join.rightKeys(), layout.get(i))
                                ? rows.vector(i)
                                : WordTable.coded(rows.vector(i), rows.rows()))
                        .toList());
    }

    /** Empty if its index needs more than so many bytes. */
    static Optional<JoinTable> of(Batch rows, List<Column> layout, List<Column> keys, long roomBytes) {
        return of(rows, layout, keys, roomBytes, false);
    }

    private static Optional<JoinTable> of(
            Batch rows, List<Column> layout, List<Column> keys, long roomBytes, boolean keepsEveryRow) {
        Batch canonical = new Canonical(keys, layout).of(rows);
        List<Span> spans = canonical.vectors().stream()
                .map(column -> Span.of(column, rows.rows()))
                .toList();
        Places places = DenseKeys.placesOf(canonical, roomBytes).orElse(null);
        if (places == null) {
            return KeyIndex.MOST_BYTES_PER_ROW * rows.rows() <= roomBytes
                    ? Optional.of(new JoinTable(rows, layout, new KeyIndex.Hashed(new KeyTable(canonical)), spans))
                    : Optional.empty();
        }
        if (!keepsEveryRow && keys.stream().noneMatch(key -> key.type().hidesDifferences())) {
            List<Column> others = Lists.filter(layout, column -> !Layouts.contains(keys, column));
            long mostBytes = Math.min(
                    Batches.sizeInBytes(rows) + DenseKeys.sizeInBytes(places, rows.rows()),
                    roomBytes - DenseKeys.BYTES_PER_ROW * rows.rows());
            Optional<DirectKeys> direct =
                    DirectKeys.of(canonical, places, Batches.pick(rows, Batches.positions(others, layout)), mostBytes);
            if (direct.isPresent()) {
                return direct.map(index -> new JoinTable(index.values(), others, index, spans));
            }
        }
        return Optional.of(new JoinTable(rows, layout, new DenseKeys(canonical, places), spans));
    }

    long sizeInBytes() {
        return Batches.sizeInBytes(rows)
                + keys.sizeInBytes()
                + bits.values().stream().mapToLong(KeyBits::sizeInBytes).sum();
    }
}
