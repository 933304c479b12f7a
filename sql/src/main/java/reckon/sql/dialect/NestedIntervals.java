package reckon.sql.dialect;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import tools.jackson.databind.JsonNode;

/**
 * Inside a constant list, struct or map, DuckDB takes one month for 30 days. It then computes one of two aggregates, windows
 * or groups that differ only so, and no switch or other spelling keeps them apart. So the statement is refused.
 *
 * <pre>max(day + [INTERVAL 1 MONTH][n]), max(day + [INTERVAL 30 DAY][n])</pre>
 *
 * <p>The plan decides, since it has the constants however they were spelt. Two aggregates are one already there, and show
 * only as one that is used twice.
 */
final class NestedIntervals {
    private static final String AGGREGATE = "LOGICAL_AGGREGATE_AND_GROUP_BY";
    private static final String PROJECTION = "LOGICAL_PROJECTION";

    private NestedIntervals() {}

    static void refuseTwins(List<JsonNode> plan) {
        List<JsonNode> constants = constantsAmong(plan);
        if (constants.isEmpty()
                || plan.stream().map(Nodes::type).noneMatch(type -> type.matches(AGGREGATE + "|LOGICAL_WINDOW"))) {
            return;
        }
        if (constants.stream().map(NestedIntervals::meaning).distinct().count() < constants.size()
                || plan.stream().anyMatch(node -> Nodes.type(node).equals(PROJECTION) && mayHaveMerged(node))) {
            throw new Refusal(
                    "in a statement with aggregates or windows, DuckDB may take a constant list, struct or map"
                            + " of intervals for another, as [INTERVAL 30 DAY] for [INTERVAL 1 MONTH]; choose between the"
                            + " intervals with CASE");
        }
    }

    private static List<JsonNode> constantsAmong(List<JsonNode> nodes) {
        return nodes.stream()
                .filter(node -> Nodes.type(node).equals("VALUE_CONSTANT"))
                .map(node -> node.path("value"))
                .filter(value -> value.path("value").has("children")
                        && value.path("type").findValuesAsString("id").contains("INTERVAL"))
                .distinct()
                .toList();
    }

    /** Whether it and the operators between it and its aggregates use one with such a constant twice. */
    private static boolean mayHaveMerged(JsonNode projection) {
        List<JsonNode> uses = new ArrayList<>();
        JsonNode operator = projection;
        do {
            uses.addAll(Nodes.all(operator.path("expressions")));
            operator = Nodes.child(operator, 0);
        } while (!Nodes.type(operator).matches(AGGREGATE + "|" + PROJECTION + "|"));
        List<JsonNode> aggregates = Nodes.list(operator, "expressions");
        int groups = operator.path("groups").size();
        List<Integer> used = uses.stream()
                .filter(use -> Nodes.type(use).equals("BOUND_REF"))
                .map(use -> use.path("index").asInt(0) - groups)
                .filter(index -> index >= 0 && index < aggregates.size())
                .filter(index ->
                        !constantsAmong(Nodes.all(aggregates.get(index))).isEmpty())
                .toList();
        return Nodes.type(operator).equals(AGGREGATE)
                && used.stream().distinct().count() < used.size();
    }

    /** The same for values that compare as equal. */
    private static Object meaning(JsonNode value) {
        if (value.isValueNode()) {
            return value;
        }
        if (value.isEmpty() || value.has("months") || value.has("days") || value.has("micros")) {
            long days = 30 * value.path("months").asLong(0) + value.path("days").asLong(0);
            return BigInteger.valueOf(days)
                    .multiply(BigInteger.valueOf(86_400_000_000L))
                    .add(BigInteger.valueOf(value.path("micros").asLong(0)));
        }
        return Lists.map(value.valueStream().toList(), NestedIntervals::meaning);
    }
}
