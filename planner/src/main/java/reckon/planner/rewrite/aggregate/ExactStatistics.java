package reckon.planner.rewrite.aggregate;

import reckon.plan.AggregateCall;
import reckon.plan.Lists;
import reckon.plan.OrderSensitivity;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Statistic;
import reckon.planner.rewrite.Context;

/**
 * Computes {@code corr} and its kin as a {@link Statistic}, whose state does not grow. Taking the values in sorted order
 * would put each group in one task's memory. The last bits can differ, so it applies where {@link BinFloatSums} does.
 */
public final class ExactStatistics {
    private ExactStatistics() {}

    public static Pipeline apply(Pipeline pipeline, Context context) {
        if (!BinFloatSums.appliesTo(pipeline)) {
            return pipeline;
        }
        return context.mapOperators(
                pipeline,
                (rel, _) -> rel instanceof Rel.Aggregate aggregate
                        ? new Rel.Aggregate(
                                aggregate.input(),
                                aggregate.keys(),
                                Lists.map(aggregate.calls(), ExactStatistics::exactly))
                        : rel);
    }

    /** Sums and variances have rules that also split their work. */
    private static AggregateCall exactly(AggregateCall call) {
        return OrderSensitivity.onlyRounds(call) || SplitVariances.isVariance(call) ? call : Statistic.exactly(call);
    }
}
