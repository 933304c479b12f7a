package reckon.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Rel;

/**
 * Writes {@code (a, b) IN (subquery)} as hash joins. DuckDB compares each row that has a NULL with all of the other side.
 *
 * <p>Two rows may be equal if they agree wherever neither has a NULL. A pattern is a set of keys, as bits. Each pattern of
 * NULLs on the right gets one join, in which its rows stand once for each pattern that a left row can have.
 */
record RowMarks(Rel.Join join, List<Rel.JoinKey> keys) {
    /** The joins and the copies double with each key. */
    private static final int MOST_KEYS = 4;

    boolean suits() {
        return join.condition().equals(Expr.Literal.TRUE)
                && keys.size() > 1
                && keys.size() <= MOST_KEYS
                && keys.stream()
                        .allMatch(key -> !key.nullsEqual()
                                && key.left().type().children().isEmpty());
    }

    String write(String left, String right, Column mark) {
        List<Column> lefts = keys.stream().map(Rel.JoinKey::left).toList();
        List<Column> rights = keys.stream().map(Rel.JoinKey::right).toList();
        int patterns = 1 << keys.size();
        String rows = "SELECT " + SqlWriter.names(join.left().columns()) + ", " + pattern(lefts)
                + " AS left_nulls FROM (" + left + ")";
        for (int nulls = 0; nulls < patterns; nulls++) {
            List<String> copies = new ArrayList<>(List.of("copy_for"));
            List<String> tests = new ArrayList<>(List.of("left_nulls IS NOT DISTINCT FROM copy_for"));
            for (int i = 0; i < keys.size(); i++) {
                if ((nulls & (1 << i)) == 0) {
                    copies.add("CASE WHEN copy_for & %d = 0 THEN %s END AS key_%d"
                            .formatted(1 << i, Sql.name(rights.get(i)), i));
                    tests.add(Sql.name(lefts.get(i)) + " IS NOT DISTINCT FROM key_" + i);
                }
            }
            rows =
                    ("SELECT l.*, __mark_join_marker AS may_match_%1$d FROM (%2$s) l JOIN BY (TYPE MARK) (SELECT DISTINCT %3$s"
                                    + " FROM (SELECT *, CAST(unnest(range(%4$d)) AS INTEGER) AS copy_for FROM candidates"
                                    + " WHERE right_nulls = %1$d)) r ON %5$s")
                            .formatted(nulls, rows, String.join(", ", copies), patterns, String.join(" AND ", tests));
        }
        String mayMatch = IntStream.range(0, patterns)
                .mapToObj(nulls -> "may_match_" + nulls)
                .collect(Collectors.joining(" OR "));
        return "WITH candidates AS MATERIALIZED (SELECT "
                + SqlWriter.names(rights.stream().distinct().toList()) + ", " + pattern(rights)
                + " AS right_nulls FROM (" + right + ")) SELECT "
                + SqlWriter.names(join.left().columns())
                + ", CASE WHEN may_match_0 AND left_nulls = 0 THEN true WHEN " + mayMatch
                + " THEN NULL ELSE false END AS " + Sql.name(mark) + " FROM (" + rows + ")";
    }

    private static String pattern(List<Column> columns) {
        return IntStream.range(0, columns.size())
                .mapToObj(i -> "CAST(" + Sql.name(columns.get(i)) + " IS NULL AS INTEGER) * " + (1 << i))
                .collect(Collectors.joining(" + "));
    }
}
