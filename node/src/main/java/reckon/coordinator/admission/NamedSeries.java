package reckon.coordinator.admission;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.StagePlan;

/**
 * What is known of a plan's series before it runs.
 *
 * @param constants the names that its SQL spells out, sorted
 * @param prefixes what the names that come from its rows start with, as {@code 'INV-' || entity} does with {@code INV-}
 */
record NamedSeries(List<String> constants, List<String> prefixes) {
    private record Start(String text, boolean isWhole) {}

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
        List<Start> names = operators.stream()
                .filter(Rel.Numbering.class::isInstance)
                .map(rel -> startOf(((Rel.Numbering) rel).series().ref(), values))
                .distinct()
                .sorted(Comparator.comparing(Start::text))
                .toList();
        return new NamedSeries(
                Lists.map(Lists.filter(names, Start::isWhole), Start::text),
                Lists.map(Lists.filter(names, name -> !name.isWhole), Start::text));
    }

    private static Start startOf(@Nullable Expr name, Map<Column, Expr> values) {
        if (name instanceof Expr.Ref(Column column)) {
            return startOf(values.get(column), values);
        }
        if (name instanceof Expr.Call call && call.function().equals("||")) {
            Start left = startOf(call.arguments().getFirst(), values);
            return new Start(
                    left.isWhole ? left.text + startOf(call.arguments().get(1), values).text : left.text, false);
        }
        String text = name instanceof Expr.Literal literal ? literal.text() : null;
        return text == null ? new Start("", false) : new Start(text, true);
    }
}
