package reckon.sql.index.clock;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.lower.PlanReader;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * Gives each column of a pipeline its {@link Value}. It reads DuckDB's plans, since ours have only the text of a
 * statement that runs whole. It ignores which rows there are, so the clock may choose them.
 */
final class Lineage {
    private record Statement(List<String> names, List<Value> values, List<Value> order) {}

    private final Pace pace;
    private final Expressions expressions;
    private final Aggregates aggregates;
    private final Filters filters;
    private final Map<String, Statement> statements = new HashMap<>();

    /** What the statement's rows have been sorted by so far. */
    private final List<Value> order = new ArrayList<>();

    Lineage(Calls calls) {
        pace = calls.pace();
        expressions = new Expressions(calls);
        aggregates = new Aggregates(expressions, pace);
        filters = new Filters(expressions, calls);
    }

    void add(String name, JsonNode plan) {
        List<String> names = Lists.map(Nodes.list(plan, "expressions"), column -> Nodes.text(column, "alias"));
        order.clear();
        List<Value> values = read(plan);
        statements.put(name.toLowerCase(Locale.ROOT), new Statement(names, values, Lists.distinct(order)));
    }

    Value valueOf(String table, String column) {
        Statement found = statement(table);
        return IntStream.range(0, found.names().size())
                .filter(i -> found.names().get(i).equalsIgnoreCase(column))
                .mapToObj(found.values()::get)
                .findFirst()
                .orElseThrow();
    }

    /** Nothing is known of input files. */
    private Statement statement(String name) {
        return statements.getOrDefault(name.toLowerCase(Locale.ROOT), new Statement(List.of(), List.of(), List.of()));
    }

    /** The value at each position of the operator's rows. */
    private List<Value> read(JsonNode node) {
        String type = Nodes.type(node).replace("LOGICAL_", "");
        List<Value> input = node.path("children").isEmpty() ? List.of() : read(Nodes.child(node, 0));
        List<JsonNode> own = Nodes.list(node, "expressions");
        JsonNode table = node.path("table_index");
        return switch (type) {
            case "GET" -> scan(node, input);
            case "DUMMY_SCAN" -> expressions.register(table, List.of(Value.input()));
            case "EMPTY_RESULT" -> Lists.map(Nodes.list(node, "return_types"), _ -> Value.input());
            case "EXPRESSION_GET" -> expressions.register(table, values(node, input));
            case "PROJECTION" -> expressions.register(table, expressions.read(own, input));
            case "FILTER" -> select(filters.passing(own, input), node.path("projection_map"));
            case "ORDER_BY" -> {
                order.add(aggregates.orderOf(node.path("orders"), input));
                yield select(input, node.path("projections"));
            }
            case "UNNEST" ->
                Lists.join(
                        input,
                        expressions.register(node.path("unnest_index"), Lists.map(own, each -> element(each, input))));
            case "WINDOW" ->
                Lists.join(
                        input,
                        expressions.register(
                                node.path("window_index"),
                                Lists.map(own, call -> aggregates.of(call, input, List.copyOf(order)))));
            case "AGGREGATE_AND_GROUP_BY" -> aggregate(node, input);
            case "PIVOT" -> expressions.register(node.path("pivot_index"), pivot(node.path("bound_pivot"), input));
            case "CROSS_PRODUCT", "COMPARISON_JOIN", "ANY_JOIN", "ASOF_JOIN" -> join(node, input);
            case "UNION" -> expressions.register(table, union(node, input));
            case "RECURSIVE_CTE" -> expressions.register(table, recursion(node, input));
            case "EXCEPT", "INTERSECT" -> expressions.register(table, input);
            case "MATERIALIZED_CTE" -> {
                expressions.register(table, input);
                yield read(Nodes.child(node, 1));
            }
            case "CTE_REF" -> expressions.register(table, expressions.registered(node.path("cte_index")));
            default -> input;
        };
    }

    private List<Value> scan(JsonNode node, List<Value> input) {
        List<Value> all;
        if (Nodes.function(node).equals("seq_scan")) {
            Statement read = statement(PlanReader.table(node));
            order.addAll(read.order());
            all = read.values();
        } else {
            all = ofTableFunction(node, input);
        }
        List<Value> scanned = expressions.register(
                node.path("table_index"),
                Lists.map(Nodes.list(node, "column_indexes"), column -> Expressions.at(all, column.path("index"))));
        return Lists.join(
                select(scanned, node.path("projection_ids")),
                Lists.map(Nodes.list(node, "projected_input"), position -> Expressions.at(input, position)));
    }

