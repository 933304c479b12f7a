package reckon.sql.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Type;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Types;
import reckon.sql.bind.Context;
import reckon.sql.lower.ExprReader;
import reckon.sql.lower.Lambdas;
import reckon.sql.lower.Untranslatable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.exc.JsonNodeException;
import tools.jackson.databind.node.ObjectNode;

/**
 * The values of a pipeline by number, each with the formulas that can give it. One that the input decides has none.
 * They are for judging a key and never run, so a type that plans cannot hold counts as text.
 */
final class Formulas {
    private static final Set<String> TRANSFORMS =
            Set.of("list_transform", "array_transform", "list_apply", "array_apply", "apply");
    private static final Set<String> FILTERS = Set.of("list_filter", "array_filter", "filter");

    private final Context context;
    private final List<List<Expr>> byValue = new ArrayList<>();
    private final Map<String, List<Integer>> byTableIndex = new HashMap<>();

    Formulas(Context context) {
        this.context = context;
    }

    /** A column in them has the number of a value as its id, and its place in the operator's input as its name. */
    List<Expr> of(int value) {
        return byValue.get(value);
    }

    int newValue(Expr... formulas) {
        byValue.add(new ArrayList<>(List.of(formulas)));
        return byValue.size() - 1;
    }

    void add(int value, Expr formula) {
        byValue.get(value).add(formula);
    }

    static Expr ref(int value, Type type) {
        return new Column(value, "", type).ref();
    }

    /** A whole formula, whose type nobody asks for. */
    static Expr same(int value) {
        return ref(value, Type.VARCHAR);
    }

    /** Common tables go by such an index, and so do all columns below a table function. */
    List<Integer> register(JsonNode tableIndex, List<Integer> values) {
        byTableIndex.put(tableIndex.asString("0"), values);
        return values;
    }

    List<Integer> registered(JsonNode tableIndex) {
        return byTableIndex.getOrDefault(tableIndex.asString("0"), List.of());
    }

    /** Beyond them lie the columns of input files, and row ids. */
    int at(List<Integer> values, JsonNode position) {
        int index = position.isMissingNode() || position.canConvertToInt() ? position.asInt(0) : values.size();
        return index < values.size() ? values.get(index) : newValue();
    }

    int valueOf(JsonNode expression, List<Integer> input) {
        return switch (Nodes.type(expression)) {
            case "BOUND_REF" -> at(input, expression.path("index"));
            case "BOUND_COLUMN_REF" ->
                at(registered(expression.at("/binding/table_index")), expression.at("/binding/column_index"));
            default -> newValue(read(expression, input));
        };
    }

    Expr read(JsonNode expression, List<Integer> input) {
        JsonNode copy = withPlainTypes(expression);
        List<Integer> scope = new ArrayList<>(input);
        setPartsAside(copy, scope);
        return readAsItIs(copy, scope);
    }

    private Expr readAsItIs(JsonNode expression, List<Integer> scope) {
        ExprReader reader = new ExprReader(
                context,
                (slot, type) -> new Column(slot < scope.size() ? scope.get(slot) : newValue(), "" + slot, type).ref(),
                null,
                0);
        try {
            return reader.read(expression);
        } catch (Refusal | Untranslatable | JsonNodeException _) {
            // It has next_number, or a constant that no text can stand for, such as a list of UNIONs.
            return same(newValue());
        }
    }

    /** Puts a reference to a further value of the scope in the place of each part that needs a value of its own. */
    private void setPartsAside(JsonNode node, List<Integer> scope) {
        if (Lambdas.isLambda(node)) {
            return;
        }
        node.properties().stream()
                .filter(field -> !field.getKey().equals("function_data"))
                .flatMap(field ->
                        field.getValue().isArray() ? field.getValue().valueStream() : Stream.of(field.getValue()))
                .forEach(part -> setPartsAside(part, scope));
        if (Nodes.type(node).equals("BOUND_COLUMN_REF")) {
            scope.add(valueOf(node, scope));
        } else if (TRANSFORMS.contains(Nodes.function(node)) && Lambdas.isLambda(Nodes.child(node, 1))) {
            scope.add(newValue(readAsItIs(node, scope), firstResult(node, scope)));
        } else if (FILTERS.contains(Nodes.function(node))) {
            // It may drop the made-up element, and keep real ones.
            scope.add(newValue(readAsItIs(node, scope), readAsItIs(Nodes.child(node, 0), scope)));
        } else {
            return;
        }
        ((ObjectNode) node).retain("return_type").put("type", "BOUND_REF").put("index", scope.size() - 1);
    }

    /** A list of the lambda's value for the first element. So its body is a formula like any other, and not text. */
    private Expr firstResult(JsonNode transform, List<Integer> scope) {
        List<JsonNode> children = Nodes.list(transform, "children");
        JsonNode lambda = children.get(1);
        List<Integer> inner = new ArrayList<>();
        if (lambda.path("parameter_count").asInt() > 1) {
            inner.add(newValue());
        }
        inner.add(newValue(firstElement(readAsItIs(children.getFirst(), scope))));
        children.stream().skip(2).forEach(capture -> inner.add(valueOf(capture, scope)));
        return Expr.call("list_value", Types.of(transform), read(lambda.path("lambda_expr"), inner));
    }

    static Expr firstElement(Expr list) {
        Type element = list.type().children().stream().findFirst().orElse(list.type());
        return Expr.call("list_extract", element, list, Expr.bigint(1));
    }

    static Type plain(JsonNode type) {
        return Types.read(withPlainTypes(type));
    }

    private static JsonNode withPlainTypes(JsonNode node) {
        JsonNode copy = node.deepCopy();
        for (JsonNode part : Nodes.all(copy).reversed()) {
            try {
                if (part.has("id")) {
                    var _ = Types.read(part);
                }
            } catch (Untranslatable _) {
                ((ObjectNode) part).removeAll().put("id", "VARCHAR");
            }
        }
        return copy;
    }
}
