package reckon.sql.lower;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.sql.Nodes;
import reckon.sql.Sql;
import reckon.sql.Untranslatable;
import reckon.sql.database.Types;
import reckon.sql.write.ExprWriter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the operators that make rows: VALUES, UNNEST and table functions. Each gives its rows a position. */
public record Generators(Context context, Function<JsonNode, Relation> reader) {
    /** The columns of a table or table function that the node asks for. */
    public static Relation scanned(JsonNode node, Relation table) {
        List<Column> slots = new ArrayList<>();
        for (JsonNode column : node.path("column_indexes")) {
            JsonNode index = column.path("index");
            if (!column.path("child_indexes").isEmpty()) {
                throw new Untranslatable("a scan of a part of a column");
            }
            slots.add(
                    index.isMissingNode() || index.canConvertToInt()
                            ? table.slots().get(index.asInt(0))
                            : Relation.ROW_ID);
        }
        return table.withSlots(slots).select(node.path("projection_ids"));
    }

    Relation oneRow() {
        Column nothing = context.columns().create("row", Type.BOOLEAN);
        return Relation.of(new Rel.Values(List.of(nothing), List.of(List.of(Expr.Literal.TRUE))));
    }

    Relation noRows(JsonNode node) {
        return Relation.of(new Rel.Values(create(node.path("return_types")), List.of()));
    }

    Relation values(JsonNode node) {
        if (!Nodes.type(Nodes.child(node, 0)).equals("LOGICAL_DUMMY_SCAN")) {
            throw new Untranslatable("VALUES with a subquery or an outer column");
        }
        List<Column> slots = create(node.path("expr_types"));
        ExprReader expressions = context.reader(List.of());
        List<List<Expr>> rows = new ArrayList<>();
        for (JsonNode row : node.path("expressions")) {
            rows.add(Stream.concat(row.valueStream().map(expressions::read), Stream.of(Expr.bigint(rows.size())))
                    .toList());
        }
        if (rows.stream().flatMap(List::stream).anyMatch(Expr::makesChoice)) {
            throw new Untranslatable("VALUES with a random value");
        }
        Column position = position();
        return new Relation(
                new Rel.Values(Lists.join(slots, List.of(position)), rows),
                slots,
                rows.size() > 1 ? List.of(SortKey.ascending(position)) : List.of());
    }

    Relation unnest(JsonNode node, Relation input) {
        Scope scope = new Scope(context, input);
        List<Expr> lists = Nodes.list(node, "expressions").stream()
                .map(unnest -> list(unnest.path("child"), scope))
                .toList();
        Relation elements = unnest(lists, scope, input.order());
        return elements.withSlots(Lists.join(input.slots(), elements.slots()));
    }

    Relation function(JsonNode node) {
        String function = Nodes.function(node);
        if (node.path("children").isEmpty()) {
            return scanned(node, constantCall(node, function));
        }
        Relation input = reader.apply(withPositions(Nodes.child(node, 0)));
        List<Column> passed = node.path("projected_input")
                .valueStream()
                .map(position -> input.slots().get(position.asInt()))
                .toList();
        List<Expr> arguments = input.slots().subList(0, input.slots().size() - passed.size()).stream()
                .map(Column::ref)
                .toList();
        Type element = Types.read(node.path("returned_types").path(0));
        Scope scope = new Scope(context, input);
        Expr list = switch (function) {
            case "unnest" -> asList(arguments.getFirst());
            case "range", "generate_series" -> new Expr.Call(function, arguments, Type.listOf(element), false);
            default -> throw new Untranslatable("the table function " + function);
        };
        Relation all = unnest(List.of(scope.column(list, "list").ref()), scope, input.order());
        Column ordinality = all.order().getLast().column();
        Relation elements = scanned(node, all.withSlots(List.of(all.slots().getFirst(), ordinality)));
        return elements.withSlots(Lists.join(elements.slots(), passed));
    }

