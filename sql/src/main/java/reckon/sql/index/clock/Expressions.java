package reckon.sql.index.clock;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.Types;
import reckon.sql.index.clock.Form.Kind;
import reckon.sql.lower.Lambdas;
import tools.jackson.databind.JsonNode;

/** Reads DuckDB's expressions as {@link Value}s. It follows a field or an element apart from the rest of its value. */
final class Expressions {
    private final Calls calls;
    private final Pace pace;
    private final Map<String, List<Value>> byTableIndex = new HashMap<>();

    Expressions(Calls calls) {
        this.calls = calls;
        this.pace = calls.pace();
    }

    /** Common tables go by such an index, and so do all columns below a table function. */
    List<Value> register(JsonNode tableIndex, List<Value> values) {
        byTableIndex.put(tableIndex.asString("0"), values);
        return values;
    }

    List<Value> registered(JsonNode tableIndex) {
        return byTableIndex.getOrDefault(tableIndex.asString("0"), List.of());
    }

    /** Beyond them lie the columns of input files, and row ids. */
    static Value at(List<Value> values, JsonNode position) {
        int index = position.isMissingNode() || position.canConvertToInt() ? position.asInt(0) : values.size();
        return index < values.size() ? values.get(index) : Value.input();
    }

    List<Value> read(List<JsonNode> nodes, List<Value> input) {
        return Lists.map(nodes, node -> read(node, input));
    }

    Value read(JsonNode node, List<Value> input) {
        if (MarkedPlans.isClock(node)) {
            return Value.of(new Form(Kind.EXACT, Pace.CLOCK));
        }
        if (MarkedPlans.isMoved(node)) {
            return Value.of(Form.UNSTEADY);
        }
        return switch (Nodes.type(node)) {
            case "BOUND_REF" -> at(input, node.path("index"));
            case "BOUND_COLUMN_REF" ->
                at(registered(node.at("/binding/table_index")), node.at("/binding/column_index"));
            case "VALUE_CONSTANT" ->
                MarkedPlans.isMoved(node.path("value"))
                        ? moved(Types.declared(node))
                        : new Value(path -> path.isEmpty() ? calls.of(node, List.of()) : List.of(Form.INPUT));
            default ->
                Lambdas.isLambda(Nodes.child(node, 1))
                        ? withLambda(node, input)
                        : call(node, read(Calls.operandsOf(node), input));
        };
    }

    /** Its formula is lost. A timestamp is taken to run with the clock. */
    private static Value moved(JsonNode type) {
        JsonNode element = type.at("/type_info/child_type");
        if (!element.isMissingNode()) {
            return list(moved(element), Value.of(Form.UNSTEADY));
        }
        return Value.of(
                Nodes.text(type, "id").startsWith("TIMESTAMP") ? new Form(Kind.SHIFTED, Pace.CLOCK) : Form.UNSTEADY);
    }

    /** Where a call's formula proves nothing, what it does with the parts of its operands still may. */
    private Value call(JsonNode node, List<Value> operands) {
        Value unknown = pace.computedFrom(operands);
        Value byParts = byParts(node, operands, unknown);
        return new Value(path -> {
            List<Form> forms = path.isEmpty() ? calls.of(node, operands) : List.of(Form.UNSTEADY);
            boolean mixesBranches = node.has("case_checks") && !forms.stream().allMatch(Form::isKnown);
            return forms.contains(Form.UNSTEADY) || mixesBranches
                    ? byParts == unknown && path.isEmpty() ? forms : byParts.at(path)
                    : forms;
        });
    }

    private Value byParts(JsonNode node, List<Value> operands, Value unknown) {
        return switch (Calls.nameOf(node)) {
            case "case" -> new Value(path -> branches(operands).at(path));
            case "coalesce" -> Value.anyOf(operands);
            case "cast" -> hasSameFields(node) ? inParts(converted(operands.getFirst()), unknown) : unknown;
            case "struct_pack", "row" -> byStep(operands::get, unknown);
            case "list_value", "array_value" -> list(Value.anyOf(operands), unknown);
            case "list_concat", "list_cat", "array_concat", "array_cat" -> inParts(Value.anyOf(operands), unknown);
            case "list_slice", "array_slice" ->
                inParts(pace.chosenBy(operands.subList(1, operands.size()), operands.getFirst()), unknown);
            case "range", "generate_series" -> {
                Value whole = new Value(_ -> (growsByPeriods(operands) ? Value.input() : unknown).whole());
                yield byStep(step -> step == Value.ELEMENT ? series(operands) : whole, whole);
            }
            case "struct_insert" -> {
                int own = Types.declared(Nodes.child(node, 0))
                        .at("/type_info/child_types")
                        .size();
                yield byStep(
                        field -> field < own ? operands.getFirst().part(field) : operands.get(field - own + 1),
                        unknown);
            }
            case "error" -> Value.of(Form.NULL);
            case "struct_extract", "struct_extract_at", "list_extract", "list_element", "array_extract" ->
                extracted(node, operands, unknown);
            default -> unknown;
        };
    }

