package reckon.sql.lower;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.WindowCall;
import reckon.plan.WindowCall.Bound;
import reckon.plan.WindowCall.BoundKind;
import reckon.plan.WindowCall.Exclusion;
import reckon.plan.WindowCall.Frame;
import reckon.plan.WindowCall.Unit;
import reckon.sql.Nodes;
import reckon.sql.Untranslatable;
import reckon.sql.database.Types;
import tools.jackson.databind.JsonNode;

/** Reads window functions: one operator for each distinct PARTITION BY and ORDER BY, in the order written. */
public record WindowReader(Context context, JsonNode node) {
    private static final Set<String> PICK_FROM_FRAME = Set.of("first_value", "last_value", "nth_value");

    /** DuckDB's name for the row number that replaces ORDER BY and LIMIT in a correlated subquery. */
    private static final String CORRELATED_LIMIT = "limit_rownum";

    private static final Frame ALL_ROWS =
            new Frame(Unit.ROWS, Frame.WHOLE.start(), Frame.WHOLE.end(), Exclusion.NO_OTHERS);

    private record Specification(List<Column> keys, List<SortKey> order) {}

    Relation read(Relation input) {
        Scope scope = new Scope(context, input);
        Map<Specification, List<WindowCall>> windows = new LinkedHashMap<>();
        Map<List<Object>, Column> results = new HashMap<>();
        List<Column> slots = new ArrayList<>(input.slots());
        for (JsonNode expression : node.path("expressions")) {
            List<JsonNode> partitions = Nodes.list(expression, "partitions");
            List<SortKey> order = scope.order(expression.path("orders"));
            WindowCall call = call(expression, scope);
            if (call.function().equals("row_number")
                    && order.isEmpty()
                    && call.call().orderBy().isEmpty()
                    && Generators.numbersElements(Nodes.child(node, 0), partitions)) {
                slots.add(input.order().getLast().column());
                continue;
            }
            if (order.isEmpty() && !input.order().isEmpty() && showsOrder(call)) {
                order = input.order();
                call = withoutPeers(call);
                if (call.call().distinct()
                        && call.call().orderBy().isEmpty()
                        && AggregateReader.showsOrder(call.function())
                        && call.frame().equals(ALL_ROWS)) {
                    call = new WindowCall(
                            scope.ofFirstOccurrences(call.call(), scope.distinctColumns(partitions), order),
                            ALL_ROWS,
                            false);
                }
            }
            Specification specification = new Specification(scope.distinctColumns(partitions), order);
            Column result = results.putIfAbsent(identity(specification, call), call.result());
            if (result == null) {
                windows.computeIfAbsent(specification, _ -> new ArrayList<>()).add(call);
            }
            slots.add(result == null ? call.result() : result);
        }
        Rel rel = scope.rel();
        for (var window : windows.entrySet()) {
            Specification specification = window.getKey();
            rel = new Rel.Window(
                    rel, specification.keys(), specification.order(), List.of(), List.copyOf(window.getValue()));
        }
        boolean limits = Nodes.text(node.path("expressions").path(0), "alias").equals(CORRELATED_LIMIT);
        return new Relation(rel, slots, limits ? List.of(SortKey.ascending(slots.getLast())) : input.order());
    }

    /** Equal for calls that differ only in their result's column. */
    private static List<Object> identity(Specification specification, WindowCall window) {
        AggregateCall call = window.call();
        return List.of(
                specification,
                call.function(),
                call.arguments(),
                call.distinct(),
                call.filter(),
                call.orderBy(),
                window.frame(),
                window.ignoreNulls());
    }

