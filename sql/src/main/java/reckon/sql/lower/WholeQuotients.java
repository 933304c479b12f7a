package reckon.sql.lower;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Untranslatable;
import reckon.sql.database.Types;
import reckon.sql.fraction.ExactValues;
import reckon.sql.fraction.Origin;
import reckon.sql.fraction.TwinCalls;
import reckon.sql.fraction.Use;
import reckon.sql.fraction.Value;
import tools.jackson.databind.JsonNode;

/**
 * Audits a statement that runs whole. It runs from its text, so no fraction is carried in it. A quotient that is rounded in
 * the SELECT that divides is refused. So is any other use of one, in a pipeline that bills.
 */
public final class WholeQuotients {
    private static final String WAY_ON =
            "; move that into a statement of its own, or round with round_quotient(a, b, 2)::DECIMAL(18, 2),"
                    + " or write inexact(x) around the quotient to accept a DOUBLE's error";

    private final Context context;
    private final boolean bills;
    private final Function<String, List<Origin>> tables;
    private final Map<Long, List<Origin>> commonTables = new HashMap<>();
    private final Map<Column, Origin> slots = new HashMap<>();
    private final ExactValues values = new ExactValues(
            column -> Value.of(column.ref(), slots.getOrDefault(column, Origin.MEASURED)),
            (use, origin, _) -> judge(use, origin));

    /** That of a column which an operator of an unknown kind has moved. */
    private Origin unknown = Origin.MEASURED;

    /** Whether the expression at hand is a rounding, whose comparisons count as a part of it. */
    private boolean isRounding;

    /** @param tables gives the origins of a table's columns, by the name that the plan has for it */
    public WholeQuotients(Context context, boolean bills, Function<String, List<Origin>> tables) {
        this.context = context;
        this.bills = bills;
        this.tables = tables;
    }

    /** @return the origins of the plan's columns */
    public List<Origin> audit(JsonNode plan) {
        List<Origin> results = operator(plan);
        return IntStream.range(0, plan.path("expressions").size())
                .mapToObj(i -> carried(at(results, i)))
                .toList();
    }

    private void judge(Use use, Origin origin) {
        if (use == Use.ACROSS_A_LAMBDA
                || (isLocal(origin) && (use == Use.ROUNDED || (use == Use.COMPARED && isRounding)))) {
            throw new Refusal(
                    "this statement runs whole on one worker, where a rounded or cast quotient could be a cent off"
                            + WAY_ON);
        }
        if (bills && origin.isQuotient()) {
            throw new Refusal(
                    "this pipeline bills, and this statement runs whole on one worker, where a quotient or another formula in DOUBLEs that is"
                            + " rounded, compared, sorted or printed has no exact value" + WAY_ON);
        }
    }

    private Origin at(List<Origin> origins, int index) {
        return index < origins.size() ? origins.get(index) : unknown;
    }

    /** As a column of a SELECT. */
    private Origin carried(Origin origin) {
        unknown = origin.isQuotient() && unknown == Origin.MEASURED ? Origin.LOST : unknown;
        return origin.isQuotient() ? Origin.LOST : origin;
    }

    /** @return the origins of its columns, or none if their places are not known */
    private List<Origin> operator(JsonNode node) {
        String type = Nodes.type(node).replace("LOGICAL_", "");
        if (type.endsWith("_CTE")) {
            return withCommonTable(node, type.startsWith("RECURSIVE"));
        }
        List<List<Origin>> inputs = Lists.map(Nodes.list(node, "children"), this::operator);
        List<Origin> input = inputs.isEmpty() ? List.of() : inputs.getFirst();
        if (type.matches(".*JOIN|CROSS_PRODUCT")) {
            return join(node, input, inputs.getLast());
        }
        List<Origin> results = expressions(node.path("expressions"), input);
        List<Origin> groups = keys(node.path("groups"), input);
        for (String field : List.of("orders", "distinct_targets", "order_by")) {
            keys(node.path(field), input);
        }
        return switch (type) {
            case "GET" -> scanned(node);
            case "CTE_REF" -> commonTables.getOrDefault(node.path("cte_index").asLong(), List.of());
            case "PROJECTION" -> Lists.map(results, this::carried);
            case "AGGREGATE_AND_GROUP_BY" -> Lists.join(groups, results);
            case "WINDOW", "UNNEST" -> input.isEmpty() ? unplaced(results) : Lists.join(input, results);
            case "EXPRESSION_GET" -> {
                results.forEach(this::carried);
                yield Collections.nCopies(node.path("expr_types").size(), unknown);
            }
            case "FILTER" -> selected(input, node.path("projection_map"));
            case "ORDER_BY" -> selected(input, node.path("projections"));
            case "LIMIT", "DISTINCT", "SAMPLE" -> input;
            case "UNION", "EXCEPT", "INTERSECT" -> {
                List<Origin> united = united(inputs);
                if (!type.equals("UNION") || !node.path("setop_all").asBoolean(true)) {
                    united.forEach(origin -> judge(Use.COMPARED, origin));
                }
                yield united;
            }
            default -> unplaced(Lists.join(input, results));
        };
    }

