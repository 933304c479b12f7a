package reckon.sql.fraction;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.WindowCall;

/** Drops what {@link Twins} has added and nothing reads, so that a step without a use of fractions is as it was bound. */
public final class UnusedTwins {
    private final Predicate<Column> isAdded;
    private final Set<Column> read = new HashSet<>();

    UnusedTwins(Predicate<Column> isAdded) {
        this.isAdded = isAdded;
    }

    public void keep(Collection<Column> columns) {
        read.addAll(columns);
    }

    private boolean stays(Column column) {
        return !isAdded.test(column) || read.contains(column);
    }

    /** Takes each step after its readers. */
    public Rel dropped(Rel rel) {
        return switch (rel) {
            case Rel.Project r -> project(r);
            case Rel.Read r -> {
                List<Integer> places = staying(r.columns());
                List<Column> origins = Lists.map(places, r.origins()::get);
                keep(origins);
                yield new Rel.Read(r.step(), Lists.map(places, r.columns()::get), origins);
            }
            case Rel.Values r -> {
                List<Integer> places = staying(r.columns());
                yield new Rel.Values(
                        Lists.map(places, r.columns()::get), Lists.map(r.rows(), row -> Lists.map(places, row::get)));
            }
            case Rel.Union r -> {
                List<Integer> places = staying(r.columns());
                r.branches().forEach(branch -> keep(Lists.map(places, branch.columns()::get)));
                yield new Rel.Union(Lists.map(r.branches(), this::dropped), Lists.map(places, r.columns()::get));
            }
            case Rel.Aggregate r -> {
                List<AggregateCall> calls = Lists.filter(r.calls(), call -> stays(call.result()));
                keep(r.keys());
                calls.forEach(call -> keep(call.reads()));
                yield new Rel.Aggregate(dropped(r.input()), r.keys(), calls);
            }
            case Rel.Window r -> {
                List<WindowCall> calls = Lists.filter(r.calls(), call -> stays(call.result()));
                keep(Lists.join(r.keys(), SortKey.columnsOf(r.orderBy())));
                calls.forEach(call -> keep(call.call().reads()));
                yield new Rel.Window(dropped(r.input()), r.keys(), r.orderBy(), r.ties(), calls);
            }
            case Rel.Filter r -> below(r, r.predicate().reads());
            case Rel.Join r ->
                below(r, Lists.join(r.leftKeys(), r.rightKeys(), r.condition().reads()));
            case Rel.Dedup r -> below(r, Lists.join(r.keys(), SortKey.columnsOf(r.orderBy())));
            case Rel.Limit r -> below(r, SortKey.columnsOf(r.orderBy()));
            case Rel.Unnest r ->
                below(
                        r,
                        r.lists().stream()
                                .flatMap(list -> list.value().reads().stream())
                                .toList());
            case Rel.Scan _,
                    Rel.Numbering _,
                    Rel.Opaque _,
                    Rel.Lookup _,
                    Rel.Receive _,
                    Rel.AssignRange _,
                    Rel.Sample _,
                    Rel.Sieve _,
                    Rel.SieveBits _ -> below(rel, List.of());
        };
    }

    private Rel below(Rel rel, Collection<Column> reads) {
        keep(reads);
        return rel.mapInputs(this::dropped);
    }

    private List<Integer> staying(List<Column> columns) {
        return IntStream.range(0, columns.size())
                .filter(i -> stays(columns.get(i)))
                .boxed()
                .toList();
    }

    private Rel project(Rel.Project project) {
        List<Assignment> assignments = Lists.filter(project.assignments(), assignment -> stays(assignment.column()));
        assignments.forEach(assignment -> keep(assignment.value().reads()));
        Rel input = dropped(project.input());
        Rel result = new Rel.Project(input, assignments);
        boolean wasForTwins = assignments.size() < project.assignments().size()
                && assignments.stream().allMatch(Assignment::isKept)
                && result.columns().equals(input.columns());
        return wasForTwins ? input : result;
    }
}
