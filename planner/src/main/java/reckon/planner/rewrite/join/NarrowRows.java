package reckon.planner.rewrite.join;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.planner.ExprText;
import reckon.planner.Rule;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Liveness;
import reckon.planner.rewrite.MergeProjections;
import reckon.planner.rewrite.Rels;

/**
 * Computes below a join a value that is smaller than the columns that it frees.
 *
 * <pre>Project(type LIKE 'PROMO%', a JOIN b)  =>  Project(promo, a JOIN Project(b, promo := type LIKE 'PROMO%'))</pre>
 *
 * Not on a side that is padded with NULLs, where the value may differ from NULL, and never a value that can raise.
 */
public record NarrowRows(Context context, Estimator estimator, Context.Site site) {
    public static Pipeline apply(Pipeline pipeline, Context context) {
        Estimator estimator = context.estimator(pipeline);
        return context.mapSteps(pipeline, (body, site) -> new NarrowRows(context, estimator, site).visit(body));
    }

    private Rel visit(Rel rel) {
        Rel result = rel;
        for (int side = 0; side < 2; side++) {
            if (result instanceof Rel.Project project
                    && project.input() instanceof Rel.Join join
                    && isNeverPadded(join, side)) {
                result = narrow(project, join, join.inputs().get(side));
            }
        }
        return result.mapInputs(this::visit);
    }

    private static boolean isNeverPadded(Rel.Join join, int side) {
        return join.kind() == Rel.JoinKind.INNER || (side == 0 && join.kind() != Rel.JoinKind.FULL);
    }

    private Rel narrow(Rel.Project project, Rel.Join join, Rel side) {
        Map<Expr, Column> early = new LinkedHashMap<>();
        project.assignments().forEach(assignment -> collect(assignment.value(), side, early));
        Set<Column> stillNeeded = Liveness.needs(join, needs(project, early));
        early.keySet().removeIf(value -> !Collections.disjoint(value.reads(), stillNeeded));
        if (early.isEmpty()) {
            return project;
        }
        Set<Column> needed = Liveness.needs(join, needs(project, early));
        List<Assignment> below = new ArrayList<>(side.columns().stream()
                .filter(needed::contains)
                .map(Assignment::keep)
                .toList());
        early.forEach((value, column) -> {
            below.add(new Assignment(column, value));
            site.applied(
                    Rule.NARROW_ROWS,
                    ExprText.of(value) + " is computed before " + Rels.describe(join) + ", in place of "
                            + ExprText.names(value.reads()));
        });
        Rel narrowed = MergeProjections.merge(new Rel.Project(side, below));
        return new Rel.Project(
                join.mapInputs(input -> input.equals(side) ? narrowed : input), replaced(project, early));
    }

    private void collect(Expr expr, Rel side, Map<Expr, Column> early) {
        if (expr.reads().isEmpty() || expr instanceof Expr.Ref) {
            return;
        }
        if (Rels.covers(side, expr) && !Raising.canRaise(expr)) {
            Column result = context.columns.create(ExprText.of(expr), expr.type());
            // A text's length is not known before it is computed.
            if (!expr.type().equals(Type.VARCHAR)
                    && estimator.rowBytes(side, List.of(result))
                            < estimator.rowBytes(side, List.copyOf(expr.reads()))) {
                early.putIfAbsent(expr, result);
                return;
            }
        }
        expr.operands().forEach(operand -> collect(operand, side, early));
    }

    private static Set<Column> needs(Rel.Project project, Map<Expr, Column> early) {
        return Liveness.needs(
                new Rel.Project(project.input(), replaced(project, early)), Set.copyOf(project.columns()));
    }

    private static List<Assignment> replaced(Rel.Project project, Map<Expr, Column> early) {
        return project.assignments().stream()
                .map(assignment -> new Assignment(assignment.column(), replaced(assignment.value(), early)))
                .toList();
    }

    private static Expr replaced(Expr expr, Map<Expr, Column> early) {
        Column column = early.get(expr);
        return column != null ? column.ref() : expr.mapOperands(operand -> replaced(operand, early));
    }
}
