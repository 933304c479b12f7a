package reckon.task;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Deferred;
import reckon.columns.KeyRuns;
import reckon.columns.KeyTable;
import reckon.columns.RowSizes;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKind;
import reckon.plan.Type;

/** Probes a {@link JoinTable} with the left rows. Where each of them has one match, their columns are not copied. */
final class HashJoin implements BatchStream {
    static final int MATCHES_PER_BATCH = 8192;
    /** Of the values that are copied for one batch, unless it has only one row. */
    private static final long BYTES_PER_BATCH = 4 << 20;

    private final JoinKind kind;
    private final boolean marksNull;
    private final JoinTable table;
    private final BatchStream left;
    private final Canonical keys;
    private final int[] leftKept;
    private final Batch rightKept;

    /** The kept left columns that stand in for right keys which the table lacks. */
    private final int[] copiedKeys;

    private final List<Rel.JoinKey> keyPairs;
    private final int[] outputOrder;
    private final List<Type> leftTypes;

    /** For a full join, by one more than the number of each right row. */
    private final boolean @Nullable [] met;

    /** Once the left rows have ended: the next right row that may be unmatched. */
    private int nextRight = -1;

    private Batch probes = new Batch(0, List.of());
    private int[] matches = new int[0];

    // Of a batch with many matches, the rows that have more. Each round over them takes one match of each, so that the
    // reads of their chains overlap, and moves those that stay open to the front.
    private int[] openRows = new int[0];
    private int open;
    private int position;
    private int stillOpen;
    private long widestBytes;

    /** The rows of the batch whose mark is NULL. */
    private boolean @Nullable [] unknown;

    HashJoin(Rel.Join join, JoinTable table, BatchStream left, List<Column> leftLayout, List<Column> wanted) {
        // A full join is a left one, followed by the right rows that it never met.
        this.kind = join.kind() == JoinKind.FULL ? JoinKind.LEFT : join.kind();
        this.met = join.kind() == JoinKind.FULL ? new boolean[table.rows().rows() + 1] : null;
        this.marksNull = marksNull(join);
        this.table = table;
        this.left = left;
        this.keyPairs = join.keys();
        this.keys = new Canonical(join.leftKeys(), leftLayout);
        List<Column> rightKeys = Lists.filter(
                Layouts.only(join.right().columns(), wanted), column -> !Layouts.contains(table.layout(), column));
        List<Column> equalKeys = Layouts.corresponding(rightKeys, join.rightKeys(), join.leftKeys());
        List<Column> fromLeft = Layouts.only(leftLayout, Layouts.union(wanted, equalKeys));
        this.copiedKeys = Batches.positions(equalKeys, fromLeft);
        List<Column> fromRight = Layouts.only(table.layout(), wanted);
        this.leftTypes = Streams.types(fromLeft);
        this.leftKept = Batches.positions(fromLeft, leftLayout);
        // Gathering NULLs needs a row to exist.
        this.rightKept = table.rows().rows() == 0
                ? new Batch(
                        1,
                        fromRight.stream()
                                .map(column -> Vectors.nulls(column.type(), 1))
                                .toList())
                : Batches.pick(table.rows(), Batches.positions(fromRight, table.layout()));
        List<Column> added =
                kind == JoinKind.MARK ? Stream.ofNullable(join.mark()).toList() : Lists.join(fromRight, rightKeys);
        this.outputOrder = Batches.positions(wanted, Lists.join(fromLeft, added));
    }

    /** As IN does, for a row without a match if its key or any of the table's is NULL. That needs the whole table. */
    static boolean marksNull(Rel.Join join) {
        return join.kind() == JoinKind.MARK && !join.keys().stream().allMatch(Rel.JoinKey::nullsEqual);
    }

    @Override
    public @Nullable Batch next() {
        while (true) {
            if (open == 0) {
                Batch batch = nextRight < 0 ? left.next() : null;
                if (batch == null) {
                    return met == null ? null : unmatchedRight(met);
                }
                try (Scratch scratch = Scratch.open()) {
                    matches = find(keys.of(scratch.view(batch)));
                }
                probes = Batches.pick(batch, leftKept);
                if (needsSeveralBatches()) {
                    startRounds();
                }
            }
            Batch joined = needsSeveralBatches() ? someMatches() : wholeBatch();
            if (joined.rows() > 0) {
                return Batches.pick(joined, outputOrder);
            }
        }
    }

    private @Nullable Batch unmatchedRight(boolean[] matched) {
        int[] rows = new int[Math.clamp(BYTES_PER_BATCH / Math.max(1, table.widestRowBytes()), 1, MATCHES_PER_BATCH)];
        int count = 0;
        for (nextRight = Math.max(0, nextRight); nextRight < matched.length - 1 && count < rows.length; nextRight++) {
            rows[count] = nextRight;
            count += matched[nextRight + 1] ? 0 : 1;
        }
        int found = count;
        Batch nulls = new Batch(found, Lists.map(leftTypes, type -> Vectors.nulls(type, found)));
        return found == 0 ? null : Batches.pick(withRight(nulls, rows), outputOrder);
    }

    private boolean needsSeveralBatches() {
        return (kind == JoinKind.INNER || kind == JoinKind.LEFT)
                && (!table.keys().isUnique() || table.widestRowBytes() * matches.length > BYTES_PER_BATCH);
    }

