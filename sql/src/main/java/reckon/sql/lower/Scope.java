package reckon.sql.lower;

import java.util.ArrayList;
import java.util.List;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.sql.Nodes;
import tools.jackson.databind.JsonNode;

/** The input of an operator, which grows a column wherever DuckDB takes an expression and our operator a column. */
final class Scope {
    private final Context context;
    private final ExprReader reader;
    private final List<Assignment> pending = new ArrayList<>();
    private final List<Assignment> computed = new ArrayList<>();
    private Rel rel;

    Scope(Context context, Relation input) {
        this.context = context;
        this.rel = input.rel();
        this.reader = new ExprReader(context, context.reader(input.slots()).slots(), this::number, 0);
    }

    /** With everything that was asked for so far. */
    Rel rel() {
        rel = Rel.Project.extend(rel, pending);
        pending.clear();
        return rel;
    }

    Expr read(JsonNode expression) {
        return reader.read(expression);
    }

    Column column(JsonNode expression) {
        return column(read(expression), label(expression));
    }

    Column column(Expr value, String name) {
        if (value instanceof Expr.Ref(Column column)) {
            return column;
        }
        for (Assignment earlier : computed) {
            if (earlier.value().equals(value) && !value.makesChoice()) {
                return earlier.column();
            }
        }
        Assignment assignment = new Assignment(context.columns().create(name, value.type()), value);
        pending.add(assignment);
        computed.add(assignment);
        return assignment.column();
    }

    /** A column, or a constant: functions such as quantile_cont insist on seeing one. */
    Expr argument(JsonNode expression) {
        Expr value = read(expression);
        return value.reads().isEmpty() && !value.makesChoice()
                ? value
                : column(value, label(expression)).ref();
    }

    List<Column> distinctColumns(List<JsonNode> expressions) {
        return expressions.stream().map(this::column).distinct().toList();
    }

    List<SortKey> order(JsonNode orders) {
        return orders.valueStream()
                .map(order -> new SortKey(
                        column(order.path("expression")),
                        Nodes.type(order).startsWith("DESC"),
                        Nodes.text(order, "null_order").endsWith("FIRST")))
                .toList();
    }

    /** A DISTINCT call that follows this order. DISTINCT allows no sort key but its arguments, so a filter takes its place. */
    AggregateCall ofFirstOccurrences(AggregateCall call, List<Column> keys, List<SortKey> order) {
        List<Column> values = call.arguments().stream()
                .flatMap(argument -> argument.reads().stream())
                .toList();
        Column isFirst = isFirst(Lists.join(keys, values), call.filter(), order);
        return new AggregateCall(call.result(), call.function(), call.arguments(), false, isFirst.ref(), order);
    }

    /** Whether a row is the first with its keys, in that order, among those that pass the filter. */
    private Column isFirst(List<Column> keys, Expr filter, List<SortKey> order) {
        Column place = context.columns().create("occurrence", Type.BIGINT);
        WindowCall number = new WindowCall(AggregateCall.of(place, "row_number"), WindowCall.Frame.DEFAULT, false);
        rel = new Rel.Window(
                rel(), Lists.distinct(Lists.join(keys, filter.reads())), order, List.of(), List.of(number));
        Expr first = new Expr.Compare(Expr.Comparison.EQUAL, place.ref(), Expr.bigint(1));
        return column(Expr.and(Lists.join(filter.conjuncts(), List.of(first))), "is first");
    }

    /** A name for people. */
    static String label(JsonNode expression) {
        String alias = Nodes.text(expression, "alias");
        String function = Nodes.function(expression);
        if (!alias.isEmpty()) {
            return alias;
        }
        if (Nodes.type(expression).equals("OPERATOR_CAST")) {
            return label(Nodes.child(expression, 0));
        }
        return function.matches("[a-z]\\w*") ? function : "value";
    }

    /** DuckDB repeats the call wherever its alias is used, and the numbers must be drawn once. */
    private Expr number(Expr series, Expr ordinal) {
        List<Expr> call = List.of(series, ordinal);
        Column drawn = context.steps().drawn().get(call);
        if (drawn != null && rel.columns().contains(drawn)) {
            return drawn.ref();
        }
        Column seriesColumn = column(series, "series");
        Column ordinalColumn = column(ordinal, "ordinal");
        Column result = context.columns().create("next_number", Type.BIGINT);
        rel = new Rel.Numbering(rel(), context.steps().nextNumbering(), seriesColumn, ordinalColumn, result);
        context.steps().drawn().put(call, result);
        return result.ref();
    }
}
