package reckon.task;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Expressions;
import reckon.columns.Vector;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;

/** Projections outside a SQL fragment: columns are passed on as they are, and only what Java cannot compute goes through DuckDB. */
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
        return inJava(inTask(assignment, 0), List.copyOf(assignment.value().reads()))
                .isEmpty();
    }

    private static Optional<Function<Batch, Vector>> inJava(Assignment assignment, List<Column> layout) {
        return assignment.value().type().equals(assignment.column().type())
                ? Expressions.compile(assignment.value(), layout)
                : Optional.empty();
    }

    private static Assignment inTask(Assignment assignment, int task) {
        return new Assignment(assignment.column(), inTask(assignment.value(), task));
    }

    private static Expr inTask(Expr value, int task) {
        return value instanceof Expr.TaskIndex
                ? new Expr.Literal(Type.INTEGER, Integer.toString(task))
                : value.mapOperands(operand -> inTask(operand, task));
    }

    /** @param input has the columns that the assignments {@link Evaluator#reads} */
    static BatchStream apply(Task task, List<Assignment> assignments, BatchStream input) {
        return assignments.stream().anyMatch(Projections::needsDatabase)
                ? withDatabase(task, assignments, input)
                : withoutDatabase(
                        task,
                        Lists.map(
                                assignments, each -> inTask(each, task.attempt().task())),
                        input);
    }

    /** From the first batch whose numbers are too large for {@link Expressions} on, DuckDB computes after all. */
    private static BatchStream withoutDatabase(Task task, List<Assignment> assignments, BatchStream input) {
        List<Column> layout = Evaluator.reads(assignments);
        List<Function<Batch, Vector>> outputs = assignments.stream()
                .map(assignment -> inJava(assignment, layout).orElseThrow())
                .toList();
        List<Batch> declined = new ArrayList<>();
        BatchStream computed = () -> {
            Batch batch = input.next();
            try {
                return batch == null ? null : compute(outputs, batch);
            } catch (ArithmeticException _) {
                declined.add(batch);
                return null;
            }
        };
        return Streams.concatenate(List.of(
                () -> computed,
                () -> declined.isEmpty()
                        ? () -> null
                        : withDatabase(task, assignments, Streams.followedBy(Batches.stream(declined), input))));
    }

    private static BatchStream withDatabase(Task task, List<Assignment> assignments, BatchStream input) {
        List<Column> layout = Evaluator.reads(assignments);
        List<Assignment> computed = new ArrayList<>();
        List<Function<Batch, Vector>> outputs = new ArrayList<>();
        for (Assignment assignment : assignments) {
            outputs.add(inJava(assignment, layout)
                    .filter(_ -> assignment.value() instanceof Expr.Ref || assignment.value() instanceof Expr.Literal)
                    .orElseGet(() -> {
                        int position = layout.size() + computed.size();
                        computed.add(assignment);
                        return batch -> batch.vector(position);
                    }));
        }
        return Streams.map(Evaluator.open(task, computed, input, layout), batch -> compute(outputs, batch));
    }

    private static Batch compute(List<Function<Batch, Vector>> outputs, Batch batch) {
        return new Batch(
                batch.rows(),
                outputs.stream().map(output -> output.apply(batch)).toList());
    }
}
