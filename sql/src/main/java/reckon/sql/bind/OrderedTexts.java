package reckon.sql.bind;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.sql.Nodes;
import reckon.sql.Session;
import reckon.sql.Sql;
import reckon.sql.Types;
import reckon.sql.lower.Lambdas;
import reckon.sql.lower.PlanReader;
import tools.jackson.databind.JsonNode;

/** Finds the columns that a statement which runs whole orders, matches or casts as text, by following them through DuckDB's plan. */
public final class OrderedTexts {
    private static final Pattern ORDERING = Pattern.compile("COMPARE_(LESS|GREATER|BETWEEN).*");
    private static final Pattern BY_LATER_ARGUMENTS = Pattern.compile("arg_?m(in|ax).*|m(in|ax)_by");

    private static final Pattern MATCHING = Pattern.compile("COMPARE_(EQUAL|NOTEQUAL|(NOT_)?(IN|DISTINCT_FROM))");

    /** A column of an operator, with those whose text it may hold. */
    private static final class Slot {
        final List<Slot> sources = new ArrayList<>();
        boolean isComputed;

        Slot(List<Slot> sources) {
            this.sources.addAll(sources);
        }
    }

    private final Map<String, List<Slot>> tables = new HashMap<>();
    private final Map<Long, List<Slot>> commonTables = new HashMap<>();
    private final List<Slot> ordered = new ArrayList<>();

    /** For a column that cannot be followed. */
    private final Slot any = new Slot(List.of());

    private final List<Supplier<Expr>> formulas = new ArrayList<>();
    private final Map<Slot, Column> columns = new LinkedHashMap<>();

    private OrderedTexts() {}

    /** Of the columns of its tables. */
    public static List<Column> in(Rel.Opaque statement) {
        OrderedTexts texts = of(statement);
        return texts.originsOf(texts.ordered, _ -> true);
    }

    /**
     * Its tests for equality, its casts and its calls of strptime, only to be looked at. Each operand is a constant, or a list of
     * the tables' columns whose texts it holds unchanged.
     */
    public static List<Expr> formulasIn(Rel.Opaque statement) {
        return Lists.map(of(statement).formulas, Supplier::get);
    }

    private static OrderedTexts of(Rel.Opaque statement) {
        OrderedTexts texts = new OrderedTexts();
        JsonNode plan = Session.withEmptyDatabase("UTC", session -> {
            for (int i = 0; i < statement.names().size(); i++) {
                List<Column> columns = statement.tables().get(i).columns();
                session.execute("CREATE TEMP TABLE "
                        + Sql.identifier(statement.names().get(i)) + " ("
                        + Sql.commas(
                                columns,
                                column -> Sql.identifier(column.name()) + " "
                                        + column.type().sql()) + ")");
                List<Slot> slots = Lists.map(columns, _ -> new Slot(List.of()));
                texts.tables.put(statement.names().get(i), slots);
                texts.any.sources.addAll(slots);
                slots.forEach(slot -> texts.columns.put(slot, columns.get(slots.indexOf(slot))));
            }
            return session.plan(statement.sql(), 0);
        });
        texts.slots(plan);
        return texts;
    }

