package reckon.planner.stage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.DoubleFunction;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;

/**
 * Samples an aggregate's results before it has any: the senders of its rows also send partial results for a few keys,
 * the same keys in every task. Cuts of the results can then be derived as soon as the results themselves.
 *
 * <pre>
 * rows -> exchange -> aggregate -> route by the cuts
 *      -> sample of the keys -> partial results -> collect -> merge -> cuts
 * </pre>
 */
final class GroupSamples {
    /** Fewer than from rows, since each key comes from many tasks. The largest range then has about 1.6 times its share. */
    private static final double KEYS_A_RANGE = 20;

    /** @param results from the fraction of the keys to their results, in one task and under the aggregate's own ids */
    private record Offer(List<Column> keys, DoubleFunction<Rows> results) {}

    private final Graph graph;
    private final SmallValues smallValues;
    private final Map<Node, Offer> offers = new HashMap<>();

    GroupSamples(Graph graph, SmallValues smallValues) {
        this.graph = graph;
        this.smallValues = smallValues;
    }

    void offer(Rows aggregated, List<Column> keys, DoubleFunction<Rows> results) {
        offers.put(aggregated.parts().getFirst(), new Offer(keys, results));
    }

    /** Empty unless the rows are an aggregate's, differ in the columns, and would otherwise wait for their cuts. */
    Optional<Rows> of(Rows rows, List<Column> columns, int ranges) {
        if (rows.parts().stream().skip(1).anyMatch(part -> !part.layout().has(Ranges.CutKeys.ALONE))) {
            return Optional.empty();
        }
        Rows first = Rows.of(rows.parts().getFirst());
        List<Node> above = new ArrayList<>();
        List<Column> passedOn = columns;
        Node node = first.only();
        for (; !offers.containsKey(node); node = node.inputs().getFirst()) {
            if (!node.isRowByRow()) {
                return Optional.empty();
            }
            if (node.work() instanceof Node.Work.Operator(Rel.Project project)) {
                Map<Column, Column> sources = Build.sources(project.assignments());
                passedOn = Lists.map(Lists.filter(passedOn, sources::containsKey), sources::get);
            }
            above.addFirst(node);
        }
        Offer offer = offers.get(node);
        if (!passedOn.containsAll(offer.keys())) {
            return Optional.empty();
        }
        double fraction = Math.min(1, KEYS_A_RANGE * ranges / rows.count());
        Rows sample = graph.map(
                graph.repeat(above, offer.results().apply(fraction), fraction), all -> Rel.Project.keep(all, columns));
        return Optional.of(sample).filter(_ -> smallValues.isQuickToDeriveAt(sample, first));
    }
}
