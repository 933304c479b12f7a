package reckon.planner.rewrite;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Pipeline;
import reckon.plan.Rel;

/** The columns of a pipeline's outputs that are made from drawn numbers, and so differ between two bills of one night. */
public final class NumberedColumns {
    private final Set<Column> numbered = new HashSet<>();

    private NumberedColumns() {}

    /** Their names, by table. */
    public static SortedMap<String, List<String>> of(Pipeline pipeline) {
        NumberedColumns walk = new NumberedColumns();
        SortedMap<String, List<String>> tables = new TreeMap<>();
        for (Pipeline.Step step : pipeline.steps()) {
            walk.visit(step.body());
            if (step.role() == Pipeline.Role.OUTPUT) {
                tables.put(
                        step.name(),
                        step.body().columns().stream()
                                .filter(walk.numbered::contains)
                                .map(Column::name)
                                .toList());
            }
        }
        return tables;
    }

    private void visit(Rel rel) {
        rel.inputs().forEach(this::visit);
        switch (rel) {
            case Rel.Numbering numbering -> numbered.add(numbering.result());
            case Rel.Read read -> follow(read.assignments());
            case Rel.Project project -> follow(project.assignments());
            case Rel.Unnest unnest -> follow(unnest.lists());
            case Rel.Union union ->
                union.branches().forEach(branch -> follow(Assignment.pairs(union.columns(), branch.columns())));
            case Rel.Aggregate aggregate -> aggregate.calls().forEach(this::follow);
            case Rel.Window window -> window.calls().forEach(call -> follow(call.call()));
            case Rel.Scan _, Rel.Values _, Rel.Filter _, Rel.Join _, Rel.Dedup _, Rel.Limit _ -> {}
            case Rel.Opaque _, Rel.SieveBits _, Rel.Sieve _, Rel.Receive _, Rel.AssignRange _, Rel.Sample _ -> {}
        }
    }

    private void follow(List<Assignment> assignments) {
        assignments.forEach(assignment -> follow(assignment.value().reads(), assignment.column()));
    }

    private void follow(AggregateCall call) {
        call.arguments().forEach(argument -> follow(argument.reads(), call.result()));
    }

    private void follow(Collection<Column> reads, Column result) {
        if (reads.stream().anyMatch(numbered::contains)) {
            numbered.add(result);
        }
    }
}
