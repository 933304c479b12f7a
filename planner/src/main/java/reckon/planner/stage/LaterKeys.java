package reckon.planner.stage;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;

/**
 * The keys on which later operators will want each operator's rows together, across shared steps. Windows are left
 * out: they spread a hot key, which an earlier exchange on their key alone would already have put in one task.
 */
final class LaterKeys {
    private final IdentityHashMap<Rel, List<List<Column>>> wanted = new IdentityHashMap<>();
    private final Map<String, List<List<Column>>> ofSteps = new HashMap<>();

    LaterKeys(List<Pipeline.Step> steps) {
        steps.reversed().forEach(step -> visit(step.body(), ofSteps.getOrDefault(step.name(), List.of())));
    }

    /** In terms of the operator's own columns. */
    List<List<Column>> after(Rel operator) {
        return wanted.getOrDefault(operator, List.of());
    }

    private void visit(Rel operator, List<List<Column>> later) {
        wanted.put(operator, later);
        switch (operator) {
            case Rel.Read read ->
                ofSteps.merge(
                        read.step(), through(read.assignments(), later), (a, b) -> Lists.distinct(Lists.join(a, b)));
            case Rel.Project project -> visit(project.input(), through(project.assignments(), later));
            case Rel.Dedup dedup -> visit(dedup.input(), plus(later, dedup.keys()));
            case Rel.Aggregate aggregate ->
                visit(aggregate.input(), plus(within(later, aggregate.keys()), aggregate.keys()));
            case Rel.Join join -> {
                visit(join.left(), plus(within(later, join.left().columns()), join.leftKeys()));
                visit(join.right(), plus(List.of(), join.rightKeys()));
            }
            case Rel.Union union ->
                union.branches()
                        .forEach(branch -> visit(
                                branch,
                                through(
                                        Build.rename(branch, branch.columns(), union.columns())
                                                .assignments(),
                                        later)));
            case Rel.Filter _, Rel.Window _, Rel.Unnest _, Rel.Numbering _, Rel.Sieve _ ->
                operator.inputs().forEach(input -> visit(input, within(later, input.columns())));
            case Rel.Limit _, Rel.Lookup _, Rel.Opaque _, Rel.SieveBits _, Rel.AssignRange _, Rel.Sample _ ->
                operator.inputs().forEach(input -> visit(input, List.of()));
            case Rel.Scan _, Rel.Values _, Rel.Receive _ -> {}
        }
    }

    private static List<List<Column>> through(List<Assignment> assignments, List<List<Column>> later) {
        return nonEmpty(Lists.map(
                later,
                keys -> assignments.stream()
                        .filter(assignment -> keys.contains(assignment.column()) && assignment.isRename())
                        .map(assignment -> assignment.value().reads().getFirst())
                        .toList()));
    }

    private static List<List<Column>> within(List<List<Column>> later, List<Column> columns) {
        return nonEmpty(Lists.map(later, keys -> Lists.filter(keys, columns::contains)));
    }

    private static List<List<Column>> plus(List<List<Column>> later, List<Column> keys) {
        return nonEmpty(Lists.join(later, List.of(keys)));
    }

    private static List<List<Column>> nonEmpty(List<List<Column>> keys) {
        return Lists.distinct(Lists.filter(keys, key -> !key.isEmpty()));
    }
}
