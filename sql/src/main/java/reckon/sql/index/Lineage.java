package reckon.sql.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.Nodes;
import reckon.sql.Sql;
import reckon.sql.Types;
import reckon.sql.bind.Context;
import reckon.sql.lower.PlanReader;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * Follows each column of a pipeline back to the {@link Formulas} that can give it. It reads DuckDB's plans, since ours
 * have only the text of a statement that runs whole. It ignores which rows there are.
 */
public final class Lineage {
    private record Statement(List<String> names, List<Integer> values) {}

    private final Formulas formulas;
    private final Map<String, Statement> statements = new HashMap<>();

    public Lineage(Context context) {
        formulas = new Formulas(context);
    }

    public void add(String name, JsonNode plan) {
        List<String> names = Lists.map(Nodes.list(plan, "expressions"), column -> Nodes.text(column, "alias"));
        statements.put(name.toLowerCase(Locale.ROOT), new Statement(names, read(plan)));
    }

    Formulas formulas() {
        return formulas;
    }

    int valueOf(String table, String column) {
        Statement found = statement(table);
        return IntStream.range(0, found.names().size())
                .filter(i -> found.names().get(i).equalsIgnoreCase(column))
                .map(found.values()::get)
                .findFirst()
                .orElseThrow();
    }

    /** Nothing is known of input files. */
    private Statement statement(String name) {
        return statements.getOrDefault(name.toLowerCase(Locale.ROOT), new Statement(List.of(), List.of()));
    }

    /** The value at each position of the operator's rows. */
    private List<Integer> read(JsonNode node) {
        String type = Nodes.type(node).replace("LOGICAL_", "");
        List<Integer> input = node.path("children").isEmpty() ? List.of() : read(Nodes.child(node, 0));
        List<JsonNode> expressions = Nodes.list(node, "expressions");
        JsonNode table = node.path("table_index");
        return switch (type) {
            case "GET" -> scan(node, input);
            case "DUMMY_SCAN" -> formulas.register(table, List.of(formulas.newValue()));
            case "EMPTY_RESULT" -> Lists.map(Nodes.list(node, "return_types"), _ -> formulas.newValue());
            case "EXPRESSION_GET" -> formulas.register(table, values(node, input));
            case "PROJECTION" ->
                formulas.register(table, Lists.map(expressions, each -> formulas.valueOf(each, input)));
            case "FILTER" -> select(input, node.path("projection_map"));
            case "ORDER_BY" -> select(input, node.path("projections"));
            case "LIMIT", "DISTINCT", "SAMPLE" -> input;
            case "UNNEST" ->
                Lists.join(
                        input,
                        formulas.register(
                                node.path("unnest_index"), Lists.map(expressions, each -> element(each, input))));
            case "WINDOW" -> Lists.join(input, results(node, "window_index", input));
            case "AGGREGATE_AND_GROUP_BY" -> aggregate(node, input);
            case "PIVOT" -> formulas.register(node.path("pivot_index"), pivot(node.path("bound_pivot"), input));
            case "CROSS_PRODUCT", "COMPARISON_JOIN", "ANY_JOIN", "ASOF_JOIN" -> join(node, input);
            case "UNION", "RECURSIVE_CTE" -> union(node, input);
            case "EXCEPT", "INTERSECT" -> formulas.register(table, input);
            case "MATERIALIZED_CTE" -> {
                formulas.register(table, input);
                yield read(Nodes.child(node, 1));
            }
            case "CTE_REF" -> formulas.register(table, formulas.registered(node.path("cte_index")));
            default -> List.of();
        };
    }

    private List<Integer> scan(JsonNode node, List<Integer> input) {
        List<Integer> all = Nodes.function(node).equals("seq_scan")
                ? statement(PlanReader.table(node)).values()
                : Lists.map(firstRow(node, input), formulas::newValue);
        List<Integer> scanned = formulas.register(
                node.path("table_index"),
                Lists.map(Nodes.list(node, "column_indexes"), column -> formulas.at(all, column.path("index"))));
        return Lists.join(
                select(scanned, node.path("projection_ids")),
                Lists.map(Nodes.list(node, "projected_input"), position -> formulas.at(input, position)));
    }

    /** Of a table function. */
    private List<Expr> firstRow(JsonNode node, List<Integer> input) {
        List<Expr> arguments = arguments(node, input);
        return switch (Nodes.function(node)) {
            case "range", "generate_series" -> arguments.subList(0, arguments.size() > 1 ? 1 : 0);
            case "unnest" -> Lists.map(arguments, Formulas::firstElement);
            case "repeat", "repeat_row" -> arguments;
            default ->
                IntStream.range(0, node.path("returned_types").size())
                        .mapToObj(i -> firstValue(node, i, arguments))
                        .toList();
        };
    }

