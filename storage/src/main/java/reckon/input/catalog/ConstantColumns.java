package reckon.input.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;

/** Follows the columns that hold only constants of the pipeline, as those of VALUES do. It is shown operators from the leaves up. */
final class ConstantColumns {
    private static final String LIST = "list_value";

    private final Map<Column, Expr> constants = new HashMap<>();

    void follow(Rel rel) {
        List<Assignment> assignments = switch (rel) {
            case Rel.Values values ->
                IntStream.range(0, values.columns().size())
                        .mapToObj(i -> columnOf(values, i))
                        .toList();
            case Rel.Read read -> read.assignments();
            case Rel.Project project -> project.assignments();
            case Rel.Unnest unnest -> unnest.lists();
            default -> List.of();
        };
        for (Assignment each : assignments) {
            Expr value = putInto(each.value());
            if (value.reads().isEmpty() && textsIn(value).findAny().isPresent()) {
                constants.put(each.column(), value);
            }
        }
    }

    /** With a list of its values for each such column. The result is only to be looked at, since its types do not fit. */
    Expr putInto(Expr formula) {
        return formula.substitute(column -> constants.getOrDefault(column, column.ref()));
    }

    private static Assignment columnOf(Rel.Values values, int position) {
        Column column = values.columns().get(position);
        return new Assignment(
                column, new Expr.Call(LIST, Lists.map(values.rows(), row -> row.get(position)), column.type(), false));
    }

    /** Of a constant, or of a list of them. */
    static Stream<String> textsIn(Expr value) {
        return switch (value) {
            case Expr.Literal literal -> Stream.of(literal.text()).filter(Objects::nonNull);
            case Expr.Cast cast -> textsIn(cast.input());
            case Expr.Call call
            when call.function().equals(LIST) -> call.arguments().stream().flatMap(ConstantColumns::textsIn);
            default -> Stream.empty();
        };
    }
}
