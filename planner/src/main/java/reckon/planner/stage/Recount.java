package reckon.planner.stage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Rel;
import reckon.planner.estimate.Estimator;

/** The rows of a graph's nodes under better estimates than those that it was built from. */
final class Recount {
    private final Graph graph;
    private final Estimator before;
    private final Estimator after;
    private final Map<Node, Double> rows = new HashMap<>();

    Recount(Graph graph, Estimator before, Estimator after) {
        this.graph = graph;
        this.before = before;
        this.after = after;
        graph.nodes().forEach(node -> rows.put(node, derive(node)));
    }

    double rows(Node node) {
        return Objects.requireNonNull(rows.get(node));
    }

    /** The share of an edge's rows that its largest partition gets. */
    double heaviestShare(Edge edge, Node sender) {
        double even = 1.0 / edge.partitions();
        return edge.routing() instanceof Edge.Routing.Hash(List<Column> keys) && !keys.isEmpty()
                ? operatorWith(sender, keys)
                        .map(operator -> Math.max(even, after.hottestShare(operator, keys)))
                        .orElse(even)
                : even;
    }

    /** How many times wider a node's rows are than was thought. */
    double widening(Node node) {
        return operatorWith(node, List.of())
                .map(operator -> Math.max(1, after.rowBytes(operator) / Math.max(1, before.rowBytes(operator))))
                .orElse(1.0);
    }

    private double derive(Node node) {
        Optional<Graph.Result> result = graph.resultOf(node);
        if (result.isPresent()) {
            Rel operator = result.get().operator();
            return node.rows() * after.rows(operator) / before.rows(operator);
        }
        if (node.inputs().isEmpty()) {
            return node.rows();
        }
        if (node.isExchange() || node.work() instanceof Node.Work.Operator(Rel.Union _)) {
            return node.inputs().stream().mapToDouble(this::rows).sum();
        }
        Node input = node.inputs().getFirst();
        return Gauges.keysOf(node)
                .flatMap(keys -> operatorWith(input, keys).map(operator -> after.distinct(operator, keys)))
                .map(groups -> Context.rowsAfterCombining(rows(input), input.tasks(), groups))
                .orElse(node.rows() * rows(input) / input.rows());
    }

    /** The operator of the pipeline whose rows a node has, if that has these columns. */
    private Optional<Rel> operatorWith(Node node, List<Column> columns) {
        return Gauges.withSameRows(node).stream()
                .flatMap(each -> graph.resultOf(each).stream())
                .map(Graph.Result::operator)
                .filter(operator -> operator.columns().containsAll(columns))
                .findFirst();
    }
}
