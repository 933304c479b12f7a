package reckon.task;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Vector;
import reckon.operators.Dedup;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Rel;

/**
 * Aggregates rows that cannot be split by key. DuckDB holds the whole group once for each call with an order or DISTINCT,
 * and cannot spill it. If that does not fit, the calls are made one at a time, over rows that were made distinct and put
 * in order on disk.
 */
record OneGroup(Task task, SqlOperators sql, Rel.Aggregate rel, List<Column> wanted) {
    /** The result is one row, which is copied whole on its way. */
    private static final int RESULT_SHARE = 3;

    private static final String WAY_ON = "group by more keys";

    /** Over sorted rows, a call gives the very bits that it gives with an order of its own. {@code entropy} does not. */
    static boolean canSortFor(AggregateCall call) {
        return (call.distinct() || !call.orderBy().isEmpty())
                && KeyedQuery.holdsValues(call)
                && !call.function().equals("entropy");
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
                return Batches.stream(List.of(columnByColumn(rows)));
            }
        }
    }

    private Batch columnByColumn(HeldRows rows) {
        List<Vector> vectors = new ArrayList<>();
        long bytes = 0;
        for (Column column : wanted) {
            List<AggregateCall> calls =
                    Lists.filter(rel.calls(), call -> call.result().id() == column.id());
            String cause = String.format(
                    Locale.ROOT,
                    "the value of %s for one group of %,d rows does not fit",
                    calls.isEmpty() ? column.name() : calls.getFirst().function() + "()",
                    rows.rows());
            Batch value;
            try {
                value = calls.stream().anyMatch(OneGroup::canSortFor)
                        ? overSorted(rows, calls.getFirst())
                        : aggregate(rows.read(), rel.input().columns(), calls, column);
            } catch (ReckonException e) {
                throw Failures.ifShortage(e, cause, WAY_ON);
            }
            bytes += Batches.sizeInBytes(value);
            // Keys with equal hashes may have stayed together.
            if (value.rows() != 1 || bytes > task.budget().limitBytes() / RESULT_SHARE) {
                throw Failures.shortage(cause, WAY_ON);
            }
            vectors.add(value.vector(0));
        }
        return new Batch(1, vectors);
    }

    /** A constant is made a column first: DuckDB would multiply it by each batch's count, which rounds otherwise. */
    private Batch overSorted(HeldRows rows, AggregateCall call) {
        List<Column> layout = Layouts.union(rel.keys(), call.reads());
        Rel input = new Rel.Values(layout, List.of());
        BatchStream values =
                rows.read(false, Batches.positions(layout, rel.input().columns()));
        if (call.distinct()) {
            // Its order has no column but its arguments.
            Rel.Dedup first = new Rel.Dedup(input, layout, List.of(), List.of());
            values = new Blocking(task, sql, first, layout, () -> new Dedup(first), List.of(), layout).run(values);
        }
        HeldRows ready = task.hold();
        Streams.forEach(task.whileWanted(values), ready::addOnDisk);
        values = call.orderBy().isEmpty()
                ? ready.take()
                : new DiskSort(task, new Rel.Window(input, List.of(), call.orderBy(), List.of(), List.of()))
                        .sort(ready.take())
                        .take();
        List<Expr> arguments = new ArrayList<>(call.arguments());
        if (!arguments.isEmpty() && arguments.getFirst().reads().isEmpty()) {
            Column constant = new Column(
                    Integer.MAX_VALUE - 3, "constant", arguments.getFirst().type());
            values = Evaluator.open(task, List.of(new Assignment(constant, arguments.getFirst())), values, layout);
            layout = Lists.join(layout, List.of(constant));
            arguments.set(0, constant.ref());
        }
        var inTurn = new AggregateCall(call.result(), call.function(), arguments, false, call.filter(), List.of());
        return aggregate(values, layout, List.of(inTurn), call.result());
    }

    private Batch aggregate(BatchStream rows, List<Column> layout, List<AggregateCall> calls, Column result) {
        Rel one = new Rel.Aggregate(new Rel.Values(layout, List.of()), rel.keys(), calls);
        try (BatchStream query = sql.runAlone(one, List.of(task.whileWanted(rows)), List.of(result))) {
            return Batches.collect(query, List.of(result.type()));
        }
    }
}
