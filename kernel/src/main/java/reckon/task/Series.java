package reckon.task;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Deferred;
import reckon.columns.RowSizes;
import reckon.columns.Vector.Longs;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.Type;

/** Unnests a {@code range} or {@code generate_series} of integers without making its lists, which need not fit. */
final class Series implements BatchStream {
    private static final Column FIRST = new Column(Integer.MAX_VALUE - 5, "first", Type.BIGINT);
    private static final Column END = new Column(Integer.MAX_VALUE - 6, "end", Type.BIGINT);
    private static final int BATCH_ROWS = 4096;
    private static final long BYTES_PER_BATCH = 1 << 20;
    private static final long MOST_ELEMENTS = 1L << 32;

    private final BatchStream input;
    private final int[] kept;
    private final boolean hasEnd;

    private Batch batch = new Batch(0, List.of());
    private int mostRows;
    private int row;
    private long taken;

    /** @param input has the kept columns, then the series' first value and end */
    private Series(BatchStream input, int keptColumns, boolean hasEnd) {
        this.input = input;
        this.kept = IntStream.range(0, keptColumns).toArray();
        this.hasEnd = hasEnd;
    }

    static boolean suits(Rel.Unnest rel) {
        return callOf(rel).isPresent();
    }

    private static Optional<Expr.Call> callOf(Rel.Unnest rel) {
        Expr list = rel.lists().getFirst().value();
        if (list instanceof Expr.Ref && rel.input() instanceof Rel.Project project) {
            list = Projections.of(project, List.copyOf(list.reads())).getFirst().value();
        }
        return rel.lists().size() == 1
                        && list instanceof Expr.Call call
                        && call.function().matches("range|generate_series")
                        && call.arguments().size() <= 2
                        && call.arguments().stream().allMatch(end -> end.type().equals(Type.BIGINT))
                        && rel.lists().getFirst().column().type().equals(Type.BIGINT)
                ? Optional.of(call)
                : Optional.empty();
    }

    static BatchStream open(Operators operators, SqlOperators sql, Rel.Unnest rel, List<Column> wanted) {
        Assignment list = rel.lists().getFirst();
        if (list.value() instanceof Expr.Ref(Column lists) && Layouts.contains(wanted, lists)) {
            return sql.run(rel, wanted);
        }
        Expr.Call call = callOf(rel).orElseThrow();
        List<Column> kept = Layouts.only(rel.input().columns(), wanted);
        List<Assignment> ends = List.of(
                new Assignment(
                        FIRST,
                        call.arguments().size() == 1
                                ? Expr.bigint(0)
                                : call.arguments().getFirst()),
                new Assignment(END, call.arguments().getLast()));
        Rel rows = list.value() instanceof Expr.Ref && rel.input() instanceof Rel.Project project
                ? new Rel.Project(project.input(), Lists.join(Projections.of(project, kept), ends))
                : new Rel.Project(rel.input(), Lists.join(Lists.map(kept, Assignment::keep), ends));
        Series series =
                new Series(operators.open(rows), kept.size(), call.function().equals("generate_series"));
        return Streams.pick(series, Lists.join(kept, List.of(list.column())), wanted);
    }

    @Override
    public @Nullable Batch next() {
        while (true) {
            if (row == batch.rows()) {
                Batch more = input.next();
                if (more == null) {
                    return null;
                }
                batch = Deferred.make(more);
                row = 0;
                mostRows = Math.clamp(BYTES_PER_BATCH / RowSizes.widest(batch), 1, BATCH_ROWS);
            }
            Batch elements = elements();
            if (elements.rows() > 0) {
                return elements;
            }
        }
    }

    private Batch elements() {
        Longs firsts = (Longs) batch.vector(kept.length);
        Longs ends = (Longs) batch.vector(kept.length + 1);
        int[] rows = new int[mostRows];
        long[] values = new long[mostRows];
        int count = 0;
        while (row < batch.rows() && count < mostRows) {
            long length = firsts.isNull(row) || ends.isNull(row) ? 0 : length(firsts.values()[row], ends.values()[row]);
            int some = (int) Math.min(length - taken, mostRows - count);
            long next = firsts.values()[row] + taken;
            for (int i = 0; i < some; i++) {
                rows[count + i] = row;
                values[count + i] = next + i;
            }
            count += some;
            taken += some;
            if (taken == length) {
                row++;
                taken = 0;
            }
        }
        return Batches.extend(Batches.gather(Batches.pick(batch, kept), rows, count), List.of(new Longs(values, null)));
    }

    private long length(long first, long end) {
        if (end < first) {
            return 0;
        }
        if (Long.compareUnsigned(end - first, MOST_ELEMENTS) >= 0) {
            throw new ReckonException(ReckonException.Kind.DATA, "Lists larger than 2^32 elements are not supported");
        }
        return end - first + (hasEnd ? 1 : 0);
    }
}