    /** An element of {@code range} or {@code generate_series}, whose end is only a bound. */
    Value series(List<Value> arguments) {
        return arguments.size() < 2
                ? Value.input()
                : pace.chosenBy(arguments.subList(2, arguments.size()), pace.shifted(arguments.getFirst()));
    }

    /** Whether a series from a steady start gains an element at most once in five minutes. */
    private boolean growsByPeriods(List<Value> arguments) {
        return arguments.size() == 3
                && arguments.getFirst().whole().stream().allMatch(pace::isSteady)
                && arguments.get(1).whole().stream().allMatch(pace::isBound)
                && arguments.getLast().whole().stream()
                        .allMatch(step -> step.kind() == Kind.CONSTANT
                                && pace.isAlwaysTrue(new Form(Kind.CONSTANT, step.sql() + " >= INTERVAL 5 MINUTE")));
    }

    static Value list(Value element, Value whole) {
        return byStep(step -> step == Value.ELEMENT ? element : Value.input(), whole);
    }

    private static Value byStep(Function<Integer, Value> part, Value whole) {
        return new Value(path ->
                path.isEmpty() ? whole.whole() : part.apply(path.getFirst()).at(path.subList(1, path.size())));
    }

    private static Value inParts(Value parts, Value whole) {
        return byStep(parts::part, whole);
    }

    /** A cast finds fields by their names, and a path by their positions. */
    private static boolean hasSameFields(JsonNode cast) {
        JsonNode from = Types.declared(Nodes.child(cast, 0));
        return from.has("type_info")
                && from.findValues("first").equals(Types.declared(cast).findValues("first"));
    }

    private Value converted(Value nested) {
        return new Value(path ->
                nested.at(path).stream().allMatch(pace::isSteady) ? List.of(Form.INPUT) : List.of(Form.UNSTEADY));
    }

    private Value extracted(JsonNode node, List<Value> operands, Value unknown) {
        JsonNode type = Types.declared(Nodes.child(node, 0)).path("type_info");
        if (type.has("child_type")) {
            return pace.chosenBy(
                    List.of(operands.get(1), operands.getFirst().part(Value.LENGTH)),
                    operands.getFirst().part(Value.ELEMENT).orNull());
        }
        List<JsonNode> fields = Nodes.list(type, "child_types");
        JsonNode written = Nodes.child(node, 1);
        JsonNode key = (Calls.nameOf(written).equals("cast") ? Nodes.child(written, 0) : written).at("/value/value");
        return IntStream.range(0, fields.size())
                .filter(i -> key.isString()
                        ? Nodes.text(fields.get(i), "first").equalsIgnoreCase(key.stringValue())
                        : key.asInt(0) == i + 1)
                .mapToObj(i -> operands.getFirst().part(i).orNull())
                .findFirst()
                .orElse(unknown);
    }

    private Value branches(List<Value> operands) {
        List<Value> conditions = new ArrayList<>();
        List<Value> results = new ArrayList<>();
        int next = 0;
        while (next + 1 < operands.size()
                && !operands.get(next).whole().stream().allMatch(pace::isAlwaysTrue)) {
            if (!operands.get(next).whole().stream().allMatch(pace::isNeverTrue)) {
                conditions.add(operands.get(next));
                results.add(operands.get(next + 1));
            }
            next += 2;
        }
        results.add(operands.get(Math.min(next + 1, operands.size() - 1)));
        return pace.chosenBy(conditions, Value.anyOf(results));
    }

    /** The body finds its parameters, last first, and then its captures by position. */
    private Value withLambda(JsonNode node, List<Value> input) {
        List<JsonNode> children = Nodes.list(node, "children");
        Value list = read(children.getFirst(), input);
        List<Value> others = read(children.subList(2, children.size()), input);
        List<Value> scope = new ArrayList<>();
        IntStream.range(1, children.get(1).path("parameter_count").asInt()).forEach(_ -> scope.add(Value.input()));
        scope.add(list.part(Value.ELEMENT));
        scope.addAll(others.subList(node.path("arguments").size() - 2, others.size()));
        Value body = read(children.get(1).path("lambda_expr"), scope);
        return switch (Nodes.function(node)) {
            case "list_transform", "array_transform", "list_apply", "array_apply", "apply" ->
                byStep(
                        step -> step == Value.ELEMENT ? body : list.part(step),
                        pace.computedFrom(List.of(body, list.part(Value.LENGTH))));
            case "list_filter", "array_filter", "filter" ->
                pace.chosenBy(List.of(body), inParts(list, pace.computedFrom(List.of(list))));
            default -> pace.computedFrom(Lists.join(List.of(list, body), others));
        };
    }
}
