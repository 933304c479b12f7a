package reckon.sql.bind;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.script.MacroCalls;
import tools.jackson.databind.JsonNode;

/** Finds the calls of {@code error} in a bound plan. */
public final class ErrorCalls {
    /** DuckDB raises these of its own accord. */
    private static final Pattern BUILT_IN =
            Pattern.compile("More than one row returned by a subquery|json_group_object key cannot be NULL");

    private ErrorCalls() {}

    public static boolean anyIn(JsonNode plan) {
        return Nodes.all(plan).stream().anyMatch(ErrorCalls::isOne);
    }

    static boolean isOne(JsonNode node) {
        return Nodes.function(node).equals("error")
                && !BUILT_IN.matcher(Nodes.text(Nodes.child(node, 0).path("value"), "value"))
                        .lookingAt();
    }

    /**
     * DuckDB gives {@code error} the type NULL, and so binds most calls on it to NULL.
     *
     * @param query its syntax tree
     * @param failsOnRows whether it is a check whose rows are findings. Without another call, it may lose one that it selects.
     */
    public static void refuseDropped(JsonNode plan, JsonNode query, MacroCalls macros, boolean failsOnRows) {
        List<JsonNode> judged = failsOnRows && !anyIn(plan) ? conditionsIn(plan) : List.of(plan);
        List<JsonNode> constants = judged.stream()
                .flatMap(part -> Nodes.all(part).stream())
                .filter(node -> node.path("value").has("is_null"))
                .toList();
        Set<String> folded = constants.stream().map(Nodes::position).collect(Collectors.toSet());
        Set<String> nulls = constants.stream()
                .filter(node -> Nodes.flag(node.path("value"), "is_null"))
                .map(Nodes::position)
                .collect(Collectors.toSet());
        for (JsonNode tree : Lists.join(List.of(query), macros.bodiesFor(query))) {
            ErrorFormulas formulas = new ErrorFormulas(tree, macros);
            for (JsonNode node : Nodes.all(tree)) {
                if (!node.path("query_location").canConvertToInt() || !folded.contains(Nodes.position(node))) {
                    continue;
                }
                if (node.has("function_name") && nulls.contains(Nodes.position(node)) && formulas.isMadeOfError(node)) {
                    refuse(node);
                }
                // The NULL may have become a part of a larger constant, as in coalesce(NULL, 0).
                Nodes.all(node).stream()
                        .filter(formulas::takesError)
                        .findFirst()
                        .ifPresent(ErrorCalls::refuse);
            }
        }
    }

    private static void refuse(JsonNode call) {
        throw new Refusal("error(...) is an operand in " + Nodes.text(call, "function_name")
                + ", which would be NULL and raise nothing; put the whole message inside its brackets,"
                + " and give a CASE around it a result that is not NULL");
    }

    private static List<JsonNode> conditionsIn(JsonNode plan) {
        return Nodes.all(plan).stream()
                .filter(node -> Nodes.type(node).equals("LOGICAL_FILTER"))
                .map(filter -> filter.path("expressions"))
                .toList();
    }
}
