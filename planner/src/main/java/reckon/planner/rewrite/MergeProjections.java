package reckon.planner.rewrite;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.planner.Growth;

/**
 * Makes one projection of two, unless a value would be computed twice, inside a TRY or nested deeply, and none of one that changes
 * nothing.
 */
public final class MergeProjections {
    private MergeProjections() {}

    public static Rel merge(Rel.Project outer) {
        Rel.Project merged = outer;
        if (outer.input() instanceof Rel.Project inner
                && !repeatsWork(outer, inner)
                && !hidesErrors(outer, inner)
                && !buriesGuard(outer, inner)
                && staysShallow(outer, inner)) {
            UnaryOperator<Expr> inline = Rels.inlining(inner.assignments());
            merged = new Rel.Project(
                    inner.input(),
                    outer.assignments().stream()
                            .map(assignment -> new Assignment(assignment.column(), inline.apply(assignment.value())))
                            .toList());
        }
        return merged.assignments().stream().allMatch(Assignment::isKept)
                ? Rels.exactly(merged.input(), merged.columns())
                : merged;
    }

    private static boolean staysShallow(Rel.Project outer, Rel.Project inner) {
        UnaryOperator<Expr> inline = Rels.inlining(inner.assignments());
        return outer.assignments().stream()
                .map(Assignment::value)
                .allMatch(value -> value instanceof Expr.Ref || Growth.staysShallow(value, inline));
    }

    private static boolean hidesErrors(Rel.Project outer, Rel.Project inner) {
        UnaryOperator<Expr> inline = Rels.inlining(inner.assignments());
        return outer.assignments().stream()
                .flatMap(assignment -> Raising.readInsideTry(assignment.value()))
                .anyMatch(column -> Raising.canRaise(inline.apply(column.ref())));
    }

    /** Inside another formula, such as a CASE, a call of {@code error} would meet only some of its rows. */
    private static boolean buriesGuard(Rel.Project outer, Rel.Project inner) {
        return inner.assignments().stream()
                .filter(guard -> Raising.callsError(guard.value()))
                .anyMatch(guard -> outer.assignments().stream()
                        .map(Assignment::value)
                        .anyMatch(value ->
                                !(value instanceof Expr.Ref) && value.reads().contains(guard.column())));
    }

    private static boolean repeatsWork(Rel.Project outer, Rel.Project inner) {
        List<Column> uses = new ArrayList<>();
        outer.assignments()
                .forEach(assignment -> assignment.value().substitute(column -> {
                    uses.add(column);
                    return column.ref();
                }));
        return inner.assignments().stream()
                .filter(assignment ->
                        !(assignment.value() instanceof Expr.Ref || assignment.value() instanceof Expr.Literal))
                .anyMatch(assignment -> Collections.frequency(uses, assignment.column()) > 1);
    }
}
