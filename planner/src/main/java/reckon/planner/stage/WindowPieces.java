package reckon.planner.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.WindowCall;

/**
 * Runs a window on rows that are in ranges of its order. Each task runs it on its own pieces, and a small table tells it
 * what the other ranges add. {@link WindowFormulas} has the arithmetic.
 *
 * @param range holds each row's range
 * @param cell none, or where peers matter, a number that rises with the order and that peers share
 * @param shared drops rows of keys that cannot be in several ranges
 */
record WindowPieces(
        Context context,
        Rel.Window window,
        WindowFormulas formulas,
        Column range,
        List<Column> cell,
        UnaryOperator<Rows> shared) {
    static final String JOINING_BACK = "rank";

    /**
     * The given columns, then the window's results.
     *
     * @param sent the rows before they are in their ranges, which can be summarised sooner
     * @param pieces about how many of them have a summary
     * @param partials about how many summaries all senders make of them
     */
    Rows rank(List<Column> columns, Rows sent, Rows received, double pieces, double partials, String what) {
        Graph graph = context.graph();
        Optional<Expr> rim = formulas.neighbours().isEmpty() ? Optional.empty() : Optional.of(formulas.onRim());
        Rows local = graph.map(received, this::onPieces);
        List<Rows> fromOthers = new ArrayList<>();
        Rows joined = local;
        if (!formulas.summaries().isEmpty()) {
            fromOthers.add(graph.inOrderTo("offset", () -> carries(summaries(sent, local, pieces, partials))));
            joined = joinBack(joined, fromOthers.getLast(), piece());
        }
        if (rim.isPresent()) {
            fromOthers.add(graph.inOrderTo("offset", () -> rims(local, rim.get(), pieces)));
            joined = joinBack(joined, fromOthers.getLast(), Lists.join(piece(), List.of(formulas.position())));
        }
        for (WindowFormulas.EndRow end : formulas.endRows()) {
            fromOthers.add(graph.inOrderTo("offset", () -> endRows(sent, end, pieces, partials)));
            joined = joinBack(joined, fromOthers.getLast(), keys());
        }
        graph.agree(what, fromOthers.getFirst(), false);
        List<Assignment> results = Lists.join(Lists.map(columns, Assignment::keep), formulas.results());
        return graph.map(joined, rows -> new Rel.Project(rows, results));
    }

    private Rel onPieces(Rel rows) {
        List<Column> piece = Lists.join(keys(), cell);
        Rel ordered = formulas.local().isEmpty()
                ? rows
                : new Rel.Window(rows, piece, window.orderBy(), window.ties(), formulas.local());
        return formulas.localTotals().isEmpty()
                ? ordered
                : new Rel.Window(ordered, piece, List.of(), List.of(), formulas.localTotals());
    }

    private Rows summaries(Rows sent, Rows local, double pieces, double partials) {
        return formulas.summarisesLocalResults()
                ? context.exchanges()
                        .collect(context.graph()
                                .map(
                                        shared.apply(local),
                                        pieces,
                                        rows -> new Rel.Aggregate(rows, piece(), formulas.summaries())))
                : new Aggregates(context)
                        .summarise(shared.apply(sent), piece(), formulas.summaries(), pieces, partials);
    }

    /** One row for each piece that has a summary: the piece, then its carries. */
    private Rows carries(Rows summaries) {
        List<Column> carries =
                Lists.map(Lists.join(formulas.carriesByRow(), formulas.carriesByPeer()), WindowCall::result);
        return context.graph().map(summaries, rows -> {
            Rel byRow = over(rows, Lists.join(cell, List.of(range)), formulas.carriesByRow());
            return Rel.Project.keep(over(byRow, cell, formulas.carriesByPeer()), Lists.join(piece(), carries));
        });
    }

    /** One row for each key that is in several pieces. The senders find it, so the receivers read their ranges once. */
    private Rows endRows(Rows sent, WindowFormulas.EndRow end, double pieces, double partials) {
        Graph graph = context.graph();
        List<Column> needed = Lists.distinct(Lists.join(
                keys(),
                List.of(range),
                SortKey.columnsOf(end.order()),
                List.copyOf(end.value().value().reads())));
        UnaryOperator<Rel> first = rows -> new Rel.Dedup(
                Rel.Project.keep(rows, needed),
                keys(),
                Lists.join(end.order(), List.of(SortKey.ascending(range))),
                List.of());
        List<Assignment> kept = Lists.join(
                Lists.map(keys(), Assignment::keep), List.of(end.value(), new Assignment(end.mark(), Expr.bigint(1))));
        return graph.map(
                context.exchanges().collect(graph.map(shared.apply(sent), partials, first)),
                pieces,
                rows -> new Rel.Project(first.apply(rows), kept));
    }

    /** The rows at both ends of each piece, which in their order hold every neighbour that lies across a cut. */
    private Rows rims(Rows local, Expr onRim, double pieces) {
        Graph graph = context.graph();
        Rows ends = graph.map(local, Math.min(local.count(), 4 * pieces), rows -> new Rel.Filter(rows, onRim));
        List<WindowCall> calls = Lists.map(formulas.neighbours(), WindowFormulas.Neighbour::across);
        List<Column> place = Lists.join(cell, List.of(range, formulas.position()));
        List<Assignment> kept = Lists.join(
                Lists.map(Lists.join(keys(), place, Lists.map(calls, WindowCall::result)), Assignment::keep),
                List.of(new Assignment(formulas.rimMark(), Expr.bigint(1))));
        return graph.map(
                context.exchanges().gather(shared.apply(ends)),
                rows -> new Rel.Project(over(rows, place, calls), kept));
    }

    /** Adds a small table to the rows that it matches. Each task derives all of it, or is sent the rows of its range. */
    private Rows joinBack(Rows rows, Rows table, List<Column> on) {
        Graph graph = context.graph();
        List<Column> copies = graph.copies(on);
        List<Column> values = Lists.filter(table.columns(), column -> !on.contains(column));
        Rows renamed = graph.map(table, all -> Build.rename(all, Lists.join(on, values), Lists.join(copies, values)));
        Rows own = !on.contains(range) || context.smallValues().isDerivedAt(renamed, rows)
                ? context.smallValues().at(renamed, rows)
                : context.exchanges().direct(renamed, copies.get(on.indexOf(range)), rows.tasks());
        return graph.inOrderTo(
                JOINING_BACK,
                () -> graph.map(
                        rows, left -> Build.join(Rel.JoinKind.LEFT, left, own.handle(), Build.sameGroup(on, copies))));
    }

    private Rel over(Rel rows, List<Column> order, List<WindowCall> calls) {
        return calls.isEmpty() ? rows : new Rel.Window(rows, keys(), SortKey.allAscending(order), List.of(), calls);
    }

    private List<Column> keys() {
        return Lists.distinct(window.keys());
    }

    private List<Column> piece() {
        return Lists.join(keys(), cell, List.of(range));
    }
}
