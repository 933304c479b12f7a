package reckon.sql.bind;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.script.MacroCalls;
import tools.jackson.databind.JsonNode;

/** Tells which formulas of a syntax tree take their type, which is NULL, from a call of {@code error}. */
record ErrorFormulas(JsonNode tree, MacroCalls macros) {
    boolean isMadeOfError(JsonNode formula) {
        return isMadeOfError(formula, new HashSet<>());
    }

    /** Whether it is the call of a function, and not of a macro or a choice, with such an argument. */
    boolean takesError(JsonNode call) {
        return resultsOf(call).isEmpty()
                && macros.writtenOut(call).isEmpty()
                && argumentsOf(call).stream().anyMatch(this::isMadeOfError);
    }

    /** @param followed the names of columns that have been looked up, since an alias can occur in its own formula */
    private boolean isMadeOfError(JsonNode formula, Set<String> followed) {
        List<JsonNode> results = Lists.filter(
                resultsOf(formula),
                result -> !Nodes.text(result.path("literal"), "kind").equals("NULL_LITERAL"));
        if (!results.isEmpty()) {
            return results.stream().allMatch(result -> isMadeOfError(result, followed));
        }
        return Nodes.text(formula, "function_name").equalsIgnoreCase("error")
                || partsOf(formula, followed).stream().anyMatch(part -> isMadeOfError(part, followed));
    }

    /** Those among which a CASE or its kin chooses. */
    private static List<JsonNode> resultsOf(JsonNode formula) {
        if (Nodes.text(formula, "function_name").equalsIgnoreCase("if")) {
            return argumentsOf(formula).stream().skip(1).toList();
        }
        return switch (Nodes.type(formula)) {
            case "CASE_EXPR" ->
                Lists.join(
                        Lists.map(Nodes.list(formula, "case_checks"), check -> check.path("then_expr")),
                        List.of(formula.path("else_expr")));
            case "OPERATOR_COALESCE" -> Nodes.list(formula, "children");
            case "SUBQUERY" -> Nodes.list(formula.at("/subquery/node"), "select_list");
            default -> List.of();
        };
    }

    private List<JsonNode> partsOf(JsonNode formula, Set<String> followed) {
        if (Nodes.type(formula).equals("COLUMN_REF")) {
            String name = Nodes.list(formula, "column_names").getLast().asString();
            return followed.add(name)
                    ? Lists.filter(
                            Nodes.all(tree), node -> Nodes.text(node, "alias").equalsIgnoreCase(name))
                    : List.of();
        }
        List<JsonNode> bodies = macros.writtenOut(formula);
        return bodies.isEmpty() ? argumentsOf(formula) : bodies;
    }

    private static List<JsonNode> argumentsOf(JsonNode call) {
        return Lists.map(Nodes.list(call, "arguments"), argument -> argument.path("expression"));
    }
}
