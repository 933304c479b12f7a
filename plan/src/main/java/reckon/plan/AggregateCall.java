package reckon.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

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

    /** The columns of its arguments, its filter and its order. */
    public List<Column> reads() {
        return Stream.concat(
                        Stream.concat(arguments.stream(), Stream.of(filter)).flatMap(value -> value.reads().stream()),
                        orderBy.stream().map(SortKey::column))
                .distinct()
                .toList();
    }

    /** The columns whose distinct combinations it takes, if it does. */
    public List<Column> distinctOn() {
        return distinct ? reads() : List.of();
    }

    /** The call over rows that are distinct already. */
    public AggregateCall withoutDistinct() {
        return distinctOn().isEmpty() ? this : new AggregateCall(result, function, arguments, false, filter, orderBy);
    }

    /** The same call on other columns. */
    public AggregateCall over(UnaryOperator<Column> columns, Column newResult) {
        UnaryOperator<Expr> renamed =
                value -> value.substitute(column -> columns.apply(column).ref());
        return new AggregateCall(
                newResult,
                function,
                Lists.map(arguments, renamed),
                distinct,
                renamed.apply(filter),
                Lists.map(
                        orderBy, key -> new SortKey(columns.apply(key.column()), key.descending(), key.nullsFirst())));
    }
}
