package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reckon.sql.Nodes;
import reckon.sql.text.Fragment;
import tools.jackson.databind.JsonNode;

/**
 * DuckDB counts the columns of a DISTINCT before it unnests a struct, and so compares too few.
 *
 * <pre>
 * SELECT DISTINCT unnest(s), x FROM t ORDER BY x  =>  SELECT DISTINCT * FROM (SELECT unnest(s), x FROM t) ORDER BY x
 * </pre>
 */
record DistinctFields() implements Mend {
    @Override
    public boolean mayBeIn(Mends.Query query) {
        return query.texts().stream()
                .flatMap(sql -> sql.tokens().stream())
                .anyMatch(token -> Set.of("unnest", "unlist").contains(token.name()));
    }

    @Override
    public boolean isFaulty(JsonNode node) {
        if (!Nodes.text(node, "distinct_type").equals("DISTINCT")) {
            return false;
        }
        List<JsonNode> columns = Nodes.list(Nodes.child(node, 0), "expressions");
        return node.path("distinct_targets").size() < columns.size()
                && columns.stream().filter(DistinctFields::isUnnested).count() > 1;
    }

    /** Nobody wrote the call that takes such a field. */
    private static boolean isUnnested(JsonNode column) {
        return Nodes.function(column).startsWith("struct_extract")
                && !column.path("query_location").canConvertToInt();
    }

    @Override
    public String rewritten(Fragment sql) {
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int select = 0; select < sql.size(); select++) {
            if (sql.at(select).is("select")
                    && sql.at(select + 1).is("distinct")
                    && !sql.at(select + 2).is("on")
                    && sql.next(select, "unnest", "unlist") < sql.endOfSelect(select)) {
                int last = sql.endOfSelect(select) - 1;
                int first = startOf(sql, select);
                edits.add(new Fragment.Edit(
                        first, first, "SELECT DISTINCT * FROM (" + sql.at(first).text()));
                edits.add(new Fragment.Edit(select + 1, select + 1, ""));
                edits.add(
                        new Fragment.Edit(last, last, sql.slice(last, last + 1).text() + ")"));
            }
        }
        return sql.text(edits);
    }

    /** A query may start with its FROM. */
    private static int startOf(Fragment sql, int select) {
        return IntStream.range(0, select)
                .filter(from ->
                        sql.at(from).is("from") && sql.next(from, "select", "union", "except", "intersect") == select)
                .findFirst()
                .orElse(select);
    }

    @Override
    public String refusal() {
        return "DuckDB loses rows where DISTINCT stands beside the unnest of a struct; write name.* for unnest(name),"
                + " or unnest in a subquery";
    }
}