    /** Whether a window over this node, partitioned so, numbers the elements of each list. */
    static boolean numbersElements(JsonNode input, List<JsonNode> partitions) {
        int elements = input.path("column_indexes").size();
        return Nodes.type(input).equals("LOGICAL_GET")
                && !input.path("children").isEmpty()
                && partitions.size() == input.path("projected_input").size()
                && partitions.stream().allMatch(key -> key.path("index").asInt(-1) >= elements);
    }

    /** Below a table function DuckDB names columns by their table, not by their position. */
    private static JsonNode withPositions(JsonNode arguments) {
        JsonNode copy = arguments.deepCopy();
        JsonNode source = Nodes.child(copy, 0);
        if (!Nodes.type(copy).equals("LOGICAL_PROJECTION")
                || !source.path("children").isEmpty()) {
            throw new Untranslatable("a table function over a subquery");
        }
        for (JsonNode node : Nodes.all(copy)) {
            if (Nodes.type(node).equals("BOUND_COLUMN_REF")) {
                JsonNode binding = node.path("binding");
                if (!binding.path("table_index").equals(source.path("table_index"))) {
                    throw new Untranslatable("a table function over a subquery");
                }
                ((ObjectNode) node)
                        .put("type", "BOUND_REF")
                        .put("index", binding.path("column_index").asInt(0));
            }
        }
        return copy;
    }

    private Relation constantCall(JsonNode node, String function) {
        List<Expr> arguments = node.path("parameters")
                .valueStream()
                .map(context.constants()::read)
                .toList();
        if (!node.path("named_parameters").isEmpty()) {
            throw new Untranslatable("the table function " + function);
        }
        List<Column> slots = create(node.path("returned_types"));
        Column position = position();
        String sql = "SELECT *, row_number() OVER () FROM " + Sql.identifier(function) + "("
                + new ExprWriter(0).list(arguments) + ")";
        return new Relation(
                new Rel.Opaque(
                        sql,
                        List.of(),
                        List.of(),
                        Lists.join(slots, List.of(position)),
                        false,
                        "the table function " + function),
                slots,
                List.of(SortKey.ascending(position)));
    }

    private static Expr list(JsonNode expression, Scope scope) {
        return scope.column(asList(scope.read(expression)), Scope.label(expression))
                .ref();
    }

    private static Expr asList(Expr list) {
        return switch (list.type().kind()) {
            case LIST -> list;
            case ARRAY -> new Expr.Cast(list, Type.listOf(list.type().children().getFirst()), false);
            default -> throw new Untranslatable("UNNEST of " + list.type());
        };
    }

    /** The slots are the elements, and the last column of the order is their position in the lists, from 1. */
    private Relation unnest(List<Expr> lists, Scope scope, List<SortKey> order) {
        List<Assignment> elements = new ArrayList<>();
        List<Expr> lengths = new ArrayList<>();
        for (Expr list : lists) {
            elements.add(new Assignment(
                    context.columns().create("unnest", list.type().children().getFirst()), list));
            lengths.add(Expr.call("len", Type.BIGINT, list));
        }
        List<Column> slots = elements.stream().map(Assignment::column).toList();
        Expr longest =
                lengths.size() == 1 ? lengths.getFirst() : new Expr.Call("greatest", lengths, Type.BIGINT, false);
        Column position = position();
        elements.add(new Assignment(
                position, Expr.call("generate_series", Type.listOf(Type.BIGINT), Expr.bigint(1), longest)));
        return new Relation(
                new Rel.Unnest(scope.rel(), List.copyOf(elements)),
                slots,
                Lists.join(order, List.of(SortKey.ascending(position))));
    }

    private Column position() {
        return context.columns().create("position", Type.BIGINT);
    }

    private List<Column> create(JsonNode types) {
        return types.valueStream()
                .map(type -> context.columns().create("value", Types.read(type)))
                .toList();
    }
}
