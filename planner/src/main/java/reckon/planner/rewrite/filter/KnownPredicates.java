package reckon.planner.rewrite.filter;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.planner.rewrite.ValueSet;
import reckon.planner.rewrite.column.Renaming;

/** The predicates that hold on every row of an operator, because a filter below it has applied them. */
final class KnownPredicates {
    private final Map<String, Rel> steps = new HashMap<>();
    private final IdentityHashMap<Rel, List<Expr>> known = new IdentityHashMap<>();

    KnownPredicates(Pipeline pipeline) {
        pipeline.steps().forEach(step -> steps.put(step.name(), step.body()));
    }

    boolean holds(Rel rel, Expr predicate) {
        return of(rel).stream().anyMatch(fact -> ValueSet.implies(fact, predicate));
    }

    List<Expr> of(Rel rel) {
        List<Expr> facts = known.get(rel);
        if (facts == null) {
            facts = derive(rel).stream().distinct().toList();
            known.put(rel, facts);
        }
        return facts;
    }

    private List<Expr> derive(Rel rel) {
        return switch (rel) {
            case Rel.Scan _, Rel.Values _, Rel.Union _, Rel.Opaque _, Rel.Receive _, Rel.SieveBits _ -> List.of();
            case Rel.Read read ->
                renamed(of(Objects.requireNonNull(steps.get(read.step()))), Assignment.renames(read.assignments()));
            case Rel.Project project -> renamed(of(project.input()), Assignment.renames(project.assignments()));
            case Rel.Filter filter ->
                Lists.join(of(filter.input()), filter.predicate().conjuncts());
            case Rel.Aggregate aggregate ->
                of(aggregate.input()).stream()
                        .filter(fact ->
                                !fact.reads().isEmpty() && aggregate.keys().containsAll(fact.reads()))
                        .toList();
            case Rel.Join join ->
                switch (join.kind()) {
                    case INNER -> Lists.join(of(join.left()), of(join.right()));
                    case LEFT, SINGLE, SEMI, ANTI, MARK -> of(join.left());
                    case FULL -> List.of();
                };
            case Rel.Dedup _,
                    Rel.Window _,
                    Rel.Limit _,
                    Rel.Unnest _,
                    Rel.Numbering _,
                    Rel.Sieve _,
                    Rel.Lookup _,
                    Rel.AssignRange _,
                    Rel.Sample _ -> of(rel.inputs().getFirst());
        };
    }

    /** The predicates whose columns all have a new name, under those names. */
    static List<Expr> renamed(List<Expr> predicates, Map<Column, Column> names) {
        return predicates.stream()
                .filter(predicate -> names.keySet().containsAll(predicate.reads()))
                .map(new Renaming(column -> names.getOrDefault(column, column))::expr)
                .toList();
    }
}
