package reckon.planner.stage;

import java.util.ArrayList;
import java.util.List;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;

/**
 * Runs a window whose frames have a bounded {@link Reach} on all workers, though one key has many of the rows. The order
 * is cut into ranges, between groups of peers. A row goes to its own range, and as a guest to each range whose frames may
 * hold it. A guest too many changes no frame.
 *
 * <pre>
 * rows + cuts -> own, first and last range of each row -> exchange -> window -> without the guests
 * </pre>
 */
final class SlidingWindow {
    private final Context context;
    private final Graph graph;
    private final Rel.Window window;
    private final int ranges;
    private final List<SortKey> keyOrder;
    private final List<SortKey> peerOrder;
    private final Column own;
    private final List<Expr> firsts = new ArrayList<>();
    private final List<Expr> lasts = new ArrayList<>();

    SlidingWindow(Context context, Rel.Window window, int ranges) {
        this.context = context;
        this.window = window;
        this.ranges = ranges;
        graph = context.graph();
        keyOrder = SortKey.allAscending(Lists.distinct(window.keys()));
        peerOrder = Cuts.withoutRepeats(Lists.join(keyOrder, window.orderBy()));
        own = graph.column("own_range", Type.INTEGER);
        firsts.add(own.ref());
        lasts.add(own.ref());
    }

    Rows place(Rows input, List<Reach> reaches) {
        Rows cuts = Cuts.of(context, input, peerOrder, ranges);
        Column range = graph.column("range", Type.INTEGER);
        Rows routed = graph.inOrderTo("route", () -> route(input, cuts, reaches, range));
        Rows received = Rows.of(graph.exchangeByRange(
                routed, range, ranges, SortKey.columnsOf(keyOrder), new Ranges(cuts, Ranges.CutKeys.SPLIT, null)));
        Expr atHome = new Expr.Compare(Expr.Comparison.EQUAL, own.ref(), range.ref());
        return graph.map(
                received,
                rows -> Rel.Project.keep(
                        new Rel.Filter(window.mapInputs(_ -> rows), atHome),
                        Lists.join(input.columns(), Lists.map(window.calls(), WindowCall::result))));
    }

    private Rows route(Rows input, Rows cuts, List<Reach> reaches, Column range) {
        Rows rows = assign(input, cuts, own);
        List<Reach.ByRows> byRows = new ArrayList<>();
        for (Reach reach : reaches) {
            switch (reach) {
                case Reach.ByRows counted -> byRows.add(counted);
                case Reach.ByValue measured -> rows = byValue(rows, cuts, measured);
            }
        }
        if (!byRows.isEmpty()) {
            rows = byRows(rows, cuts, byRows);
        }
        Expr first = new Expr.Call("least", List.copyOf(firsts), Type.INTEGER, false);
        Expr last = new Expr.Call("greatest", List.copyOf(lasts), Type.INTEGER, false);
        return graph.map(rows, part -> Cuts.toEachRange(part, first, last, range));
    }

    /** A range that looks back sees no further than its first row does, and so wants the rows from there on. */
    private Rows byValue(Rows rows, Rows cuts, Reach.ByValue reach) {
        List<Column> columns = graph.copies(cuts.columns());
        List<Assignment> moved = new ArrayList<>(Assignment.pairs(columns, cuts.columns()));
        Expr value = moved.removeLast().value();
        moved.add(new Assignment(columns.getLast(), reach.from(value, peerOrder.getLast())));
        Column furthest = graph.column("furthest_range", Type.INTEGER);
        (reach.back() ? lasts : firsts).add(furthest.ref());
        return assign(rows, graph.map(cuts, all -> new Rel.Project(all, moved)), furthest);
    }

    /**
     * A sender sees only its own rows. If its nth row after this one is in some range, no later range has this one
     * within n rows. Without such a row, any later range of the key may have.
     */
    private Rows byRows(Rows rows, Rows cuts, List<Reach.ByRows> reaches) {
        Column firstOfKey = graph.column("first", Type.INTEGER);
        Column lastOfKey = graph.column("last", Type.INTEGER);
        List<WindowCall> calls = new ArrayList<>();
        for (Reach.ByRows reach : reaches) {
            calls.add(WindowCall.of(
                    graph.column("furthest_range", Type.INTEGER),
                    reach.back() ? "lead" : "lag",
                    own.ref(),
                    Expr.bigint(reach.rows())));
            Column otherwise = reach.back() ? lastOfKey : firstOfKey;
            (reach.back() ? lasts : firsts)
                    .add(Expr.call(
                            "coalesce", Type.INTEGER, calls.getLast().result().ref(), otherwise.ref()));
        }
        Rows ordered =
                graph.map(rows, part -> new Rel.Window(part, window.keys(), window.orderBy(), window.ties(), calls));
        return Cuts.rangesOfKey(context, ordered, cuts, SortKey.columnsOf(keyOrder), firstOfKey, lastOfKey);
    }

    private Rows assign(Rows rows, Rows cuts, Column result) {
        Rel all = context.smallValues().at(cuts, rows).handle();
        return graph.map(rows, part -> new Rel.AssignRange(part, peerOrder, all, result));
    }
}