    private List<Value> ofTableFunction(JsonNode node, List<Value> input) {
        List<Value> arguments = node.path("children").isEmpty()
                ? Lists.map(Nodes.list(node, "parameters"), this::parameter)
                : input.subList(0, Math.min(node.path("input_table_types").size(), input.size()));
        return switch (Nodes.function(node)) {
            case "range", "generate_series" -> List.of(expressions.series(arguments));
            case "unnest" -> Lists.map(arguments, list -> list.part(Value.ELEMENT));
            case "repeat", "repeat_row" -> arguments;
            default -> Lists.map(Nodes.list(node, "returned_types"), _ -> pace.computedFrom(arguments));
        };
    }

    private Value parameter(JsonNode value) {
        return expressions.read(
                JsonNodeFactory.instance
                        .objectNode()
                        .put("type", "VALUE_CONSTANT")
                        .set("value", value),
                List.of());
    }

    private List<Value> values(JsonNode node, List<Value> input) {
        return IntStream.range(0, node.path("expr_types").size())
                .mapToObj(i -> Value.anyOf(
                        Lists.map(Nodes.list(node, "expressions"), row -> expressions.read(row.path(i), input))))
                .toList();
    }

    private Value element(JsonNode unnest, List<Value> input) {
        return expressions.read(unnest.path("child"), input).part(Value.ELEMENT).orNull();
    }

    private List<Value> aggregate(JsonNode node, List<Value> input) {
        List<Value> groups = expressions.read(Nodes.list(node, "groups"), input);
        return Lists.join(
                expressions.register(
                        node.path("group_index"),
                        node.path("grouping_sets").size() > 1 ? Lists.map(groups, Value::orNull) : groups),
                expressions.register(
                        node.path("aggregate_index"),
                        Lists.map(Nodes.list(node, "expressions"), call -> aggregates.of(call, input, List.of()))),
                Lists.map(Nodes.list(node, "grouping_functions"), _ -> Value.input()));
    }

    /** Its input has the groups, and then a list for each aggregate. */
    private List<Value> pivot(JsonNode pivot, List<Value> input) {
        int groups = pivot.path("group_count").asInt(0);
        List<Value> values = new ArrayList<>(input.subList(0, groups));
        for (int i = groups; i < pivot.path("types").size(); i++) {
            values.add(
                    input.get(groups + (i - groups) % pivot.path("aggregates").size())
                            .part(Value.ELEMENT));
        }
        return values;
    }

    private List<Value> join(JsonNode node, List<Value> input) {
        List<Value> other = read(Nodes.child(node, 1));
        List<Value> left = select(input, node.path("left_projection_map"));
        List<Value> right = select(other, node.path("right_projection_map"));
        return switch (Nodes.text(node, "join_type")) {
            case "SEMI", "ANTI" -> left;
            case "MARK" -> Lists.join(left, List.of(mark(node, input, other)));
            case "", "INNER" -> Lists.join(left, right);
            case "LEFT", "SINGLE" -> Lists.join(left, Lists.map(right, Value::orNull));
            default -> Lists.map(Lists.join(left, right), Value::orNull);
        };
    }

    private Value mark(JsonNode join, List<Value> left, List<Value> right) {
        List<Value> compared = new ArrayList<>();
        for (JsonNode condition : join.path("conditions")) {
            compared.add(expressions.read(condition.path("left"), Lists.join(left, right)));
            if (condition.has("right")) {
                compared.add(expressions.read(condition.path("right"), right));
            }
        }
        return pace.computedFrom(Lists.map(compared, pace::asBound));
    }

    private List<Value> union(JsonNode node, List<Value> first) {
        List<List<Value>> branches = Lists.join(
                List.of(first),
                Nodes.list(node, "children").stream().skip(1).map(this::read).toList());
        return IntStream.range(0, first.size())
                .mapToObj(i -> Value.anyOf(branches.stream()
                        .flatMap(branch -> branch.stream().skip(i).limit(1))
                        .toList()))
                .toList();
    }

    /** In that many rounds, a value can pass through all columns. One that still gains forms then can be anything. */
    private List<Value> recursion(JsonNode node, List<Value> first) {
        List<Value> rows = first;
        for (int round = 0; round <= first.size(); round++) {
            List<Value> before = expressions.register(node.path("table_index"), rows);
            List<Value> after = union(node, before);
            rows = IntStream.range(0, first.size())
                    .mapToObj(i -> new Value(
                            path -> after.get(i).at(path).equals(before.get(i).at(path))
                                    ? before.get(i).at(path)
                                    : Lists.join(after.get(i).at(path), List.of(Form.INPUT))))
                    .toList();
        }
        return rows;
    }

    /** An empty map keeps everything. */
    private static List<Value> select(List<Value> values, JsonNode map) {
        return map.isEmpty()
                ? values
                : map.valueStream()
                        .map(position -> Expressions.at(values, position))
                        .toList();
    }
}
