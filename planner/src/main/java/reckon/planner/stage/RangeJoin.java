package reckon.planner.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Type;
import reckon.planner.stage.Ranges.CutKeys;

/**
 * Joins rows that lie in ranges, where they are. Each row of the other side goes to the few ranges that can hold its
 * key, instead of to every worker. If it lies in the same ranges, only the rows of cut keys move.
 *
 * @param keys the join's keys for the columns that the left side is in ranges of, in that order
 */
record RangeJoin(Context context, Rel.Join join, List<Rel.JoinKey> keys, Rows left, Rows right) {
    /** The right side's rows of cut keys go to one task, or to all, only if a key has about so many. */
    private static final double MOST_ROWS_OF_A_CUT_KEY = 4;

    /** Empty if the left side is not in ranges of the keys. */
    static Optional<RangeJoin> of(Context context, Rel.Join join, List<Rel.JoinKey> keys, Rows left, Rows right) {
        return left.ranged()
                .flatMap(layout -> layout.matching(keys, Rel.JoinKey::left))
                .map(matching -> new RangeJoin(context, join, matching, left, right))
                .filter(ranged -> left.parts().size() == 1 || ranged.hasFewRowsAKey());
    }

    /** Whether nearly all rows of both sides stay where they are. */
    boolean isInPlace() {
        return right.ranged()
                        .filter(other -> other.origin() == layout().origin() && !other.has(CutKeys.SPLIT))
                        .flatMap(other -> other.matching(keys, Rel.JoinKey::right))
                        .equals(Optional.of(keys))
                && hasFewRowsAKey();
    }

    Rows place(double rows) {
        Graph graph = context.graph();
        List<Node> parts = new ArrayList<>();
        for (Node part : left.parts()) {
            Rows partners = part.layout().has(CutKeys.ALONE)
                    ? context.exchanges().collect(ofCutKeys())
                    : isInPlace() ? inPlace(part) : aligned();
            parts.add(graph.add(Joins.over(join, part.handle(), partners.handle()), rows * part.rows() / left.count()));
        }
        return new Rows(List.copyOf(parts));
    }

    private Rows inPlace(Node part) {
        Graph graph = context.graph();
        Rows own = Rows.of(right.parts().getFirst());
        if (!part.layout().has(CutKeys.SPLIT)
                && !(part.layout().has(CutKeys.WHOLE) && right.parts().size() > 1)) {
            return own;
        }
        Rows inner = right.parts().size() > 1 ? own : Cuts.withoutCutKeys(context, own, rightKeys(), layout().cuts());
        return Rows.of(graph.unite(
                List.of(
                        inner.only(),
                        context.smallValues().at(ofCutKeys(), inner).only()),
                right.count()));
    }

    private Rows ofCutKeys() {
        return isInPlace() && right.parts().size() > 1
                ? Rows.of(right.parts().getLast())
                : Cuts.withCutKeys(context, right, rightKeys(), layout().cuts(), layout().tasks());
    }

    private Rows aligned() {
        Graph graph = context.graph();
        Column first = graph.column("first", Type.INTEGER);
        Column last = graph.column("last", Type.INTEGER);
        Rows routed = Cuts.rangesOfKey(context, right, layout().cuts(), rightKeys(), first, last);
        Column range = layout().has(CutKeys.SPLIT) ? graph.column("range", Type.INTEGER) : last;
        if (layout().has(CutKeys.SPLIT)) {
            Rows spans = routed;
            routed = graph.inOrderTo(
                    "route", () -> graph.map(spans, rows -> Cuts.toEachRange(rows, first.ref(), last.ref(), range)));
        }
        return graph.map(
                context.exchanges().direct(routed, range, layout().tasks()),
                rows -> Rel.Project.keep(rows, right.columns()));
    }

    private boolean hasFewRowsAKey() {
        return context.estimator().rows(join.right())
                <= MOST_ROWS_OF_A_CUT_KEY * context.estimator().distinct(join.right(), rightKeys());
    }

    private Layout layout() {
        return left.parts().getFirst().layout();
    }

    private List<Column> rightKeys() {
        return Lists.map(keys, Rel.JoinKey::right);
    }
}
