package reckon.planner.rewrite.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Statistic;
import reckon.plan.WindowCall;
import reckon.planner.Rule;
import reckon.planner.SplitCall;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Liveness;
import reckon.planner.rewrite.Rels;
import reckon.planner.rewrite.column.FreshIds;

/**
 * Gives rows the totals of their partitions without moving or sorting them, where the partitions are few and large.
 *
 * <pre>Window(X, by k, sum(x))  =>  X JOIN Aggregate(X, k, sum(x)) ON k</pre>
 *
 * The join comes after the other windows of the same SELECT, so that a filter on a rank can reach its window.
 */
public record JoinTotals(Context context, Estimator estimator, Context.Site site) {
    private static final double LEAST_ROWS = 1_000_000;
    private static final double MOST_PARTITIONS = 10_000;

    public static Pipeline apply(Pipeline pipeline, Context context) {
        Estimator estimator = context.estimator(pipeline);
        Pipeline joined =
                context.mapSteps(pipeline, (body, site) -> new JoinTotals(context, estimator, site).visit(body));
        return joined.steps().size() == pipeline.steps().size() ? pipeline : FreshIds.apply(joined, context);
    }

    private Rel visit(Rel rel) {
        List<Rel.Window> windows = new ArrayList<>();
        Rel input = rel;
        for (; input instanceof Rel.Window window; input = window.input()) {
            windows.addFirst(window);
        }
        if (windows.isEmpty()) {
            // A numbering and its window are one agreement, and nothing may come between them.
            return rel instanceof Rel.Numbering ? rel : rel.mapInputs(this::visit);
        }
        Rel rows = visit(input);
        List<Rel.Window> totals = Lists.filter(
                windows, window -> onlyTotals(window, rows) && isUnread(window, windows) && pays(window, rows));
        List<Column> results = totals.stream()
                .flatMap(window -> window.calls().stream())
                .map(WindowCall::result)
                .toList();
        Rel shared = totals.isEmpty() ? rows : share(rows);
        Rel result = shared;
        for (Rel.Window window : Lists.filter(windows, window -> !totals.contains(window))) {
            List<Column> ties = Lists.filter(window.ties(), tie -> !results.contains(tie));
            result = new Rel.Window(result, window.keys(), window.orderBy(), ties, window.calls());
        }
        for (Rel.Window window : totals) {
            site.applied(Rule.JOIN_TOTALS, Rels.describe(window) + " is aggregated and joined to its rows");
            List<Column> keys = Lists.distinct(window.keys());
            Rel groups =
                    new Rel.Aggregate(shared, keys, Lists.map(window.calls(), call -> Statistic.exactly(call.call())));
            result = new Formulas(context).beside(result, groups, keys);
        }
        return Rels.exactly(result, rel.columns());
    }

    private Rel share(Rel rows) {
        Rel.Read read = site.share(rows, "totalled");
        estimator.define(read.step(), rows);
        return read;
    }

    private boolean onlyTotals(Rel.Window window, Rel rows) {
        return window.orderBy().isEmpty()
                && rows.columns().containsAll(window.keys())
                && window.keys().stream()
                        .map(Column::type)
                        .allMatch(type -> type.children().isEmpty() && !type.hidesDifferences())
                && window.calls().stream()
                        .allMatch(call -> (call.frame().equals(WindowCall.Frame.DEFAULT)
                                        || call.frame().equals(WindowCall.Frame.WHOLE))
                                && rows.columns().containsAll(call.call().reads())
                                && SplitCall.withStates(Statistic.exactly(call.call()), context.columns::create)
                                        .isPresent());
    }

    /** A total breaks no tie within one of its own partitions. */
    private static boolean isUnread(Rel.Window totals, List<Rel.Window> windows) {
        List<Column> results = Lists.map(totals.calls(), WindowCall::result);
        return windows.stream()
                .flatMap(window -> Stream.concat(
                        Lists.join(
                                window.keys(),
                                SortKey.columnsOf(window.orderBy()),
                                window.keys().containsAll(totals.keys()) ? List.<Column>of() : window.ties())
                                .stream(),
                        window.calls().stream().flatMap(Liveness::reads)))
                .noneMatch(results::contains);
    }

    private boolean pays(Rel.Window window, Rel rows) {
        return estimator.rows(rows) >= LEAST_ROWS && estimator.distinct(rows, window.keys()) <= MOST_PARTITIONS;
    }
}
