package reckon.planner.stage;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.planner.Rule;

/**
 * Runs a window on all workers, however its rows are spread over its keys.
 *
 * <pre>
 * rows -> sample -> cuts
 * rows + cuts -> range of each row -> exchange -> local window + carries -> results
 *                                  -> summaries of the keys at a cut -> carries
 * </pre>
 *
 * The cuts steer only the balance: any cuts give the right rows, and so do none. {@link WindowFormulas} has the
 * arithmetic.
 */
final class SpreadWindow {
    /** Of a range's share, what the rows that no cut can part may hold. */
    private static final double MOST_SHARES_OF_PEERS = 0.5;

    /** No sample of the input rules out a smaller share than that of so many ranges, and one task can take it. */
    private static final int MOST_JUDGED_RANGES = 400;

    private static final double MOST_MEAN_PEERS = 2;

    private final Context context;
    private final Graph graph;

    private final Rel.Window window;
    private final WindowFormulas formulas;
    private final int ranges;
    private final Column range;

    /** The keys and the order: rows that are equal on these are peers. */
    private final List<SortKey> peerOrder;
    /** Where peers matter: a number that rises with the order, and that the peers of a cut have to themselves. */
    private final List<Column> cell;

    SpreadWindow(Context context, Rel.Window window, WindowFormulas formulas, int ranges) {
        this.context = context;
        this.window = window;
        this.formulas = formulas;
        this.ranges = ranges;
        graph = context.graph();

        range = graph.column("range", Type.INTEGER);
        peerOrder = Cuts.withoutRepeats(Lists.join(SortKey.allAscending(window.keys()), window.orderBy()));
        cell = formulas.mindsPeers() && !window.orderBy().isEmpty()
                ? List.of(graph.column("cell", Type.INTEGER))
                : List.of();
    }

    Rows place(Rows input, String what) {
        List<SortKey> order = Cuts.withoutRepeats(Lists.join(peerOrder, SortKey.allAscending(window.ties())));
        Optional<Rows> early = context.groupSamples().of(input, SortKey.columnsOf(order), ranges);
        if (early.isPresent()) {
            return place(input, input, order, Cuts.ofSample(context, early.get(), order, ranges), what);
        }
        if (hasFewPeers()) {
            return placeByPeers(input, what);
        }
        List<Assignment> tags = tags(SortKey.columnsOf(order));
        List<SortKey> withTags = Lists.join(order, Lists.map(tags, tag -> SortKey.ascending(tag.column())));
        Rows tagged = graph.map(input, rows -> Rel.Project.extend(rows, tags));
        return place(input, tagged, withTags, Cuts.of(context, tagged, withTags, ranges), what);
    }

    /** Whether the input's sample shows that no cut need part rows that are equal on the keys and the order. */
    private boolean hasFewPeers() {
        List<Column> columns = SortKey.columnsOf(peerOrder);
        double share = MOST_SHARES_OF_PEERS / Math.min(ranges, MOST_JUDGED_RANGES);
        return context.options().enabled(Rule.CUT_BETWEEN_PEERS)
                && !context.hasBarriers()
                && !columns.isEmpty()
                && Stream.concat(Stream.of(columns), columns.stream().map(List::of))
                        .anyMatch(some -> context.estimator().showsNoKeyAbove(window.input(), some, share));
    }

    /**
     * Such cuts need no other column, so they may come from a scan of their own before the rows do. And a later window in the
     * same order can stay in their ranges, however it breaks its ties.
     */
    private Rows placeByPeers(Rows input, String what) {
        List<Column> columns = SortKey.columnsOf(peerOrder);
        boolean seldomRepeat =
                input.count() <= MOST_MEAN_PEERS * context.estimator().distinct(window.input(), columns);
        Rows sample = UpstreamSample.of(context, input, columns, ranges, seldomRepeat);
        Rows cuts = Cuts.ofSample(context, sample, peerOrder, ranges);
        Rows routed = Cuts.assign(context, input, peerOrder, cuts, range);
        List<Assignment> cells = Lists.map(cell, column -> new Assignment(column, range.ref()));
        List<SortKey> tail = peerOrder.subList(Lists.distinct(window.keys()).size(), peerOrder.size());
        return rank(
                input,
                cells.isEmpty() ? routed : graph.map(routed, rows -> Rel.Project.extend(rows, cells)),
                new Ranges(cuts, Ranges.CutKeys.SPLIT, Lists.map(tail, Ranges.Sorted::of)),
                what);
    }

