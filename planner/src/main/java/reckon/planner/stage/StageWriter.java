package reckon.planner.stage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Split;
import reckon.plan.Stage;

/**
 * Writes groups of nodes as stages and edges. A node becomes a step if its rows are sent, written or read twice, or
 * if it ends a long chain; all others are nested in their reader.
 */
final class StageWriter {
    /** Workers recurse over a step, and DuckDB over its SQL. */
    private static final int DEEPEST_STEP = 50;

    /** @param widening how many times their estimated width the rows of a node have */
    record Sizes(ToDoubleFunction<Node> rows, ToDoubleFunction<Node> widening) {
        static final Sizes PLANNED = new Sizes(Node::rows, _ -> 1);
    }

    private record Link(Node sender, Node receiver) {}

    private final Graph graph;
    private final Needs needs;
    private final StageSummary summary;
    private final Sizes sizes;
    private final Map<Node, Integer> stageOf = new HashMap<>();
    private final Map<Node, String> stepOf = new HashMap<>();
    /** The receiver is an exchange, or the sender itself for rows that wait for a later stage. */
    private final Map<Link, Edge> links = new LinkedHashMap<>();

    private final List<Stage> stages = new ArrayList<>();

    StageWriter(Graph graph, Needs needs, StageSummary summary, Sizes sizes, List<List<Node>> groups) {
        this.sizes = sizes;
        this.graph = graph;
        this.needs = needs;
        this.summary = summary;
        for (int stage = 0; stage < groups.size(); stage++) {
            for (Node node : groups.get(stage)) {
                stageOf.put(node, stage);
            }
        }
        groups.forEach(this::write);
    }

    List<Stage> stages() {
        return List.copyOf(stages);
    }

    /** All of them streamed, until they are priced. */
    List<Edge> edges() {
        return List.copyOf(links.values());
    }

    Map<Edge, Node> senders() {
        Map<Edge, Node> senders = new LinkedHashMap<>();
        links.forEach((link, edge) -> senders.put(edge, link.sender()));
        return senders;
    }

    int stageOf(Node node) {
        return Objects.requireNonNull(stageOf.get(node));
    }

    private void write(List<Node> nodes) {
        int firstEdge = links.size();
        List<Stage.Step> steps = new ArrayList<>();
        Set<String> names = new HashSet<>();
        Map<Node, Integer> depths = new HashMap<>();
        for (Node node : nodes) {
            List<Stage.Sink> sinks = sinks(node);
            int depth = 1
                    + node.inputs().stream()
                            .mapToInt(input -> depths.getOrDefault(input, 0))
                            .max()
                            .orElse(0);
            if (sinks.isEmpty() && !isReadTwice(node) && depth < DEEPEST_STEP) {
                depths.put(node, depth);
            } else {
                String name = node.purpose().step();
                for (int repeat = 2; !names.add(name); repeat++) {
                    name = node.purpose().step() + " (" + repeat + ")";
                }
                steps.add(new Stage.Step(name, body(node), sinks));
                stepOf.put(node, name);
            }
        }
        List<List<Split>> splits = nodes.stream()
                .filter(Node::isScan)
                .findFirst()
                .map(graph::splitsOf)
                .orElse(List.of());
        List<Edge> edges = edges();
        Stage stage =
                new Stage(stages.size(), summary.name(nodes), nodes.getFirst().tasks(), splits, steps, 0);
        double seconds = summary.taskSeconds(
                nodes, Lists.map(stage.receives(), edges::get), edges.subList(firstEdge, edges.size()));
        stages.add(new Stage(stage.id(), stage.name(), stage.tasks(), splits, steps, seconds));
    }

