package reckon.sql.lower;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import reckon.plan.Expr;
import reckon.sql.Nodes;
import reckon.sql.database.Types;
import reckon.sql.text.Calls;
import reckon.sql.text.Fragment;
import reckon.sql.text.Token;
import tools.jackson.databind.JsonNode;

/**
 * Lets a window be ordered by {@code random()} or {@code uuid()}, as in DuckDB 1.5. DuckDB 2.0 refuses a volatile key there, so
 * it is shown a call that it takes for stable and cannot compute, and the plan gets the draw back.
 */
public final class WindowDraws {
    public static final String REFUSAL = "window expressions cannot be volatile";

    private static final String MARKER = "reckon draws ";

    private WindowDraws() {}

    /** The query with each draw in the definition of a window hidden. */
    public static String hidden(String query) {
        Fragment sql = Fragment.of(query);
        List<Fragment.Edit> edits = new ArrayList<>();
        int windowEnd = -1;
        for (int index = 0; index < sql.size(); index++) {
            if (sql.at(index).is("(") && (sql.at(index - 1).is("over") || isNamedWindow(sql, index))) {
                windowEnd = Math.max(windowEnd, sql.closing(index));
            }
            String function = sql.callAt(index);
            if (index < windowEnd && Calls.CHOICES.contains(function)) {
                String type = function.equals("random") ? "DOUBLE" : "UUID";
                edits.add(new Fragment.Edit(index, index + 2, "CAST('" + MARKER + function + "' AS " + type + ")"));
            }
        }
        return sql.text(edits);
    }

    private static boolean isNamedWindow(Fragment sql, int opening) {
        Token first = sql.at(opening + 1);
        return sql.at(opening - 1).is("as") && (first.is("partition") || first.is("order"));
    }

    /** The draw that a cast in a plan stands for. */
    public static Optional<Expr> restored(JsonNode cast) {
        String text = Nodes.text(Nodes.child(cast, 0).path("value"), "value");
        return Calls.CHOICES.stream()
                .filter(function -> text.equals(MARKER + function))
                .findFirst()
                .map(function -> new Expr.Call(function, List.of(), Types.of(cast), true));
    }
}
