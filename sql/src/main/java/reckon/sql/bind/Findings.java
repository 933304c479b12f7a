package reckon.sql.bind;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import reckon.sql.Nodes;
import reckon.sql.Session;
import reckon.sql.lower.PlanReader;
import reckon.sql.script.Definition;
import tools.jackson.databind.JsonNode;

/**
 * Tells whether the rows of a check are findings, which fail the run. They are, unless the check calls {@code error} and
 * its rows can say nothing: they hold only {@link Verdicts}, or nothing has picked them from the input.
 */
public final class Findings {
    private final Session session;

    /** The views and tables whose rows were picked. */
    private final Set<String> picked = new HashSet<>();

    /** @param session computes constants */
    public Findings(Session session) {
        this.session = session;
    }

    /** To be told of each view and table. */
    public void note(Definition definition, JsonNode plan) {
        if (picks(plan, new HashMap<>())) {
            picked.add(definition.key());
        } else {
            picked.remove(definition.key());
        }
    }

    public boolean areRowsOf(JsonNode check) {
        return !ErrorCalls.anyIn(check)
                || !(Verdicts.areAllOf(check)
                        || (!picks(check, new HashMap<>()) && ErrorCalls.anyNeededBy(check, session)));
    }

    /** Whether the operator may return no row though the files have some. */
    private boolean picks(JsonNode node, Map<Long, Boolean> commonTables) {
        List<JsonNode> inputs = Nodes.list(node, "children");
        List<JsonNode> expressions = Nodes.list(node, "expressions");
        return switch (Nodes.type(node).replace("LOGICAL_", "")) {
            case "GET" ->
                !inputs.isEmpty() || picked.contains(PlanReader.table(node).toLowerCase(Locale.ROOT));
            case "DUMMY_SCAN", "EXPRESSION_GET", "PROJECTION", "ORDER_BY", "DISTINCT", "WINDOW" ->
                anyPicks(inputs, commonTables);
            case "CROSS_PRODUCT", "UNION" -> anyPicks(inputs, commonTables);
            case "FILTER" -> !expressions.stream().allMatch(Verdicts::isOne) || anyPicks(inputs, commonTables);
            case "LIMIT" -> !Nodes.type(node.path("offset_val")).equals("UNSET") || anyPicks(inputs, commonTables);
            case "UNNEST" -> !expressions.stream().allMatch(Findings::isWrittenOut) || anyPicks(inputs, commonTables);
            // A total is always one row. But one over a guarded condition may be meant to count findings.
            case "AGGREGATE_AND_GROUP_BY" ->
                (!node.path("groups").isEmpty() || ErrorCalls.anyIn(node)) && anyPicks(inputs, commonTables);
            case "COMPARISON_JOIN", "ANY_JOIN", "ASOF_JOIN" ->
                switch (Nodes.text(node, "join_type")) {
                    case "LEFT", "SINGLE", "MARK" -> picks(inputs.getFirst(), commonTables);
                    case "RIGHT" -> picks(inputs.getLast(), commonTables);
                    case "FULL", "OUTER" -> anyPicks(inputs, commonTables);
                    default -> true;
                };
            case "RECURSIVE_CTE" -> picks(inputs.getFirst(), commonTables);
            case "MATERIALIZED_CTE" -> {
                commonTables.put(node.path("table_index").asLong(0), picks(inputs.getFirst(), commonTables));
                yield picks(inputs.getLast(), commonTables);
            }
            case "CTE_REF" -> commonTables.getOrDefault(node.path("cte_index").asLong(0), true);
            default -> true;
        };
    }

    private boolean anyPicks(List<JsonNode> nodes, Map<Long, Boolean> commonTables) {
        return nodes.stream().anyMatch(node -> picks(node, commonTables));
    }

    private static boolean isWrittenOut(JsonNode unnest) {
        return Nodes.function(unnest.path("child")).equals("list_value");
    }
}
