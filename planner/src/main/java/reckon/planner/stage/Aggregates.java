package reckon.planner.stage;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import reckon.plan.AggregateCall;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.planner.ExprText;
import reckon.planner.Rule;

/** Places aggregates: in part before the exchange where that pays, and distinct ones on all workers. */
final class Aggregates {
    /**
     * A partial aggregate pays when a group has this many rows over all tasks. Evenly spread they would seldom meet,
     * but real keys are clustered or skewed, and the partial result is also what keeps a hot key off one task.
     */
    private static final double LEAST_ROWS_PER_GROUP = 3;

    private final Context context;
    private final Graph graph;

    Aggregates(Context context) {
        this.context = context;
        graph = context.graph();
    }

    Placed place(Rel.Aggregate aggregate, Rows input) {
        List<Column> keys = aggregate.keys();
        double groups = context.estimator().rows(aggregate);
        String few = keys.isEmpty() ? "it has no keys" : "its input is small";
        if (context.grouping().isGrouped(input, keys)) {
            return Placed.after(input, input, whole(input, keys, aggregate.calls(), groups), few);
        }
        if (context.options().enabled(Rule.REUSE_PARTITIONING) && RangeAggregate.suits(input, aggregate)) {
            Optional<List<SplitCall>> split = split(aggregate.calls());
            if (split.isPresent()) {
                return inRanges(aggregate, split.get(), input, groups);
            }
        }
        int partitions = context.exchanges().partitions(input);
        boolean hot = keys.isEmpty() || context.grouping().isHot(aggregate.input(), keys, partitions);
        if (context.allows(Rule.COMBINE_EARLY) && (hot || groups * LEAST_ROWS_PER_GROUP <= input.count())) {
            Optional<List<SplitCall>> split = split(aggregate.calls());
            if (split.isPresent() && !aggregate.columns().isEmpty()) {
                Rows partial = partial(input, keys, split.get(), groups);
                Rows grouped = keys.isEmpty() && partial.tasks() > 1
                        ? context.exchanges().collect(partial)
                        : context.grouping().regroup(partial, keys, aggregate);
                Rows results = merge(grouped, keys, aggregate.calls(), split.get(), groups);
                offerSample(aggregate, split.get(), input, results);
                return Placed.after(input, grouped, results, few).preceded("in part where the rows are");
            }
            if (hot
                    && partitions > 1
                    && split(Lists.map(aggregate.calls(), Aggregates::withoutDistinct))
                            .isPresent()
                    && aggregate.calls().stream().anyMatch(AggregateCall::distinct)) {
                return spreadDistinct(aggregate, input);
            }
        }
        Rows grouped = context.grouping().regroup(input, keys, aggregate);
        String reason = keys.isEmpty() ? "it has no keys, and needs all of its rows at once" : few;
        return Placed.after(input, grouped, whole(grouped, keys, aggregate.calls(), groups), reason);
    }

    private Placed inRanges(Rel.Aggregate aggregate, List<SplitCall> split, Rows input, double groups) {
        List<Column> keys = aggregate.keys();
        Rows results = RangeAggregate.place(
                context,
                whole(input, keys, partialCalls(split), groups),
                partials -> finish(
                        partials,
                        keys,
                        aggregate.calls(),
                        split,
                        partial -> partial.call().result().ref()),
                partials -> merge(partials, keys, aggregate.calls(), split, input.tasks()));
        RangeAggregate.beforeExchange(graph, input).ifPresent(sent -> offerSample(aggregate, split, sent, results));
        return new Placed(results, "already in ranges of " + ExprText.names(keys) + "; only keys at a cut are merged");
    }

    /** @param sent the aggregate's rows, before they have moved */
    private void offerSample(Rel.Aggregate aggregate, List<SplitCall> split, Rows sent, Rows results) {
        List<Column> keys = aggregate.keys();
        if (results.tasks() > 1) {
            context.groupSamples().offer(results, keys, fraction -> {
                double groups = fraction * results.count();
                Rows some = graph.map(sent, fraction * sent.count(), rows -> new Rel.Sample(rows, keys, fraction));
                Rows partials = context.exchanges().collect(partial(some, keys, split, groups));
                return merge(partials, keys, aggregate.calls(), split, groups);
            });
        }
    }

    /**
     * For the planner's own aggregates, whose calls all split and whose groups are few. The result is in one task.
     *
     * @param partials how many groups all tasks have together
     */
    Rows summarise(Rows input, List<Column> keys, List<AggregateCall> calls, double groups, double partials) {
        List<SplitCall> split = split(calls).orElseThrow();
        Rows partial = whole(input, keys, partialCalls(split), partials);
        int partitions = context.exchanges().partitions(partial);
        Rows grouped = partitions == 1 && partial.tasks() > 1
                ? context.exchanges().collect(partial)
                : context.exchanges().hash(partial, keys, partitions);
        return context.exchanges().collect(merge(grouped, keys, calls, split, groups));
    }

