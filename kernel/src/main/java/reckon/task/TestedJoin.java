package reckon.task;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Deferred;
import reckon.columns.KeyTable;
import reckon.columns.RowFilter;
import reckon.columns.RowFilters;
import reckon.columns.RowSizes;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.operators.Bands;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKind;
import reckon.sql.lower.MarkJoins;

/**
 * Probes a {@link JoinTable} for a join that has a condition beside its keys. Only the columns that the condition reads
 * are copied for each pair, and a left row that needs only one match leaves at its first.
 */
final class TestedJoin implements BatchStream {
    /** The copies of so many pairs stay in the cache. */
    private static final int PAIRS = 4096;

    /** Of the values that are copied at once, unless they are one pair's. */
    private static final long BYTES_PER_BATCH = 4 << 20;

    private static final int LEAST_BANDED_ROWS_PER_KEY = 8;

    private final Task task;
    private final Rel.Join join;
    private final JoinTable table;
    private final BatchStream input;
    private final List<Column> leftLayout;
    private final List<Column> wanted;
    private final Canonical keys;
    private final RowFilter test;
    private final boolean givesPairs;

    private final MemoryBudget.Share share;
    private @Nullable Bands bands;
    /** Sorting the table pays once it has spared a few tests for each of its rows. */
    private long pairsBeforeBands;

    private boolean isNarrowed;

    private Batch left = new Batch(0, List.of());
    private boolean[] matched = {};
    private int mostPairs;
    private boolean hasRest;

    // The left rows that have pairs yet to be tested, each with the next of its right rows.
    private int[] openLeft = {};
    private int[] openRight = {};
    private int open;

    private final int[] pairLeft = new int[PAIRS];
    private final int[] pairRight = new int[PAIRS];
    private final int[] passing = new int[PAIRS];

    TestedJoin(
            Task task,
            Rel.Join join,
            JoinTable table,
            BatchStream input,
            List<Column> leftLayout,
            List<Column> wanted) {
        this.task = task;
        this.join = join;
        this.table = table;
        this.input = input;
        this.leftLayout = leftLayout;
        this.wanted = wanted;
        share = task.budget().share();
        pairsBeforeBands = table.rowsPerKey() < LEAST_BANDED_ROWS_PER_KEY
                ? Long.MAX_VALUE
                : (long) LEAST_BANDED_ROWS_PER_KEY * table.rows().rows();
        keys = new Canonical(join.leftKeys(), leftLayout);
        test = Filters.computed(task, join.condition()).orElseThrow();
        givesPairs = join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT || join.kind() == JoinKind.SINGLE;
    }

    static boolean suits(Rel.Join join) {
        return !join.keys().isEmpty()
                && join.kind() != JoinKind.FULL
                && (join.kind() != JoinKind.MARK || MarkJoins.isNeverNull(join))
                && (join.kind() == JoinKind.SINGLE || !join.condition().equals(Expr.Literal.TRUE))
                && RowFilters.computing(join.condition()).isPresent();
    }

    /** The rows' inner join with the filter as its last terms, if that spares copying the pairs that it drops. */
    static Optional<Rel> withFilter(Rel rows, Expr predicate) {
        if (rows instanceof Rel.Project project
                && project.assignments().stream().allMatch(Assignment::isKept)) {
            return withFilter(project.input(), predicate).map(joined -> project.mapInputs(_ -> joined));
        }
        if (!(rows instanceof Rel.Join join) || join.kind() != JoinKind.INNER) {
            return Optional.empty();
        }
        Expr both = Expr.and(Lists.join(join.condition().conjuncts(), Filters.safeTermsFirst(predicate)));
        Rel.Join tested = new Rel.Join(join.kind(), join.left(), join.right(), join.keys(), both, null);
        return suits(tested) && Joins.hasFlatKeys(join) ? Optional.of(tested) : Optional.empty();
    }

    @Override
    public @Nullable Batch next() {
        while (true) {
            if (open > 0 || hasRest) {
                Batch batch = open > 0 ? matches() : rest();
                if (batch.rows() > 0) {
                    return batch;
                }
            } else if (!start()) {
                return null;
            }
        }
    }

    private boolean start() {
        Batch batch = input.next();
        if (batch == null) {
            share.release();
            return false;
        }
        left = batch;
        matched = new boolean[batch.rows()];
        List<Column> copied =
                Layouts.only(leftLayout, givesPairs ? Layouts.union(wanted, test.columns()) : test.columns());
        long widest =
                RowSizes.widest(Batches.pick(batch, Batches.positions(copied, leftLayout))) + table.widestRowBytes();
        mostPairs = Math.clamp(BYTES_PER_BATCH / Math.max(1, widest), 1, PAIRS);
        Batch canonical = keys.of(batch);
        openRight = table.keys().find(canonical);
        openLeft = new int[batch.rows()];
        for (int key = 0; key < join.keys().size(); key++) {
            boolean[] nulls = join.keys().get(key).nullsEqual()
                    ? null
                    : canonical.vector(key).nulls();
            for (int row = 0; nulls != null && row < openLeft.length; row++) {
                openRight[row] = nulls[row] ? KeyTable.NONE : openRight[row];
            }
        }
        if (pairsBeforeBands < 0) {
            pairsBeforeBands = Long.MAX_VALUE;
            if (share.demand(Bands.BYTES_PER_ROW * table.rows().rows())) {
                bands = Bands.of(join.condition(), leftLayout, table.layout(), table.rows(), table.keys()::next)
                        .orElse(null);
            }
            share.resize(bands == null ? 0 : share.bytes());
        }
        isNarrowed = bands != null && bands.narrow(batch, openRight);
        for (int row = 0; row < openLeft.length; row++) {
            int first = openRight[row];
            openLeft[open] = row;
            openRight[open] = first;
            open += first == KeyTable.NONE ? 0 : 1;
        }
        hasRest = join.kind() != JoinKind.INNER;
        return true;
    }

