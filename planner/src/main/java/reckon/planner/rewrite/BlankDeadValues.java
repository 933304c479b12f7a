package reckon.planner.rewrite;

import java.util.Set;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;

/**
 * Replaces by NULL a value that nothing reads and that could raise or make a choice. DuckDB never evaluates it, so it
 * must not fail a run that prunes no columns.
 */
final class BlankDeadValues {
    private BlankDeadValues() {}

    static Pipeline apply(Pipeline pipeline, Context context) {
        return Liveness.walk(
                pipeline,
                context,
                (rel, live) -> rel instanceof Rel.Project project
                        ? new Rel.Project(
                                project.input(),
                                project.assignments().stream()
                                        .map(assignment -> blanked(assignment, live))
                                        .toList())
                        : rel);
    }

    private static Assignment blanked(Assignment assignment, Set<Column> live) {
        Column column = assignment.column();
        return live.contains(column) || !Raising.canRaise(assignment.value())
                ? assignment
                : new Assignment(column, new Expr.Literal(column.type(), null));
    }
}
