package reckon.planner.stage;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import reckon.plan.Edge;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Stage;
import reckon.plan.cost.Speed;
import reckon.planner.PlanOptions;
import reckon.planner.estimate.Costs;

/** A stage's name, and the estimated time of one of its tasks. */
final class StageSummary {
    private static final int MOST_NAMES_PER_VERB = 3;
    private static final int MOST_VERBS = 4;

    /** The verbs that say most about a stage come first, and survive when its name is cut short. */
    private static final List<String> TELLING = List.of("scan", "write", "number", "dedup", "rank", "join");

    private final Graph graph;
    private final List<Source> sources;
    private final PlanOptions.Cluster cluster;
    private final ToDoubleFunction<Node> rows;

    StageSummary(Graph graph, List<Source> sources, PlanOptions.Cluster cluster, ToDoubleFunction<Node> rows) {
        this.rows = rows;
        this.graph = graph;
        this.sources = sources;
        this.cluster = cluster;
    }

    /** Such as "dedup events, deliveries; join billable; write suspense". */
    String name(List<Node> nodes) {
        Map<String, Set<String>> objects = new LinkedHashMap<>();
        for (Node node : nodes) {
            String object = node.work() instanceof Node.Work.Operator(Rel.Scan scan)
                    ? OperatorText.globs(scan, sources)
                    : node.purpose().step();
            verb(node)
                    .ifPresent(verb -> objects.computeIfAbsent(verb, _ -> new LinkedHashSet<>())
                            .add(object));
        }
        List<String> shown = objects.keySet().stream()
                .sorted(Comparator.comparingInt(
                        verb -> TELLING.contains(verb) ? TELLING.indexOf(verb) : TELLING.size()))
                .limit(MOST_VERBS)
                .toList();
        return objects.isEmpty()
                ? "send " + nodes.getLast().purpose().step()
                : objects.entrySet().stream()
                        .filter(entry -> shown.contains(entry.getKey()))
                        .map(entry -> entry.getKey() + " " + some(List.copyOf(entry.getValue())))
                        .collect(Collectors.joining("; "));
    }

    private Optional<String> verb(Node node) {
        return graph.sinkOf(node)
                .map(sink -> sink instanceof Stage.Sink.Write ? "write" : "check")
                .or(() -> Optional.ofNullable(node.purpose().verb()))
                .or(() -> node.work() instanceof Node.Work.Operator(Rel operator)
                        ? OperatorText.verb(operator)
                        : Optional.empty());
    }

    private static String some(List<String> names) {
        return names.size() <= MOST_NAMES_PER_VERB
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, MOST_NAMES_PER_VERB - 1)) + " and "
                        + (names.size() - MOST_NAMES_PER_VERB + 1) + " more";
    }

    double taskSeconds(List<Node> nodes, List<Edge> received, List<Edge> sent) {
        int tasks = nodes.getFirst().tasks();
        double seconds = nodes.stream().mapToDouble(this::seconds).sum();
        for (Edge edge : received) {
            double copies = edge.routing() instanceof Edge.Routing.Broadcast ? Math.min(tasks, cluster.slots()) : 1;
            seconds += copies * (double) edge.bytes() / Speed.CODEC.assumed();
        }
        for (Edge edge : sent) {
            double bytes = (double) edge.bytes();
            double sending = edge.routing() instanceof Edge.Routing.Broadcast
                    ? Costs.broadcastSeconds(bytes, tasks, cluster.workers(), cluster)
                            * Math.min(tasks, cluster.slots())
                    : Costs.wireBytes(edge.routing(), bytes, edge.partitions(), cluster) / Speed.LINK.assumed();
            int blocks = edge.routing() instanceof Edge.Routing.Forward ? 1 : edge.partitions();
            seconds += bytes / Speed.CODEC.assumed() + sending + Costs.BLOCK_SECONDS * blocks * tasks;
        }
        return Costs.TASK_SECONDS + seconds / tasks;
    }

    /** Over all tasks. */
    private double seconds(Node node) {
        if (!(node.work() instanceof Node.Work.Operator(Rel operator))) {
            return 0;
        }
        if (operator instanceof Rel.Scan scan) {
            Source source = sources.get(scan.source());
            double share = Math.min(1, node.rows() / (double) Math.max(1, source.rows()));
            return share * new SplitBundler(source, Costs.scanSeconds(source, scan.columns())).seconds();
        }
        double seconds =
                node.inputs().isEmpty() ? 0 : rows.applyAsDouble(node.inputs().getFirst()) * Costs.rowSeconds(operator);
        if (operator instanceof Rel.Join join) {
            Node right = node.inputs().getLast();
            if (right.isEverywhere()) {
                seconds -= Costs.sparedProbeSeconds(
                        join, rows.applyAsDouble(node.inputs().getFirst()), rows.applyAsDouble(node));
            }
            seconds += rows.applyAsDouble(right)
                    * Costs.BUILD_ROW_SECONDS
                    * (right.isEverywhere() ? Math.min(node.tasks(), cluster.slots()) : 1);
        }
        if (graph.sinkOf(node).orElse(null) instanceof Stage.Sink.Write) {
            seconds += rows.applyAsDouble(node) * Costs.WRITE_ROW_SECONDS + node.tasks() * Costs.FILE_WRITE_SECONDS;
        }
        return seconds;
    }
}