    /**
     * With the sending task last in the order, a cut can part even identical rows. Rows that are equal but look different
     * must keep the order that one task gives them: signs come before the task, and with other such values it is left out.
     */
    private List<Assignment> tags(List<Column> ordered) {
        List<Column> hiding = Lists.filter(ordered, column -> column.type().hidesDifferences());
        if (!hiding.stream().allMatch(column -> column.type().isFloatingPoint())) {
            return List.of();
        }
        List<Assignment> signs = Lists.map(
                hiding,
                column -> new Assignment(
                        graph.column("positive", Type.BOOLEAN),
                        new Expr.Not(Expr.call("signbit", Type.BOOLEAN, column.ref()))));
        return Lists.join(signs, List.of(new Assignment(graph.column("task", Type.INTEGER), new Expr.TaskIndex())));
    }

    private Rows place(Rows input, Rows tagged, List<SortKey> order, Rows cuts, String what) {
        Rows routed = graph.inOrderTo("route", () -> route(tagged, order, cuts));
        return rank(input, routed, new Ranges(cuts, Ranges.CutKeys.SPLIT, null), what);
    }

    private Rows rank(Rows input, Rows routed, Ranges layout, String what) {
        Rows cuts = layout.cuts();
        List<Column> keys = Lists.distinct(window.keys());
        Rows received = send(routed, keys, layout);
        double count = ranges * (keys.isEmpty() ? 1.0 : 2.0) * (cell.isEmpty() ? 1 : 2);
        var pieces = new WindowPieces(
                context,
                window,
                formulas,
                range,
                cell,
                keys.isEmpty()
                        ? UnaryOperator.identity()
                        : rows -> Cuts.withCutKeys(context, rows, keys, cuts, rows.count() / 2));
        return pieces.rank(input.columns(), routed, received, count, Context.rowsAfterCombining(routed, count), what);
    }

    /** A small last part that would be the last to be sent is derived by the receivers instead. */
    private Rows send(Rows routed, List<Column> keys, Ranges layout) {
        if (routed.parts().size() > 1) {
            Rows others = new Rows(routed.parts().subList(0, routed.parts().size() - 1));
            Rows last = Rows.of(routed.parts().getLast());
            Rows received = Rows.of(graph.exchangeByRange(others, range, ranges, keys, layout));
            if (context.smallValues().isDerivedAt(last, received)) {
                return context.smallValues().addByTask(received, last, range);
            }
        }
        return Rows.of(graph.exchangeByRange(routed, range, ranges, keys, layout));
    }

    private Rows route(Rows input, List<SortKey> order, Rows cuts) {
        Rel all = context.smallValues().at(cuts, input).handle();
        Rows routed = graph.map(input, rows -> new Rel.AssignRange(rows, order, all, range));
        if (cell.isEmpty()) {
            return routed;
        }
        Rel peers = context.smallValues()
                .at(graph.leading(cuts, peerOrder.size()), input)
                .handle();
        Column notAfter = graph.column("cuts_not_after", Type.INTEGER);
        Column notBefore = graph.column("cuts_not_before", Type.INTEGER);
        List<SortKey> reversed =
                Lists.map(peerOrder, key -> new SortKey(key.column(), !key.descending(), !key.nullsFirst()));
        Assignment difference = new Assignment(cell.getFirst(), Build.infix(notAfter.ref(), "-", notBefore.ref()));
        return graph.map(
                routed,
                rows -> Rel.Project.extend(
                        new Rel.AssignRange(
                                new Rel.AssignRange(rows, peerOrder, peers, notAfter), reversed, peers, notBefore),
                        List.of(difference)));
    }
}
