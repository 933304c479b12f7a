package reckon.sql.write;

import static java.util.stream.Collectors.joining;
import static reckon.sql.write.ExprWriter.cast;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.WindowCall;
import reckon.sql.Sql;
import reckon.sql.database.Databases;

/**
 * Writes a tree of operators as one SELECT for DuckDB, with exactly the plan's types. Columns are named by
 * {@link Sql#name}. The SQL of a served subtree appears once, and is scanned once under
 * {@link Databases#PLANNED_SQL_DISABLES}.
 */
public final class SqlWriter {
    /** SQL has no rows without columns, so this stands in. */
    private static final String NO_COLUMNS = "true AS nothing";
    /** DuckDB refuses a larger LIMIT or OFFSET. */
    private static final long MOST_ROWS = 1L << 61;

    private final Function<Rel, Optional<String>> served;
    private final ExprWriter expressions;
    private final UnaryOperator<WindowCall> overFrames;

    /**
     * @param served is asked once about each operator, parents first, and gives a SELECT with the columns of any
     *     subtree that the caller computes itself. It must serve Scan, Read, Receive, Numbering, AssignRange, Sample,
     *     Sieve and SieveBits.
     */
    public SqlWriter(Function<Rel, Optional<String>> served, int taskIndex) {
        this(served, taskIndex, UnaryOperator.identity());
    }

    /** @param overFrames restates a window's call with the functions that only this database has */
    public SqlWriter(Function<Rel, Optional<String>> served, int taskIndex, UnaryOperator<WindowCall> overFrames) {
        this.served = served;
        this.overFrames = overFrames;
        this.expressions = new ExprWriter(taskIndex);
    }

    public static String expression(Expr expr, int taskIndex) {
        return new ExprWriter(taskIndex).write(expr);
    }

    /** The operator's columns in order, or one BOOLEAN if it has none. */
    public String select(Rel rel) {
        return rel instanceof Rel.Project ? query(rel) : "SELECT " + names(rel.columns()) + from(rel);
    }

    /** A SELECT with the operator's columns, and perhaps helper columns whose names are unlike a plan's. */
    private String query(Rel rel) {
        return served.apply(rel).orElseGet(() -> write(rel));
    }

    private String from(Rel rel) {
        return " FROM (" + query(rel) + ")";
    }

    private String write(Rel rel) {
        return switch (rel) {
            case Rel.Values r -> values(r);
            case Rel.Filter r ->
                "SELECT *" + from(r.input()) + " WHERE " + expressions.write(LongLists.asJoins(r.predicate()));
            case Rel.Project r -> "SELECT " + Sql.commas(r.assignments(), this::assignment) + from(r.input());
            case Rel.Join r -> new JoinWriter(r, query(r.left()), query(r.right()), expressions).write();
            case Rel.Aggregate r -> aggregate(r);
            case Rel.Window r ->
                new FirstOccurrences(r, expressions, overFrames)
                        .write(EqualValues.inOrderFor(
                                Lists.map(r.calls(), WindowCall::call),
                                r.input().columns(),
                                query(r.input())));
            case Rel.Dedup r ->
                "SELECT *" + from(r.input()) + " QUALIFY row_number() OVER ("
                        + WindowWriter.totalSpecification(r.keys(), WindowWriter.withTies(r.orderBy(), r.ties()))
                        + ") = 1";
            case Rel.Union r -> union(r);
            case Rel.Limit r ->
                "SELECT *" + from(r.input()) + ExprWriter.totalOrderBy(WindowWriter.withTies(r.orderBy(), r.ties()))
                        + (r.count() < MOST_ROWS ? " LIMIT " + r.count() : "")
                        + (r.offset() > 0 ? " OFFSET " + Math.min(r.offset(), MOST_ROWS) : "");
            case Rel.Unnest r ->
                "SELECT *, "
                        + Sql.commas(
                                r.lists(), list -> as("unnest(" + expressions.write(list.value()) + ")", list.column()))
                        + from(r.input());
            case Rel.Opaque r -> opaque(r);
            case Rel.Scan _,
                    Rel.Read _,
                    Rel.Receive _,
                    Rel.Numbering _,
                    Rel.Lookup _,
                    Rel.AssignRange _,
                    Rel.Sample _,
                    Rel.Sieve _,
                    Rel.SieveBits _ ->
                throw new IllegalArgumentException(rel.getClass().getSimpleName() + " has no SQL and was not served");
        };
    }

