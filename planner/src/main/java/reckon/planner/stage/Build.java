package reckon.planner.stage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;

/** Short forms for the operators and expressions that the planner adds of its own. */
final class Build {
    private Build() {}

    /** The columns {@code from} under the ids {@code to}, by position. */
    static Rel.Project rename(Rel input, List<Column> from, List<Column> to) {
        return new Rel.Project(input, Assignment.pairs(to, from));
    }

    /** For each column that is passed on as it is, the column that it comes from. */
    static Map<Column, Column> sources(List<Assignment> assignments) {
        Map<Column, Column> sources = new HashMap<>();
        Lists.filter(assignments, Assignment::isRename)
                .forEach(each -> sources.put(each.column(), each.value().reads().getFirst()));
        return sources;
    }

    /** Keys under which NULL matches NULL, as it does in a group. */
    static List<Rel.JoinKey> sameGroup(List<Column> left, List<Column> right) {
        return Rel.JoinKey.pairs(left, right, true);
    }

    static Rel.Join join(Rel.JoinKind kind, Rel left, Rel right, List<Rel.JoinKey> keys) {
        return new Rel.Join(kind, left, right, keys, Expr.Literal.TRUE, null);
    }

    static Expr cast(Expr value, Type type) {
        return value.castTo(type);
    }

    /** An operator whose result has the type of its left operand. */
    static Expr infix(Expr left, String operator, Expr right) {
        return Expr.call(operator, left.type(), left, right);
    }

    static Expr divide(Expr dividend, Expr divisor) {
        return infix(cast(dividend, Type.DOUBLE), "/", cast(divisor, Type.DOUBLE));
    }

    static Expr atMost(Expr left, Expr right) {
        return new Expr.Compare(Expr.Comparison.LESS_OR_EQUAL, left, right);
    }

    static Expr when(Expr condition, Expr result, Expr otherwise) {
        return new Expr.Case(List.of(condition), List.of(result), otherwise);
    }

    /** A count as a BIGINT, with NULL for none. */
    static Expr orZero(Expr count) {
        return Expr.call("coalesce", Type.BIGINT, cast(count, Type.BIGINT), Expr.bigint(0));
    }
}
