package reckon.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Rel;
import reckon.plan.StagePlan;

/**
 * What is known of a plan's series before it runs.
 *
 * @param constants the names that its SQL spells out, sorted
 * @param computesAny whether it also draws from a series whose name comes from its rows
 */
record NamedSeries(List<String> constants, boolean computesAny) {
    static NamedSeries of(StagePlan plan) {
        List<Rel> operators = plan.stages().stream()
                .flatMap(stage -> stage.steps().stream())
                .flatMap(step -> step.body().operators())
                .toList();
        Map<Column, Expr> values = new HashMap<>();
        for (Rel rel : operators) {
            List<Assignment> assignments = rel instanceof Rel.Project project
                    ? project.assignments()
                    : rel instanceof Rel.Read read ? read.assignments() : List.of();
            assignments.stream()
                    .filter(assignment ->
                            !assignment.value().equals(assignment.column().ref()))
                    .forEach(assignment -> values.put(assignment.column(), assignment.value()));
        }
        List<Optional<String>> names = operators.stream()
                .filter(Rel.Numbering.class::isInstance)
                .map(rel -> constantIn(((Rel.Numbering) rel).series(), values))
                .toList();
        return new NamedSeries(
                names.stream().flatMap(Optional::stream).distinct().sorted().toList(),
                names.contains(Optional.empty()));
    }

    private static Optional<String> constantIn(Column column, Map<Column, Expr> values) {
        Expr value = values.get(column);
        return value instanceof Expr.Ref(Column other)
                ? constantIn(other, values)
                : Optional.ofNullable(value instanceof Expr.Literal literal ? literal.text() : null);
    }
}