    private String assignment(Assignment assignment) {
        Column column = assignment.column();
        if (assignment.isKept()) {
            return Sql.name(column);
        }
        String value = expressions.write(LongLists.asJoins(assignment.value()));
        return assignment.value().type().equals(column.type()) ? value + " AS " + Sql.name(column) : as(value, column);
    }

    private String values(Rel.Values values) {
        List<Column> columns = values.columns();
        if (columns.isEmpty()) {
            return "SELECT " + NO_COLUMNS + " FROM range(" + values.rows().size() + ")";
        }
        if (values.rows().isEmpty()) {
            return "SELECT " + Sql.commas(columns, column -> as("NULL", column)) + " WHERE false";
        }
        return "SELECT " + typed(columns) + " FROM (VALUES "
                + Sql.commas(values.rows(), row -> "(" + expressions.list(row) + ")") + ") v(" + names(columns) + ")";
    }

    private String aggregate(Rel.Aggregate aggregate) {
        List<String> results = Stream.concat(
                        aggregate.keys().stream()
                                .map(key -> EqualValues.ofGroup(Sql.name(key), key.type()) + " AS " + Sql.name(key)),
                        aggregate.calls().stream()
                                .map(FirstRows::orAsItIs)
                                .map(call -> as(expressions.aggregate(call, call.orderBy(), false, ""), call.result())))
                .toList();
        return "SELECT " + (results.isEmpty() ? "count(*) >= 0 AS nothing" : String.join(", ", results))
                + " FROM ("
                + EqualValues.inOrderFor(aggregate.calls(), aggregate.input().columns(), query(aggregate.input())) + ")"
                + (aggregate.keys().isEmpty() ? "" : " GROUP BY " + names(aggregate.keys()));
    }

    private String union(Rel.Union union) {
        if (union.branches().isEmpty()) {
            return values(new Rel.Values(union.columns(), List.of()));
        }
        return union.branches().stream()
                .map(branch -> "SELECT " + names(branch.columns()) + from(branch))
                .collect(joining(
                        " UNION ALL ",
                        "SELECT * FROM (",
                        union.columns().isEmpty() ? ")" : ") u(" + names(union.columns()) + ")"));
    }

    private String opaque(Rel.Opaque opaque) {
        List<String> inputs = new ArrayList<>();
        List<String> renamed = new ArrayList<>();
        for (int i = 0; i < opaque.tables().size(); i++) {
            Rel table = opaque.tables().get(i);
            // Sorted, so that the result does not depend on the order of arrival. In two levels, so that a user's table
            // name cannot hide one that served SQL reads.
            inputs.add("\"opaque input " + i + "\" AS MATERIALIZED (SELECT "
                    + Sql.commas(table.columns(), column -> Sql.name(column) + " AS " + Sql.identifier(column.name()))
                    + from(table) + ExprWriter.totalOrderBy(SortKey.allAscending(table.columns())) + ")");
            renamed.add(Sql.identifier(opaque.names().get(i)) + " AS (FROM \"opaque input " + i + "\")");
        }
        inputs.addAll(renamed);
        return (inputs.isEmpty() ? "" : "WITH " + String.join(", ", inputs) + " ") + "SELECT " + typed(opaque.columns())
                + " FROM (" + opaque.sql() + "\n) o(" + names(opaque.columns()) + ")";
    }

    private static String typed(List<Column> columns) {
        return Sql.commas(columns, column -> as(Sql.name(column), column));
    }

    public static String as(String value, Column column) {
        return cast(value, column.type()) + " AS " + Sql.name(column);
    }

    static String names(List<Column> columns) {
        return columns.isEmpty() ? NO_COLUMNS : Sql.commas(columns, Sql::name);
    }
}
