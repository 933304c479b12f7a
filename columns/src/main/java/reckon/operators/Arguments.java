package reckon.operators;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.Expressions;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.columns.Vectors;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;

/**
 * Reads a call's arguments, sort keys and filter, which are columns and constants, from batches.
 *
 * @param neverNull how many of the first values the call skips a row for, if they are NULL
 */
record Arguments(
        List<Function<Batch, Vector>> values, @Nullable Function<Batch, Vector> filter, int neverNull) {
    /** Empty if only DuckDB can read one of the constants. */
    static Optional<Arguments> of(AggregateCall call, List<Column> layout) {
        List<Expr> all = Lists.join(valuesOf(call), List.of(call.filter()));
        List<Function<Batch, Vector>> compiled =
                all.stream().flatMap(value -> read(value, layout).stream()).toList();
        return Optional.of(compiled)
                .filter(_ -> compiled.size() == all.size())
                .map(_ -> new Arguments(
                        compiled.subList(0, all.size() - 1),
                        call.filter().equals(Expr.Literal.TRUE) ? null : compiled.getLast(),
                        FirstValues.keepsNulls(call) ? 0 : call.arguments().size()));
    }

    static List<Expr> valuesOf(AggregateCall call) {
        return Lists.join(
                call.arguments(), Lists.map(call.orderBy(), key -> key.column().ref()));
    }

    private static Optional<Function<Batch, Vector>> read(Expr value, List<Column> layout) {
        return value instanceof Expr.Ref
                ? Expressions.compile(value, layout)
                : Expressions.constant(value).map(row -> batch -> Vectors.repeat(row, 0, batch.rows()));
    }

    Batch of(Batch batch) {
        return new Batch(batch.rows(), Lists.map(values, value -> value.apply(batch)));
    }

    /** The rows that an aggregate passes over, since they fail its filter or have a NULL argument. Null for none. */
    boolean @Nullable [] skipped(Batch batch, Batch arguments) {
        boolean[] skipped = null;
        if (filter != null) {
            long[] passes = ((Longs) filter.apply(batch)).values();
            skipped = new boolean[batch.rows()];
            for (int row = 0; row < skipped.length; row++) {
                skipped[row] = passes[row] == 0;
            }
        }
        for (Vector argument : arguments.vectors().subList(0, neverNull)) {
            boolean[] nulls = argument.nulls();
            if (nulls != null) {
                skipped = skipped == null ? new boolean[batch.rows()] : skipped;
                for (int row = 0; row < skipped.length; row++) {
                    skipped[row] |= nulls[row];
                }
            }
        }
        return skipped;
    }
}