    private List<Stage.Sink> sinks(Node node) {
        List<Stage.Sink> sinks = new ArrayList<>();
        graph.sinkOf(node).ifPresent(sinks::add);
        for (Node reader : needs.readers(node).reversed()) {
            if (reader.work() instanceof Node.Work.Exchange(Edge.Routing routing)) {
                sinks.add(send(new Link(node, reader), needs.of(reader), routing, reader.tasks()));
            }
        }
        Predicate<Node> isLater = reader -> !reader.isExchange() && stageOf(reader) != stageOf(node);
        if (needs.readers(node).stream().anyMatch(isLater)) {
            Edge.Routing routing = node.tasks() == 1 ? new Edge.Routing.Hash(List.of()) : new Edge.Routing.Forward();
            sinks.add(send(new Link(node, node), needs.of(node, isLater), routing, node.tasks()));
        }
        return List.copyOf(sinks);
    }

    private Stage.Sink send(Link link, List<Column> columns, Edge.Routing routing, int partitions) {
        double rows = sizes.rows().applyAsDouble(link.sender());
        Edge edge = new Edge(
                links.size(),
                stageOf(link.sender()),
                columns,
                routing,
                partitions,
                Edge.Mode.STREAM,
                (long) rows,
                (long) (rows * graph.rowBytes(columns) * sizes.widening().applyAsDouble(link.sender())));
        links.put(link, edge);
        return new Stage.Sink.Send(edge.id());
    }

    private boolean isReadTwice(Node node) {
        return needs.readers(node).stream()
                        .flatMap(reader -> reader.inputs().stream())
                        .filter(node::equals)
                        .count()
                > 1;
    }

    private Rel body(Node node) {
        if (!(node.work() instanceof Node.Work.Operator(Rel whole))) {
            throw new IllegalStateException("An exchange is in no stage");
        }
        Rel operator = needs.narrowed(node, whole);
        Iterator<Node> inputs = node.inputs().iterator();
        boolean byPosition = operator instanceof Rel.Union || operator instanceof Rel.Opaque;
        Rel filled = operator.mapInputs(handle -> {
            Node input = inputs.next();
            Rel rows = rowsOf(input, node);
            return byPosition ? project(Rel.Project.keep(rows, handle.columns())) : rows;
        });
        return filled instanceof Rel.Project project ? project(project) : filled;
    }

    private Rel rowsOf(Node input, Node reader) {
        if (input.isExchange()) {
            List<Edge> edges = Lists.map(input.inputs(), sender -> edge(new Link(sender, input)));
            if (edges.size() == 1) {
                return receive(edges.getFirst());
            }
            return new Rel.Union(
                    Lists.map(edges, edge -> new Rel.Receive(edge.id(), graph.copies(edge.columns()))),
                    needs.of(input));
        }
        if (input.isDerived()) {
            return body(input);
        }
        if (stageOf(input) != stageOf(reader)) {
            return receive(edge(new Link(input, input)));
        }
        String step = stepOf.get(input);
        if (step == null) {
            return body(input);
        }
        List<Column> columns = needs.of(input, reader::equals);
        return new Rel.Read(step, columns, columns);
    }

    /** Folds a projection that only picks and renames columns into what is below it, where that can be done. */
    private static Rel project(Rel.Project project) {
        Rel input = project.input();
        List<Assignment> assignments = project.assignments();
        if (!assignments.stream().allMatch(Assignment::isRename)) {
            return project;
        }
        List<Column> picked =
                Lists.map(assignments, made -> made.value().reads().getFirst());
        if (picked.equals(project.columns()) && picked.equals(input.columns())) {
            return input;
        }
        if (input instanceof Rel.Read read) {
            return new Rel.Read(
                    read.step(),
                    project.columns(),
                    Lists.map(
                            picked, column -> read.origins().get(read.columns().indexOf(column))));
        }
        if (input instanceof Rel.Project below && picked.equals(Lists.distinct(picked))) {
            return new Rel.Project(
                    below.input(),
                    IntStream.range(0, picked.size())
                            .mapToObj(i -> new Assignment(
                                    assignments.get(i).column(),
                                    below.assignments()
                                            .get(below.columns().indexOf(picked.get(i)))
                                            .value()))
                            .toList());
        }
        return project;
    }

    private static Rel receive(Edge edge) {
        return new Rel.Receive(edge.id(), edge.columns());
    }

    private Edge edge(Link link) {
        return Objects.requireNonNull(links.get(link));
    }
}
