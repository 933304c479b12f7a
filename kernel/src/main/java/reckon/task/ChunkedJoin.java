package reckon.task;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Deferred;
import reckon.columns.RowSizes;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.Rel.JoinKind;
import reckon.plan.Type;
import reckon.sql.lower.MarkJoins;

/**
 * The last resort of every join. All left rows meet one chunk of the right rows after another, and a bit for each
 * remembers whether it has had a match. The rows that depend on that come at the end.
 */
final class ChunkedJoin {
    /** Counts the left rows. */
    private static final Column NUMBER = new Column(Integer.MAX_VALUE - 1, "number", Type.BIGINT);
    /** In every right row, so it is NULL where a left row has no match in a chunk. */
    private static final Column PRESENT = new Column(Integer.MAX_VALUE - 2, "present", Type.BIGINT);
    /** A chunk is too large by at most one batch, which has this part of its size. */
    private static final int BATCHES_PER_CHUNK = 16;

    private final SqlJoin whole;
    private final Task task;
    private final Rel.Join join;
    private final HeldRows left;
    private final BitSet matched = new BitSet();
    /** The left rows whose mark was NULL for some chunk. */
    private final BitSet unknown = new BitSet();

    ChunkedJoin(SqlJoin whole) {
        this.whole = whole;
        this.task = whole.task();
        this.join = whole.join();
        this.left = task.hold();
    }

    BatchStream run(BatchStream leftRows, BatchStream rightRows) {
        // Neither side's operators keep their memory while the chunks need it.
        HeldRows right = task.hold().addAll(rightRows);
        Streams.forEach(leftRows, batch -> left.add(counted(batch, left.rows())));
        long chunkBytes = task.joinRoom().offerBytes();
        task.joinRoom().take(chunkBytes);
        BatchStream pairs = Streams.inRuns(
                RowSizes.cut(right.take(), chunkBytes / BATCHES_PER_CHUNK),
                chunkBytes,
                whole::bytesOfRight,
                chunk -> meet(task.hold().addAll(Streams.map(chunk, batch -> counted(batch, 0)))));
        return Streams.followedBy(
                Streams.atEnd(pairs, () -> task.joinRoom().giveBack(chunkBytes)), Streams.lazy(this::rest));
    }

    private static Batch counted(Batch batch, long first) {
        long[] numbers = LongStream.range(first, first + batch.rows()).toArray();
        return Batches.extend(batch, List.of(new Vector.Longs(numbers, null)));
    }

    /** The rows of the result that one chunk decides. */
    private BatchStream meet(HeldRows chunk) {
        List<Column> wanted = whole.wanted();
        return switch (whole.marksMatches() ? JoinKind.SEMI : join.kind()) {
            case INNER -> query(JoinKind.INNER, chunk, wanted);
            case LEFT, SINGLE, FULL -> {
                JoinKind kind = join.kind() == JoinKind.FULL ? JoinKind.FULL : JoinKind.LEFT;
                List<Column> layout = Lists.join(List.of(NUMBER, PRESENT), wanted);
                yield Streams.pick(Streams.map(query(kind, chunk, layout), this::withRightRows), layout, wanted);
            }
            case SEMI, ANTI -> {
                Streams.forEach(query(JoinKind.SEMI, chunk, List.of(NUMBER)), batch -> {
                    for (int row = 0; row < batch.rows(); row++) {
                        matched.set(number(batch, 0, row));
                    }
                });
                yield () -> null;
            }
            case MARK -> {
                List<Column> layout = List.of(NUMBER, Objects.requireNonNull(join.mark()));
                Streams.forEach(query(JoinKind.MARK, chunk, layout), this::noteMarks);
                yield () -> null;
            }
        };
    }

    private BatchStream query(JoinKind kind, HeldRows chunk, List<Column> wanted) {
        List<Column> needed = Layouts.union(
                Layouts.union(wanted, join.leftKeys()), join.condition().reads());
        List<Column> leftLayout = Layouts.only(heldLayout(), needed);
        Rel.Join one = new Rel.Join(
                kind,
                new Rel.Values(leftLayout, List.of()),
                new Rel.Values(Lists.join(join.right().columns(), List.of(PRESENT)), List.of()),
                join.keys(),
                whole.marksMatches() ? MarkJoins.matching(join) : join.condition(),
                kind == JoinKind.MARK ? join.mark() : null);
        BatchStream leftRows = task.whileWanted(left.read(false, Batches.positions(leftLayout, heldLayout())));
        return new SqlJoin(task, whole.sql(), one, wanted).runFitting(leftRows, chunk);
    }

    private Batch withRightRows(Batch batch) {
        for (int row = 0; row < batch.rows(); row++) {
            if (!batch.vector(0).isNull(row) && !batch.vector(1).isNull(row)) {
                int number = number(batch, 0, row);
                if (join.kind() == JoinKind.SINGLE && matched.get(number)) {
                    throw secondMatch();
                }
                matched.set(number);
            }
        }
        return where(batch, row -> !batch.vector(1).isNull(row));
    }

    static ReckonException secondMatch() {
        return new ReckonException(
                ReckonException.Kind.DATA, "More than one row returned by a subquery used as an expression");
    }

    private void noteMarks(Batch batch) {
        Vector.Longs marks = (Vector.Longs) batch.vector(1);
        for (int row = 0; row < batch.rows(); row++) {
            if (marks.isNull(row)) {
                unknown.set(number(batch, 0, row));
            } else if (marks.values()[row] != 0) {
                matched.set(number(batch, 0, row));
            }
        }
    }

    /** The rows of the result that depend on all chunks. */
    private BatchStream rest() {
        if (join.kind() == JoinKind.INNER) {
            left.close();
            return () -> null;
        }
        List<Column> added = Lists.filter(whole.wanted(), column -> !Layouts.contains(heldLayout(), column));
        int numbers = join.left().columns().size();
        BatchStream rows = Streams.map(task.whileWanted(left.take()), batch -> {
            IntPredicate isMatched = row -> matched.get(number(batch, numbers, row));
            Batch kept = switch (join.kind()) {
                case MARK -> batch;
                case SEMI -> where(batch, isMatched);
                case INNER, LEFT, FULL, SINGLE, ANTI -> where(batch, isMatched.negate());
            };
            List<Vector> vectors = new ArrayList<>();
            for (Column column : added) {
                vectors.add(
                        join.kind() == JoinKind.MARK
                                ? marks(kept, numbers)
                                : Vectors.nulls(column.type(), kept.rows()));
            }
            return Batches.extend(kept, vectors);
        });
        return Streams.pick(rows, Lists.join(heldLayout(), added), whole.wanted());
    }

    private Vector marks(Batch batch, int numbers) {
        long[] marks = new long[batch.rows()];
        Arrays.setAll(marks, row -> matched.get(number(batch, numbers, row)) ? 1 : 0);
        return new Vector.Longs(
                marks,
                Vectors.nullsWhere(batch.rows(), row -> marks[row] == 0 && unknown.get(number(batch, numbers, row))));
    }

    private List<Column> heldLayout() {
        return Lists.join(join.left().columns(), List.of(NUMBER));
    }

    private static int number(Batch batch, int column, int row) {
        return Math.toIntExact(((Vector.Longs) batch.vector(column)).values()[row]);
    }

    private static Batch where(Batch batch, IntPredicate test) {
        int[] rows = IntStream.range(0, batch.rows()).filter(test).toArray();
        return Deferred.select(batch, rows, rows.length);
    }
}
