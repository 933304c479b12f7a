package reckon.planner.stage;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.Rel;

/** Which nodes lead to a sink, who reads them, and which of their columns each reader needs. */
final class Needs {
    private final Graph graph;
    private final Map<Node, Map<Node, Set<Column>>> byReader = new HashMap<>();
    private final Map<Node, List<Column>> needed = new HashMap<>();

    Needs(Graph graph) {
        this.graph = graph;
        for (Node node : graph.nodes().reversed()) {
            if (graph.sinkOf(node).isPresent()) {
                needed.put(node, node.columns());
            } else if (byReader.containsKey(node)) {
                needed.put(node, of(node, _ -> true));
            } else {
                continue;
            }
            Set<Column> wanted = wantedOfInputs(node);
            for (Node input : node.inputs()) {
                byReader.computeIfAbsent(input, _ -> new LinkedHashMap<>()).put(node, wanted);
            }
        }
    }

    boolean isLive(Node node) {
        return needed.containsKey(node);
    }

    List<Node> readers(Node node) {
        return List.copyOf(byReader.getOrDefault(node, Map.of()).keySet());
    }

    /** The columns that the node must give, in its order. */
    List<Column> of(Node node) {
        return Objects.requireNonNull(needed.get(node));
    }

    /** Those that some of its readers need. Rows that are only counted keep their narrowest column. */
    List<Column> of(Node node, Predicate<Node> readers) {
        Set<Column> wanted = new HashSet<>();
        List<Column> own = node.columns();
        byReader.getOrDefault(node, Map.of()).forEach((reader, columns) -> {
            if (readers.test(reader)) {
                own.stream().filter(columns::contains).forEach(wanted::add);
            }
        });
        if (node.work() instanceof Node.Work.Exchange(Edge.Routing routing)) {
            wanted.addAll(routing.columns());
        }
        List<Column> columns = Lists.distinct(Lists.filter(own, wanted::contains));
        return columns.isEmpty()
                ? needed.getOrDefault(node, node.columns()).stream()
                        .min(Comparator.comparingDouble(graph::width))
                        .stream()
                        .toList()
                : columns;
    }

    /** The node's operator without what nothing needs. A union's branches must then be narrowed to match. */
    Rel narrowed(Node node, Rel operator) {
        List<Column> columns = of(node);
        if (operator instanceof Rel.Project project) {
            return new Rel.Project(
                    project.input(), Lists.filter(project.assignments(), made -> columns.contains(made.column())));
        }
        if (operator instanceof Rel.Union union) {
            List<Rel> branches = Lists.map(union.branches(), branch -> {
                List<Column> same = Lists.map(
                        columns, column -> branch.columns().get(union.columns().indexOf(column)));
                return new Rel.Values(same, List.of());
            });
            return new Rel.Union(branches, columns);
        }
        return operator;
    }

    private Set<Column> wantedOfInputs(Node node) {
        Set<Column> wanted = new HashSet<>(of(node));
        if (node.work() instanceof Node.Work.Operator(Rel operator)) {
            if (operator instanceof Rel.Project || operator instanceof Rel.Union || operator instanceof Rel.Aggregate) {
                wanted.clear();
            }
            Operands.columns(narrowed(node, operator)).forEach(wanted::add);
        }
        return wanted;
    }
}