    private int[] find(Batch canonicalKeys) {
        int[] found = KeyRuns.find(canonicalKeys, table.keys()::find);
        for (int key = 0; key < keyPairs.size(); key++) {
            boolean[] nulls = canonicalKeys.vector(key).nulls();
            if (nulls != null && !keyPairs.get(key).nullsEqual()) {
                for (int row = 0; row < found.length; row++) {
                    found[row] = nulls[row] ? KeyTable.NONE : found[row];
                }
            }
        }
        if (marksNull && table.rows().rows() > 0) {
            Type type = keyPairs.getFirst().right().type();
            Batch onlyNull = new Batch(1, List.of(Canonical.of(type, Vectors.nulls(type, 1), 1)));
            boolean hasNull = table.keys().find(onlyNull)[0] != KeyTable.NONE;
            Vector key = canonicalKeys.vector(0);
            unknown = hasNull || key.nulls() != null
                    ? Vectors.nullsWhere(
                            found.length, row -> found[row] == KeyTable.NONE && (hasNull || key.isNull(row)))
                    : null;
        }
        return found;
    }

    private Batch wholeBatch() {
        return switch (kind) {
            case INNER -> withRight(keep(true), matches);
            case LEFT -> withRight(probes, matches);
            case SEMI -> keep(true);
            case ANTI -> keep(false);
            case MARK -> {
                long[] marks = new long[matches.length];
                Arrays.setAll(marks, row -> matches[row] == KeyTable.NONE ? 0 : 1);
                yield Batches.extend(probes, List.of(new Vector.Longs(marks, unknown)));
            }
            case FULL, SINGLE -> throw new IllegalArgumentException("No probe is a " + kind + " join");
        };
    }

    /** Moves the kept rows' matches to the front. */
    private Batch keep(boolean matched) {
        if (matched && !anyMissing(matches, matches.length)) {
            return probes;
        }
        try (Scratch scratch = Scratch.open()) {
            int[] rows = scratch.ints(matches.length);
            int count = compact(matches, matched ? 1 : 0, rows);
            return Deferred.select(probes, Arrays.copyOf(rows, count), count);
        }
    }

    private static int compact(int[] matches, int unwanted, int[] rows) {
        int count = 0;
        for (int row = 0; row < matches.length; row++) {
            int match = matches[row];
            rows[count] = row;
            matches[count] = match;
            count += (match >>> 31) ^ unwanted;
        }
        return count;
    }

    private void startRounds() {
        widestBytes = RowSizes.widest(probes) + table.widestRowBytes();
        openRows = new int[matches.length];
        if (kind == JoinKind.LEFT) {
            Arrays.setAll(openRows, row -> row);
            open = openRows.length;
        } else {
            open = compact(matches, 1, openRows);
        }
    }

    private Batch someMatches() {
        int[] leftRows = new int[MATCHES_PER_BATCH];
        int[] rightRows = new int[MATCHES_PER_BATCH];
        int count = 0;
        boolean isWide = widestBytes * MATCHES_PER_BATCH > BYTES_PER_BATCH;
        long bytes = 0;
        while (open > 0 && count < MATCHES_PER_BATCH && bytes < BYTES_PER_BATCH) {
            int taken = isWide ? 1 : Math.min(open - position, MATCHES_PER_BATCH - count);
            takePairs(leftRows, rightRows, count, count + taken);
            bytes += isWide
                    ? RowSizes.of(probes, leftRows[count]) + RowSizes.of(rightKept, Math.max(0, rightRows[count]))
                    : 0;
            count += taken;
            if (position == open) {
                open = stillOpen;
                position = 0;
                stillOpen = 0;
            }
        }
        return withRight(Batches.gather(probes, leftRows, count), rightRows);
    }

    private void takePairs(int[] leftRows, int[] rightRows, int from, int to) {
        KeyIndex index = table.keys();
        int kept = stillOpen;
        for (int pair = from, at = position; pair < to; pair++, at++) {
            int row = openRows[at];
            int match = matches[at];
            leftRows[pair] = row;
            rightRows[pair] = match;
            int next = match == KeyTable.NONE ? match : index.next(match);
            openRows[kept] = row;
            matches[kept] = next;
            kept += ~next >>> 31;
        }
        stillOpen = kept;
        position += to - from;
    }

    private Batch withRight(Batch leftRows, int[] rightRows) {
        int count = leftRows.rows();
        for (int row = 0; met != null && row < count; row++) {
            met[rightRows[row] - KeyTable.NONE] = true;
        }
        boolean anyMissing = kind == JoinKind.LEFT && anyMissing(rightRows, count);
        Batch right = Deferred.gather(rightKept, rightRows, count, anyMissing);
        Batch equalKeys = Batches.pick(leftRows, copiedKeys);
        if (anyMissing && copiedKeys.length > 0) {
            int[] own = new int[count];
            for (int row = 0; row < count; row++) {
                own[row] = row | rightRows[row] >> 31;
            }
            equalKeys = Deferred.gather(Deferred.make(equalKeys), own, count, true);
        }
        return Batches.extend(Batches.extend(leftRows, right.vectors()), equalKeys.vectors());
    }

    private static boolean anyMissing(int[] matches, int count) {
        int signs = 0;
        for (int i = 0; i < count; i++) {
            signs |= matches[i];
        }
        return signs < 0;
    }
}
