package reckon.sql.dialect;

import java.util.List;
import java.util.Optional;
import reckon.plan.Expr;
import reckon.sql.Nodes;
import reckon.sql.Untranslatable;
import reckon.sql.database.Types;
import reckon.sql.lower.Context;
import reckon.sql.lower.PlanReader;
import reckon.sql.lower.WindowReader;
import tools.jackson.databind.JsonNode;

/** Forms that Reckon's plans get right and DuckDB alone does not. Statements that run whole and the reference run refuse them. */
public final class PlannedOnly {
    private PlannedOnly() {}

    /** Names the first that the plan has, with what to write instead. */
    public static Optional<String> formIn(JsonNode plan, Context context) {
        for (JsonNode node : Nodes.all(plan)) {
            if (mayBeZero(node, "end", "EXPR_PRECEDING_RANGE", context)
                    || mayBeZero(node, "start", "EXPR_FOLLOWING_RANGE", context)) {
                return Optional.of(
                        "a RANGE that may end at 0 PRECEDING or start at 0 FOLLOWING (write CURRENT ROW, or an offset such as greatest(n, 1))");
            }
            if (Nodes.text(node, "ctename").startsWith(PlanReader.CORRELATED_VALUES)
                    && Nodes.list(Nodes.child(node, 0), "groups").stream()
                            .anyMatch(key -> Types.idsIn(key).contains("INTERVAL"))) {
                return Optional.of(
                        "a subquery that uses an interval of the outer query (pass it in as text, and cast it there)");
            }
        }
        return Optional.empty();
    }

    /** DuckDB then leaves some of the row's peers out of its frame. */
    private static boolean mayBeZero(JsonNode window, String side, String bound, Context context) {
        if (!Nodes.text(window, side).equals(bound)) {
            return false;
        }
        try {
            return !isAboveZero(WindowReader.rangeOffset(window.path(side + "_expr")), context);
        } catch (Untranslatable _) {
            return true;
        }
    }

    private static boolean isAboveZero(JsonNode offset, Context context) {
        if (Nodes.all(offset).stream().noneMatch(part -> Nodes.type(part).equals("BOUND_REF"))) {
            return context.reader(List.of()).read(offset) instanceof Expr.Literal constant
                    && String.valueOf(constant.text()).matches("[0.:]*[1-9].*|inf");
        }
        return (Nodes.type(offset).equals("OPERATOR_CAST")
                        || Nodes.function(offset).equals("greatest"))
                && Nodes.list(offset, "children").stream().anyMatch(operand -> isAboveZero(operand, context));
    }
}
