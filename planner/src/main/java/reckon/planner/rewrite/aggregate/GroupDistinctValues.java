package reckon.planner.rewrite.aggregate;

import java.util.List;
import java.util.Optional;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.planner.ExprText;
import reckon.planner.Rule;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;

/**
 * Groups by the values of DISTINCT calls first, which can be done in part before rows are sent.
 *
 * <pre>
 * Aggregate(X, k, f(DISTINCT v), sum(a))  =>  Aggregate(Aggregate(X, (k, v), s := sum(a)), k, f(v), sum(s))
 * </pre>
 */
public record GroupDistinctValues(Context context, Estimator estimator) {
    private static final double LEAST_ROWS_PER_GROUP = 10;

    public static Pipeline apply(Pipeline pipeline, Context context) {
        GroupDistinctValues rule = new GroupDistinctValues(context, context.estimator(pipeline));
        return context.mapOperators(
                pipeline,
                (rel, site) -> rel instanceof Rel.Aggregate aggregate
                        ? rule.split(aggregate, site).orElse(rel)
                        : rel);
    }

    private Optional<Rel> split(Rel.Aggregate aggregate, Context.Site site) {
        List<AggregateCall> distinct =
                Lists.filter(aggregate.calls(), call -> !call.distinctOn().isEmpty());
        if (Lists.grouped(distinct, AggregateCall::distinctOn).size() != 1) {
            return Optional.empty();
        }
        Rel input = aggregate.input();
        List<Column> values = distinct.getFirst().distinctOn();
        List<Column> finer = Lists.distinct(Lists.join(aggregate.keys(), values));
        if (finer.stream().anyMatch(key -> key.type().hidesDifferences())
                || estimator.distinct(input, finer) * LEAST_ROWS_PER_GROUP > estimator.rows(input)) {
            return Optional.empty();
        }
        return TwoSteps.of(context, Lists.filter(aggregate.calls(), call -> !distinct.contains(call)))
                .map(steps -> {
                    site.applied(
                            Rule.ROLL_UP_GROUPS,
                            Rels.describe(aggregate) + " first groups by " + ExprText.names(values) + " too");
                    Rel groups = new Rel.Aggregate(input, finer, steps.partials());
                    return Rels.exactly(
                            steps.merge(groups, aggregate.keys(), Lists.map(distinct, AggregateCall::withoutDistinct)),
                            aggregate.columns());
                });
    }
}