    /** From here on, any DOUBLE that has no place may be one of these. */
    private List<Origin> unplaced(List<Origin> origins) {
        origins.forEach(this::carried);
        unknown = origins.stream().anyMatch(WholeQuotients::isLocal) ? Origin.COMPUTED : unknown;
        return List.of();
    }

    /** Whether it was divided in the SELECT at hand. */
    private static boolean isLocal(Origin origin) {
        return origin == Origin.RATIO || origin == Origin.COMPUTED;
    }

    private List<Origin> withCommonTable(JsonNode node, boolean isRecursive) {
        long index = node.path("table_index").asLong(0);
        List<Origin> rows = operator(Nodes.child(node, 0));
        // Each round can pass a quotient on to one more column.
        for (int round = 0;
                isRecursive && round <= rows.size() && !rows.equals(commonTables.put(index, rows));
                round++) {
            rows = united(List.of(rows, operator(Nodes.child(node, 1))));
        }
        commonTables.put(index, rows);
        return isRecursive ? rows : operator(Nodes.child(node, 1));
    }

    private List<Origin> united(List<List<Origin>> branches) {
        return IntStream.range(0, branches.stream().mapToInt(List::size).max().orElse(0))
                .mapToObj(i -> Lists.map(branches, branch -> at(branch, i)))
                .map(all -> all.stream().anyMatch(Origin::isQuotient) ? Origin.LOST : Origin.chosen(all, Type.BLOB))
                .toList();
    }

    private List<Origin> join(JsonNode node, List<Origin> left, List<Origin> right) {
        List<Origin> both = left.isEmpty() ? left : Lists.join(left, right);
        for (JsonNode condition : node.path("conditions")) {
            if (condition.path("right").isObject()) {
                List<Origin> sides = Lists.join(
                        expressions(condition.path("left"), left), expressions(condition.path("right"), right));
                if (!sides.contains(Origin.MEASURED)) {
                    sides.forEach(origin -> judge(Use.COMPARED, origin));
                }
            } else {
                expressions(condition, both);
            }
        }
        expressions(node.path("condition"), both);
        expressions(node.path("predicate"), both);
        String kind = Nodes.text(node, "join_type");
        if (left.isEmpty() || kind.startsWith("RIGHT_")) {
            return unplaced(Lists.join(left, right));
        }
        List<Origin> kept = selected(left, node.path("left_projection_map"));
        if (kind.matches("SEMI|ANTI|MARK")) {
            return Lists.join(kept, kind.equals("MARK") ? List.of(Origin.GIVEN) : List.of());
        }
        return right.isEmpty() ? unplaced(kept) : Lists.join(kept, selected(right, node.path("right_projection_map")));
    }

    private List<Origin> scanned(JsonNode node) {
        if (!Nodes.function(node).equals("seq_scan")) {
            // DuckDB has computed the arguments, so any of their DOUBLEs may have been a quotient.
            boolean takesDoubles = Nodes.all(node.path("parameters")).stream()
                    .anyMatch(type -> Nodes.text(type, "id").equals("DOUBLE"));
            return node.path("children").isEmpty()
                    ? Collections.nCopies(
                            node.path("column_indexes").size(), takesDoubles ? carried(Origin.LOST) : unknown)
                    : List.of();
        }
        List<Origin> table = tables.apply(PlanReader.table(node));
        List<Origin> read = Lists.map(Nodes.list(node, "column_indexes"), column -> {
            JsonNode index = column.path("index");
            boolean isColumn = (index.isMissingNode() || index.canConvertToInt()) && index.asInt(0) < table.size();
            return isColumn ? carried(table.get(index.asInt(0))) : Origin.MEASURED;
        });
        return selected(read, node.path("projection_ids"));
    }

