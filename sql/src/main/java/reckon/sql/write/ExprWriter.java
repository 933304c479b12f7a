package reckon.sql.write;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.OrderSensitivity;
import reckon.plan.Raising;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.builtin.ReleasedFunctions;
import reckon.sql.builtin.TimeGuards;

/** Writes expressions. Each result can stand as an operand without further parentheses. */
public record ExprWriter(int taskIndex) {
    /** These look like functions but are syntax, so their names cannot be quoted. */
    private static final Set<String> KEYWORD_CALLS = Set.of("coalesce", "try");

    private static final Set<String> EXTREMES = Set.of("min", "max");
    /** These give one of their values, and no order says which of several equal ones. */
    private static final Set<String> PICKS =
            Set.of("min", "max", "median", "mode", "quantile", "quantile_cont", "quantile_disc");

    String write(Expr expr) {
        return switch (expr) {
            // A task may be handed JSON as plain text, which to_json and its kin would quote.
            case Expr.Ref e ->
                e.type().sql().contains("JSON") ? cast(Sql.name(e.column()), e.type()) : Sql.name(e.column());
            case Expr.Literal e -> cast(e.text() == null ? "NULL" : Sql.literal(e.text()), e.of());
            case Expr.Call e -> cast(call(e), e.result());
            case Expr.Cast e -> CastWriter.write(e, operand(e, e.input()));
            case Expr.Compare e -> compare(e);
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

    public String list(List<Expr> expressions) {
        return Sql.commas(expressions, this::write);
    }

    /**
     * The call, not yet cast to its result's type.
     *
     * @param over the window clause with a space before it, or nothing
     */
    String aggregate(AggregateCall call, List<SortKey> order, boolean ignoreNulls, String over) {
        String rows = filter(call) + over;
        if (call.function().equals("entropy")) {
            return Entropy.of(write(call.arguments().getFirst()), call.distinct(), rows);
        }
        // DISTINCT allows no sort key but its arguments.
        boolean asWritten = call.distinct() || OrderSensitivity.takesNoTies(call);
        String sql = function(call.function()) + "(" + (call.distinct() ? "DISTINCT " : "") + list(call.arguments())
                + (asWritten ? orderBy(order) : totalOrderBy(order)) + (ignoreNulls ? " IGNORE NULLS" : "") + ")"
                + rows;
        Type type = call.result().type();
        if (!PICKS.contains(call.function())
                || !call.arguments().getFirst().type().equals(type)
                || !type.hidesDifferences()) {
            return sql;
        }
        String value = write(call.arguments().getFirst());
        if (type.isFloatingPoint()) {
            return EqualValues.signed(sql, value, signs -> signs + rows);
        }
        return EXTREMES.contains(call.function()) ? EqualValues.extreme(call.function(), value, type) + rows : sql;
    }

    /** The clause with a space before it, or nothing. */
    String filter(AggregateCall call) {
        return call.filter().equals(Expr.Literal.TRUE) ? "" : " FILTER (WHERE " + write(call.filter()) + ")";
    }

    /** The clause with a space before it, or nothing. */
    static String orderBy(List<SortKey> order) {
        return order.isEmpty() ? "" : " ORDER BY " + Sql.commas(order, key -> Sql.name(key.column()) + direction(key));
    }

    /** Also parts the rows that are equal in the order but look different. */
    public static String totalOrderBy(List<SortKey> order) {
        return totalOrderBy(List.of(), order);
    }

    /** @param keys of the partitions, within which they are equal too */
    static String totalOrderBy(List<Column> keys, List<SortKey> order) {
        List<String> terms = new ArrayList<>(Lists.map(order, key -> Sql.name(key.column()) + direction(key)));
        for (Column column : Lists.distinct(Lists.join(keys, SortKey.columnsOf(order)))) {
            terms.addAll(EqualValues.forms(Sql.name(column), column.type()));
        }
        return terms.isEmpty() ? "" : " ORDER BY " + String.join(", ", terms);
    }

    public static String direction(SortKey key) {
        return (key.descending() ? " DESC" : " ASC") + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
    }

    public static String cast(String sql, Type type) {
        return "CAST(" + sql + " AS " + type.sql() + ")";
    }

    private static String function(String name) {
        return KEYWORD_CALLS.contains(name)
                ? name
                : (TimeGuards.HIDDEN.contains(name) || ReleasedFunctions.HIDDEN.contains(name) ? "system.main." : "")
                        + Sql.identifier(name);
    }

    private String call(Expr.Call call) {
        List<String> operands = Lists.map(call.arguments(), argument -> operand(call, argument));
        if (call.function().matches("least|greatest")
                && call.type().hidesDifferences()
                && !call.type().isFloatingPoint()) {
            return EqualValues.extremeOf(call.function().equals("least") ? "min" : "max", operands, call.type());
        }
        String sql = function(call.function()) + "(" + String.join(", ", operands) + ")";
        // DuckDB computes a repeated cast once and outside its guard, where it raises.
        return isGuard(call) ? shielded(call, sql) : sql;
    }

    private String operand(Expr parent, Expr operand) {
        return StructSpelling.printsOperands(parent)
                ? StructSpelling.asDeclared(write(operand), operand.type())
                : write(operand);
    }

    private static boolean isGuard(Expr.Call call) {
        return call.function().equals("try")
                || (call.function().equals("coalesce")
                        && call.arguments().stream().skip(1).anyMatch(Raising::canRaise));
    }

    private String compare(Expr.Compare compare) {
        boolean withNan = compare.operands().stream().anyMatch(ExprWriter::isNan);
        // DuckDB turns -x < c into x > -c, though NaN is the greatest value with either sign.
        return compare.operands().stream()
                .map(side -> withNan && !(side instanceof Expr.Ref) ? shielded(side, write(side)) : write(side))
                .collect(joining(" " + compare.comparison().sql() + " ", "(", ")"));
    }

    private static boolean isNan(Expr expr) {
        return expr instanceof Expr.Literal(Type type, String text)
                && type.isFloatingPoint()
                && text != null
                && text.toLowerCase(Locale.ROOT).endsWith("nan");
    }

    /** The expression's SQL as a branch that is always taken. DuckDB's rewrites take nothing out of a branch. */
    private static String shielded(Expr expr, String sql) {
        return expr.reads().isEmpty()
                ? sql
                : "CASE WHEN %1$s IS NULL AND %1$s IS NOT NULL THEN NULL ELSE %2$s END"
                        .formatted(Sql.name(expr.reads().getFirst()), sql);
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
