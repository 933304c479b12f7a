package reckon.planner.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.planner.stage.Ranges.CutKeys;

/**
 * Runs a window on rows that already lie in ranges of its order, so that none of them moves.
 *
 * <p>Take the order of the ranges without the window's keys, which have one value in a partition. What is left must begin
 * the window's order. Then a partition's rows rise from range to range, and peers are in one range. Ranges of {@code
 * (customer, time)} do not suit {@code PARTITION BY customer ORDER BY amount}: a later range has lower amounts too.
 */
final class WindowInRanges {
    /** Every range has a piece of each partition whose key is not that of the ranges, and one task reads all their summaries. */
    private static final double MOST_PIECES = 250_000;

    private WindowInRanges() {}

    static boolean suits(Context context, Rel.Window window, Rows input) {
        return input.ranged()
                .filter(layout -> followsOrder(layout, window))
                .filter(layout -> pieces(context, window, layout) <= Math.min(MOST_PIECES, input.count()))
                .isPresent();
    }

    private static boolean followsOrder(Layout layout, Rel.Window window) {
        List<Ranges.Sorted> tail = layout.has(CutKeys.SPLIT)
                ? Objects.requireNonNull(layout.ranges()).tail()
                : List.of();
        if (tail == null) {
            return false;
        }
        SortKey ascending = SortKey.ascending(layout.keyColumns().getFirst());
        List<Ranges.Sorted> left = Lists.filter(
                Lists.join(
                        Lists.map(
                                layout.keys(),
                                key -> new Ranges.Sorted(key, ascending.descending(), ascending.nullsFirst())),
                        tail),
                each -> each.columns().stream().noneMatch(window.keys()::contains));
        return left.size() <= window.orderBy().size()
                && IntStream.range(0, left.size())
                        .allMatch(i -> left.get(i).is(window.orderBy().get(i)));
    }

    private static double pieces(Context context, Rel.Window window, Layout layout) {
        return layout.tasks()
                * (layout.isKeyedWithin(window.keys())
                                && window.keys().size() == layout.keys().size()
                        ? 2
                        : context.estimator().distinct(window.input(), window.keys()));
    }

    static Rows place(Context context, Rel.Window window, WindowFormulas formulas, Rows input, String what) {
        Graph graph = context.graph();
        Layout layout = input.ranged().orElseThrow();
        Column range = graph.column("range", Type.INTEGER);
        List<Column> cell = formulas.mindsPeers() && !window.orderBy().isEmpty()
                ? List.of(graph.column("cell", Type.INTEGER))
                : List.of();
        List<Node> sent = new ArrayList<>();
        for (Node part : input.parts()) {
            Column last = graph.column("last", Type.INTEGER);
            boolean alone = part.layout().has(CutKeys.ALONE);
            Rows rows = alone
                    ? Cuts.rangesOfKey(
                            context,
                            Rows.of(part),
                            layout.cuts(),
                            layout.keyColumns(),
                            graph.column("first", Type.INTEGER),
                            last)
                    : Rows.of(part);
            List<Assignment> tags = Lists.map(
                    Lists.join(List.of(range), cell),
                    tag -> new Assignment(tag, alone ? last.ref() : new Expr.TaskIndex()));
            sent.add(graph.map(
                            rows,
                            all -> new Rel.Project(all, Lists.join(Lists.map(input.columns(), Assignment::keep), tags)))
                    .only());
        }
        UnaryOperator<Rows> shared = layout.isKeyedWithin(window.keys())
                ? rows -> Cuts.withCutKeys(context, rows, layout.keyColumns(), layout.cuts(), rows.count() / 2)
                : UnaryOperator.identity();
        double pieces = pieces(context, window, layout);
        return new WindowPieces(context, window, formulas, range, cell, shared)
                .rank(
                        input.columns(),
                        new Rows(List.copyOf(sent)),
                        sent.size() == 1
                                ? madeAgain(graph, sent.getFirst()).orElseGet(() -> inRanges(context, sent, range))
                                : inRanges(context, sent, range),
                        pieces,
                        pieces,
                        what);
    }

    /**
     * Rows that have just waited for an earlier window's offsets are still on that edge. They are read from it again and given
     * those offsets again, and so are not written a second time.
     */
    private static Optional<Rows> madeAgain(Graph graph, Node tagged) {
        List<Node> chain = new ArrayList<>(List.of(tagged));
        Node held = tagged.inputs().getFirst();
        while (held.isRowByRow() || addsOffsets(held)) {
            chain.addFirst(held);
            Node below = held.inputs().getFirst();
            if (held.waits() > below.waits()) {
                return Optional.of(graph.repeat(chain, Rows.of(below), 1));
            }
            held = below;
        }
        return Optional.empty();
    }

    private static boolean addsOffsets(Node node) {
        return node.work() instanceof Node.Work.Operator(Rel.Join _)
                && WindowPieces.JOINING_BACK.equals(node.purpose().verb());
    }

    /** The rows wait unsorted, so that the summaries, which all others wait for, do not wait for the sort. */
    private static Rows inRanges(Context context, List<Node> sent, Column range) {
        Graph graph = context.graph();
        Rows held = context.exchanges().forward(Rows.of(sent.getFirst()));
        return sent.size() == 1
                ? held
                : graph.declare(
                        context.smallValues().addByTask(held, Rows.of(sent.getLast()), range),
                        held.only().layout().with(CutKeys.WHOLE));
    }
}
