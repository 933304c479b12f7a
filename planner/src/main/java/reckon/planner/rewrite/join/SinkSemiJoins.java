package reckon.planner.rewrite.join;

import java.util.List;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Raising;
import reckon.plan.Rel;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.column.Renaming;

/**
 * Applies a selective IN or EXISTS to the table that it tests, so that join order can count on it.
 *
 * <pre>(a JOIN b) SEMI JOIN c ON a.k  =>  (a SEMI JOIN c ON a.k) JOIN b</pre>
 */
public record SinkSemiJoins(Estimator estimator) {
    private static final double MAX_KEPT_SHARE = 0.5;

    public static Pipeline apply(Pipeline pipeline, Context context) {
        SinkSemiJoins rule = new SinkSemiJoins(context.estimator(pipeline));
        return context.mapOperators(
                pipeline,
                (rel, _) -> rel instanceof Rel.Join join
                                && join.kind() == Rel.JoinKind.SEMI
                                && !Raising.canRaise(join.condition())
                        ? rule.sink(join)
                        : rel);
    }

    private Rel sink(Rel.Join semi) {
        if (!JoinGraph.isReorderable(semi.left())) {
            return semi;
        }
        if (semi.left() instanceof Rel.Project project) {
            Rel renamed = Renaming.below(project).operator(semi);
            return project.mapInputs(input -> sink(on(input, (Rel.Join) renamed)));
        }
        List<Column> tested = Lists.join(semi.leftKeys(), semi.condition().reads()).stream()
                .filter(semi.left().columns()::contains)
                .toList();
        for (Rel side : semi.left().inputs()) {
            if (side.columns().containsAll(tested)
                    && estimator.rows(on(side, semi)) <= MAX_KEPT_SHARE * estimator.rows(side)) {
                return semi.left().mapInputs(input -> input.equals(side) ? sink(on(side, semi)) : input);
            }
        }
        return semi;
    }

    private static Rel.Join on(Rel left, Rel.Join semi) {
        return new Rel.Join(semi.kind(), left, semi.right(), semi.keys(), semi.condition(), null);
    }
}
