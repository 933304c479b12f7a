package reckon.planner.stage;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Stage;

/**
 * Ends a stage after an aggregate that leaves few of many rows, if the stage goes on to number, choose or write.
 *
 * <pre>
 * [scan, aggregate, number, write]   becomes   [scan, aggregate] [number, write]
 * </pre>
 *
 * The second can never be stored, and now the first can. So when one of many tables fails its check, the next submission repeats
 * only the cheap end of the others. No estimate of time is asked, since that cannot see what an expression costs.
 *
 * <p>Likewise a small table is written in a stage of its own, if it would keep a very large exchange from being stored.
 */
final class StorableFronts {
    /** Fewer are not worth one more task. */
    private static final double LEAST_ROWS = 20_000;

    private static final double LEAST_REDUCTION = 20;
    private static final double MOST_BYTES_A_TASK = 1 << 20;

    /** Beside so many, a second task for each of the stage's costs nothing. */
    private static final double LEAST_SENT_ROWS = 20_000_000;

    private final Graph graph;
    private final Needs needs;

    /** Their rows depend on a choice or on numbers. */
    private final Set<Node> drawn = new HashSet<>();

    private StorableFronts(Graph graph, Needs needs) {
        this.graph = graph;
        this.needs = needs;
        for (Node node : graph.nodes()) {
            boolean draws = node.work() instanceof Node.Work.Operator(Rel operator)
                    && (operator instanceof Rel.Numbering || Operands.makesChoice(operator));
            if (draws || node.inputs().stream().anyMatch(drawn::contains)) {
                drawn.add(node);
            }
        }
    }

    /** A pipeline with one table and no check has nothing else that could fail it, and stays as it is. */
    static List<List<Node>> apart(List<List<Node>> stages, Graph graph, Needs needs) {
        long tablesAndChecks = graph.nodes().stream()
                .flatMap(node -> graph.sinkOf(node).stream())
                .distinct()
                .mapToInt(sink -> sink instanceof Stage.Sink.Discard ? 2 : 1)
                .sum();
        if (tablesAndChecks < 2) {
            return stages;
        }
        var fronts = new StorableFronts(graph, needs);
        return stages.stream()
                .flatMap(stage -> fronts.apartFromSmallTables(stage).stream())
                .flatMap(stage -> fronts.split(stage).stream())
                .toList();
    }

    private List<List<Node>> apartFromSmallTables(List<Node> stage) {
        List<Node> writers = Lists.filter(stage, this::isOfOneRun);
        double sentRows = stage.stream()
                .filter(node -> needs.readers(node).stream().anyMatch(Node::isExchange))
                .mapToDouble(Node::rows)
                .sum();
        boolean pays = !writers.isEmpty()
                && stage.stream().noneMatch(drawn::contains)
                && writers.stream().allMatch(node -> needs.readers(node).isEmpty())
                && sentRows >= Math.max(LEAST_SENT_ROWS, LEAST_REDUCTION * new Rows(writers).count());
        return pays ? List.of(Lists.filter(stage, node -> !writers.contains(node)), writers) : List.of(stage);
    }

    private List<List<Node>> split(List<Node> stage) {
        if (stage.stream().noneMatch(this::isOfOneRun)) {
            return List.of(stage);
        }
        Set<Node> front = new HashSet<>();
        for (Node node : stage.reversed()) {
            if (leavesFew(node) || front.contains(node)) {
                front.add(node);
                front.addAll(node.inputs());
            }
        }
        List<Node> first = Lists.filter(stage, front::contains);
        List<Node> rest = new ArrayList<>(stage);
        rest.removeAll(front);
        double bytes = first.stream()
                .filter(node -> needs.readers(node).stream().anyMatch(rest::contains))
                .mapToDouble(node -> graph.bytes(Rows.of(node)))
                .sum();
        boolean pays = !first.isEmpty()
                && first.stream().noneMatch(this::isOfOneRun)
                && bytes <= MOST_BYTES_A_TASK * stage.getFirst().tasks();
        return pays ? List.of(first, rest) : List.of(stage);
    }

    private boolean isOfOneRun(Node node) {
        return drawn.contains(node)
                || graph.sinkOf(node).filter(Stage.Sink.Write.class::isInstance).isPresent();
    }

    private boolean leavesFew(Node node) {
        return node.work() instanceof Node.Work.Operator(Rel.Aggregate _)
                && !drawn.contains(node)
                && node.inputs().getFirst().rows() >= Math.max(LEAST_ROWS, LEAST_REDUCTION * node.rows());
    }
}
