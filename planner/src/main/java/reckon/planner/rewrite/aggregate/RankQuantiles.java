package reckon.planner.rewrite.aggregate;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.planner.Rule;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;

/**
 * Finds the medians and quantiles of a large group by rank, on all workers. DuckDB would hold the group's values in one
 * task, and cannot spill them.
 *
 * <pre>
 * Aggregate(X, k, median(x), others)  =>  Aggregate(X, k, others) JOIN Quantiles(X, k, x)
 * </pre>
 */
public record RankQuantiles(Context context, Estimator estimator) {
    /** The list of values doubles as it grows, and the task also holds the rows that it was sent. */
    private static final double MEMORY_PER_VALUE_BYTE = 16;

    private static final double LEAST_SEEN_SHARE = 0.001;

    private static final Set<String> HOLD_VALUES =
            Set.of("median", "quantile", "quantile_cont", "quantile_disc", "mad");

    public static Pipeline apply(Pipeline pipeline, Context context) {
        RankQuantiles rule = new RankQuantiles(context, context.estimator(pipeline));
        return context.mapOperators(
                pipeline, (rel, site) -> rel instanceof Rel.Aggregate aggregate ? rule.split(aggregate, site) : rel);
    }

    private Rel split(Rel.Aggregate aggregate, Context.Site site) {
        List<AggregateCall> ranked = Lists.filter(aggregate.calls(), Quantiles::canMake);
        if (ranked.isEmpty() || !outgrowsTask(aggregate)) {
            return aggregate;
        }
        site.applied(
                Rule.RANK_QUANTILES, Rels.describe(aggregate) + " finds its quantiles by rank, since a group is large");
        List<Column> keys = aggregate.keys();
        Rel input = share(aggregate.input(), "measured", site);
        Map<Expr, List<AggregateCall>> byValue = ranked.stream()
                .collect(Collectors.groupingBy(Formulas::filtered, LinkedHashMap::new, Collectors.toList()));
        List<Rel> quantiles = byValue.values().stream()
                .map(calls -> share(Quantiles.of(context, input, keys, calls), "quantiles", site))
                .toList();
        List<AggregateCall> others = Lists.filter(aggregate.calls(), call -> !ranked.contains(call));
        List<Rel> parts =
                others.isEmpty() ? quantiles : Lists.join(List.of(new Rel.Aggregate(input, keys, others)), quantiles);
        Formulas formulas = new Formulas(context);
        Rel joined = parts.stream()
                .reduce((left, right) -> formulas.beside(left, right, keys))
                .orElseThrow();
        return Rels.exactly(joined, aggregate.columns());
    }

    /** Each quantile, and each call with an order, holds its own copy of the group's values. */
    private boolean outgrowsTask(Rel.Aggregate aggregate) {
        Rel input = aggregate.input();
        double rows = mostRows(input) * estimator.hottestShare(input, aggregate.keys());
        double valueBytes = aggregate.calls().stream()
                .filter(call ->
                        HOLD_VALUES.contains(call.function()) || !call.orderBy().isEmpty())
                .flatMap(call -> call.arguments().stream().limit(1))
                .mapToDouble(value -> estimator.rowBytes(input, List.copyOf(value.reads())))
                .sum();
        return rows * valueBytes * MEMORY_PER_VALUE_BYTE
                > (double) context.options.cluster().memoryBytesPerSlot();
    }

    /** A filter that the sample hardly passes may still pass most rows, as in files that are in time order. */
    private double mostRows(Rel rel) {
        return switch (rel) {
            case Rel.Project project -> mostRows(project.input());
            case Rel.Filter filter -> {
                double share = estimator.rows(filter) / Math.max(1, estimator.rows(filter.input()));
                yield mostRows(filter.input()) * (share < LEAST_SEEN_SHARE ? 1 : share);
            }
            default -> estimator.rows(rel);
        };
    }

    /** An aggregate further up is estimated through the new view. */
    private Rel share(Rel rel, String purpose, Context.Site site) {
        Rel.Read read = site.share(rel, purpose);
        estimator.define(read.step(), rel);
        return read;
    }
}
