package reckon.task;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.KeyTable;
import reckon.columns.RowSizes;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKind;
import reckon.plan.Type;

/**
 * Joins a right side that fits in memory with one run of left rows after another. DuckDB gets only the columns that it
 * compares, and answers with the numbers of the rows that match. It would handle 2,048 whole rows at once, however wide.
 */
final class FittingJoin {
    private static final Column LEFT_ROW = new Column(Integer.MAX_VALUE - 3, "left_row", Type.BIGINT);
    private static final Column RIGHT_ROW = new Column(Integer.MAX_VALUE - 4, "right_row", Type.BIGINT);
    /** Of the values that are copied for one batch, unless it has only one row. */
    private static final long BYTES_PER_BATCH = 1 << 20;
    /** Each run costs a query. */
    private static final long LEAST_RUN_BYTES = 8 << 20;

    private final SqlJoin whole;
    private final Task task;
    private final Rel.Join join;
    private final Side right;
    private final BitSet matchedRight = new BitSet();

    /** Rows in one batch, which take their part of the task's budget. */
    private final class Side {
        final List<Column> compared;
        final List<Column> keptLayout;
        final Batch numbered;
        final Batch kept;
        final long widestBytes;
        final long roomBytes;
        final MemoryBudget.Share share = task.budget().share();

        Side(BatchStream input, List<Column> layout, List<Column> keys, Column number) {
            Batch rows = Batches.collect(input, Streams.types(layout));
            share.occupy(Batches.sizeInBytes(rows));
            List<Column> read =
                    Layouts.only(layout, Layouts.union(keys, join.condition().reads()));
            compared = Lists.join(read, List.of(number));
            numbered = Batches.extend(
                    Batches.pick(rows, Batches.positions(read, layout)),
                    List.of(new Vector.Longs(LongStream.range(0, rows.rows()).toArray(), null)));
            keptLayout = Layouts.only(layout, whole.wanted());
            kept = Batches.pick(rows, Batches.positions(keptLayout, layout));
            widestBytes = RowSizes.widest(kept);
            roomBytes = JoinRoom.bytesOf(rows, numbered);
        }

        Batch canonical(List<Column> keys) {
            return new Canonical(keys, compared).of(numbered);
        }

        BatchStream only(int[] ascending) {
            return Batches.stream(List.of(Batches.keep(numbered, ascending, ascending.length)));
        }

        long bytesAt(int row) {
            return row == KeyTable.NONE ? 0 : RowSizes.of(kept, row);
        }

        List<Vector> at(int[] rows) {
            return kept.rows() == 0
                    ? Lists.map(keptLayout, column -> Vectors.nulls(column.type(), rows.length))
                    : Lists.map(kept.vectors(), vector -> Vectors.gatherOrNull(vector, rows, rows.length));
        }
    }

    FittingJoin(SqlJoin whole, BatchStream rightRows) {
        this.whole = whole;
        this.task = whole.task();
        this.join = whole.join();
        this.right = new Side(rightRows, join.right().columns(), join.rightKeys(), RIGHT_ROW);
    }

    BatchStream run(BatchStream left) {
        // DuckDB hashes or sorts the right side anew for each run, so a run is no smaller if there is room.
        long runBytes = Math.min(task.joinRoom().offerBytes(), Math.max(LEAST_RUN_BYTES, right.roomBytes));
        RowMarks marks = RowMarks.suits(join) ? new RowMarks(task, join, right.canonical(join.rightKeys())) : null;
        BatchStream rows = Streams.inRuns(
                RowSizes.cut(left, runBytes / 2), runBytes, batch -> JoinRoom.bytesOf(batch, batch), run -> {
                    Side some = leftSide(run);
                    return Streams.atEnd(marks == null ? meet(some) : mark(some, marks), some.share::release);
                });
        return Streams.atEnd(
                join.kind() == JoinKind.FULL ? Streams.followedBy(rows, Streams.lazy(this::unmatchedRight)) : rows,
                right.share::release);
    }

    private Side leftSide(BatchStream rows) {
        return new Side(rows, join.left().columns(), join.leftKeys(), LEFT_ROW);
    }

