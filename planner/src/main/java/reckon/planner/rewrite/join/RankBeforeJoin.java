package reckon.planner.rewrite.join;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.OrderSensitivity;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.planner.Rule;
import reckon.planner.UniqueKeys;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Liveness;
import reckon.planner.rewrite.Rels;
import reckon.planner.rewrite.column.Renaming;

/**
 * Ranks narrower rows, and without waiting for the other side of a join.
 *
 * <pre>Window(by k, lines JOIN invoices ON k)  =>  Window(by k, lines) JOIN invoices ON k</pre>
 *
 * The other side must be unique on the join's keys, and those must be keys of the window. Then the join keeps or drops
 * whole partitions, and what it adds is constant in each, so it breaks no tie.
 */
public record RankBeforeJoin(UniqueKeys unique, Estimator estimator, Context.Site site) {
    /** A join that drops more than this is better run first. */
    private static final double MIN_KEPT_SHARE = 0.5;

    public static Pipeline apply(Pipeline pipeline, Context context) {
        UniqueKeys unique = new UniqueKeys(pipeline);
        Estimator estimator = context.estimator(pipeline);
        return context.mapOperators(
                pipeline,
                (rel, site) -> rel instanceof Rel.Window window
                        ? new RankBeforeJoin(unique, estimator, site)
                                .sink(window)
                                .orElse(rel)
                        : rel);
    }

    private Optional<Rel> sink(Rel.Window window) {
        if (!window.calls().stream().allMatch(OrderSensitivity::onlyRanks)) {
            return Optional.empty();
        }
        if (window.input() instanceof Rel.Project project && Rels.onlyRenames(project)) {
            Rel renamed = Renaming.below(project).operator(window);
            List<Assignment> results = window.calls().stream()
                    .map(call -> Assignment.keep(call.result()))
                    .toList();
            return sink((Rel.Window) renamed.mapInputs(_ -> project.input()))
                    .map(sunk -> new Rel.Project(sunk, Lists.join(project.assignments(), results)));
        }
        if (!(window.input() instanceof Rel.Join join) || !join.condition().equals(Expr.Literal.TRUE)) {
            return Optional.empty();
        }
        Optional<Rel> sunk = Optional.empty();
        if (join.kind() == Rel.JoinKind.INNER || join.kind() == Rel.JoinKind.LEFT) {
            sunk = below(window, join, join.left(), join.leftKeys(), unique.isUniqueOn(join.right(), join.rightKeys()));
        }
        if (sunk.isEmpty() && join.kind() == Rel.JoinKind.INNER) {
            sunk = below(window, join, join.right(), join.rightKeys(), unique.isUniqueOn(join.left(), join.leftKeys()));
        }
        return sunk;
    }

    private Optional<Rel> below(Rel.Window window, Rel.Join join, Rel near, List<Column> keys, boolean farIsUnique) {
        List<Column> ties =
                window.ties().stream().filter(near.columns()::contains).toList();
        Rel.Window early = new Rel.Window(near, window.keys(), window.orderBy(), ties, window.calls());
        if (!farIsUnique
                || !window.keys().containsAll(keys)
                || !early.columns().containsAll(Liveness.needs(early, new HashSet<>(early.columns())))
                || estimator.rows(join) < MIN_KEPT_SHARE * estimator.rows(near)) {
            return Optional.empty();
        }
        site.applied(
                Rule.RANK_BEFORE_JOIN,
                Rels.describe(window) + " runs before " + Rels.describe(join)
                        + ", which keeps or drops whole partitions");
        Rel ranked = sink(early).orElse(early);
        return Optional.of(
                Rels.exactly(join.mapInputs(input -> input.equals(near) ? ranked : input), window.columns()));
    }
}