    private List<Origin> selected(List<Origin> origins, JsonNode positions) {
        return positions.isEmpty()
                ? origins
                : positions
                        .valueStream()
                        .map(position -> at(origins, position.asInt()))
                        .toList();
    }

    private List<Origin> keys(JsonNode holder, List<Origin> input) {
        List<Origin> keys = expressions(holder, input);
        keys.stream().filter(origin -> origin != Origin.RATIO).forEach(origin -> judge(Use.COMPARED, origin));
        return keys;
    }

    /** Of the outermost expressions at or within the node. */
    private List<Origin> expressions(JsonNode holder, List<Origin> input) {
        return Lists.map(
                outermost(holder), expression -> expression(expression, input).origin());
    }

    private static List<JsonNode> outermost(JsonNode holder) {
        return holder.has("expression_class")
                ? List.of(holder)
                : holder.valueStream().flatMap(part -> outermost(part).stream()).toList();
    }

    private Value expression(JsonNode node, List<Origin> input) {
        String kind = Nodes.text(node, "expression_class");
        if (kind.equals("BOUND_AGGREGATE") || kind.equals("BOUND_WINDOW")) {
            return call(node, input);
        }
        try {
            int exactUses = context.constants().exactUses();
            Expr expr = new ExprReader(context, (slot, type) -> column(type, at(input, slot)), null, 0).read(node);
            for (Origin used : context.constants().exactUsesSince(exactUses)) {
                judge(Use.ROUNDED, used == Origin.UNDIVIDED ? used : Origin.COMPUTED);
            }
            Value value = values.of(expr);
            isRounding = true;
            judgeWithinRoundings(expr);
            isRounding = false;
            return value;
        } catch (Untranslatable _) {
            return inParts(node, input);
        }
    }

    private void judgeWithinRoundings(Expr expr) {
        if (ExactValues.rounds(expr)) {
            var _ = values.of(expr);
        } else {
            expr.operands().forEach(this::judgeWithinRoundings);
        }
    }

    /** An expression that no plan can hold is read with columns in place of its operands, or else taken for the worst. */
    private Value inParts(JsonNode node, List<Origin> input) {
        List<Origin> operands = new ArrayList<>();
        node.forEach(part -> operands.addAll(expressions(part, input)));
        boolean divides = Nodes.function(node).matches("//?|divide") && !operands.contains(Origin.MEASURED);
        Origin worst = divides
                ? Origin.COMPUTED
                : operands.stream().filter(Origin::isQuotient).findFirst().orElse(Origin.MEASURED);
        Type type = typeOf(node);
        if (Nodes.function(node).matches("round.*|ceil.*|floor|trunc") || type.isExact()) {
            judge(Use.ROUNDED, worst);
        } else if (!Origin.appliesTo(type)) {
            judge(Use.PRINTED, worst);
        }
        return values.of(column(type, worst));
    }

    private Value call(JsonNode node, List<Origin> input) {
        for (String field : List.of("partitions", "orders", "order_bys", "arg_orders")) {
            keys(node.path(field), input);
        }
        expressions(node.path("filter"), input);
        expressions(node.path("filters"), input);
        List<Value> arguments = Lists.map(Nodes.list(node, "children"), child -> expression(child, input));
        String function = Nodes.type(node).startsWith("WINDOW_") ? WindowReader.function(node) : Nodes.function(node);
        Type type = typeOf(node);
        return values.of(column(type, TwinCalls.originOf(function, arguments, type, values)));
    }

    private static Type typeOf(JsonNode node) {
        try {
            return Types.of(node);
        } catch (Untranslatable _) {
            return Types.idsIn(node).contains("DOUBLE") ? Type.listOf(Type.DOUBLE) : Type.BLOB;
        }
    }

    private Expr column(Type type, Origin origin) {
        Column column = context.columns().create("value", type);
        slots.put(column, origin);
        return column.ref();
    }
}
