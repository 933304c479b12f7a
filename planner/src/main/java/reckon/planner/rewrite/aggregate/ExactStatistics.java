package reckon.planner.rewrite.aggregate;

import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Statistic;
import reckon.planner.rewrite.Context;

/**
 * Computes sums of DOUBLE, variances and their kin as a {@link Statistic}, whose state does not grow and can be made in parts.
 * Taking the values in sorted order would put each group in one task's memory.
 *
 * <p>The last bits can differ from the sorted sum's, so the choice rests on the pinned row counts alone, and never on an
 * estimate, a rule or the cluster.
 */
public final class ExactStatistics {
    private static final long MOST_SORTED_ROWS = 2_000_000;

    private ExactStatistics() {}

    public static Pipeline apply(Pipeline pipeline, Context context) {
        if (pipeline.sources().stream().mapToLong(Source::rows).sum() <= MOST_SORTED_ROWS) {
            return pipeline;
        }
        return context.mapOperators(
                pipeline,
                (rel, _) -> rel instanceof Rel.Aggregate aggregate
                        ? new Rel.Aggregate(
                                aggregate.input(), aggregate.keys(), Lists.map(aggregate.calls(), Statistic::exactly))
                        : rel);
    }
}
