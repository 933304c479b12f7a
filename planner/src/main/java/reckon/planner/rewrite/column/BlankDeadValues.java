package reckon.planner.rewrite.column;

import java.util.Set;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Liveness;

/**
 * Replaces by NULL a value that nothing reads and that could raise, make a choice or need a window. DuckDB never evaluates it, so it
 * must not fail a run that prunes no columns.
 */
public final class BlankDeadValues {
    private BlankDeadValues() {}

    public static Pipeline apply(Pipeline pipeline, Context context) {
        return Liveness.walk(pipeline, context, BlankDeadValues::blanked);
    }

    private static Rel blanked(Rel rel, Set<Column> live) {
        if (rel instanceof Rel.Window window
                && window.calls().stream().noneMatch(call -> live.contains(call.result()))) {
            return Rel.Project.extend(
                    window.input(),
                    window.calls().stream().map(call -> blank(call.result())).toList());
        }
        if (rel instanceof Rel.Project project) {
            return new Rel.Project(
                    project.input(),
                    project.assignments().stream()
                            .map(each -> live.contains(each.column()) || !Raising.canRaise(each.value())
                                    ? each
                                    : blank(each.column()))
                            .toList());
        }
        return rel;
    }

    private static Assignment blank(Column column) {
        return new Assignment(column, new Expr.Literal(column.type(), null));
    }
}
