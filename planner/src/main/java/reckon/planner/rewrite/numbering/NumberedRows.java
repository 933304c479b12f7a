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
import reckon.planner.UniqueKeys;
import reckon.planner.rewrite.Rels;

/** What the rows of one call of next_number were computed from. */
final class NumberedRows {
    private static final Set<Rel.JoinKind> LOOKING_UP = Set.of(Rel.JoinKind.SEMI, Rel.JoinKind.ANTI, Rel.JoinKind.MARK);

    private final Pipeline pipeline;
    private final Rel.Numbering numbering;
    private final Map<String, Input> inputOfSteps = new HashMap<>();
    private final UniqueKeys unique;
    private final Set<Column> sums;
    private final Set<Column> totalsWhenNumbered;
    private final Set<Column> totals;
    private final Set<String> lines;

    /**
     * The paths of the input of some rows.
     *
     * @param taken those that were not only looked up, as by {@code EXISTS}
     * @param summed those of these whose rows went into an aggregate
     */
    private record Input(Set<String> all, Set<String> taken, Set<String> summed) {}

    NumberedRows(Pipeline pipeline, Rel.Numbering numbering) {
        this.pipeline = pipeline;
        this.numbering = numbering;
        this.unique = new UniqueKeys(pipeline);
        pipeline.steps().forEach(step -> inputOfSteps.put(step.name(), inputOf(step.body())));
        sums = computedFrom(pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .flatMap(rel ->
                        (rel instanceof Rel.Aggregate groups ? groups.calls() : List.<AggregateCall>of()).stream())
                .filter(call -> call.function().equals("sum"))
                .map(AggregateCall::result)
                .collect(Collectors.toSet()));
        totalsWhenNumbered = new HashSet<>(sumsIn(numbering.input()));
        // A number that is drawn in the order of the totals is none of them.
        totalsWhenNumbered.removeAll(List.of(numbering.series(), numbering.ordinal()));
        totals = computedFrom(totalsWhenNumbered);
        Input own = inputOf(numbering);
        lines = totalsWhenNumbered.isEmpty() ? own.all() : own.summed();
    }

    boolean isNumberedBy(Rel.Numbering other) {
        return other.id() == numbering.id();
    }

    int line() {
        return pipeline.steps().stream()
                .filter(step -> step.body()
                        .operators()
                        .anyMatch(rel -> rel instanceof Rel.Numbering other && isNumberedBy(other)))
                .findFirst()
                .orElseThrow()
                .line();
    }

    /**
     * Whether the other side of a join has only what the SQL spells out, or rows that were summed into the numbered ones. If
     * those have no sum, all their input counts.
     */
    boolean hasLines(Rel side) {
        Set<String> paths = inputOf(side).taken();
        return paths.isEmpty() || !Collections.disjoint(paths, lines);
    }

    boolean isUniqueOn(Rel side, List<Column> keys) {
        return unique.isUniqueOn(side, keys);
    }

    /** Its columns that are computed from any sum. */
    List<Column> sumsIn(Rel rows) {
        return Lists.filter(rows.columns(), sums::contains);
    }

    /** Its columns that are computed from a sum which the rows had when they were numbered. */
    List<Column> totalsIn(Rel rows) {
        return Lists.filter(rows.columns(), totals::contains);
    }

    Set<Column> totalsWhenNumbered() {
        return totalsWhenNumbered;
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

    private Input inputOf(Rel rows) {
        Input input = new Input(new HashSet<>(), new HashSet<>(), new HashSet<>());
        if (rows instanceof Rel.Read read) {
            return inputOfSteps.getOrDefault(read.step(), input);
        }
        if (rows instanceof Rel.Scan scan) {
            input.all().addAll(pipeline.sources().get(scan.source()).spec().globs());
            input.taken().addAll(input.all());
        }
        boolean looksUp = rows instanceof Rel.Join join && LOOKING_UP.contains(join.kind());
        boolean sumsRows =
                rows instanceof Rel.Aggregate groups && !groups.calls().isEmpty();
        for (int i = 0; i < rows.inputs().size(); i++) {
            Input below = inputOf(rows.inputs().get(i));
            input.all().addAll(below.all());
            if (i == 0 || !looksUp) {
                input.taken().addAll(below.taken());
                input.summed().addAll(sumsRows ? below.taken() : below.summed());
            }
        }
        return input;
    }
}
