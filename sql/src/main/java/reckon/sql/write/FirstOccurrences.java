package reckon.sql.write;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.OrderSensitivity;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.plan.WindowCall.BoundKind;
import reckon.plan.WindowCall.Frame;

/**
 * Writes a window whose calls take DISTINCT values. For those DuckDB sorts each row's frame, or builds a tree that cannot
 * spill. If a frame starts with the partition, its distinct values are those of the rows in which a value first occurs, so
 * a filter does as well.
 */
record FirstOccurrences(Rel.Window window, ExprWriter expressions, UnaryOperator<WindowCall> overFrames) {
    private static final String MARK = "is_first_";

    String write(String input) {
        List<String> marks = new ArrayList<>();
        List<String> names = new ArrayList<>();
        List<WindowCall> calls = new ArrayList<>();
        for (WindowCall call : window.calls()) {
            if (suits(call)) {
                names.add(MARK + names.size());
                marks.add(mark(call.call()) + " AS " + names.getLast());
            }
            calls.add(overFrames.apply(suits(call) ? filtered(call, names.getLast()) : call));
        }
        WindowWriter writer = new WindowWriter(
                new Rel.Window(window.input(), window.keys(), window.orderBy(), window.ties(), calls), expressions);
        if (marks.isEmpty()) {
            return writer.write(input);
        }
        String marked = "SELECT *, " + String.join(", ", marks) + " FROM (SELECT *, row_number() OVER () AS turn FROM ("
                + input + "))";
        return "SELECT * EXCLUDE (turn, " + String.join(", ", names) + ") FROM (" + writer.write(marked) + ")";
    }

    /** Whether the call must see the marked one of identical rows first, as it does in the order {@link #inTurn}. */
    static boolean needsTurns(WindowCall call) {
        return call.call().filter() instanceof Expr.Template template
                && template.parts().getFirst().startsWith(MARK)
                && OrderSensitivity.tellsPeersApart(call);
    }

    /** The window's full order, and then any one order of identical rows. */
    static String inTurn(Rel.Window window, List<Column> keys) {
        String order = ExprWriter.totalOrderBy(window.keys(), WindowWriter.withTies(window.orderBy(), window.ties()));
        return WindowWriter.specification(keys, List.of()) + (order.isEmpty() ? " ORDER BY turn" : order + ", turn");
    }

    private static boolean suits(WindowCall call) {
        return call.call().distinct()
                && call.frame().start().kind() == BoundKind.UNBOUNDED_PRECEDING
                && call.frame().exclusion() == WindowCall.Exclusion.NO_OTHERS;
    }

    private String mark(AggregateCall call) {
        List<Column> values = Lists.join(call.arguments(), List.of(call.filter())).stream()
                .flatMap(value -> value.reads().stream())
                .toList();
        return expressions.write(call.filter()) + " AND row_number() OVER ("
                + inTurn(window, Lists.distinct(Lists.join(window.keys(), values))) + ") = 1";
    }

    private WindowCall filtered(WindowCall windowCall, String mark) {
        AggregateCall call = windowCall.call();
        Frame frame = windowCall.frame();
        boolean whole = frame.end().kind() == BoundKind.UNBOUNDED_FOLLOWING
                || (frame.equals(Frame.DEFAULT) && window.orderBy().isEmpty());
        return new WindowCall(
                new AggregateCall(
                        call.result(),
                        call.function(),
                        call.arguments(),
                        false,
                        new Expr.Template(List.of(mark), List.of(), Type.BOOLEAN),
                        OrderSensitivity.onlyRounds(call) ? List.of() : call.orderBy()),
                whole ? Frame.WHOLE : frame,
                windowCall.ignoreNulls());
    }
}
