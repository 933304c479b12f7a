package reckon.plan;

import java.util.List;

/**
 * One of DuckDB's aggregate functions. {@code count(*)} is {@code count_star} without arguments.
 *
 * @param arguments columns and literals only
 * @param filter a BOOLEAN column, or {@link Expr.Literal#TRUE}
 */
public record AggregateCall(
        Column result, String function, List<Expr> arguments, boolean distinct, Expr filter, List<SortKey> orderBy) {
    public static AggregateCall of(Column result, String function, Expr... arguments) {
        return new AggregateCall(result, function, List.of(arguments), false, Expr.Literal.TRUE, List.of());
    }
}