    private Rows whole(Rows input, List<Column> keys, List<AggregateCall> calls, double groups) {
        return graph.map(input, groups, rows -> new Rel.Aggregate(rows, keys, calls));
    }

    private Optional<List<SplitCall>> split(List<AggregateCall> calls) {
        List<SplitCall> split = calls.stream()
                .flatMap(call -> SplitCall.of(call, graph).stream())
                .toList();
        return split.size() == calls.size() ? Optional.of(split) : Optional.empty();
    }

    private Rows partial(Rows input, List<Column> keys, List<SplitCall> split, double groups) {
        return whole(input, keys, partialCalls(split), Context.rowsAfterCombining(input, groups));
    }

    private static List<AggregateCall> partialCalls(List<SplitCall> split) {
        return split.stream()
                .flatMap(call -> call.partials().stream())
                .map(SplitCall.Partial::call)
                .toList();
    }

    private Rows merge(
            Rows grouped, List<Column> keys, List<AggregateCall> calls, List<SplitCall> split, double groups) {
        Map<SplitCall.Partial, AggregateCall> merges = new LinkedHashMap<>();
        split.stream()
                .flatMap(call -> call.partials().stream())
                .forEach(partial ->
                        merges.put(partial, partial.merging(partial.call().result(), graph)));
        return finish(
                whole(grouped, keys, List.copyOf(merges.values()), groups),
                keys,
                calls,
                split,
                partial -> Build.cast(
                        Objects.requireNonNull(merges.get(partial)).result().ref(),
                        partial.call().result().type()));
    }

    /** @param merged a partial result over all rows of its group */
    private Rows finish(
            Rows groups,
            List<Column> keys,
            List<AggregateCall> calls,
            List<SplitCall> split,
            Function<SplitCall.Partial, Expr> merged) {
        List<Assignment> results = new ArrayList<>(Lists.map(keys, Assignment::keep));
        for (int i = 0; i < calls.size(); i++) {
            SplitCall call = split.get(i);
            results.add(new Assignment(calls.get(i).result(), call.finish().apply(Lists.map(call.partials(), merged))));
        }
        return graph.map(groups, rows -> new Rel.Project(rows, results));
    }

    /**
     * {@code count(DISTINCT x) GROUP BY k} becomes {@code count(x)} over the distinct pairs of k and x, which hash evenly
     * however few the keys are. Calls on different values are aggregated apart, and joined on the keys.
     */
    private Placed spreadDistinct(Rel.Aggregate aggregate, Rows input) {
        List<Column> keys = aggregate.keys();
        double groups = context.estimator().rows(aggregate);
        List<Rows> results = new ArrayList<>();
        for (List<AggregateCall> calls : Lists.grouped(aggregate.calls(), Aggregates::distinctOn)) {
            Rel source = aggregate.input();
            Rows rows = input;
            List<Column> values = distinctOn(calls.getFirst());
            if (!values.isEmpty()) {
                Rel.Aggregate pairs = new Rel.Aggregate(source, Lists.distinct(Lists.join(keys, values)), List.of());
                rows = place(pairs, input).rows();
                source = pairs;
            }
            results.add(place(new Rel.Aggregate(source, keys, Lists.map(calls, Aggregates::withoutDistinct)), rows)
                    .rows());
        }
        Rows joined = results.getFirst();
        for (Rows more : results.subList(1, results.size())) {
            joined = joinOnKeys(joined, more, keys, groups);
        }
        return new Placed(joined, "its distinct values are found on all workers, then counted in part");
    }

    private Rows joinOnKeys(Rows left, Rows right, List<Column> keys, double groups) {
        List<Column> copies = graph.copies(keys);
        List<Column> values = Lists.filter(right.columns(), column -> !keys.contains(column));
        Rows renamed =
                graph.map(right, rows -> Build.rename(rows, Lists.join(keys, values), Lists.join(copies, values)));
        int partitions = context.exchanges().partitions(left);
        Rel join = Build.join(
                Rel.JoinKind.INNER,
                context.exchanges().hash(left, keys, partitions).handle(),
                context.exchanges().hash(renamed, copies, partitions).handle(),
                Build.sameGroup(keys, copies));
        return Rows.of(graph.add(Rel.Project.keep(join, Lists.join(left.columns(), values)), groups));
    }

    private static List<Column> distinctOn(AggregateCall call) {
        return call.distinct()
                ? Lists.distinct(Lists.join(call.arguments(), List.of(call.filter())).stream()
                        .flatMap(argument -> argument.reads().stream())
                        .toList())
                : List.of();
    }

    /** The call over rows that are distinct already. */
    private static AggregateCall withoutDistinct(AggregateCall call) {
        return distinctOn(call).isEmpty()
                ? call
                : new AggregateCall(
                        call.result(), call.function(), call.arguments(), false, call.filter(), call.orderBy());
    }
}
