package reckon.planner.rewrite.column;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.plan.WindowCall;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Liveness;
import reckon.planner.rewrite.MergeProjections;
import reckon.planner.rewrite.Rels;

/**
 * Drops each column right after its last use, across steps. A numbering stays even if nothing reads its result, since
 * it moves a series on. Rows without a live column get a constant one.
 */
public record PruneColumns(List<Source> sources, Context context) implements Liveness.Visitor {
    public static Pipeline apply(Pipeline pipeline, Context context) {
        Pipeline pruned = Liveness.walk(pipeline, context, new PruneColumns(pipeline.sources(), context));
        Map<String, Rel> bodies = new HashMap<>();
        pruned.steps().forEach(step -> bodies.put(step.name(), step.body()));
        // Only now is it known which column of its step a reader of no column can have for free.
        return context.mapOperators(pruned, (rel, _) -> {
            if (rel instanceof Rel.Read read && read.columns().isEmpty()) {
                Column origin = Objects.requireNonNull(bodies.get(read.step()))
                        .columns()
                        .getFirst();
                return new Rel.Read(read.step(), List.of(context.columns.copy(origin)), List.of(origin));
            }
            return rel;
        });
    }

    @Override
    public Rel enter(Rel rel, Set<Column> live) {
        return switch (rel) {
            case Rel.Scan scan -> scan(scan, live);
            case Rel.Read read ->
                new Rel.Read(read.step(), pick(read.columns(), read, live), pick(read.origins(), read, live));
            case Rel.Values values ->
                live.isEmpty()
                        ? values
                        : new Rel.Values(
                                pick(values.columns(), values, live),
                                values.rows().stream()
                                        .map(row -> pick(row, values, live))
                                        .toList());
            case Rel.Project project -> project(project.input(), pick(project.assignments(), project, live));
            case Rel.Aggregate aggregate -> aggregate(aggregate, live);
            case Rel.Window window -> window(window, live);
            case Rel.Unnest unnest -> unnest(unnest, live);
            case Rel.Union union -> union(union, live);
            case Rel.Filter _,
                    Rel.Join _,
                    Rel.Dedup _,
                    Rel.Limit _,
                    Rel.Numbering _,
                    Rel.Opaque _,
                    Rel.SieveBits _,
                    Rel.Sieve _,
                    Rel.Receive _,
                    Rel.Lookup _,
                    Rel.AssignRange _,
                    Rel.Sample _ -> rel;
        };
    }

    @Override
    public Rel leave(Rel rel, Set<Column> live) {
        if (rel instanceof Rel.Project project) {
            return MergeProjections.merge(project);
        }
        // A choice must stay the root of its step.
        if (Rels.makesChoice(rel)) {
            return rel;
        }
        // These hold no rows, so dropping columns below them gains nothing, and it would part a filter from its scan.
        boolean streams = rel instanceof Rel.Filter || rel instanceof Rel.Sieve;
        Rel result = streams ? rel.mapInputs(PruneColumns::withoutNarrowing) : rel;
        List<Column> kept = pick(result.columns(), result, live);
        return kept.isEmpty() ? project(result, List.of()) : Rels.exactly(result, kept);
    }

    private static Rel withoutNarrowing(Rel rel) {
        return rel instanceof Rel.Project project
                        && project.assignments().stream().allMatch(Assignment::isKept)
                ? project.input()
                : rel;
    }

    private Rel scan(Rel.Scan scan, Set<Column> live) {
        List<Column> columns = pick(scan.columns(), scan, live);
        if (columns.isEmpty()) {
            columns = scan.columns().stream()
                    .min(Comparator.comparingLong(
                            column -> sources.get(scan.source()).storedBytes(column.name())))
                    .stream()
                    .toList();
        }
        return new Rel.Scan(scan.source(), columns);
    }

    private Rel project(Rel input, List<Assignment> assignments) {
        return new Rel.Project(
                input,
                assignments.isEmpty()
                        ? List.of(new Assignment(context.columns.create("present", Type.BOOLEAN), Expr.Literal.TRUE))
                        : assignments);
    }

    private Rel aggregate(Rel.Aggregate aggregate, Set<Column> live) {
        List<AggregateCall> calls = aggregate.calls().stream()
                .filter(call -> live.contains(call.result()))
                .toList();
        if (calls.isEmpty() && aggregate.keys().isEmpty()) {
            calls = List.of(AggregateCall.of(context.columns.create("count", Type.BIGINT), "count_star"));
        }
        return new Rel.Aggregate(aggregate.input(), aggregate.keys(), calls);
    }

    private Rel window(Rel.Window window, Set<Column> live) {
        List<WindowCall> calls = window.calls().stream()
                .filter(call -> live.contains(call.result()))
                .toList();
        return calls.isEmpty()
                ? enter(window.input(), live)
                : new Rel.Window(window.input(), window.keys(), window.orderBy(), window.ties(), calls);
    }

    /** Every list counts towards the number of rows, except the positions of the only other one. */
    private static Rel unnest(Rel.Unnest unnest, Set<Column> live) {
        Assignment first = unnest.lists().getFirst();
        Assignment last = unnest.lists().getLast();
        Expr positions = Expr.call(
                "generate_series", last.value().type(), Expr.bigint(1), Expr.call("len", Type.BIGINT, first.value()));
        boolean unread = unnest.lists().size() == 2 && last.value().equals(positions) && !live.contains(last.column());
        return unread ? new Rel.Unnest(unnest.input(), List.of(first)) : unnest;
    }

    private Rel union(Rel.Union union, Set<Column> live) {
        List<Rel> branches = union.branches().stream()
                .map(branch -> project(
                        branch,
                        pick(branch.columns(), union, live).stream()
                                .map(Assignment::keep)
                                .toList()))
                .toList();
        List<Column> columns = pick(union.columns(), union, live);
        return new Rel.Union(
                branches, columns.isEmpty() ? List.of(context.columns.create("present", Type.BOOLEAN)) : columns);
    }

    /** The items in the positions of the operator's live columns. */
    private static <T> List<T> pick(List<T> items, Rel rel, Set<Column> live) {
        List<Column> columns = rel.columns();
        return IntStream.range(0, columns.size())
                .filter(position -> live.contains(columns.get(position)))
                .mapToObj(items::get)
                .toList();
    }
}