    private List<Column> originsOf(Collection<Slot> slots, Predicate<Slot> passesOn) {
        Set<Slot> reached = new HashSet<>();
        Deque<Slot> open = new ArrayDeque<>(slots);
        for (Slot slot = open.poll(); slot != null; slot = open.poll()) {
            if (passesOn.test(slot) && reached.add(slot)) {
                open.addAll(slot.sources);
            }
        }
        return columns.entrySet().stream()
                .filter(each -> reached.contains(each.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }

    /** It is known only once the whole plan has been followed. */
    private Supplier<Expr> operand(JsonNode value, List<Slot> input) {
        Optional<Expr> constant = Nodes.all(value).stream()
                .filter(part -> Nodes.type(part).equals("VALUE_CONSTANT")
                        && Nodes.type(value).matches("VALUE_CONSTANT|OPERATOR_CAST"))
                .map(part -> part.path("value").path("value"))
                .filter(JsonNode::isString)
                .<Expr>map(text -> new Expr.Literal(Type.VARCHAR, text.asString()))
                .findFirst();
        Slot slot = slot(value, input);
        return () -> constant.orElseGet(() -> new Expr.Call(
                "list_value",
                Lists.map(originsOf(List.of(slot), each -> !each.isComputed && each != any), Column::ref),
                Type.VARCHAR,
                false));
    }

    private void noteMatch(List<Supplier<Expr>> operands) {
        formulas.add(() ->
                new Expr.In(operands.getFirst().get(), Lists.map(operands.subList(1, operands.size()), Supplier::get)));
    }

    private void noteFormula(JsonNode node, List<Slot> input) {
        if (MATCHING.matcher(Nodes.type(node)).matches()) {
            noteMatch(Lists.map(Nodes.list(node, "children"), each -> operand(each, input)));
        } else if (Nodes.type(node).equals("OPERATOR_CAST")
                && Nodes.text(Types.declared(node), "id").matches("DATE|TIMESTAMP.*")) {
            // The guard of WholeText stands between a cast and its text.
            JsonNode guarded = Nodes.child(node, 0).path("else_expr");
            Supplier<Expr> text = operand(guarded.isMissingNode() ? Nodes.child(node, 0) : guarded, input);
            formulas.add(() -> new Expr.Cast(text.get(), Type.of(Type.Kind.DATE), true));
        } else if (Nodes.function(node).contains("strptime")) {
            Supplier<Expr> text = operand(Nodes.child(node, 0), input);
            formulas.add(() -> Expr.call("strptime", Type.of(Type.Kind.TIMESTAMP), text.get()));
        }
    }

    private List<Slot> slots(JsonNode node) {
        String type = Nodes.type(node).replace("LOGICAL_", "");
        List<List<Slot>> inputs = new ArrayList<>();
        for (JsonNode input : Nodes.list(node, "children")) {
            inputs.add(slots(input));
            if (type.endsWith("_CTE") && inputs.size() == 1) {
                // A recursive one gets more sources below.
                commonTables.put(
                        node.path("table_index").asLong(0),
                        Lists.map(inputs.getFirst(), slot -> new Slot(List.of(slot))));
            }
        }
        List<Slot> input = inputs.stream().flatMap(List::stream).toList();
        noteOrdersOf(node, inputs, input);
        List<Slot> computed = Lists.map(
                Lists.join(Nodes.list(node, "groups"), Nodes.list(node, "expressions")), value -> slot(value, input));
        return switch (type) {
            case "GET" -> {
                List<Slot> table = tables.getOrDefault(PlanReader.table(node), List.of());
                yield Lists.join(
                        Lists.map(
                                Nodes.list(node, "column_indexes"),
                                index -> table.isEmpty() ? computedFrom(input) : at(table, index.path("index"))),
                        Lists.map(Nodes.list(node, "projected_input"), index -> at(input, index)));
            }
            case "PROJECTION" -> computed;
            case "AGGREGATE_AND_GROUP_BY" ->
                Lists.join(computed, Lists.map(Nodes.list(node, "grouping_functions"), _ -> new Slot(List.of())));
            case "WINDOW", "UNNEST" -> Lists.join(input, computed);
            case "EXPRESSION_GET" -> Collections.nCopies(node.path("expr_types").size(), computedFrom(input));
            case "EMPTY_RESULT" -> Collections.nCopies(node.path("return_types").size(), new Slot(List.of()));
            case "DUMMY_SCAN" -> List.of(new Slot(List.of()));
            case "CROSS_PRODUCT", "COMPARISON_JOIN", "ANY_JOIN", "ASOF_JOIN" ->
                switch (Nodes.text(node, "join_type")) {
                    case "SEMI", "ANTI" -> inputs.getFirst();
                    case "MARK" -> Lists.join(inputs.getFirst(), List.of(new Slot(List.of())));
                    default -> input;
                };
            case "UNION", "EXCEPT", "INTERSECT" ->
                merged(Lists.map(inputs.getFirst(), _ -> new Slot(List.of())), inputs);
            case "RECURSIVE_CTE" ->
                merged(commonTables.getOrDefault(node.path("table_index").asLong(0), List.of()), inputs);
            case "MATERIALIZED_CTE" -> inputs.getLast();
            case "CTE_REF" ->
                commonTables.getOrDefault(
                        node.path("cte_index").asLong(0),
                        Collections.nCopies(node.path("chunk_types").size(), any));
            default -> {
                List<JsonNode> kept = Lists.join(Nodes.list(node, "projection_map"), Nodes.list(node, "projections"));
                yield kept.isEmpty() ? input : Lists.map(kept, index -> at(input, index));
            }
        };
    }

    private static List<Slot> merged(List<Slot> columns, List<List<Slot>> branches) {
        for (List<Slot> branch : branches) {
            IntStream.range(0, Math.min(columns.size(), branch.size()))
                    .forEach(i -> columns.get(i).sources.add(branch.get(i)));
        }
        return columns;
    }

    private void noteOrdersOf(JsonNode node, List<List<Slot>> inputs, List<Slot> input) {
        node.properties().stream()
                .filter(part -> !part.getKey().matches("children|conditions"))
                .forEach(part -> noteOrders(part.getValue(), input));
        for (JsonNode condition : node.path("conditions")) {
            if (!condition.has("comparison") || !condition.hasNonNull("right")) {
                noteOrders(condition, input);
                continue;
            }
            noteOrders(condition.path("left"), inputs.getFirst());
            noteOrders(condition.path("right"), inputs.getLast());
            if (ORDERING.matcher(Nodes.text(condition, "comparison")).matches()) {
                ordered.add(slot(condition.path("left"), inputs.getFirst()));
                ordered.add(slot(condition.path("right"), inputs.getLast()));
            } else {
                noteMatch(List.of(
                        operand(condition.path("left"), inputs.getFirst()),
                        operand(condition.path("right"), inputs.getLast())));
            }
        }
    }

    private void noteOrders(JsonNode node, List<Slot> input) {
        List<JsonNode> operands = Nodes.list(node, "children");
        List<JsonNode> lambdas = Lists.filter(operands, Lambdas::isLambda);
        if (lambdas.stream()
                .flatMap(lambda -> Nodes.all(lambda).stream())
                .flatMap(part -> orderedBy(part).stream())
                .anyMatch(OrderedTexts::isText)) {
            operands.forEach(operand -> ordered.add(slot(operand, input)));
        }
        noteFormula(node, input);
        orderedBy(node).forEach(operand -> ordered.add(slot(operand, input)));
        node.valueStream().filter(part -> !Lambdas.isLambda(part)).forEach(part -> noteOrders(part, input));
    }

    private static List<JsonNode> orderedBy(JsonNode node) {
        if (node.has("null_order")) {
            return List.of(node.path("expression"));
        }
        List<JsonNode> operands = Nodes.list(node, "children");
        if (BY_LATER_ARGUMENTS.matcher(Nodes.function(node)).matches()) {
            return operands.stream().skip(1).toList();
        }
        return ORDERING.matcher(Nodes.type(node)).matches() || Restrictions.sorts(Nodes.function(node))
                ? operands
                : List.of();
    }

    /** A value holds the texts of its operands, unless it is no text itself. */
    private Slot slot(JsonNode value, List<Slot> input) {
        if (Lambdas.isLambda(value) || (value.has("expression_class") && !isText(value))) {
            return new Slot(List.of());
        }
        if (Nodes.type(value).equals("BOUND_COLUMN_REF")) {
            // Below a table function DuckDB does not say which.
            return computedFrom(input);
        }
        return Nodes.type(value).equals("BOUND_REF")
                ? at(input, value.path("index"))
                : computedFrom(value.valueStream()
                        .filter(JsonNode::isContainer)
                        .map(part -> slot(part, input))
                        .toList());
    }

    private static Slot computedFrom(List<Slot> sources) {
        Slot slot = new Slot(sources);
        slot.isComputed = true;
        return slot;
    }

    private static boolean isText(JsonNode value) {
        return Nodes.all(Types.declared(value)).stream()
                .anyMatch(type -> Nodes.text(type, "id").equals("VARCHAR"));
    }

    private Slot at(List<Slot> slots, JsonNode index) {
        return index.canConvertToInt() && index.asInt() < slots.size() ? slots.get(index.asInt()) : any;
    }
}
