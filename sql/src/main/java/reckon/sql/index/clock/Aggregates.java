package reckon.sql.index.clock;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.Types;
import tools.jackson.databind.JsonNode;

/** The values of aggregates and window functions. */
record Aggregates(Expressions expressions, Pace pace) {
    /** Each gives one value of its first argument, or a list of them. */
    private static final Set<String> PICKING = Set.of(("min max first last any_value arbitrary mode quantile_disc"
                    + " arg_min arg_max argmin argmax min_by max_by arg_min_null arg_max_null"
                    + " first_value last_value nth_value lag lead list array_agg")
            .split(" "));

    private static final Set<String> ORDERS = Set.of("partitions", "orders", "order_bys", "arg_orders");

    /** @param inherited the order in which the rows come, which counts for a window function that names none */
    Value of(JsonNode call, List<Value> input, List<Value> inherited) {
        List<Value> choosers = new ArrayList<>();
        for (var field : call.properties()) {
            if (ORDERS.contains(field.getKey())) {
                choosers.add(orderOf(field.getValue(), input));
            } else if (field.getValue().has("expression_class")) {
                choosers.add(expressions.read(field.getValue(), input));
            }
        }
        if (call.path("orders").isEmpty() && !Nodes.type(call).equals("WINDOW_AGGREGATE")) {
            choosers.addAll(inherited);
        }
        Value result = result(call, expressions.read(Nodes.list(call, "children"), input));
        return MarkedPlans.isMoved(call) ? Value.of(Form.UNSTEADY) : pace.chosenBy(choosers, result);
    }

    /** Of all expressions in that part of a plan. */
    Value orderOf(JsonNode keys, List<Value> input) {
        return pace.computedFrom(expressionsIn(keys)
                .map(key -> pace.asOrder(expressions.read(key, input)))
                .toList());
    }

    private static Stream<JsonNode> expressionsIn(JsonNode node) {
        return node.has("expression_class")
                ? Stream.of(node)
                : node.valueStream().flatMap(Aggregates::expressionsIn);
    }

    private Value result(JsonNode call, List<Value> arguments) {
        String function = nameOf(call);
        if (PICKING.contains(function)) {
            return picked(call, arguments);
        }
        return switch (function) {
            case "count" -> pace.computedFrom(Lists.map(arguments, pace::asBound));
            case "sum", "avg", "mean", "median" -> pace.shifted(arguments.getFirst());
            default -> pace.computedFrom(arguments);
        };
    }

    /** A plan has only a type for a window function that is no aggregate. */
    private static String nameOf(JsonNode call) {
        String function = Nodes.function(call);
        return function.isEmpty() ? Nodes.type(call).replace("WINDOW_", "").toLowerCase(Locale.ROOT) : function;
    }

    private Value picked(JsonNode call, List<Value> arguments) {
        List<Value> others = new ArrayList<>(arguments.subList(1, arguments.size()));
        boolean hasDefault = Set.of("lag", "lead").contains(nameOf(call)) && others.size() == 2;
        Value one = Value.anyOf(List.of(arguments.getFirst(), hasDefault ? others.removeLast() : Value.of(Form.NULL)));
        boolean isList = !Types.declared(call).equals(Types.declared(Nodes.child(call, 0)));
        return pace.chosenBy(
                Lists.map(others, pace::asBound),
                isList ? Expressions.list(one, pace.computedFrom(List.of(one))) : one);
    }
}
