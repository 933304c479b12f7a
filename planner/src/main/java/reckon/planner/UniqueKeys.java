package reckon.planner;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;

/** Proves that no two rows of an operator are equal on some columns, with NULL equal to NULL. It never guesses. */
public final class UniqueKeys {
    /** Joins can multiply the keys; forgetting some only loses an optimisation. */
    private static final int MAX_KEYS = 16;

    private final Map<String, Rel> steps = new HashMap<>();
    private final IdentityHashMap<Rel, List<List<Column>>> known = new IdentityHashMap<>();

    public UniqueKeys(Pipeline pipeline) {
        pipeline.steps().forEach(step -> steps.put(step.name(), step.body()));
    }

    /** Adds a step that the pipeline did not have. */
    public void define(String step, Rel body) {
        steps.put(step, body);
    }

    public boolean isUniqueOn(Rel rel, Collection<Column> columns) {
        return of(rel).stream().anyMatch(columns::containsAll);
    }

    /** An empty key means at most one row. */
    public List<List<Column>> of(Rel rel) {
        List<List<Column>> keys = known.get(rel);
        if (keys == null) {
            keys = derive(rel).stream().distinct().limit(MAX_KEYS).toList();
            known.put(rel, keys);
        }
        return keys;
    }

    private List<List<Column>> derive(Rel rel) {
        return switch (rel) {
            case Rel.Scan _, Rel.Union _, Rel.Unnest _, Rel.Opaque _, Rel.Receive _, Rel.SieveBits _ -> List.of();
            case Rel.Values values -> values.rows().size() <= 1 ? List.of(List.of()) : List.of();
            case Rel.Read read -> renamed(Objects.requireNonNull(steps.get(read.step())), read.assignments());
            case Rel.Project project -> renamed(project.input(), project.assignments());
            case Rel.Filter filter -> withoutConstants(filter);
            case Rel.Join join -> joined(join);
            case Rel.Aggregate aggregate -> List.of(aggregate.keys());
            case Rel.Dedup dedup ->
                Stream.concat(Stream.of(dedup.keys()), of(dedup.input()).stream())
                        .toList();
            case Rel.Lookup lookup -> lookup.once() ? of(lookup.input()) : List.of();
            case Rel.Limit limit -> limit.count() <= 1 ? List.of(List.of()) : of(limit.input());
            case Rel.Window _, Rel.Numbering _, Rel.Sieve _, Rel.AssignRange _, Rel.Sample _ ->
                of(rel.inputs().getFirst());
        };
    }

    private List<List<Column>> renamed(Rel input, List<Assignment> assignments) {
        Map<Column, Column> names = Assignment.renames(assignments);
        return of(input).stream()
                .filter(names.keySet()::containsAll)
                .map(key -> key.stream().map(names::get).toList())
                .toList();
    }

    private List<List<Column>> withoutConstants(Rel.Filter filter) {
        List<Column> constants = new ArrayList<>();
        for (Expr term : filter.predicate().conjuncts()) {
            if (term instanceof Expr.Compare(Expr.Comparison comparison, Expr.Ref ref, Expr.Literal _)
                    && comparison == Expr.Comparison.EQUAL) {
                constants.add(ref.column());
            }
        }
        return of(filter.input()).stream()
                .map(key -> key.stream()
                        .filter(column -> !constants.contains(column))
                        .toList())
                .toList();
    }

    private List<List<Column>> joined(Rel.Join join) {
        List<List<Column>> left = isUniqueOn(join.right(), join.rightKeys()) ? of(join.left()) : List.of();
        List<List<Column>> right = isUniqueOn(join.left(), join.leftKeys()) ? of(join.right()) : List.of();
        return switch (join.kind()) {
            case SEMI, ANTI, MARK, SINGLE -> of(join.left());
            case INNER -> Stream.concat(left.stream(), right.stream()).toList();
            // Padding repeats NULLs on the right.
            case LEFT -> left;
            case FULL -> List.of();
        };
    }
}
