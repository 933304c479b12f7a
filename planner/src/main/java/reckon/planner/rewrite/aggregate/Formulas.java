package reckon.planner.rewrite.aggregate;

import java.util.List;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.planner.rewrite.Context;

/** The parts from which an aggregate is rewritten as several levels of simpler ones. */
record Formulas(Context context) {
    /** Adds a value to one level of projections, and returns it as the next level reads it. */
    Expr assign(List<Assignment> level, String name, Expr value) {
        level.add(new Assignment(context.columns.create(name, value.type()), value));
        return level.getLast().column().ref();
    }

    Expr aggregate(List<AggregateCall> level, String function, Type type, Expr argument) {
        level.add(AggregateCall.of(context.columns.create(function, type), function, argument));
        return level.getLast().result().ref();
    }

    /** Gives each row the other columns of its group's one row in {@code groups}, which has the keys under the same ids. */
    Rel beside(Rel rows, Rel groups, List<Column> keys) {
        List<Column> copies = Lists.map(keys, context.columns::copy);
        List<Column> values = Lists.filter(groups.columns(), column -> !keys.contains(column));
        Rel renamed = new Rel.Project(groups, Assignment.pairs(Lists.join(copies, values), Lists.join(keys, values)));
        List<Rel.JoinKey> equal = Rel.JoinKey.pairs(keys, copies, true);
        return new Rel.Join(Rel.JoinKind.INNER, rows, renamed, equal, Expr.Literal.TRUE, null);
    }

    /** The call's argument, or NULL in the rows that its filter drops. */
    static Expr filtered(AggregateCall call) {
        return onlyIf(call.filter(), call.arguments().getFirst());
    }

    static Expr onlyIf(Expr condition, Expr value) {
        return new Expr.Case(List.of(condition), List.of(value), new Expr.Literal(value.type(), null));
    }

    /** @param sql with a question mark for each argument */
    static Expr template(String sql, Type type, Expr... arguments) {
        return new Expr.Template(List.of(("(" + sql + ")").split("\\?")), List.of(arguments), type);
    }
}
