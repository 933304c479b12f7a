package reckon.planner.rewrite.numbering;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.planner.rewrite.Rels;

/** What the rows of one call of next_number were computed from. */
final class NumberedRows {
    private final Pipeline pipeline;
    private final Rel.Numbering numbering;
    private final Map<String, Set<String>> pathsByStep = new HashMap<>();
    private final Set<String> own;

    NumberedRows(Pipeline pipeline, Rel.Numbering numbering) {
        this.pipeline = pipeline;
        this.numbering = numbering;
        pipeline.steps().forEach(step -> pathsByStep.put(step.name(), pathsOf(step.body())));
        own = pathsOf(numbering);
    }

    int line() {
        return pipeline.steps().stream()
                .filter(step -> step.body()
                        .operators()
                        .anyMatch(rel -> rel instanceof Rel.Numbering other && other.id() == numbering.id()))
                .findFirst()
                .orElseThrow()
                .line();
    }

    /** Whether the other side of a join has rows that went into the numbered ones, or only what the SQL spells out. */
    boolean hasLines(Rel side) {
        Set<String> paths = pathsOf(side);
        return paths.isEmpty() || !Collections.disjoint(paths, own);
    }

    /** The columns that are computed from any sum. */
    Set<Column> sums() {
        return computedFrom(pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .flatMap(rel ->
                        (rel instanceof Rel.Aggregate groups ? groups.calls() : List.<AggregateCall>of()).stream())
                .filter(call -> call.function().equals("sum"))
                .map(AggregateCall::result)
                .collect(Collectors.toSet()));
    }

    /** The columns that are computed from a sum which the rows had when they were numbered. */
    Set<Column> totals() {
        Set<Column> sums = sums();
        sums.retainAll(numbering.input().columns());
        // A number that is drawn in the order of the totals is none of them.
        sums.removeAll(List.of(numbering.series(), numbering.ordinal()));
        return computedFrom(sums);
    }

    private Set<Column> computedFrom(Set<Column> start) {
        Set<Column> found = new HashSet<>(start);
        pipeline.steps().forEach(step -> spread(step.body(), found));
        return found;
    }

    private static void spread(Rel rel, Set<Column> found) {
        rel.inputs().forEach(input -> spread(input, found));
        List<Assignment> assignments = switch (rel) {
            case Rel.Project project -> project.assignments();
            case Rel.Read read -> read.assignments();
            case Rel.Union union ->
                union.inputs().stream()
                        .flatMap(branch -> Rels.assignments(union, branch).stream())
                        .toList();
            case Rel.Aggregate groups ->
                groups.calls().stream()
                        .flatMap(call ->
                                Lists.map(call.arguments(), (Expr value) -> new Assignment(call.result(), value))
                                        .stream())
                        .toList();
            default -> List.of();
        };
        assignments.stream()
                .filter(each -> !Collections.disjoint(each.value().reads(), found))
                .forEach(each -> found.add(each.column()));
    }

    private Set<String> pathsOf(Rel rows) {
        Set<String> paths = new HashSet<>();
        rows.operators().forEach(rel -> {
            if (rel instanceof Rel.Scan scan) {
                paths.addAll(pipeline.sources().get(scan.source()).spec().globs());
            } else if (rel instanceof Rel.Read read) {
                paths.addAll(pathsByStep.getOrDefault(read.step(), Set.of()));
            }
        });
        return paths;
    }
}
