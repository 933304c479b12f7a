package reckon.task;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Literals;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Rel;

/** Projections outside a SQL fragment: columns are passed on as they are, and only computed ones go through DuckDB. */
final class Projections {
    private Projections() {}

    /** The assignments of the wanted columns, in their order. */
    static List<Assignment> of(Rel.Project project, List<Column> wanted) {
        List<Assignment> assignments = new ArrayList<>();
        for (int position : Batches.positions(wanted, project.columns())) {
            assignments.add(project.assignments().get(position));
        }
        return assignments;
    }

    static boolean onlyRenames(Rel.Project project) {
        return project.assignments().stream()
                .allMatch(assignment -> assignment.value() instanceof Expr.Ref && !needsDatabase(assignment));
    }

    static boolean needsDatabase(Assignment assignment) {
        Expr value = assignment.value();
        boolean isPlain = value instanceof Expr.Ref
                || (value instanceof Expr.Literal literal
                        && Literals.parse(literal).isPresent());
        return !isPlain || !value.type().equals(assignment.column().type());
    }

    /** @param input has the columns that the assignments {@link Evaluator#reads} */
    static BatchStream apply(Task task, List<Assignment> assignments, BatchStream input) {
        List<Column> layout = Evaluator.reads(assignments);
        List<Assignment> computed = new ArrayList<>();
        List<Function<Batch, Vector>> outputs = new ArrayList<>();
        for (Assignment assignment : assignments) {
            if (needsDatabase(assignment)) {
                int position = layout.size() + computed.size();
                computed.add(assignment);
                outputs.add(batch -> batch.vector(position));
            } else if (assignment.value() instanceof Expr.Literal literal) {
                Vector constant = Literals.parse(literal).orElseThrow();
                outputs.add(batch -> Vectors.repeat(constant, 0, batch.rows()));
            } else {
                int position = Batches.positions(List.copyOf(assignment.value().reads()), layout)[0];
                outputs.add(batch -> batch.vector(position));
            }
        }
        BatchStream extended = computed.isEmpty() ? input : new Evaluator(task, computed, input, layout);
        return Streams.map(
                extended,
                batch -> new Batch(
                        batch.rows(),
                        outputs.stream().map(output -> output.apply(batch)).toList()));
    }
}