    private BatchStream meet(Side left) {
        boolean hasPairs = Layouts.contains(matching(left).columns(), RIGHT_ROW);
        List<Column> answer = hasPairs
                ? List.of(LEFT_ROW, RIGHT_ROW)
                : Lists.join(List.of(LEFT_ROW), Stream.ofNullable(join.mark()).toList());
        // DuckDB compares all pairs of a join on ranges, unless it expects many rows. Then it sorts both sides.
        int rightRows = right.kept.rows();
        BatchStream found = whole.sql()
                .runOver(
                        matching(left),
                        List.of(Batches.stream(List.of(left.numbered)), Batches.stream(List.of(right.numbered))),
                        answer,
                        join.keys().isEmpty() && rightRows >= SqlJoin.LEAST_SORTED_ROWS ? rightRows : 0);
        return Streams.flatten(() -> {
            Batch batch = found.next();
            if (batch == null) {
                return null;
            }
            int[] rightNumbers = hasPairs ? numbers(batch, 1) : none(batch.rows());
            if (join.kind() == JoinKind.FULL) {
                Arrays.stream(rightNumbers).filter(row -> row >= 0).forEach(matchedRight::set);
            }
            return whole(left, numbers(batch, 0), rightNumbers, join.mark() == null ? null : batch.vector(1));
        });
    }

    private BatchStream mark(Side left, RowMarks marks) {
        int rows = left.kept.rows();
        Vector found = marks.of(left.canonical(join.leftKeys()), (leftRows, rightRows, keys, condition) -> {
            Rel semi = new Rel.Join(
                    JoinKind.SEMI,
                    new Rel.Values(left.compared, List.of()),
                    new Rel.Values(right.compared, List.of()),
                    keys,
                    condition,
                    null);
            BatchStream matching = whole.sql()
                    .runOver(semi, List.of(left.only(leftRows), right.only(rightRows)), List.of(LEFT_ROW), 0);
            return Arrays.stream(numbers(Batches.collect(task.whileWanted(matching), List.of(Type.BIGINT)), 0));
        });
        return whole(left, IntStream.range(0, rows).toArray(), none(rows), found);
    }

    /** The condition of an inner join on keys may raise, so it meets only the pairs whose keys are equal. */
    private Rel matching(Side left) {
        boolean filters = join.kind() == JoinKind.INNER
                && !join.keys().isEmpty()
                && !join.condition().equals(Expr.Literal.TRUE);
        Rel pairs = new Rel.Join(
                join.kind() == JoinKind.FULL ? JoinKind.LEFT : join.kind(),
                new Rel.Values(left.compared, List.of()),
                new Rel.Values(right.compared, List.of()),
                join.keys(),
                filters ? Expr.Literal.TRUE : join.condition(),
                join.mark());
        return filters ? new Rel.Filter(pairs, join.condition()) : pairs;
    }

    private BatchStream unmatchedRight() {
        int[] rows = IntStream.range(0, right.kept.rows())
                .filter(row -> !matchedRight.get(row))
                .toArray();
        Side left = leftSide(() -> null);
        return Streams.atEnd(whole(left, none(rows.length), rows, null), left.share::release);
    }

    /** The wanted columns of these pairs, in batches of a bounded size. */
    private BatchStream whole(Side left, int[] leftRows, int[] rightRows, @Nullable Vector marks) {
        List<Column> layout = Lists.join(
                Lists.join(left.keptLayout, right.keptLayout),
                Stream.ofNullable(join.mark()).toList());
        int[] order = Batches.positions(whole.wanted(), layout);
        return task.whileWanted(new BatchStream() {
            private int end;

            @Override
            public @Nullable Batch next() {
                int from = end;
                int most = Math.min(leftRows.length, from + HashJoin.MATCHES_PER_BATCH);
                if ((left.widestBytes + right.widestBytes) * (most - from) <= BYTES_PER_BATCH) {
                    end = most;
                }
                for (long bytes = 0; end < most && bytes < BYTES_PER_BATCH; end++) {
                    bytes += left.bytesAt(leftRows[end]) + right.bytesAt(rightRows[end]);
                }
                if (end == from) {
                    return null;
                }
                List<Vector> vectors = new ArrayList<>(left.at(Arrays.copyOfRange(leftRows, from, end)));
                vectors.addAll(right.at(Arrays.copyOfRange(rightRows, from, end)));
                if (marks != null) {
                    vectors.add(Vectors.slice(marks, from, end - from));
                }
                return Batches.pick(new Batch(end - from, vectors), order);
            }
        });
    }

    private static int[] numbers(Batch batch, int column) {
        Vector.Longs numbers = (Vector.Longs) batch.vector(column);
        int[] rows = new int[batch.rows()];
        Arrays.setAll(rows, row -> numbers.isNull(row) ? KeyTable.NONE : (int) numbers.values()[row]);
        return rows;
    }

    private static int[] none(int count) {
        int[] rows = new int[count];
        Arrays.fill(rows, KeyTable.NONE);
        return rows;
    }
}
