package reckon.sql.lower;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.sql.Limits;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Untranslatable;
import reckon.sql.database.Types;
import reckon.sql.text.Calls;
import tools.jackson.databind.JsonNode;

/** Reads GROUP BY. Grouping sets become a union of one aggregate for each set, over a shared input. */
record AggregateReader(Context context, JsonNode node) {
    /** People feed these from a subquery with ORDER BY, and expect its order. */
    private static final Set<String> SHOW_ORDER = Set.of(
            "first",
            "last",
            "arbitrary",
            "any_value",
            "list",
            "array_agg",
            "string_agg",
            "group_concat",
            "listagg",
            "json_group_array",
            "json_group_object");

    static boolean showsOrder(String function) {
        return SHOW_ORDER.contains(function);
    }

    Relation read(Relation input, String statement) {
        List<Integer> all =
                IntStream.range(0, node.path("groups").size()).boxed().toList();
        List<List<Integer>> sets = Nodes.list(node, "grouping_sets").stream()
                .map(AggregateReader::positions)
                .toList();
        if (sets.size() > Limits.GROUPING_SETS) {
            throw new Refusal(
                    "a GROUP BY has %d grouping sets, and the limit is %d; list those that you need with GROUPING SETS"
                            .formatted(sets.size(), Limits.GROUPING_SETS));
        }
        if (sets.size() <= 1) {
            return groupBy(sets.isEmpty() ? all : sets.getFirst(), input);
        }
        if (Nodes.all(node.path("groups")).stream().anyMatch(AggregateReader::cannotRepeat)
                || Nodes.all(node.path("expressions")).stream().anyMatch(AggregateReader::cannotRepeat)) {
            throw new Untranslatable("grouping sets over a random value or next_number");
        }
        Steps.Shared shared = context.steps().share(statement + ".grouped rows", input);
        return new SetOperations(context)
                .unionAll(sets.stream()
                        .map(set -> groupBy(set, context.steps().read(shared)))
                        .toList());
    }

    private static boolean cannotRepeat(JsonNode expression) {
        return Calls.CHOICES.contains(Nodes.function(expression)) || ExprReader.isNextNumber(expression);
    }

    /** The slots are all groups, the calls, and the values of GROUPING(). */
    private Relation groupBy(List<Integer> set, Relation input) {
        Scope scope = new Scope(context, input);
        List<Column> slots = new ArrayList<>();
        List<Assignment> constants = new ArrayList<>();
        List<JsonNode> groups = Nodes.list(node, "groups");
        for (int i = 0; i < groups.size(); i++) {
            JsonNode group = groups.get(i);
            slots.add(
                    set.contains(i)
                            ? scope.column(group)
                            : constant(
                                    Scope.label(group),
                                    new Expr.Literal(scope.read(group).type(), null),
                                    constants));
        }
        List<Column> keys = set.stream().map(slots::get).distinct().toList();
        List<AggregateCall> calls = Nodes.list(node, "expressions").stream()
                .map(call -> call(call, scope, keys, input.order()))
                .toList();
        calls.forEach(call -> slots.add(call.result()));
        for (JsonNode grouping : node.path("grouping_functions")) {
            long bits = 0;
            for (int group : positions(grouping)) {
                bits = bits * 2 + (set.contains(group) ? 0 : 1);
            }
            slots.add(constant("grouping", Expr.bigint(bits), constants));
        }
        return new Relation(
                Rel.Project.extend(new Rel.Aggregate(scope.rel(), keys, calls), constants), slots, List.of());
    }

    private Column constant(String name, Expr value, List<Assignment> constants) {
        Column column = context.columns().create(name, value.type());
        constants.add(new Assignment(column, value));
        return column;
    }

    private AggregateCall call(JsonNode call, Scope scope, List<Column> keys, List<SortKey> inputOrder) {
        if (!Set.of("", "NONE").contains(Nodes.text(call, "state_export"))) {
            throw new Untranslatable("EXPORT_STATE");
        }
        String function = Nodes.function(call);
        boolean distinct = Nodes.text(call, "aggregate_type").equals("DISTINCT");
        List<SortKey> order = scope.order(call.path("order_bys").path("orders"));
        List<Expr> sortedBy =
                distinct ? order.stream().map(key -> key.column().ref()).toList() : List.of();
        List<Expr> arguments = Fractions.restored(
                call,
                Lists.map(Nodes.list(call, "children"), child -> argument(child, scope, sortedBy)),
                context.constants());
        Column result = context.columns().create(Scope.label(call), Types.of(call));
        Expr filter = filter(call.path("filter"), scope);
        List<Column> values = arguments.stream()
                .flatMap(argument -> argument.reads().stream())
                .toList();
        if (distinct && values.isEmpty()) {
            // One value has no order, and DuckDB would not see that the sort key's column is the argument.
            return new AggregateCall(result, function, arguments, true, filter, List.of());
        }
        if (!order.isEmpty() || !showsOrder(function)) {
            return new AggregateCall(result, function, arguments, distinct, filter, order);
        }
        AggregateCall ordered = new AggregateCall(result, function, arguments, distinct, filter, inputOrder);
        return !distinct || values.containsAll(SortKey.columnsOf(inputOrder))
                ? ordered
                : scope.ofFirstOccurrences(ordered, keys, inputOrder);
    }

    /** In {@code string_agg(DISTINCT n ORDER BY n)} DuckDB must find n among the arguments, and adds the cast again. */
    private static Expr argument(JsonNode child, Scope scope, List<Expr> sortedBy) {
        if (!sortedBy.isEmpty()
                && Nodes.type(child).equals("OPERATOR_CAST")
                && !sortedBy.contains(scope.argument(child))) {
            Expr uncast = scope.argument(Nodes.child(child, 0));
            if (sortedBy.contains(uncast)) {
                return uncast;
            }
        }
        return scope.argument(child);
    }

    static Expr filter(JsonNode filter, Scope scope) {
        return filter.isObject() ? scope.column(filter).ref() : Expr.Literal.TRUE;
    }

    private static List<Integer> positions(JsonNode array) {
        return array.valueStream().map(JsonNode::asInt).toList();
    }
}
