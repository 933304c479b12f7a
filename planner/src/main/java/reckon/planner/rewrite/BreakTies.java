package reckon.planner.rewrite;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.OrderSensitivity;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.WindowCall;
import reckon.planner.UniqueKeys;

/**
 * Makes every order total, so that each attempt on any cluster gives the same rows.
 *
 * <p>Ties break on the columns that are live in the pipeline as written, in the order of the input. Rows that are still
 * equal cannot be told apart by any output. These columns travel anyway, and no rule that runs later changes a winner.
 */
public final class BreakTies implements Liveness.Visitor {
    private final UniqueKeys unique;
    private final boolean everyColumn;

    private BreakTies(Pipeline pipeline, boolean everyColumn) {
        this.unique = new UniqueKeys(pipeline);
        this.everyColumn = everyColumn;
    }

    public static Pipeline onLiveColumns(Pipeline pipeline, Context context) {
        return Liveness.walk(pipeline, context, new BreakTies(pipeline, false));
    }

    /**
     * For plans that carry dead columns, since attempts are compared by digests of all that they send. The dead columns
     * come last, so they decide nothing that an output shows.
     */
    public static Pipeline onRemainingColumns(Pipeline pipeline, Context context) {
        return Liveness.walk(pipeline, context, new BreakTies(pipeline, true));
    }

    /**
     * Values that are equal but look different are parted after all ties, so a dead column would come before that and
     * decide what an output shows. Such a plan cannot carry dead columns.
     */
    public static boolean ordersEqualForms(Pipeline pipeline) {
        return pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .flatMap(rel -> switch (rel) {
                    case Rel.Dedup r -> Lists.join(r.keys(), SortKey.columnsOf(r.orderBy()), r.ties()).stream();
                    case Rel.Window r -> Lists.join(r.keys(), SortKey.columnsOf(r.orderBy()), r.ties()).stream();
                    case Rel.Limit r -> Lists.join(SortKey.columnsOf(r.orderBy()), r.ties()).stream();
                    case Rel.Aggregate r ->
                        r.calls().stream()
                                .filter(BreakTies::showsOrder)
                                .flatMap(call -> SortKey.columnsOf(call.orderBy()).stream());
                    default -> Stream.<Column>empty();
                })
                .anyMatch(column -> column.type().hidesDifferences());
    }

    @Override
    public Rel enter(Rel rel, Set<Column> liveColumns) {
        Set<Column> live = everyColumn ? new HashSet<>(rel.columns()) : liveColumns;
        if (rel instanceof Rel.Dedup(Rel input, List<Column> keys, List<SortKey> order, List<Column> ties)) {
            return new Rel.Dedup(input, keys, order, extended(ties, input, keys, order, live));
        }
        if (rel instanceof Rel.Limit(Rel input, List<SortKey> order, List<Column> ties, long count, long offset)) {
            return new Rel.Limit(input, order, extended(ties, input, List.of(), order, live), count, offset);
        }
        if (rel instanceof Rel.Window window) {
            return window(window, live);
        }
        return rel instanceof Rel.Aggregate aggregate ? aggregate(aggregate, live) : rel;
    }

    private List<Column> extended(
            List<Column> ties, Rel input, List<Column> keys, List<SortKey> order, Collection<Column> wanted) {
        List<Column> ordered = Lists.join(keys, SortKey.columnsOf(order), ties);
        if (unique.isUniqueOn(input, ordered)) {
            return ties;
        }
        return Lists.join(
                ties,
                input.columns().stream()
                        .filter(column -> wanted.contains(column) && !ordered.contains(column))
                        .toList());
    }

    private Rel window(Rel.Window window, Set<Column> live) {
        List<WindowCall> calls = window.calls().stream()
                .filter(call -> live.contains(call.result()))
                .toList();
        Collection<Column> wanted = calls.stream().anyMatch(OrderSensitivity::tellsPeersApart)
                ? Liveness.needs(window, live)
                : calls.stream()
                        .filter(call -> OrderSensitivity.dependsOnOrder(call.call()))
                        .flatMap(Liveness::reads)
                        .toList();
        List<Column> ties = extended(window.ties(), window.input(), window.keys(), window.orderBy(), wanted);
        List<SortKey> fullOrder = Lists.join(window.orderBy(), SortKey.allAscending(ties));
        List<WindowCall> sorted = window.calls().stream()
                .map(call -> calls.contains(call) ? sorted(call, fullOrder) : call)
                .toList();
        return new Rel.Window(window.input(), window.keys(), window.orderBy(), ties, sorted);
    }

    /** A call follows the window's order, unless it has its own or takes distinct values. */
    private static WindowCall sorted(WindowCall windowCall, List<SortKey> fullOrder) {
        AggregateCall call = windowCall.call();
        if (!OrderSensitivity.dependsOnOrder(call) || (call.orderBy().isEmpty() && !call.distinct())) {
            return windowCall;
        }
        List<SortKey> more =
                call.distinct() ? SortKey.allAscending(arguments(call).toList()) : fullOrder;
        return new WindowCall(thenBy(call, more), windowCall.frame(), windowCall.ignoreNulls());
    }

    private static Rel aggregate(Rel.Aggregate aggregate, Set<Column> live) {
        List<AggregateCall> sensitive = aggregate.calls().stream()
                .filter(call -> live.contains(call.result()) && OrderSensitivity.dependsOnOrder(call))
                .toList();
        List<Column> shown = sensitive.stream()
                .filter(BreakTies::showsOrder)
                .flatMap(BreakTies::arguments)
                .toList();
        List<AggregateCall> calls = aggregate.calls().stream()
                .map(call -> sensitive.contains(call)
                        ? thenBy(
                                call,
                                SortKey.allAscending(
                                        showsOrder(call)
                                                ? shown
                                                : arguments(call).toList()))
                        : call)
                .toList();
        return new Rel.Aggregate(aggregate.input(), aggregate.keys(), calls);
    }

    private static boolean showsOrder(AggregateCall call) {
        return !call.distinct() && !OrderSensitivity.onlyRounds(call);
    }

    private static AggregateCall thenBy(AggregateCall call, List<SortKey> more) {
        Set<Column> seen = new HashSet<>();
        List<SortKey> order = Lists.join(call.orderBy(), more).stream()
                .filter(key -> seen.add(key.column()))
                .toList();
        return new AggregateCall(
                call.result(), call.function(), call.arguments(), call.distinct(), call.filter(), order);
    }

    private static Stream<Column> arguments(AggregateCall call) {
        return call.arguments().stream().flatMap(argument -> argument.reads().stream());
    }
}
