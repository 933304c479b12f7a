package reckon.planner.rewrite;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.WindowCall;

/** Walks a pipeline from its outputs to its scans, knowing at each operator which of its columns can affect a result. */
public final class Liveness {
    public interface Visitor {
        /** Called on the way down. What the inputs must supply is worked out from the operator returned. */
        Rel enter(Rel rel, Set<Column> live);

        /** Called on the way up, with the new inputs in place. */
        default Rel leave(Rel rel, Set<Column> live) {
            return rel;
        }
    }

    private final Visitor visitor;
    private final Map<String, Set<Column>> readColumns = new HashMap<>();

    private Liveness(Visitor visitor) {
        this.visitor = visitor;
    }

    public static Pipeline walk(Pipeline pipeline, Context context, Visitor visitor) {
        return context.withSteps(pipeline, walk(pipeline.steps(), visitor));
    }

    public static List<Step> walk(List<Step> original, Visitor visitor) {
        Liveness liveness = new Liveness(visitor);
        List<Step> steps = new ArrayList<>();
        for (Step step : original.reversed()) {
            Set<Column> live = step.role() == Pipeline.Role.VIEW
                    ? liveness.readColumns.getOrDefault(step.name(), Set.of())
                    : new HashSet<>(step.body().columns());
            steps.add(step.withBody(liveness.visit(step.body(), live)));
        }
        return steps.reversed();
    }

    private Rel visit(Rel rel, Set<Column> live) {
        Rel entered = visitor.enter(rel, live);
        Set<Column> needed = needs(entered, live);
        if (entered instanceof Rel.Read read) {
            readColumns.computeIfAbsent(read.step(), _ -> new HashSet<>()).addAll(needed);
        }
        Rel visited = entered.mapInputs(input -> {
            Set<Column> ofInput = new HashSet<>(input.columns());
            ofInput.retainAll(needed);
            return visit(input, ofInput);
        });
        return visitor.leave(visited, live);
    }

    /** The columns that the operator needs of its inputs, or a Read of its step, and perhaps some of its own. */
    public static Set<Column> needs(Rel rel, Set<Column> live) {
        Stream<Column> needed = switch (rel) {
            case Rel.Scan _, Rel.Values _, Rel.Receive _ -> Stream.of();
            case Rel.Read r -> sources(r.assignments(), live);
            case Rel.Project r -> sources(r.assignments(), live);
            case Rel.Union r -> r.branches().stream().flatMap(branch -> sources(Rels.assignments(r, branch), live));
            case Rel.Opaque r -> r.tables().stream().flatMap(table -> table.columns().stream());
            case Rel.SieveBits r -> r.keys().stream();
            case Rel.Aggregate r ->
                Stream.concat(
                        r.keys().stream(),
                        r.calls().stream()
                                .filter(call -> live.contains(call.result()))
                                .flatMap(Liveness::reads));
            case Rel.Filter r -> passing(live, List.of(List.copyOf(r.predicate().reads())));
            case Rel.Join r ->
                passing(
                        live,
                        List.of(
                                r.leftKeys(),
                                r.rightKeys(),
                                List.copyOf(r.condition().reads())));
            case Rel.Window r -> window(r, live);
            case Rel.Dedup r -> passing(live, List.of(r.keys(), SortKey.columnsOf(r.orderBy()), r.ties()));
            case Rel.Limit r -> passing(live, List.of(SortKey.columnsOf(r.orderBy()), r.ties()));
            case Rel.Unnest r ->
                passing(
                        live,
                        r.lists().stream()
                                .map(list -> List.copyOf(list.value().reads()))
                                .toList());
            case Rel.Numbering r -> passing(live, List.of(List.of(r.series(), r.ordinal())));
            case Rel.Lookup r -> passing(live, List.of(r.leftKeys()));
            case Rel.Sieve r -> passing(live, List.of(r.keys(), r.bits().columns()));
            case Rel.AssignRange _, Rel.Sample _ -> rel.inputs().stream().flatMap(input -> input.columns().stream());
        };
        return new HashSet<>(needed.toList());
    }

    public static Stream<Column> reads(WindowCall call) {
        return Stream.concat(
                reads(call.call()),
                Stream.of(call.frame().start(), call.frame().end())
                        .flatMap(bound -> Stream.ofNullable(bound.offset()))
                        .flatMap(offset -> offset.reads().stream()));
    }

    private static Stream<Column> reads(AggregateCall call) {
        return Stream.concat(
                Stream.concat(call.arguments().stream(), Stream.of(call.filter()))
                        .flatMap(expr -> expr.reads().stream()),
                SortKey.columnsOf(call.orderBy()).stream());
    }

    private static Stream<Column> window(Rel.Window window, Set<Column> live) {
        List<WindowCall> calls = window.calls().stream()
                .filter(call -> live.contains(call.result()))
                .toList();
        return calls.isEmpty()
                ? live.stream()
                : passing(
                        live,
                        List.of(
                                window.keys(),
                                SortKey.columnsOf(window.orderBy()),
                                window.ties(),
                                calls.stream().flatMap(Liveness::reads).toList()));
    }

    private static Stream<Column> sources(List<Assignment> assignments, Set<Column> live) {
        return assignments.stream()
                .filter(assignment -> live.contains(assignment.column()))
                .flatMap(assignment -> assignment.value().reads().stream());
    }

    private static Stream<Column> passing(Set<Column> live, List<List<Column>> read) {
        return Stream.concat(live.stream(), read.stream().flatMap(List::stream));
    }
}
