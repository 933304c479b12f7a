package reckon.task;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Vector;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.SortKey;

/**
 * Aggregates rows that cannot be split by key. DuckDB holds the whole group once for each call with an order, and cannot
 * spill it. If that does not fit, the calls are made one at a time, over rows that a sort, which can spill, has put in order.
 */
record OneGroup(Task task, SqlOperators sql, Rel.Aggregate rel, List<Column> wanted) {
    /** Over sorted rows, these give the very bits that they give with an order of their own. {@code entropy} does not. */
    private static final Set<String> FOLLOW_THEIR_INPUT = Set.of(
            "list",
            "array_agg",
            "string_agg",
            "group_concat",
            "listagg",
            "sum",
            "avg",
            "mean",
            "fsum",
            "kahan_sum",
            "sumkahan",
            "favg",
            "product",
            "approx_quantile",
            "approx_top_k");

    /** The result is one row, which is copied whole on its way. */
    private static final int RESULT_SHARE = 3;

    static boolean canSortFor(AggregateCall call) {
        return FOLLOW_THEIR_INPUT.contains(call.function())
                && !call.distinct()
                && !call.orderBy().isEmpty();
    }

    BatchStream run(HeldRows rows) {
        HeldRows results = task.hold();
        try (rows) {
            try (BatchStream query = sql.runAlone(rel, List.of(task.whileWanted(rows.read())), wanted)) {
                return results.addAll(query).take();
            } catch (ReckonException e) {
                if (e.kind() != ReckonException.Kind.MEMORY) {
                    throw e;
                }
                results.close();
                return Batches.stream(List.of(columnByColumn(rows, e)));
            }
        }
    }

    private Batch columnByColumn(HeldRows rows, ReckonException shortage) {
        List<Vector> vectors = new ArrayList<>();
        long bytes = 0;
        for (Column column : wanted) {
            List<AggregateCall> calls =
                    Lists.filter(rel.calls(), call -> call.result().id() == column.id());
            Batch value = calls.stream().anyMatch(OneGroup::canSortFor)
                    ? overSorted(rows, calls.getFirst())
                    : aggregate(rows.read(), rel.input().columns(), calls, column);
            bytes += Batches.sizeInBytes(value);
            // Keys with equal hashes may have stayed together.
            if (value.rows() != 1 || bytes > task.budget().limitBytes() / RESULT_SHARE) {
                throw shortage;
            }
            vectors.add(value.vector(0));
        }
        return new Batch(1, vectors);
    }

    /** A constant is made a column first: DuckDB would multiply it by each batch's count, which rounds otherwise. */
    private Batch overSorted(HeldRows rows, AggregateCall call) {
        List<Column> read = Stream.concat(call.arguments().stream(), Stream.of(call.filter()))
                .flatMap(value -> value.reads().stream())
                .toList();
        List<Column> layout = Layouts.union(Layouts.union(rel.keys(), read), SortKey.columnsOf(call.orderBy()));
        Rel input = new Rel.Values(layout, List.of());
        List<Expr> arguments = new ArrayList<>(call.arguments());
        if (arguments.getFirst().reads().isEmpty()) {
            int unused = 1
                    + Lists.join(layout, rel.columns()).stream()
                            .mapToInt(Column::id)
                            .max()
                            .orElseThrow();
            Column constant =
                    new Column(unused, "constant", arguments.getFirst().type());
            input = Rel.Project.extend(input, List.of(new Assignment(constant, arguments.getFirst())));
            arguments.set(0, constant.ref());
        }
        Rel sort = new Rel.Limit(input, call.orderBy(), List.of(), Long.MAX_VALUE, 0);
        BatchStream narrow =
                rows.read(false, Batches.positions(layout, rel.input().columns()));
        HeldRows sorted = task.hold();
        try (BatchStream query = sql.runOver(sort, List.of(task.whileWanted(narrow)), sort.columns(), 0)) {
            sorted.addAll(task.whileWanted(query));
        }
        var inTurn = new AggregateCall(call.result(), call.function(), arguments, false, call.filter(), List.of());
        return aggregate(sorted.take(), sort.columns(), List.of(inTurn), call.result());
    }

    private Batch aggregate(BatchStream rows, List<Column> layout, List<AggregateCall> calls, Column result) {
        Rel one = new Rel.Aggregate(new Rel.Values(layout, List.of()), rel.keys(), calls);
        try (BatchStream query = sql.runAlone(one, List.of(task.whileWanted(rows)), List.of(result))) {
            return Batches.collect(query, List.of(result.type()));
        }
    }
}
