package reckon.planner.stage;

import java.util.List;
import java.util.Optional;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.planner.Rule;
import reckon.planner.stage.RangeWants.Want;
import reckon.planner.stage.Ranges.CutKeys;

/**
 * Moves a shared step's rows into the ranges that a later window needs, before the other steps that use the window's keys.
 *
 * <pre>
 * rows -> partial totals -> exchange -> totals -> broadcast        rows -> exchange by range -> totals
 *      -> join with them -> exchange by range -> window                                      -> join -> window
 * </pre>
 *
 * The cuts go on into the window's order, so a hot key is spread. They steer only the balance: any give the right rows.
 */
final class MoveRowsOnce {
    /** Rows that move early also save a sample of themselves, and two edges on which they would wait in place. */
    private static final double WORTH_OF_MOVING_EARLY = 1.5;

    /** Of a range's share, what the rows that no cut can part may hold. */
    private static final double MOST_ROWS_OF_PEERS = 0.5;

    /** @param keys those of the step that the rows lie by */
    record Moved(List<Column> keys, Rows rows) {}

    private final Context context;
    private final Graph graph;
    private final RangeWants wants;

    MoveRowsOnce(Pipeline pipeline, Context context) {
        this.context = context;
        graph = context.graph();
        wants = new RangeWants(isOn() ? pipeline.steps() : List.of(), context.estimator());
    }

    private boolean isOn() {
        return context.options().enabled(Rule.MOVE_ROWS_ONCE)
                && context.options().enabled(Rule.REUSE_PARTITIONING)
                && !context.hasBarriers();
    }

    /** The step's rows in ranges, if that pays. */
    Optional<Moved> move(Pipeline.Step step, Rows rows) {
        List<Want> all = wants.after(step.body());
        int ranges = context.exchanges().partitions(rows);
        return all.stream()
                .filter(want -> ranges > Orderings.MOST_HASHED_WINDOW_PARTITIONS && pays(step.body(), rows, want, all))
                .filter(want ->
                        context.estimator().hottestShare(step.body(), columnsOf(want)) * ranges <= MOST_ROWS_OF_PEERS)
                .findFirst()
                .map(want -> {
                    List<SortKey> order = orderOf(want);
                    Rows sampled = UpstreamSample.of(context, rows, SortKey.columnsOf(order), ranges);
                    return new Moved(
                            want.keys(),
                            move(rows, want.keys(), order, Cuts.ofSample(context, sampled, order, ranges), ranges));
                });
    }

    boolean serves(Moved moved, Rel.Read read) {
        return wants.ofStepBy(read).stream().anyMatch(want -> want.isBy(moved.keys()));
    }

    /** Moves a union's other branches into the ranges of the one that has most of its rows, if a later window wants them. */
    Rows follow(Rel.Union union, Rows branches) {
        for (Node leader : branches.parts()) {
            Layout layout = leader.layout();
            List<Ranges.Sorted> tail =
                    layout.ranges() == null ? null : layout.ranges().tail();
            if (tail != null
                    && branches.parts().size() > 1
                    && 2 * leader.rows() >= branches.count()
                    && wants.after(union).stream()
                            .anyMatch(
                                    want -> want.operator() instanceof Rel.Window && want.isBy(layout.keyColumns()))) {
                List<SortKey> order =
                        Lists.join(SortKey.allAscending(layout.keyColumns()), Lists.map(tail, Ranges.Sorted::key));
                Rows others = new Rows(Lists.filter(branches.parts(), part -> !part.equals(leader)));
                Rows moved = move(others, layout.keyColumns(), order, layout.cuts(), layout.tasks());
                return Rows.of(graph.unite(List.of(leader, moved.only()), branches.count()));
            }
        }
        return branches;
    }

    private boolean pays(Rel body, Rows rows, Want want, List<Want> all) {
        if (!(want.operator() instanceof Rel.Window window)
                || context.grouping().isGrouped(rows, want.keys())
                || rows.ranged().isPresent()
                || WindowFormulas.of(window, graph).isEmpty()) {
            return false;
        }
        double groups = context.estimator().distinct(body, want.keys());
        double partialBytes = all.stream()
                .filter(other -> other.operator() instanceof Rel.Aggregate && other.isBy(want.keys()))
                .mapToDouble(other -> Context.rowsAfterCombining(rows, groups)
                        * context.estimator().rowBytes(other.operator()))
                .sum();
        return partialBytes > 0
                && graph.bytes(rows)
                        <= WORTH_OF_MOVING_EARLY * (context.estimator().bytes(window.input()) + partialBytes);
    }

    private Rows move(Rows rows, List<Column> keys, List<SortKey> order, Rows cuts, int ranges) {
        Column range = graph.column("range", Type.INTEGER);
        Rows routed = Cuts.assign(context, rows, order, cuts, range);
        List<Ranges.Sorted> tail = Lists.map(order.subList(keys.size(), order.size()), Ranges.Sorted::of);
        return Rows.of(graph.exchangeByRange(routed, range, ranges, keys, new Ranges(cuts, CutKeys.SPLIT, tail)));
    }

    private static List<SortKey> orderOf(Want want) {
        return Cuts.withoutRepeats(Lists.join(SortKey.allAscending(want.keys()), want.order()));
    }

    private static List<Column> columnsOf(Want want) {
        return SortKey.columnsOf(orderOf(want));
    }
}
