package reckon.planner.rewrite;

import java.util.List;
import reckon.plan.Assignment;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Rel;

/** Simplifies expressions, merges projections, and drops the branches of a union that no row can come from. */
public final class Simplify {
    private Simplify() {}

    public static Pipeline apply(Pipeline pipeline, Context context) {
        return context.mapOperators(pipeline, (rel, _) -> simplify(rel));
    }

    private static Rel simplify(Rel rel) {
        if (rel instanceof Rel.Filter filter) {
            Expr predicate = Simplifier.simplify(filter.predicate());
            // Numbers are drawn even for rows that are dropped later, and a step that is read may draw some.
            boolean removable = predicate.equals(Expr.Literal.FALSE)
                    && rel.operators().noneMatch(below -> below instanceof Rel.Numbering || below instanceof Rel.Read);
            return removable
                    ? new Rel.Values(rel.columns(), List.of())
                    : Rels.filter(filter.input(), predicate.conjuncts());
        }
        if (rel instanceof Rel.Project project) {
            Rel merged = MergeProjections.merge(project);
            return merged instanceof Rel.Project result ? simplified(result) : merged;
        }
        if (rel instanceof Rel.Join join) {
            return new Rel.Join(
                    join.kind(),
                    join.left(),
                    join.right(),
                    join.keys(),
                    Simplifier.simplify(join.condition()),
                    join.mark());
        }
        return rel instanceof Rel.Union union ? union(union) : rel;
    }

    private static Rel simplified(Rel.Project project) {
        return isEmpty(project.input())
                ? new Rel.Values(project.columns(), List.of())
                : new Rel.Project(
                        project.input(),
                        project.assignments().stream()
                                .map(assignment ->
                                        new Assignment(assignment.column(), Simplifier.simplify(assignment.value())))
                                .toList());
    }

    private static Rel union(Rel.Union union) {
        List<Rel> branches = union.branches().stream()
                .flatMap(branch -> (branch instanceof Rel.Union nested ? nested.branches() : List.of(branch)).stream())
                .filter(branch -> !isEmpty(branch))
                .toList();
        if (branches.isEmpty()) {
            return new Rel.Values(union.columns(), List.of());
        }
        return branches.size() == 1 && !union.columns().isEmpty()
                ? MergeProjections.merge(
                        new Rel.Project(branches.getFirst(), Rels.assignments(union, branches.getFirst())))
                : new Rel.Union(branches, union.columns());
    }

    private static boolean isEmpty(Rel rel) {
        return rel instanceof Rel.Values values && values.rows().isEmpty();
    }
}