    /** Whether the order of arrival matters in a window without an ORDER BY, where all rows are peers. */
    private static boolean showsOrder(WindowCall call) {
        Frame frame = call.frame();
        if (frame.exclusion() == Exclusion.GROUP || frame.exclusion() == Exclusion.TIES) {
            return false;
        }
        String function = call.function();
        boolean holdsPeers =
                frame.start().kind() != BoundKind.FOLLOWING && frame.end().kind() != BoundKind.PRECEDING;
        return frame.unit() == Unit.ROWS
                || (holdsPeers
                        && call.call().orderBy().isEmpty()
                        && (WindowCall.BY_POSITION.contains(function)
                                || PICK_FROM_FRAME.contains(function)
                                || AggregateReader.showsOrder(function)));
    }

    /** The call that sees the same rows once they are no longer peers. */
    private static WindowCall withoutPeers(WindowCall call) {
        if (WindowCall.BY_POSITION.contains(call.function()) || call.frame().unit() == Unit.ROWS) {
            return call;
        }
        Frame whole = new Frame(
                Unit.ROWS, Frame.WHOLE.start(), Frame.WHOLE.end(), call.frame().exclusion());
        return new WindowCall(call.call(), whole, call.ignoreNulls());
    }

    private WindowCall call(JsonNode expression, Scope scope) {
        String function = function(expression);
        List<SortKey> innerOrder = scope.order(expression.path("arg_orders"));
        AggregateCall call = new AggregateCall(
                context.columns().create(function, Types.of(expression)),
                function,
                Fractions.restored(
                        expression,
                        Lists.map(Nodes.list(expression, "children"), scope::argument),
                        context.constants()),
                Nodes.flag(expression, "distinct"),
                AggregateReader.filter(expression.path("filters"), scope),
                innerOrder);
        boolean ignoresFrame = innerOrder.isEmpty()
                && (WindowCall.BY_PEERS.contains(function) || WindowCall.BY_POSITION.contains(function));
        return new WindowCall(
                call, ignoresFrame ? Frame.DEFAULT : frame(expression, scope), Nodes.flag(expression, "ignore_nulls"));
    }

    static String function(JsonNode expression) {
        String name = Nodes.type(expression).replace("WINDOW_", "").toLowerCase(Locale.ROOT);
        return switch (name) {
            case "rank_dense" -> "dense_rank";
            case "aggregate" -> expression.path("children").isEmpty() ? "count_star" : Nodes.function(expression);
            default -> name;
        };
    }

    private static Frame frame(JsonNode expression, Scope scope) {
        String start = Nodes.text(expression, "start");
        String end = Nodes.text(expression, "end");
        String both = start + " " + end;
        Unit unit = both.contains("_ROWS") ? Unit.ROWS : both.contains("_GROUPS") ? Unit.GROUPS : Unit.RANGE;
        String exclusion = Nodes.text(expression, "exclude_clause");
        return new Frame(
                unit,
                bound(start, expression.path("start_expr"), scope),
                bound(end, expression.path("end_expr"), scope),
                exclusion.equals("NO_OTHER") ? Exclusion.NO_OTHERS : Exclusion.valueOf(exclusion));
    }

    private static Bound bound(String kind, JsonNode expression, Scope scope) {
        if (kind.startsWith("UNBOUNDED")) {
            return new Bound(BoundKind.valueOf(kind), null);
        }
        if (kind.startsWith("CURRENT_ROW")) {
            return new Bound(BoundKind.CURRENT_ROW, null);
        }
        return new Bound(
                kind.contains("PRECEDING") ? BoundKind.PRECEDING : BoundKind.FOLLOWING,
                scope.argument(kind.endsWith("_RANGE") ? rangeOffset(expression) : expression));
    }

    /** DuckDB has already turned {@code 2 PRECEDING} into {@code key - 2}. */
    public static JsonNode rangeOffset(JsonNode boundary) {
        if (Nodes.type(boundary).equals("OPERATOR_CAST")) {
            return rangeOffset(Nodes.child(boundary, 0));
        }
        if (!Set.of("+", "-").contains(Nodes.function(boundary))) {
            throw new Untranslatable("this RANGE frame");
        }
        return Nodes.child(boundary, 1);
    }
}
