package reckon.sql.cast;

import java.util.List;
import java.util.Set;
import reckon.sql.Nodes;
import reckon.sql.database.Session;
import tools.jackson.databind.JsonNode;

/**
 * Finds comparisons and calls of constants, such as {@code getvariable('tier') = 3}. Inside a function's argument DuckDB computes them
 * as it binds, so that no plan shows the text that it rounded.
 */
public final class FoldedComparisons {
    private static final Set<String> COMPARING = Set.of("COMPARISON", "BETWEEN", "CASE");
    private static final Set<String> CALLS = Set.of("FUNCTION", "OPERATOR");
    private static final Set<String> NOT_CONSTANT = Set.of("COLUMN_REF", "STAR", "SUBQUERY", "WINDOW");

    private FoldedComparisons() {}

    /** A query for each of those in the syntax tree that has a string, and for each such call of a macro. */
    static List<String> in(Session session, JsonNode tree, Set<String> macros) {
        return Nodes.all(tree).stream()
                .filter(node -> (compares(node, macros) || mayConvert(node)) && isConstantWithString(node))
                .flatMap(node -> session.alone(node))
                .distinct()
                .toList();
    }

    /** A query for each constant formula with a string, where a call makes DuckDB compute it. */
    static List<String> allConstantsIn(Session session, JsonNode tree) {
        return Nodes.all(tree).stream()
                .filter(node -> node.has("class")
                        && !Nodes.text(node, "class").equals("CONSTANT")
                        && isConstantWithString(node))
                .flatMap(node -> session.alone(node))
                .distinct()
                .map(query -> "SELECT abs(hash(" + query.substring("SELECT ".length()) + "))")
                .toList();
    }

    private static boolean compares(JsonNode node, Set<String> macros) {
        String function = Nodes.text(node, "function_name");
        return COMPARING.contains(Nodes.text(node, "class"))
                || Nodes.type(node).startsWith("COMPARE_")
                || function.equals("nullif")
                || ComparedTexts.searches(function)
                || macros.contains(function);
    }

    /** Any other call may give a string the type of its parameter. */
    private static boolean mayConvert(JsonNode node) {
        return CALLS.contains(Nodes.text(node, "class"))
                && !isVariable(node)
                && Nodes.all(node).stream()
                        .anyMatch(part -> isVariable(part)
                                || (Nodes.text(part, "kind").equals("STRING")
                                        && CutConstants.mayBeCut(Nodes.text(part, "text"))));
    }

    private static boolean isVariable(JsonNode node) {
        return Nodes.text(node, "function_name").equalsIgnoreCase("getvariable");
    }

    private static boolean isConstantWithString(JsonNode expression) {
        List<JsonNode> parts = Nodes.all(expression);
        return parts.stream().noneMatch(part -> NOT_CONSTANT.contains(Nodes.text(part, "class")))
                && parts.stream().anyMatch(part -> Nodes.text(part, "kind").equals("STRING"));
    }
}
