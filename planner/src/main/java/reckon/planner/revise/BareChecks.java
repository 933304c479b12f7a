package reckon.planner.revise;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Role;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.Type;

/**
 * Makes tables of the checks without a name. Their rows are no step of their own, so that they cost a calm night nothing.
 * They are found inside the report, which packs each row into a struct to show it.
 *
 * @param hasFailedAt by the line of a check
 * @param fieldNames of a struct
 */
public record BareChecks(IntPredicate hasFailedAt, Function<Type, List<String>> fieldNames) {
    /** With a table {@code check_at_line_N} for each. A report that runs whole in DuckDB gives none. */
    Pipeline addTo(Pipeline pipeline) {
        List<Step> steps = new ArrayList<>(pipeline.steps());
        Set<String> taken = new HashSet<>();
        steps.forEach(step -> taken.add(step.name().toLowerCase(Locale.ROOT)));
        int nextId = pipeline.nextColumnId();
        for (Step report : pipeline.steps()) {
            Optional<Rel.Project> rows = report.name().startsWith(Pipeline.FINDINGS) && hasFailedAt.test(report.line())
                    ? rowsIn(report.body(), nextId)
                    : Optional.empty();
            if (rows.isPresent()) {
                String name = "check_at_line_" + report.line();
                while (!taken.add(name)) {
                    name += "_";
                }
                steps.add(new Step(name, Role.OUTPUT, rows.get(), report.line()));
                nextId += rows.get().assignments().size();
            }
        }
        return new Pipeline(pipeline.sources(), steps, nextId, pipeline.indexes(), pipeline.claimed());
    }

    private Optional<Rel.Project> rowsIn(Rel report, int firstId) {
        return report.operators()
                .flatMap(rel -> rel instanceof Rel.Project project
                        ? project.assignments().stream()
                                .filter(shown -> shown.column().name().equals(Pipeline.FOUND_ROW))
                                .flatMap(shown -> structsIn(shown.value()))
                                .map(row -> unpacked(project.input(), row, firstId))
                        : Stream.empty())
                .findFirst();
    }

    private static Stream<Expr> structsIn(Expr value) {
        return value.type().kind() == Type.Kind.STRUCT
                ? Stream.of(value)
                : value.operands().stream().flatMap(BareChecks::structsIn);
    }

    private Rel.Project unpacked(Rel input, Expr row, int firstId) {
        List<String> names = fieldNames.apply(row.type());
        List<Assignment> fields = new ArrayList<>();
        for (Expr value : row.operands()) {
            fields.add(
                    new Assignment(new Column(firstId + fields.size(), names.get(fields.size()), value.type()), value));
        }
        return new Rel.Project(input, fields);
    }
}
