package reckon.planner.rewrite.aggregate;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.planner.Rule;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;

/**
 * Groups facts by a join's keys first, so that the join and the keys that it adds meet one row for each.
 *
 * <pre>
 * Aggregate(F JOIN D ON k, name, sum(x))  =>  Aggregate(Aggregate(F, k, s := sum(x)) JOIN D ON k, name, sum(s))
 * </pre>
 *
 * The second aggregate stays, so neither side need be unique.
 */
public record AggregateBeforeJoin(Context context, Estimator estimator, Context.Site site) {
    private static final double LEAST_ROWS_PER_GROUP = 5;
    /** With more finer groups for each final one, grouping once is quicker. So it is if all groups fit a cache. */
    private static final double MOST_FINER_GROUPS = 2;

    private static final double LEAST_GROUPS = 20_000;
    private static final double LEAST_KEPT_SHARE = 0.5;

    public static Pipeline apply(Pipeline pipeline, Context context) {
        Estimator estimator = context.estimator(pipeline);
        return context.mapOperators(
                pipeline,
                (rel, site) -> rel instanceof Rel.Aggregate aggregate
                        ? new AggregateBeforeJoin(context, estimator, site)
                                .sink(aggregate, aggregate.input(), aggregate.keys(), aggregate.calls())
                                .orElse(rel)
                        : rel);
    }

    /** The keys and calls are the aggregate's, in terms of these rows. */
    private Optional<Rel> sink(Rel.Aggregate aggregate, Rel rows, List<Column> keys, List<AggregateCall> calls) {
        if (rows instanceof Rel.Project project
                && project.assignments().stream().allMatch(Assignment::isRename)) {
            UnaryOperator<Expr> inline = Rels.inlining(project.assignments());
            UnaryOperator<Column> origin =
                    column -> inline.apply(column.ref()).reads().getFirst();
            return sink(
                    aggregate,
                    project.input(),
                    Lists.map(keys, origin),
                    Lists.map(calls, call -> call.over(origin, call.result())));
        }
        if (keys.isEmpty()
                || !(rows instanceof Rel.Join join)
                || !join.condition().equals(Expr.Literal.TRUE)
                || join.keys().isEmpty()
                || (join.kind() != Rel.JoinKind.INNER && join.kind() != Rel.JoinKind.LEFT)) {
            return Optional.empty();
        }
        return below(join, true, keys, calls)
                .or(() -> below(join, false, keys, calls))
                .map(merged -> {
                    site.applied(
                            Rule.AGGREGATE_BEFORE_JOIN,
                            Rels.describe(aggregate) + " is begun before " + Rels.describe(join));
                    return new Rel.Project(
                            merged,
                            Assignment.pairs(
                                    aggregate.columns(), Lists.join(keys, Lists.map(calls, AggregateCall::result))));
                });
    }

    private Optional<Rel> below(Rel.Join join, boolean onLeft, List<Column> keys, List<AggregateCall> calls) {
        Rel side = onLeft ? join.left() : join.right();
        boolean isPadded = !onLeft && join.kind() == Rel.JoinKind.LEFT;
        List<Column> finer = Lists.distinct(
                Lists.join(onLeft ? join.leftKeys() : join.rightKeys(), Lists.filter(keys, side.columns()::contains)));
        if (!calls.stream()
                        .allMatch(call -> side.columns().containsAll(call.reads())
                                && cannotOverflow(call)
                                && (!isPadded || skipsNulls(call)))
                || finer.stream().anyMatch(key -> key.type().hidesDifferences())) {
            return Optional.empty();
        }
        return TwoSteps.of(context, calls)
                .filter(_ -> pays(join, side, keys, finer))
                .map(steps -> {
                    Rel early = new Rel.Aggregate(side, finer, steps.partials());
                    Rel joined = new Rel.Join(
                            join.kind(),
                            onLeft ? early : join.left(),
                            onLeft ? join.right() : early,
                            join.keys(),
                            join.condition(),
                            null);
                    return steps.merge(joined, Lists.distinct(keys), List.of());
                });
    }

    /** It also meets the rows that the join drops. */
    private static boolean cannotOverflow(AggregateCall call) {
        return call.arguments().stream()
                .map(Expr::type)
                .noneMatch(type -> type.equals(Type.HUGEINT) || type.width() > 18);
    }

    private static boolean skipsNulls(AggregateCall call) {
        return !call.arguments().isEmpty() && call.arguments().getFirst() instanceof Expr.Ref;
    }

    private boolean pays(Rel.Join join, Rel side, List<Column> keys, List<Column> finer) {
        double last = estimator.distinct(join, keys);
        if (last < LEAST_GROUPS || estimator.rows(join) < LEAST_KEPT_SHARE * estimator.rows(side)) {
            return false;
        }
        double groups = estimator.distinct(side, finer);
        return groups * LEAST_ROWS_PER_GROUP <= estimator.rows(side) && groups <= MOST_FINER_GROUPS * last;
    }
}
