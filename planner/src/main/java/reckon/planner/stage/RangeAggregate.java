package reckon.planner.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import reckon.plan.Rel;
import reckon.planner.stage.Ranges.CutKeys;

/**
 * Aggregates rows by the keys of the ranges that they lie in. A task has all rows of its keys but for those of its two
 * cuts, so only these partial results move.
 *
 * <pre>
 * rows -> partial results -> of keys that no cut has -> results, in place
 *                         -> of cut keys -> collect -> merge -> results, in one task
 * </pre>
 *
 * The two parts stay apart, so that later steps need not wait for the second before they go on with the first.
 */
final class RangeAggregate {
    private RangeAggregate() {}

    /** With a further key, a hot key's groups could be too many for one task. */
    static boolean suits(Rows input, Rel.Aggregate aggregate) {
        return input.parts().size() == 1
                && input.only().layout().has(CutKeys.SPLIT)
                && input.only().layout().isKeyedWithin(aggregate.keys())
                && aggregate.keys().stream()
                        .allMatch(key -> input.only().layout().keys().stream().anyMatch(held -> held.contains(key)));
    }

    /** The same rows at their senders, if only filters and projections lie between the exchange and them. */
    static Optional<Rows> beforeExchange(Graph graph, Rows input) {
        List<Node> chain = new ArrayList<>();
        Node node = input.only();
        for (; node.isRowByRow(); node = node.inputs().getFirst()) {
            chain.addFirst(node);
        }
        return node.waitsForAll() ? Optional.of(graph.repeat(chain, new Rows(node.inputs()), 1)) : Optional.empty();
    }

    /**
     * @param finish from partial results that are one for each group
     * @param merge from partial results in one task
     */
    static Rows place(Context context, Rows partials, UnaryOperator<Rows> finish, UnaryOperator<Rows> merge) {
        Graph graph = context.graph();
        Layout layout = partials.only().layout();
        Rows inner = Cuts.withoutCutKeys(context, partials, layout.keyColumns(), layout.cuts());
        Rows atCuts = context.exchanges()
                .collect(Cuts.withCutKeys(context, partials, layout.keyColumns(), layout.cuts(), 2.0 * layout.tasks()));
        Layout alone = new Layout(-1 - layout.origin(), 1, layout.keys(), layout.ranges());
        return new Rows(List.of(
                finish.apply(graph.declare(inner, layout.with(CutKeys.ABSENT))).only(),
                merge.apply(graph.declare(atCuts, alone.with(CutKeys.ALONE))).only()));
    }
}
