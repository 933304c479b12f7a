package reckon.task;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.KeyTable;
import reckon.columns.RowFilter;
import reckon.columns.Values;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.published.ClaimSource;
import reckon.input.scan.Scanner;
import reckon.operators.BatchSort;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Source;

/**
 * Runs a {@link Rel.Lookup}. It takes as many rows as fit, and scans the claims with their keys as its filter. So it opens
 * only the runs, files and blocks whose ends enclose one of those keys.
 */
record ClaimLookup(Task task, Rel.Lookup rel) {
    /** For a row's place in the table of keys, and among the sorted values. */
    private static final long WORKING_BYTES_A_ROW = 64;

    BatchStream over(BatchStream input) {
        return new Portions(task, input, WORKING_BYTES_A_ROW).through(this::withClaims);
    }

    private BatchStream withClaims(List<Batch> rows) {
        Canonical own = new Canonical(rel.leftKeys(), rel.input().columns());
        Batch claims = claimsOf(Batches.concatenate(Lists.map(rows, own::of)));
        KeyTable byKey = new KeyTable(new Canonical(storedKeys(), rel.found()).of(claims));
        return Streams.map(Batches.stream(rows), batch -> {
            if (claims.rows() == 0) {
                return Batches.extend(
                        batch, Lists.map(rel.found(), column -> Vectors.nulls(column.type(), batch.rows())));
            }
            return joined(batch, byKey.find(own.of(batch)), byKey, claims);
        });
    }

    private List<Column> storedKeys() {
        return Lists.map(rel.keys(), Rel.JoinKey::right);
    }

    /** A key has several claims only if duplicates were allowed, or if it is a part of the index's. */
    private static Batch joined(Batch rows, int[] first, KeyTable byKey, Batch claims) {
        if (byKey.isUnique()) {
            return Batches.extend(
                    rows, Lists.map(claims.vectors(), each -> Vectors.gatherOrNull(each, first, rows.rows())));
        }
        int count = 0;
        int[] left = new int[rows.rows()];
        int[] right = new int[rows.rows()];
        for (int row = 0; row < rows.rows(); row++) {
            int claim = first[row];
            do {
                if (count == left.length) {
                    left = Arrays.copyOf(left, 2 * count);
                    right = Arrays.copyOf(right, 2 * count);
                }
                left[count] = row;
                right[count++] = claim;
            } while (claim != KeyTable.NONE && (claim = byKey.next(claim)) != KeyTable.NONE);
        }
        List<Vector> found = new ArrayList<>();
        for (Vector column : claims.vectors()) {
            found.add(Vectors.gatherOrNull(column, right, count));
        }
        return Batches.extend(Batches.gather(rows, left, count), found);
    }

    private Batch claimsOf(Batch keys) {
        List<RowFilter> filters = new ArrayList<>(List.of(new Among(keys)));
        for (int i = 0; i < rel.keys().size(); i++) {
            filters.add(new Enclosing(storedKeys().get(i), new Batch(keys.rows(), List.of(keys.vector(i)))));
        }
        Source source = task.attempt().plan().sources().get(rel.source());
        try (Scanner scanner = Scanner.open(
                task.attempt().rootOf(rel.source()),
                source,
                ClaimSource.whole(source),
                rel.found(),
                filters,
                (query, types) -> task.slot().database().query(query, types),
                true)) {
            BatchBuffer found = new BatchBuffer();
            Streams.forEach(task.whileWanted(scanner), found::add);
            return found.rows() == 0 ? Batches.empty(Streams.types(rel.found())) : found.take();
        }
    }

    /** Passes the claims that have one of the keys. */
    private final class Among implements RowFilter {
        private final Canonical canonical = new Canonical(storedKeys(), storedKeys());
        private final Batch keys;
        private final BitSet taken = new BitSet();
        private @Nullable KeyTable table;

        Among(Batch keys) {
            this.keys = keys;
        }

        @Override
        public List<Column> columns() {
            return storedKeys();
        }

        @Override
        public int select(Batch batch, int[] selected) {
            if (table == null) {
                table = new KeyTable(keys);
            }
            int[] matches = table.find(canonical.of(batch));
            int count = 0;
            for (int row = 0; row < matches.length; row++) {
                if (matches[row] != KeyTable.NONE && !(rel.once() && taken.get(matches[row]))) {
                    taken.set(matches[row]);
                    selected[count++] = row;
                }
            }
            return count;
        }
    }

    /** Rules out only by the ends: a block is read if they enclose one of a column's values. */
    private static final class Enclosing implements RowFilter {
        private final Column column;
        private Batch values;
        private boolean isSorted;

        /** @param values canonical, which those of every type that has ends are as they come */
        Enclosing(Column column, Batch values) {
            this.column = column;
            this.values = values;
        }

        @Override
        public List<Column> columns() {
            return List.of(column);
        }

        @Override
        public int select(Batch batch, int[] selected) {
            for (int row = 0; row < batch.rows(); row++) {
                selected[row] = row;
            }
            return batch.rows();
        }

        @Override
        public boolean mayPass(Batch bounds) {
            if (!isSorted) {
                values = BatchSort.of(values, columns());
                isSorted = true;
            }
            Vector ends = bounds.vector(0);
            int low = 0;
            for (int high = values.rows(); low < high; ) {
                int middle = (low + high) >>> 1;
                if (Values.compare(values.vector(0), middle, ends, 0) < 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low < values.rows() && Values.compare(values.vector(0), low, ends, 1) <= 0;
        }
    }
}
