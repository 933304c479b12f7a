package reckon.task;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Expressions;
import reckon.columns.RowFilter;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Raising;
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
        return project.assignments().stream().allMatch(Projections::isColumn);
    }

    static boolean passesFilters(Rel.Project project) {
        return project.assignments().stream()
                .map(Assignment::value)
                .noneMatch(value -> value.makesChoice() || Raising.canRaise(value));
    }

    /** Those of the filters whose columns it only passes on, as tests of its input. */
    static List<RowFilter> below(Rel.Project project, List<RowFilter> filters) {
        return filters.stream()
                .filter(filter -> of(project, filter.columns()).stream().allMatch(Projections::isColumn))
                .map(filter -> Filters.on(
                        Lists.map(
                                of(project, filter.columns()),
                                made -> made.value().reads().getFirst()),
                        filter))
                .toList();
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
        List<Assignment> lacked = Lists.filter(assignments, Projections::needsDatabase);
        if (lacked.isEmpty()) {
            return withoutDatabase(
                    task,
                    Lists.map(assignments, each -> inTask(each, task.attempt().task())),
                    input);
        }
        List<Column> layout = Evaluator.reads(assignments);
        List<Column> extended = Lists.join(layout, Lists.map(lacked, Assignment::column));
        List<Assignment> rest =
                Lists.map(assignments, each -> lacked.contains(each) ? Assignment.keep(each.column()) : each);
        return extended.stream().map(Column::id).distinct().count() < extended.size()
                ? withDatabase(task, assignments, input)
                : apply(
                        task,
                        rest,
                        Streams.pick(Evaluator.open(task, lacked, input, layout), extended, Evaluator.reads(rest)));
    }

    /** From the first batch whose numbers are too large for {@link Expressions} on, DuckDB computes after all. */
    private static BatchStream withoutDatabase(Task task, List<Assignment> assignments, BatchStream input) {
        List<Column> layout = Evaluator.reads(assignments);
        UnaryOperator<Batch> compute =
                finishing(assignments, layout, List.of(), Lists.filter(assignments, each -> !isColumn(each)));
        return Streams.untilDeclined(input, compute, rest -> withDatabase(task, assignments, rest));
    }

    private static BatchStream withDatabase(Task task, List<Assignment> assignments, BatchStream input) {
        List<Column> layout = Evaluator.reads(assignments);
        List<Assignment> others = Lists.filter(assignments, each -> !isColumn(each));
        List<Assignment> constants =
                Lists.filter(others, each -> each.value() instanceof Expr.Literal && !needsDatabase(each));
        List<Assignment> computed = Lists.filter(others, each -> !constants.contains(each));
        return Streams.map(
                Evaluator.open(task, computed, input, layout), finishing(assignments, layout, computed, constants));
    }

    /** For batches with the layout's columns and then the computed ones: adds the rest, and picks what is assigned. */
    private static UnaryOperator<Batch> finishing(
            List<Assignment> assignments, List<Column> layout, List<Assignment> computed, List<Assignment> rest) {
        List<Function<Batch, Vector>> values =
                Lists.map(rest, each -> inJava(each, layout).orElseThrow());
        List<Assignment> added = Lists.join(computed, rest);
        int[] positions = assignments.stream()
                .mapToInt(each -> isColumn(each)
                        ? Batches.positions(List.copyOf(each.value().reads()), layout)[0]
                        : layout.size() + added.indexOf(each))
                .toArray();
        return batch -> {
            List<Vector> results = new ArrayList<>();
            try (Scratch scratch = Scratch.open()) {
                Batch view = scratch.view(batch);
                for (int i = 0; i < values.size(); i++) {
                    results.add(
                            rest.get(i).value() instanceof Expr.Literal
                                    ? values.get(i).apply(batch)
                                    : Scratch.keep(values.get(i).apply(view), batch.rows()));
                }
            }
            return Batches.pick(Batches.extend(batch, results), positions);
        };
    }

    private static boolean isColumn(Assignment assignment) {
        return assignment.value() instanceof Expr.Ref
                && assignment.value().type().equals(assignment.column().type());
    }
}
