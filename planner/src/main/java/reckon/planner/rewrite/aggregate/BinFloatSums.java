package reckon.planner.rewrite.aggregate;

import static reckon.planner.rewrite.aggregate.Formulas.template;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.OrderSensitivity;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Type;
import reckon.planner.Magnitude;
import reckon.planner.Merge;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;

/**
 * Adds floating-point values of like magnitude as integers, which gives the same bits in any order and so can be done in
 * parts. Adding them in sorted order would put each group in one task's memory.
 *
 * <pre>
 * Aggregate(X, k, sum(x))  =>  Aggregate(Aggregate(X, (k, scale(x)), whole := sum(x * scale²)), k, sum(whole / scale²))
 * </pre>
 *
 * The last bits can differ from the sorted sum's, so the choice rests on the pinned row counts alone, and never on an
 * estimate, a rule or the cluster.
 */
public final class BinFloatSums {
    private static final long MOST_SORTED_ROWS = 2_000_000;

    private static final String WHOLE = "CAST(CASE WHEN isfinite(?) THEN (? * ?) * ? END AS HUGEINT)";
    private static final String PART = "CASE WHEN isfinite(?) THEN (CAST(? AS DOUBLE) / ?) / ? ELSE ? END";

    private final Formulas formulas;
    private final List<Assignment> values = new ArrayList<>();
    private final List<Assignment> scales = new ArrayList<>();
    private final List<Assignment> wholes = new ArrayList<>();
    private final List<AggregateCall> byBin = new ArrayList<>();
    private final List<Assignment> parts = new ArrayList<>();
    private final List<AggregateCall> byKey = new ArrayList<>();
    private final List<Assignment> results = new ArrayList<>();

    private BinFloatSums(Context context) {
        this.formulas = new Formulas(context);
    }

    static boolean appliesTo(Pipeline pipeline) {
        return pipeline.sources().stream().mapToLong(Source::rows).sum() > MOST_SORTED_ROWS;
    }

    public static Pipeline apply(Pipeline pipeline, Context context) {
        if (!appliesTo(pipeline)) {
            return pipeline;
        }
        return context.mapOperators(
                pipeline,
                (rel, site) -> rel instanceof Rel.Aggregate aggregate
                                && aggregate.calls().stream().anyMatch(BinFloatSums::isFloatSum)
                        ? Rels.exactly(new BinFloatSums(context).split(aggregate, site), aggregate.columns())
                        : rel);
    }

    /** Calls that cannot be made bin by bin are made beside the sums and joined to them. */
    private Rel split(Rel.Aggregate aggregate, Context.Site site) {
        List<Column> keys = aggregate.keys();
        if (aggregate.calls().stream()
                .allMatch(call -> isFloatSum(call) || Merge.of(call).isPresent())) {
            return sums(aggregate.input(), keys, aggregate.calls());
        }
        Rel input = site.share(aggregate.input(), "summed");
        Rel binned = site.share(sums(input, keys, Lists.filter(aggregate.calls(), BinFloatSums::isFloatSum)), "sums");
        Rel others = new Rel.Aggregate(input, keys, Lists.filter(aggregate.calls(), call -> !isFloatSum(call)));
        return formulas.beside(others, binned, keys);
    }

    private static boolean isFloatSum(AggregateCall call) {
        return OrderSensitivity.onlyRounds(call) && OrderSensitivity.dependsOnOrder(call) && isPlain(call);
    }

    private static boolean isPlain(AggregateCall call) {
        return !call.distinct() && call.orderBy().isEmpty() && call.arguments().size() <= 1;
    }

    private Rel sums(Rel input, List<Column> keys, List<AggregateCall> calls) {
        for (AggregateCall call : calls) {
            results.add(new Assignment(call.result(), isFloatSum(call) ? floatSum(call) : merged(call)));
        }
        Rel scaled = Formulas.extend(input, List.of(values, scales, wholes));
        Rel bins = new Rel.Aggregate(
                scaled, Lists.join(keys, scales.stream().map(Assignment::column).toList()), byBin);
        return Rel.Project.extend(new Rel.Aggregate(Rel.Project.extend(bins, parts), keys, byKey), results);
    }

    private Expr merged(AggregateCall call) {
        Column ofBin = formulas.context().columns.copy(call.result());
        byBin.add(new AggregateCall(ofBin, call.function(), call.arguments(), false, call.filter(), List.of()));
        if (!Set.of("count", "count_star").contains(call.function())) {
            return formulas.aggregate(byKey, Merge.of(call).orElseThrow().aggregate(), ofBin.type(), ofBin.ref());
        }
        // A total over no rows has no bins.
        return template("coalesce(?, 0)", Type.BIGINT, formulas.aggregate(byKey, "sum", Type.HUGEINT, ofBin.ref()));
    }

    private Expr floatSum(AggregateCall call) {
        Expr value = formulas.assign(values, "value", Formulas.filteredDouble(call));
        Expr scale = formulas.assign(scales, "magnitude", Magnitude.of(value));
        Expr whole = formulas.assign(wholes, "whole", template(WHOLE, Type.HUGEINT, value, value, scale, scale));
        Expr binSum = formulas.aggregate(byBin, "sum", Type.HUGEINT, whole);
        Expr part = formulas.assign(parts, "part", template(PART, Type.DOUBLE, scale, binSum, scale, scale, scale));
        Expr result = formulas.aggregate(byKey, "sum", Type.DOUBLE, part);
        if (!call.function().startsWith("sum")) {
            Expr count = formulas.aggregate(
                    byKey, "sum", Type.HUGEINT, formulas.aggregate(byBin, "count", Type.BIGINT, value));
            result = template("? / CAST(? AS DOUBLE)", Type.DOUBLE, result, count);
        }
        return result;
    }
}
