package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.database.Session;
import reckon.sql.text.Fragment;
import reckon.sql.text.Token;
import tools.jackson.databind.JsonNode;

/**
 * Rewrites two forms of which DuckDB's parser drops a part.
 *
 * <pre>
 * a IN (b IN (SELECT ...))          =>  a IN (CAST(b IN (SELECT ...) AS BOOLEAN))     or it tests a, and not b
 * WITH x AS (...) (WITH y AS ...)   =>  WITH x AS (...) FROM (WITH y AS ...)          or y is not defined
 * </pre>
 */
final class LostClauses {
    private static final Set<String> TESTS = Set.of("in", "exists", "any", "some", "all");
    private static final Set<String> QUERIES = Set.of("select", "from", "with");

    private LostClauses() {}

    static List<Fragment.Edit> in(Fragment sql, Session session) {
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int open = 0; open < sql.size(); open++) {
            if (!sql.at(open).is("(")) {
                continue;
            }
            Token before = sql.at(open - 1);
            if (before.is("in") && holdsOneTest(sql, open, session)) {
                int close = sql.closing(open);
                edits.add(new Fragment.Edit(open, open, "(CAST("));
                edits.add(new Fragment.Edit(close, close, " AS BOOLEAN))"));
            } else if (before.is("as") || before.is("materialized")) {
                int next = sql.closing(open) + 1;
                if (opensWith(sql, next)) {
                    edits.add(new Fragment.Edit(next, next, " FROM ("));
                }
            }
        }
        return edits;
    }

    private static boolean opensWith(Fragment sql, int open) {
        return sql.at(open).is("(") && (sql.at(open + 1).is("with") || opensWith(sql, open + 1));
    }

    private static boolean holdsOneTest(Fragment sql, int open, Session session) {
        Fragment inside = sql.slice(open + 1, sql.closing(open));
        if (QUERIES.stream().anyMatch(inside.at(0)::is)
                || inside.tokens().stream().noneMatch(token -> TESTS.contains(token.name()))) {
            return false;
        }
        try {
            JsonNode items = session.syntaxTree("SELECT " + inside.text(), 0).at("/statements/0/node/select_list");
            return items.size() == 1
                    && Nodes.text(items.path(0), "subquery_type").matches("ANY|(NOT_)?EXISTS");
        } catch (Refusal _) {
            // Binding the statement has the better message.
            return false;
        }
    }
}
