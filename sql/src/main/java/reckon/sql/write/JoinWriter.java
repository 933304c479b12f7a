package reckon.sql.write;

import static java.util.stream.Collectors.joining;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.sql.Sql;

/** Writes one join so that DuckDB hashes its keys, builds the right side and reads each side once. */
record JoinWriter(Rel.Join join, String left, String right, ExprWriter expressions) {
    private static final String AT_MOST_ONE =
            " > 1 THEN error('More than one row returned by a subquery used as an expression') ELSE true END";

    String write() {
        return switch (join.kind()) {
            case INNER, FULL, SEMI, ANTI -> "SELECT *" + from(left, join.kind() + " JOIN", right);
            case LEFT -> "SELECT *" + leftJoin(left, right);
            case MARK -> mark(Objects.requireNonNull(join.mark()));
            case SINGLE -> single();
        };
    }

    private String mark(Column mark) {
        String kept = "SELECT "
                + (join.left().columns().isEmpty()
                        ? ""
                        : SqlWriter.names(join.left().columns()) + ", ");
        long plainKeys = keys().stream().filter(key -> !key.nullsEqual()).count();
        if (!keys().isEmpty() && !hasCondition() && (plainKeys <= 1 || plainKeys == keys().size())) {
            return kept + "__mark_join_marker AS " + Sql.name(mark) + from(left, "JOIN BY (TYPE MARK)", right);
        }
        String rest = test(join.keys().stream().filter(key -> !key.nullsEqual()).toList());
        return kept + "(SELECT CASE max(coalesce(2 * CAST(" + rest + " AS INTEGER), 1)"
                + " + hidden) WHEN 2 THEN true WHEN 1 THEN NULL ELSE false END FROM " + candidates() + ") AS "
                + Sql.name(mark) + " FROM (" + left + ")";
    }

    /** The right rows that can decide one left row's mark. A WHERE would leave a task's DuckDB with a cross product. */
    private String candidates() {
        String rows = "(SELECT *, 0 AS hidden FROM (" + right + "))";
        // A key whose NULLs are not equal cannot narrow the search: a NULL on either side makes the mark NULL.
        List<Rel.JoinKey> narrow = Lists.filter(keys(), Rel.JoinKey::nullsEqual);
        return narrow.isEmpty()
                ? rows
                : "(SELECT " + SqlWriter.names(Lists.distinct(Lists.map(narrow, Rel.JoinKey::left))) + ") JOIN " + rows
                        + " ON " + all(narrow.stream().map(JoinWriter::equality));
    }

    /** DuckDB's own SINGLE join, when asked for by name, returns all matches if it has no equality to hash. */
    private String single() {
        String select = "SELECT " + SqlWriter.names(join.columns());
        if (hasCondition()) {
            return select + leftJoin("SELECT *, row_number() OVER () AS left_row FROM (" + left + ")", right)
                    + " QUALIFY CASE WHEN count(*) OVER (PARTITION BY left_row)" + AT_MOST_ONE;
        }
        List<Column> keys = join.rightKeys();
        String counted = "SELECT *, count(*) OVER (" + WindowWriter.specification(keys, List.of())
                + ") AS matches FROM (" + right + ")";
        // The test reads the left side too, so that it is never applied to right rows that nothing matches.
        return select + leftJoin("SELECT *, random() < 2 AS present FROM (" + left + ")", counted)
                + " WHERE CASE WHEN present AND matches" + AT_MOST_ONE;
    }

    private String from(String leftSql, String kind, String rightSql) {
        return " FROM (" + leftSql + ") l " + kind + " (" + rightSql + ") r ON " + test(keys());
    }

    private String leftJoin(String leftSql, String rightSql) {
        return from(leftSql, "LEFT JOIN", rightSql);
    }

    /** DuckDB's MARK join wants the plain key last, and gives NULL for false if another key is repeated. */
    private List<Rel.JoinKey> keys() {
        return join.keys().stream()
                .distinct()
                .sorted(Comparator.comparing(key -> !key.nullsEqual()))
                .toList();
    }

    private String test(List<Rel.JoinKey> keys) {
        return all(Stream.concat(
                keys.stream().map(JoinWriter::equality),
                join.condition().conjuncts().stream().map(this::condition)));
    }

    /** DuckDB's nested loop for SEMI and ANTI joins cannot compare intervals, so it must not see a comparison. */
    private String condition(Expr term) {
        boolean ofIntervals =
                term instanceof Expr.Compare compare && compare.left().type().kind() == Type.Kind.INTERVAL;
        String sql = expressions.write(term);
        return ofIntervals && (join.kind() == Rel.JoinKind.SEMI || join.kind() == Rel.JoinKind.ANTI)
                ? "coalesce(" + sql + ", false)"
                : sql;
    }

    private boolean hasCondition() {
        return !join.condition().equals(Expr.Literal.TRUE);
    }

    private static String all(Stream<String> terms) {
        String sql = terms.collect(joining(" AND "));
        return sql.isEmpty() ? "true" : sql;
    }

    private static String equality(Rel.JoinKey key) {
        return "(" + Sql.name(key.left()) + (key.nullsEqual() ? " IS NOT DISTINCT FROM " : " = ")
                + Sql.name(key.right()) + ")";
    }
}
