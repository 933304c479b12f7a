package reckon.planner.stage;

import java.util.List;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;

/** Cuts an order into ranges of about equal size. A row's range is the count of the cuts that are not after it. */
final class Cuts {
    private Cuts() {}

    /** The first row of every tile of a sample but the first, as the columns of the order under new ids. */
    static Rows of(Context context, Rows input, List<SortKey> order, int ranges) {
        return ofSample(context, context.sample(input, SortKey.columnsOf(order), ranges), order, ranges);
    }

    static Rows ofSample(Context context, Rows sample, List<SortKey> order, int ranges) {
        Graph graph = context.graph();
        List<Column> columns = SortKey.columnsOf(order);
        Column tile = graph.column("tile", Type.BIGINT);
        List<WindowCall> tiles = List.of(WindowCall.of(tile, "ntile", Expr.bigint(ranges)));
        return graph.inOrderTo(
                "cut",
                () -> graph.map(sample, ranges, rows -> {
                    Rel tiled = new Rel.Window(rows, List.of(), order, List.of(), tiles);
                    Rel firsts = new Rel.Dedup(tiled, List.of(tile), order, List.of());
                    return Build.rename(
                            new Rel.Filter(firsts, Build.atMost(Expr.bigint(2), tile.ref())),
                            columns,
                            graph.copies(columns));
                }));
    }

    /** Adds the first and the last range that can hold each row's key. The cuts start with the keys. */
    static Rows rangesOfKey(Context context, Rows input, Rows cuts, List<Column> keys, Column first, Column last) {
        Graph graph = context.graph();
        // Cuts end in a 1. A row that ends in a 0 sorts before the cuts of its own key, and with a 1 it is past them.
        List<Assignment> endedKeys = Lists.join(
                Lists.map(cuts.columns().subList(0, keys.size()), Assignment::keep),
                List.of(constant(graph.column("end", Type.INTEGER), 1)));
        Rows keyCuts = graph.map(cuts, rows -> new Rel.Project(rows, endedKeys));
        Rel all = context.smallValues().at(keyCuts, input).handle();
        Column before = graph.column("before", Type.INTEGER);
        Column past = graph.column("past", Type.INTEGER);
        return graph.inOrderTo(
                "route",
                () -> graph.map(input, rows -> {
                    Rel ended = Rel.Project.extend(rows, List.of(constant(before, 0), constant(past, 1)));
                    Rel from = new Rel.AssignRange(ended, order(keys, before), all, first);
                    return new Rel.AssignRange(from, order(keys, past), all, last);
                }));
    }

    /** The rows whose key is that of a cut. Every other key lies wholly in one range. */
    static Rows withCutKeys(Context context, Rows rows, List<Column> keys, Rows cuts, double count) {
        return byCutKeys(context, Rel.JoinKind.SEMI, rows, keys, cuts, Math.min(count, rows.count()));
    }

    static Rows withoutCutKeys(Context context, Rows rows, List<Column> keys, Rows cuts) {
        return byCutKeys(context, Rel.JoinKind.ANTI, rows, keys, cuts, rows.count());
    }

    private static Rows byCutKeys(
            Context context, Rel.JoinKind kind, Rows rows, List<Column> keys, Rows cuts, double count) {
        Rows cutKeys = context.smallValues().at(context.graph().leading(cuts, keys.size()), rows);
        List<Rel.JoinKey> same = Build.sameGroup(keys, cutKeys.columns());
        return context.graph().map(rows, count, part -> Build.join(kind, part, cutKeys.handle(), same));
    }

    /** Repeats each row for each range from the first to the last. */
    static Rel toEachRange(Rel rows, Expr first, Expr last, Column range) {
        return new Rel.Unnest(
                rows,
                List.of(new Assignment(range, Expr.call("generate_series", Type.listOf(Type.INTEGER), first, last))));
    }

    /** Adds each row's range, in that column. */
    static Rows assign(Context context, Rows input, List<SortKey> order, Rows cuts, Column range) {
        Graph graph = context.graph();
        Rel all = context.smallValues().at(cuts, input).handle();
        return graph.inOrderTo("route", () -> graph.map(input, rows -> new Rel.AssignRange(rows, order, all, range)));
    }

    static List<SortKey> withoutRepeats(List<SortKey> order) {
        return Lists.map(Lists.grouped(order, SortKey::column), List::getFirst);
    }

    private static List<SortKey> order(List<Column> keys, Column end) {
        return SortKey.allAscending(Lists.join(keys, List.of(end)));
    }

    private static Assignment constant(Column column, int value) {
        return new Assignment(column, new Expr.Literal(Type.INTEGER, Integer.toString(value)));
    }
}
