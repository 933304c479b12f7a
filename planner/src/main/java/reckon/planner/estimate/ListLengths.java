package reckon.planner.estimate;

import java.util.List;
import java.util.OptionalDouble;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.planner.Statistics;

/** How many rows an unnest makes of each row. A series is measured by its ends, and never made. */
record ListLengths(Statistics statistics) {
    static final double USUAL = 4;

    double of(Rel.Unnest unnest, Estimate input) {
        return unnest.lists().stream()
                .flatMapToDouble(list -> measure(list.value(), unnest.input(), input).stream())
                .max()
                .orElse(USUAL);
    }

    private OptionalDouble measure(Expr list, Rel rows, Estimate input) {
        Expr written = rows instanceof Rel.Project project && list instanceof Expr.Ref(Column column)
                ? project.assignments().get(project.columns().indexOf(column)).value()
                : list;
        if (written instanceof Expr.Call call && call.function().equals("list_value")) {
            return OptionalDouble.of(call.arguments().size());
        }
        if (written.reads().isEmpty()) {
            return statistics.mean(0, lengthOf(written), Expr.Literal.TRUE);
        }
        return Selectivity.trace(input, list)
                .map(origin -> statistics.mean(
                        origin.rows().source(),
                        lengthOf(origin.value()),
                        origin.rows().passed()))
                .orElse(OptionalDouble.empty());
    }

    private static Expr lengthOf(Expr list) {
        if (!(list instanceof Expr.Call call) || !call.function().matches("range|generate_series")) {
            return Expr.call("len", Type.BIGINT, list);
        }
        List<Expr> numbers = Lists.map(
                call.arguments(),
                value -> value.type().isExact()
                        ? new Expr.Cast(value, Type.DOUBLE, false)
                        : Expr.call("epoch", Type.DOUBLE, value));
        Expr span =
                numbers.size() == 1 ? numbers.getFirst() : Expr.call("-", Type.DOUBLE, numbers.get(1), numbers.get(0));
        Expr steps = numbers.size() < 3 ? span : Expr.call("/", Type.DOUBLE, span, numbers.get(2));
        return call.function().equals("range")
                ? steps
                : Expr.call("+", Type.DOUBLE, steps, new Expr.Literal(Type.DOUBLE, "1"));
    }
}