    private static Expr firstValue(JsonNode node, int column, List<Expr> arguments) {
        String query = "(SELECT #%d FROM %s(%s) LIMIT 1)"
                .formatted(column + 1, Nodes.function(node), Sql.commas(arguments, _ -> "?"));
        return new Expr.Template(
                List.of(query.split("[?]", -1)),
                arguments,
                Formulas.plain(node.path("returned_types").path(column)));
    }

    private List<Expr> arguments(JsonNode node, List<Integer> input) {
        if (node.path("children").isEmpty()) {
            return Lists.map(
                    Nodes.list(node, "parameters"),
                    value -> formulas.read(
                            JsonNodeFactory.instance
                                    .objectNode()
                                    .put("type", "VALUE_CONSTANT")
                                    .set("value", value),
                            input));
        }
        List<Type> types = Lists.map(Nodes.list(node, "input_table_types"), Formulas::plain);
        return IntStream.range(0, Math.min(types.size(), input.size()))
                .mapToObj(i -> Formulas.ref(input.get(i), types.get(i)))
                .toList();
    }

    private List<Integer> values(JsonNode node, List<Integer> input) {
        return IntStream.range(0, node.path("expr_types").size())
                .mapToObj(i -> formulas.newValue(Nodes.list(node, "expressions").stream()
                        .map(row -> formulas.read(row.path(i), input))
                        .toArray(Expr[]::new)))
                .toList();
    }

    private int element(JsonNode unnest, List<Integer> input) {
        return formulas.newValue(Formulas.firstElement(formulas.read(unnest.path("child"), input)));
    }

    private List<Integer> aggregate(JsonNode node, List<Integer> input) {
        List<Integer> groups = formulas.register(
                node.path("group_index"), Lists.map(Nodes.list(node, "groups"), each -> formulas.valueOf(each, input)));
        return Lists.join(
                Lists.join(groups, results(node, "aggregate_index", input)),
                Lists.map(Nodes.list(node, "grouping_functions"), _ -> formulas.newValue()));
    }

    private List<Integer> results(JsonNode node, String index, List<Integer> input) {
        return formulas.register(
                node.path(index),
                Lists.map(
                        Nodes.list(node, "expressions"),
                        call -> formulas.newValue(ofOneRow(call, input).toArray(Expr[]::new))));
    }

    /** What an aggregate or a window function can give. */
    private List<Expr> ofOneRow(JsonNode call, List<Integer> input) {
        Type result = Formulas.plain(Types.declared(call));
        List<Expr> arguments = Lists.map(Nodes.list(call, "children"), each -> formulas.read(each, input));
        return switch (Nodes.function(call)) {
            case "count" -> List.of();
            case "list", "array_agg" -> List.of(new Expr.Call("list_value", arguments, result, false));
            case "arg_min", "arg_max", "min_by", "max_by", "argmin", "argmax", "arg_min_null", "arg_max_null" ->
                List.of(arguments.getFirst().castTo(result));
            default -> Lists.map(arguments, value -> value.castTo(result));
        };
    }

    /** Its input has the groups, and then a list for each aggregate. */
    private List<Integer> pivot(JsonNode pivot, List<Integer> input) {
        int groups = pivot.path("group_count").asInt(0);
        List<Integer> values = new ArrayList<>(input.subList(0, groups));
        for (int i = groups; i < pivot.path("types").size(); i++) {
            int list =
                    input.get(groups + (i - groups) % pivot.path("aggregates").size());
            Type type = Type.listOf(Formulas.plain(pivot.path("types").path(i)));
            values.add(formulas.newValue(Formulas.firstElement(Formulas.ref(list, type))));
        }
        return values;
    }

    private List<Integer> join(JsonNode node, List<Integer> input) {
        List<Integer> left = select(input, node.path("left_projection_map"));
        List<Integer> right = select(read(Nodes.child(node, 1)), node.path("right_projection_map"));
        return switch (Nodes.text(node, "join_type")) {
            case "SEMI", "ANTI" -> left;
            case "MARK" -> Lists.join(left, List.of(formulas.newValue()));
            default -> Lists.join(left, right);
        };
    }

    /** Its values exist before the later branches are read, since those of a recursive one read them. */
    private List<Integer> union(JsonNode node, List<Integer> first) {
        List<Integer> united = formulas.register(
                node.path("table_index"), Lists.map(first, value -> formulas.newValue(Formulas.same(value))));
        Nodes.list(node, "children").stream().skip(1).map(this::read).forEach(branch -> {
            for (int i = 0; i < Math.min(united.size(), branch.size()); i++) {
                formulas.add(united.get(i), Formulas.same(branch.get(i)));
            }
        });
        return united;
    }

    /** An empty map keeps everything. */
    private List<Integer> select(List<Integer> values, JsonNode map) {
        return map.isEmpty()
                ? values
                : map.valueStream()
                        .map(position -> formulas.at(values, position))
                        .toList();
    }
}
