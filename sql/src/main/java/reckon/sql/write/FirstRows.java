package reckon.sql.write;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.sql.Sql;

/**
 * Restates {@code arg_max} and its kin as {@code first}. Given an order for their ties, DuckDB holds and sorts the whole
 * group for them, but keeps only one row for {@code first}.
 */
public final class FirstRows {
    private static final Set<String> GREATEST = Set.of("arg_max", "argmax", "max_by", "arg_max_null");
    private static final Set<String> LEAST = Set.of("arg_min", "argmin", "min_by", "arg_min_null");

    private FirstRows() {}

    public static AggregateCall orAsItIs(AggregateCall call) {
        boolean greatest = GREATEST.contains(call.function());
        if (!(greatest || LEAST.contains(call.function())) || call.orderBy().isEmpty()) {
            return call;
        }
        Expr compared = call.arguments().get(1);
        List<Expr> needed = call.function().endsWith("_null") ? List.of(compared) : call.arguments();
        Expr filter = Expr.and(Lists.join(
                call.filter().conjuncts(), Lists.map(needed, value -> new Expr.Not(new Expr.IsNull(value)))));
        List<SortKey> best = Lists.map(List.copyOf(compared.reads()), column -> new SortKey(column, greatest, false));
        if (call.arguments().size() > 2) {
            return several(call, filter, Lists.join(best, call.orderBy()));
        }
        return new AggregateCall(
                call.result(),
                "first",
                List.of(call.arguments().getFirst()),
                false,
                filter,
                Lists.join(best, call.orderBy()));
    }

    /** With a count, the whole order becomes the one value that is compared. Equal intervals can have different keys. */
    private static AggregateCall several(AggregateCall call, Expr filter, List<SortKey> order) {
        List<Column> columns = SortKey.columnsOf(order);
        if (call.distinct()
                || call.function().endsWith("_null")
                || columns.stream()
                        .map(Column::type)
                        .anyMatch(type -> type.hidesDifferences() && !type.isFloatingPoint())) {
            return call;
        }
        List<String> terms = new ArrayList<>(Lists.map(
                order,
                key -> Sql.name(key.column()) + ", "
                        + Sql.literal(ExprWriter.direction(key).strip())));
        for (Column column : columns) {
            EqualValues.forms(Sql.name(column), column.type()).forEach(form -> terms.add(form + ", 'ASC NULLS LAST'"));
        }
        Expr key =
                new Expr.Template(List.of("create_sort_key(" + String.join(", ", terms) + ")"), List.of(), Type.BLOB);
        List<Expr> arguments =
                List.of(call.arguments().getFirst(), key, call.arguments().getLast());
        return new AggregateCall(call.result(), "arg_min", arguments, false, filter, List.of());
    }
}