    /** Tests pairs until enough have passed to be worth a batch. */
    private Batch matches() {
        int[] leftRows = new int[givesPairs ? 2 * mostPairs : 0];
        int[] rightRows = new int[leftRows.length];
        int count = 0;
        while (open > 0 && count < mostPairs) {
            task.attempt().checkWanted();
            int first = Math.max(0, open - mostPairs);
            int pairs = takePairs(first);
            pairsBeforeBands -= pairs;
            int passed = test.select(at(test.columns(), pairLeft, pairRight, pairs, true), passing);
            for (int i = 0; i < passed; i++) {
                int row = pairLeft[passing[i]];
                if (matched[row] && join.kind() == JoinKind.SINGLE) {
                    throw ChunkedJoin.secondMatch();
                }
                matched[row] = true;
                if (givesPairs) {
                    leftRows[count] = row;
                    rightRows[count++] = pairRight[passing[i]];
                }
            }
            dropFinished(first);
        }
        return count == 0 ? new Batch(0, List.of()) : at(wanted, leftRows, rightRows, count, true);
    }

    /** The open rows from {@code first} on take a step each in turn, so that the reads of their chains overlap. */
    private int takePairs(int first) {
        KeyIndex index = table.keys();
        Bands narrowed = isNarrowed ? bands : null;
        int pairs = 0;
        for (int round = mostPairs / (open - first), before = -1; round > 0 && pairs > before; round--) {
            before = pairs;
            for (int i = first; i < open; i++) {
                int right = openRight[i];
                if (right != KeyTable.NONE) {
                    pairLeft[pairs] = openLeft[i];
                    pairRight[pairs++] = right;
                    openRight[i] = narrowed == null ? index.next(right) : narrowed.next(right, openLeft[i]);
                }
            }
        }
        return pairs;
    }

    private void dropFinished(int first) {
        int kept = first;
        for (int i = first; i < open; i++) {
            int row = openLeft[i];
            int right = openRight[i];
            openLeft[kept] = row;
            openRight[kept] = right;
            kept += right == KeyTable.NONE || (!givesPairs && matched[row]) ? 0 : 1;
        }
        open = kept;
    }

    /** The rows of the result that depend on all pairs of the batch. */
    private Batch rest() {
        hasRest = false;
        int[] rows = new int[matched.length];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            rows[count] = row;
            count += join.kind() == JoinKind.MARK || matched[row] == (join.kind() == JoinKind.SEMI) ? 1 : 0;
        }
        if (givesPairs) {
            return at(wanted, rows, rows, count, false);
        }
        if (join.mark() == null) {
            return Deferred.select(Batches.pick(left, Batches.positions(wanted, leftLayout)), rows, count);
        }
        long[] marks = new long[matched.length];
        Arrays.setAll(marks, row -> matched[row] ? 1 : 0);
        Batch marked = Batches.extend(left, List.of(new Vector.Longs(marks, null)));
        return Batches.pick(marked, Batches.positions(wanted, Lists.join(leftLayout, List.of(join.mark()))));
    }

    /** @param hasRight otherwise the right side's columns are NULL */
    private Batch at(List<Column> columns, int[] leftRows, int[] rightRows, int count, boolean hasRight) {
        Vector[] vectors = new Vector[columns.size()];
        for (int i = 0; i < vectors.length; i++) {
            Column column = columns.get(i);
            int onLeft = position(column, leftLayout);
            int onRight = position(column, table.layout());
            if (onLeft < 0 && !hasRight) {
                vectors[i] = Vectors.nulls(column.type(), count);
            } else if (onRight >= 0) {
                vectors[i] = Vectors.gather(table.rows().vector(onRight), rightRows, count);
            } else {
                // A key that the table lacks has the value of the left key.
                int source = onLeft >= 0
                        ? onLeft
                        : position(join.leftKeys().get(position(column, join.rightKeys())), leftLayout);
                vectors[i] = Vectors.gather(left.vector(source), leftRows, count);
            }
        }
        return new Batch(count, Arrays.asList(vectors));
    }

    private static int position(Column column, List<Column> layout) {
        int position = layout.size() - 1;
        while (position >= 0 && layout.get(position).id() != column.id()) {
            position--;
        }
        return position;
    }
}
