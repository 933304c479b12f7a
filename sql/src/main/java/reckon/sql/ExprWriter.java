package reckon.sql;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Set;
import reckon.plan.AggregateCall;
import reckon.plan.Expr;
import reckon.plan.SortKey;
import reckon.plan.Type;

/** Writes expressions. Each result can stand as an operand without further parentheses. */
record ExprWriter(int taskIndex) {
    /** These look like functions but are syntax, so their names cannot be quoted. */
    private static final Set<String> KEYWORD_CALLS = Set.of("coalesce", "try");

    String write(Expr expr) {
        return switch (expr) {
            // A task may be handed JSON as plain text, which to_json and its kin would quote.
            case Expr.Ref e ->
                e.type().sql().contains("JSON") ? cast(Sql.name(e.column()), e.type()) : Sql.name(e.column());
            case Expr.Literal e -> cast(e.text() == null ? "NULL" : Sql.literal(e.text()), e.of());
            case Expr.Call e -> cast(call(e), e.result());
            case Expr.Cast e -> (e.tryCast() ? "TRY_" : "") + cast(write(e.input()), e.to());
            case Expr.Compare e -> "(" + write(e.left()) + " " + e.comparison().sql() + " " + write(e.right()) + ")";
            case Expr.And e -> e.terms().stream().map(this::write).collect(joining(" AND ", "(", ")"));
            case Expr.Or e -> e.terms().stream().map(this::write).collect(joining(" OR ", "(", ")"));
            case Expr.Not e -> "(NOT " + write(e.input()) + ")";
            case Expr.IsNull e -> "(" + write(e.input()) + " IS NULL)";
            case Expr.In e -> "(" + write(e.input()) + " IN (" + list(e.candidates()) + "))";
            case Expr.Case e -> choice(e);
            case Expr.Template e -> cast(template(e), e.result());
            case Expr.TaskIndex _ -> cast(Integer.toString(taskIndex), Type.INTEGER);
        };
    }

    String list(List<Expr> expressions) {
        return Sql.commas(expressions, this::write);
    }

    /** The call up to where {@code OVER} would stand, not yet cast to its result's type. */
    String aggregate(AggregateCall call, List<SortKey> order, boolean ignoreNulls) {
        return function(call.function()) + "(" + (call.distinct() ? "DISTINCT " : "") + list(call.arguments())
                + orderBy(order) + (ignoreNulls ? " IGNORE NULLS" : "") + ")"
                + (call.filter().equals(Expr.Literal.TRUE) ? "" : " FILTER (WHERE " + write(call.filter()) + ")");
    }

    /** The clause with a space before it, or nothing. */
    static String orderBy(List<SortKey> order) {
        return order.isEmpty() ? "" : " ORDER BY " + Sql.commas(order, key -> Sql.name(key.column()) + direction(key));
    }

    static String direction(SortKey key) {
        return (key.descending() ? " DESC" : " ASC") + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
    }

    static String cast(String sql, Type type) {
        return "CAST(" + sql + " AS " + type.sql() + ")";
    }

    private static String function(String name) {
        return KEYWORD_CALLS.contains(name) ? name : Sql.identifier(name);
    }

    private String call(Expr.Call call) {
        String sql = function(call.function()) + "(" + list(call.arguments()) + ")";
        if (!call.function().equals("try") || call.reads().isEmpty()) {
            return sql;
        }
        // DuckDB computes a repeated cast once and outside of TRY, where it raises. It takes nothing out of a branch.
        return "CASE WHEN " + Sql.name(call.reads().getFirst()) + " IS NULL THEN " + sql + " ELSE " + sql + " END";
    }

    private String choice(Expr.Case choice) {
        StringBuilder sql = new StringBuilder("CASE");
        for (int i = 0; i < choice.conditions().size(); i++) {
            sql.append(" WHEN ").append(write(choice.conditions().get(i)));
            sql.append(" THEN ").append(write(choice.results().get(i)));
        }
        return sql.append(" ELSE ")
                .append(write(choice.otherwise()))
                .append(" END")
                .toString();
    }

    private String template(Expr.Template template) {
        StringBuilder sql = new StringBuilder(template.parts().getFirst());
        for (int i = 0; i < template.arguments().size(); i++) {
            sql.append(write(template.arguments().get(i)))
                    .append(template.parts().get(i + 1));
        }
        return sql.toString();
    }
}
