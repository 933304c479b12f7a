package reckon.sql.bind;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.cast.CutConstants;
import reckon.sql.database.Types;
import tools.jackson.databind.JsonNode;

/** A verdict is a formula that calls {@code error} or else has one constant value, such as {@code if(ok, 1, error('no'))}. */
final class Verdicts {
    /** @param values a name for each constant that a formula can give */
    private record Outcomes(boolean raises, Set<String> values) {
        static final Outcomes ANY = new Outcomes(false, Set.of("one value", "another"));

        boolean isFixed() {
            return values.size() <= 1;
        }
    }

    private Verdicts() {}

    /** Whether each branch of the query selects a verdict, and nothing else but constants. */
    static boolean areAllOf(JsonNode plan) {
        return branches(plan, new HashMap<>()).stream().allMatch(Verdicts::areVerdicts);
    }

    private static boolean areVerdicts(List<Outcomes> columns) {
        return columns.stream().allMatch(Outcomes::isFixed) && columns.stream().anyMatch(Outcomes::raises);
    }

    /** The operator's first columns, as far as they are known, for each branch of the unions below it. */
    private static List<List<Outcomes>> branches(JsonNode node, Map<Long, JsonNode> commonTables) {
        List<JsonNode> inputs = Nodes.list(node, "children");
        if (Nodes.type(node).equals("LOGICAL_MATERIALIZED_CTE")) {
            commonTables.put(node.path("table_index").asLong(0), inputs.getFirst());
        }
        return switch (Nodes.type(node).replace("LOGICAL_", "")) {
            case "PROJECTION", "AGGREGATE_AND_GROUP_BY" -> {
                List<JsonNode> formulas = Lists.join(Nodes.list(node, "groups"), Nodes.list(node, "expressions"));
                yield Lists.map(
                        branches(inputs.getFirst(), commonTables),
                        slots -> Lists.map(formulas, formula -> of(formula, slots)));
            }
            case "FILTER", "ORDER_BY", "LIMIT", "DISTINCT", "MATERIALIZED_CTE" -> {
                List<JsonNode> kept = Lists.join(Nodes.list(node, "projection_map"), Nodes.list(node, "projections"));
                yield Lists.map(
                        branches(inputs.getLast(), commonTables),
                        slots -> kept.isEmpty() ? slots : Lists.map(kept, slot -> at(slots, slot.asInt())));
            }
            case "UNION" ->
                inputs.stream()
                        .flatMap(input -> branches(input, commonTables).stream())
                        .toList();
            case "CTE_REF" -> {
                JsonNode table = commonTables.get(node.path("cte_index").asLong(0));
                yield table == null ? List.of(List.of()) : Lists.distinct(branches(table, commonTables));
            }
            default -> List.of(List.of());
        };
    }

    private static Outcomes at(List<Outcomes> slots, int slot) {
        return slot < slots.size() ? slots.get(slot) : Outcomes.ANY;
    }

    private static Outcomes of(JsonNode formula, List<Outcomes> slots) {
        if (ErrorCalls.isOne(formula)) {
            return new Outcomes(true, Set.of());
        }
        return switch (Nodes.type(formula)) {
            case "BOUND_REF" -> at(slots, formula.path("index").asInt(0));
            case "VALUE_CONSTANT" -> new Outcomes(false, Set.of(nameOf(formula.path("value"))));
            case "OPERATOR_CAST" -> ofCast(Nodes.child(formula, 0), slots);
            case "CASE_EXPR" -> {
                List<JsonNode> results = Lists.map(Nodes.list(formula, "case_checks"), when -> when.path("then_expr"));
                List<Outcomes> all =
                        Lists.map(Lists.join(results, List.of(formula.path("else_expr"))), each -> of(each, slots));
                yield new Outcomes(
                        all.stream().anyMatch(Outcomes::raises),
                        all.stream().flatMap(each -> each.values.stream()).collect(Collectors.toSet()));
            }
            default -> ofCall(formula, Lists.map(Nodes.list(formula, "children"), operand -> of(operand, slots)));
        };
    }

    /** A DECIMAL is stored in units of its scale, and a date or time in those of its type. */
    private static String nameOf(JsonNode constant) {
        JsonNode type = constant.path("type");
        JsonNode value = constant.path("value");
        if (value.isIntegralNumber() && Nodes.text(type, "id").matches(CutConstants.EXACT_TYPES)) {
            return new BigDecimal(value.bigIntegerValue(), Types.read(type).scale())
                    .stripTrailingZeros()
                    .toString();
        }
        return Nodes.flag(constant, "is_null") ? "" : type + " " + value;
    }

    /** The last cast gives all branches one type. One before it may have rounded. */
    private static Outcomes ofCast(JsonNode operand, List<Outcomes> slots) {
        Outcomes given = of(operand, slots);
        if (!Nodes.type(operand).equals("OPERATOR_CAST")) {
            return given;
        }
        return new Outcomes(
                given.raises,
                given.values.stream()
                        .map(name -> name.isEmpty() ? name : name + " as " + Types.declared(operand))
                        .collect(Collectors.toSet()));
    }

    private static Outcomes ofCall(JsonNode call, List<Outcomes> operands) {
        // As in "sound OR error(...)".
        boolean isDecided = Nodes.type(call).startsWith("CONJUNCTION_")
                && operands.stream().anyMatch(each -> each.values.isEmpty());
        return isDecided || (!operands.isEmpty() && operands.stream().allMatch(Outcomes::isFixed))
                ? new Outcomes(operands.stream().anyMatch(Outcomes::raises), Set.of(Nodes.position(call)))
                : Outcomes.ANY;
    }
}
