package reckon.planner.stage;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.Rel;

/** Which operators of the pipeline the rows on a plan's edges say something about. */
public final class Gauges {
    /**
     * Edges that together carry all rows of an operator.
     *
     * @param combinedBy if not null, each task has sent only one row for each value of these keys
     */
    public record Gauge(Rel operator, @Nullable List<Column> combinedBy, List<Edge> edges) {}

    /** An operator is named by its result, since operators are slow to compare. */
    private record Subject(Rows result, @Nullable List<Column> combinedBy, Edge.Routing routing) {}

    private Gauges() {}

    static List<Gauge> of(Graph graph, Map<Edge, Node> senders) {
        Map<Subject, Map<Node, Edge>> found = new LinkedHashMap<>();
        senders.forEach((edge, sender) -> {
            List<Node> chain = withSameRows(sender);
            note(graph, chain, null, edge, found);
            Node last = chain.getLast();
            keysOf(last)
                    .filter(_ -> graph.resultOf(last).isEmpty())
                    .ifPresent(keys -> note(graph, withSameRows(last.inputs().getFirst()), keys, edge, found));
        });
        List<Gauge> gauges = new ArrayList<>();
        found.forEach((subject, edges) -> {
            List<Node> parts = subject.result().parts();
            if (edges.keySet().containsAll(parts)) {
                Rel operator = graph.resultOf(parts.getFirst()).orElseThrow().operator();
                gauges.add(new Gauge(operator, subject.combinedBy(), List.copyOf(edges.values())));
            }
        });
        return Lists.filter(
                gauges,
                gauge ->
                        gauge.combinedBy() == null || gauge.operator().columns().containsAll(gauge.combinedBy()));
    }

    private static void note(
            Graph graph,
            List<Node> chain,
            @Nullable List<Column> combinedBy,
            Edge edge,
            Map<Subject, Map<Node, Edge>> found) {
        for (Node node : chain) {
            graph.resultOf(node)
                    .ifPresent(result -> found.computeIfAbsent(
                                    new Subject(result.rows(), combinedBy, edge.routing()), _ -> new LinkedHashMap<>())
                            .putIfAbsent(node, edge));
        }
    }

    /** The node, and those before it that have as many rows. */
    static List<Node> withSameRows(Node node) {
        List<Node> chain = new ArrayList<>(List.of(node));
        while (keepsCount(chain.getLast())) {
            chain.add(chain.getLast().inputs().getFirst());
        }
        return chain;
    }

    private static boolean keepsCount(Node node) {
        return node.inputs().size() == 1
                && !node.isEverywhere()
                && (!(node.work() instanceof Node.Work.Operator(Rel operator))
                        || operator instanceof Rel.Project
                        || operator instanceof Rel.Window
                        || operator instanceof Rel.Numbering);
    }

    /** Those of which an aggregate or a dedup leaves one row each. */
    static Optional<List<Column>> keysOf(Node node) {
        if (node.work() instanceof Node.Work.Operator(Rel.Aggregate aggregate)) {
            return Optional.of(aggregate.keys());
        }
        return node.work() instanceof Node.Work.Operator(Rel.Dedup dedup)
                ? Optional.of(dedup.keys())
                : Optional.empty();
    }
}
