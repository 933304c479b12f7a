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
import reckon.plan.Type;
import reckon.planner.ExprText;
import reckon.planner.Rule;
import reckon.planner.SplitCall;

/** Places aggregates: in part before the exchange where that pays, and distinct ones on all workers. */
final class Aggregates {
    /**
     * A partial aggregate pays when a group has this many rows over all tasks. Evenly spread they would seldom meet,
     * but real keys are clustered or skewed, and the partial result is also what keeps a hot key off one task.
     */
    private static final double LEAST_ROWS_PER_GROUP = 3;

    private static final double ROWS_PER_STATE = 10;
    private static final int SEVERAL_KEYS = 3;
    private static final double MOST_SENT_SHARE = 0.75;
    /** With more, texts come in dictionaries, whose words an aggregate compares once. */
    private static final double ROWS_PER_WORD = 100;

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
            return Placed.after(input, input, last(input, aggregate, groups), few);
        }
        if (context.options().enabled(Rule.REUSE_PARTITIONING) && RangeAggregate.suits(input, aggregate)) {
            Optional<List<SplitCall>> split = split(aggregate.calls());
            if (split.isPresent() && split.get().stream().noneMatch(SplitCall::hasStates)) {
                return inRanges(aggregate, split.get(), input, groups);
            }
        }
        int partitions = context.exchanges().partitions(input);
        boolean hot = keys.isEmpty() || context.grouping().isHot(aggregate.input(), keys, partitions);
        if (context.allows(Rule.COMBINE_EARLY) && (hot || meetInTasks(keys, input, groups))) {
            Optional<List<SplitCall>> split = split(aggregate.calls());
            if (split.isPresent() && !aggregate.columns().isEmpty() && (hot || pays(split.get(), input, groups))) {
                Rows partial = partial(input, keys, split.get(), groups);
                Optional<Clusters> clusters = Clusters.of(context, aggregate.input(), partial, keys);
                if (clusters.isPresent()) {
                    return inClusters(aggregate, split.get(), partial, clusters.get(), groups);
                }
                Rows grouped = keys.isEmpty() && partial.tasks() > 1
                        ? context.exchanges().collect(partial)
                        : context.grouping().regroup(partial, keys, aggregate);
                Rows results = merge(grouped, keys, aggregate.calls(), split.get(), groups);
                offerSample(aggregate, split.get(), input, results);
                return Placed.after(input, grouped, results, few).preceded("in part where the rows are");
            }
            // Spreading takes two more exchanges, so it is only for a key that would keep all other slots waiting.
            int atOnce = Math.min(partitions, context.options().cluster().slots());
            if ((keys.isEmpty() || context.grouping().isHot(aggregate.input(), keys, atOnce))
                    && partitions > 1
                    && split(Lists.map(aggregate.calls(), AggregateCall::withoutDistinct))
                            .isPresent()
                    && aggregate.calls().stream().anyMatch(AggregateCall::distinct)) {
                return spreadDistinct(aggregate, input);
            }
        }
        // An exchange that later steps reuse would only be put off.
        Optional<Clusters> clusters = Clusters.of(context, aggregate.input(), input, keys)
                .filter(_ ->
                        context.grouping().coarsest(keys, aggregate, partitions).equals(keys));
        if (clusters.isPresent()) {
            // A task's partial results are nearly all final, so they cost nothing even if no two rows meet.
            return split(aggregate.calls())
                    .filter(split -> context.allows(Rule.COMBINE_EARLY)
                            && !split.isEmpty()
                            && split.stream().noneMatch(SplitCall::hasStates))
                    .map(split ->
                            inClusters(aggregate, split, partial(input, keys, split, groups), clusters.get(), groups))
                    .orElseGet(() -> new Placed(
                            last(clusters.get().regroup(input, keys), aggregate, groups),
                            clusters.get().how()));
        }
        Rows grouped = context.grouping().regroup(input, keys, aggregate);
        String reason = keys.isEmpty() ? "it has no keys, and needs all of its rows at once" : few;
        return Placed.after(input, grouped, last(grouped, aggregate, groups), reason);
    }

    /** A dedup keeps rows as they came, where an aggregate copies each new key. That is quicker if few of them repeat. */
    private Rows last(Rows input, Rel.Aggregate aggregate, double groups) {
        List<Column> keys = aggregate.keys();
        boolean dedups = aggregate.calls().isEmpty()
                && groups * LEAST_ROWS_PER_GROUP > input.count()
                && keys.stream()
                        .anyMatch(key -> key.type().equals(Type.VARCHAR)
                                && context.estimator().distinct(aggregate.input(), List.of(key)) * ROWS_PER_WORD
                                        > input.count())
                && keys.stream().noneMatch(key -> key.type().hidesDifferences());
        return dedups
                ? graph.map(
                        input, groups, rows -> new Rel.Dedup(Rel.Project.keep(rows, keys), keys, List.of(), List.of()))
                : overDistinctValues(input, aggregate, groups)
                        .orElseGet(() -> whole(input, keys, aggregate.calls(), groups));
    }

    /**
     * Where all DISTINCT calls take the same values, the task groups by those too, and then again without them. Both steps
     * can spill, which one group of a DISTINCT call cannot.
     */
    private Optional<Rows> overDistinctValues(Rows input, Rel.Aggregate aggregate, double groups) {
        List<Column> keys = aggregate.keys();
        List<AggregateCall> distinct =
                Lists.filter(aggregate.calls(), call -> !call.distinctOn().isEmpty());
        List<AggregateCall> others =
                Lists.filter(aggregate.calls(), call -> call.distinctOn().isEmpty());
        List<AggregateCall> plain = Lists.map(distinct, AggregateCall::withoutDistinct);
        List<List<Column>> values = Lists.distinct(Lists.map(distinct, AggregateCall::distinctOn));
        // Without keys and rows, a count would be the sum of no counts.
        if (values.size() != 1
                || (keys.isEmpty() && !others.isEmpty())
                || split(plain).isEmpty()) {
            return Optional.empty();
        }
        List<Column> finer = Lists.distinct(Lists.join(keys, values.getFirst()));
        return split(others)
                .filter(_ -> finer.stream().noneMatch(key -> key.type().hidesDifferences()))
                .map(split -> merge(
                        whole(
                                input,
                                finer,
                                partialCalls(split),
                                Math.min(input.count(), context.estimator().distinct(aggregate.input(), finer))),
                        keys,
                        others,
                        split,
                        plain,
                        groups));
    }

    private Map<SplitCall.Partial, AggregateCall> mergesOf(List<SplitCall> split) {
        Map<SplitCall.Partial, AggregateCall> calls = new LinkedHashMap<>();
        split.stream()
                .flatMap(call -> call.partials().stream())
                .forEach(partial ->
                        calls.put(partial, partial.merging(partial.call().result(), graph::column)));
        return calls;
    }

    private static Function<SplitCall.Partial, Expr> resultsOf(Map<SplitCall.Partial, AggregateCall> merges) {
        return partial ->
                Objects.requireNonNull(merges.get(partial)).result().ref().castTo(partial.mergedType());
    }

    /** A combination of several keys is seldom common, however skewed each is. */
    private static boolean meetInTasks(List<Column> keys, Rows input, double groups) {
        return groups * LEAST_ROWS_PER_GROUP <= input.count()
                && (keys.size() < SEVERAL_KEYS
                        || Context.rowsAfterCombining(input, groups) <= MOST_SENT_SHARE * input.count());
    }

    /** A statistic's state costs as much as several rows, to send and to merge. */
    private static boolean pays(List<SplitCall> split, Rows input, double groups) {
        return split.stream().noneMatch(SplitCall::hasStates)
                || Context.rowsAfterCombining(input, groups) * ROWS_PER_STATE <= input.count();
    }

    /** A partial result that has stayed is the only one of its group. */
    private Placed inClusters(
            Rel.Aggregate aggregate, List<SplitCall> split, Rows partial, Clusters clusters, double groups) {
        List<Column> keys = aggregate.keys();
        List<Node> parts = clusters.regroup(partial, keys).parts();
        Rows stayed = Rows.of(parts.getFirst());
        Rows moved = Rows.of(parts.getLast());
        double groupsPerRow = groups / partial.count();
        Rows whole = split.stream().anyMatch(SplitCall::hasStates)
                ? merge(stayed, keys, aggregate.calls(), split, groupsPerRow * stayed.count())
                : finish(
                        stayed,
                        keys,
                        aggregate.calls(),
                        split,
                        each -> each.call().result().ref());
        Rows merged = merge(moved, keys, aggregate.calls(), split, groupsPerRow * moved.count());
        return new Placed(new Rows(List.of(whole.only(), merged.only())), clusters.how());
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
                .flatMap(call -> SplitCall.withStates(call, graph::column).stream())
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
        return merge(grouped, keys, calls, split, List.of(), groups);
    }

    /** @param more calls to make beside the merging ones */
    private Rows merge(
            Rows grouped,
            List<Column> keys,
            List<AggregateCall> calls,
            List<SplitCall> split,
            List<AggregateCall> more,
            double groups) {
        Map<SplitCall.Partial, AggregateCall> merges = mergesOf(split);
        return finish(
                whole(grouped, keys, Lists.join(List.copyOf(merges.values()), more), groups),
                Lists.join(keys, Lists.map(more, AggregateCall::result)),
                calls,
                split,
                resultsOf(merges));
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
        for (List<AggregateCall> calls : Lists.grouped(aggregate.calls(), AggregateCall::distinctOn)) {
            Rel source = aggregate.input();
            Rows rows = input;
            List<Column> values = calls.getFirst().distinctOn();
            if (!values.isEmpty()) {
                Rel.Aggregate pairs = new Rel.Aggregate(source, Lists.distinct(Lists.join(keys, values)), List.of());
                rows = place(pairs, input).rows();
                source = pairs;
            }
            results.add(place(new Rel.Aggregate(source, keys, Lists.map(calls, AggregateCall::withoutDistinct)), rows)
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
}
