package reckon.planner.stage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.plan.PlanningThread;
import reckon.planner.PlanOptions;

/**
 * Groups operators into stages. Each joins the stages of its inputs, unless that stage would then wait for itself; its
 * input then waits on an edge. So filters run before rows are held back, and a shared step's readers share its stage.
 */
final class StageCutter {
    /** The operators of one stage so far. */
    private static final class Group {
        private final int tasks;
        private final List<Node> nodes = new ArrayList<>();
        /** Nodes of other groups whose rows it takes in place, and would not need an edge for in one group. */
        private final Set<Node> neighbours = new LinkedHashSet<>();
        /** Nodes whose rows reach it through an exchange. */
        private final Set<Node> senders = new LinkedHashSet<>();
        /** Nodes of other groups that take its rows in either way. */
        private final Set<Node> takers = new LinkedHashSet<>();

        private boolean scans;

        private Group(Node first) {
            tasks = first.tasks();
            scans = first.isScan();
            nodes.add(first);
        }
    }

    private final Needs needs;
    private final WaitChains chains;
    private final Map<Node, Group> groups = new LinkedHashMap<>();

    private StageCutter(Needs needs, WaitChains chains) {
        this.needs = needs;
        this.chains = chains;
    }

    /** The operators of each stage, both in an order in which they can run. */
    static List<List<Node>> cut(Graph graph, Needs needs, PlanOptions.Cluster cluster) {
        StageCutter cutter = new StageCutter(needs, new WaitChains(graph, needs, cluster));
        List<Node> operators =
                Lists.filter(graph.nodes(), node -> needs.isLive(node) && !node.isExchange() && !node.isDerived());
        operators.forEach(cutter::add);
        // Last, since a reader that turns out to need something later can as well read the exchange later.
        operators.forEach(cutter::joinFellowReaders);
        Map<Group, Integer> depths = new HashMap<>();
        return cutter.groups.values().stream()
                .distinct()
                .sorted(Comparator.comparingInt(group -> cutter.depth(group, depths)))
                .map(group -> group.nodes.stream()
                        .sorted(Comparator.comparingInt(Node::id))
                        .toList())
                .toList();
    }

    private void add(Node node) {
        PlanningThread.checkpoint();
        Group home = new Group(node);
        groups.put(node, home);
        for (Node input : node.inputs()) {
            if (input.isExchange() || input.isDerived()) {
                addSenders(input, home.senders);
            } else {
                home.neighbours.add(input);
            }
        }
        producers(home).forEach(producer -> producer.takers.add(node));
        join(
                node,
                home.neighbours.stream()
                        .sorted(Comparator.comparingDouble(Node::rows).reversed())
                        .toList());
    }

    private static void addSenders(Node input, Set<Node> senders) {
        if (input.isExchange()) {
            senders.addAll(input.inputs());
        } else {
            input.inputs().forEach(below -> addSenders(below, senders));
        }
    }

    private void joinFellowReaders(Node node) {
        if (!node.inputs().isEmpty() && node.inputs().getFirst().isExchange()) {
            join(node, Lists.filter(needs.readers(node.inputs().getFirst()), groups::containsKey));
        }
    }

    private void join(Node node, List<Node> mates) {
        // Joining one group can clear the way to another that lay behind it.
        for (int pass = 0; pass < mates.size(); pass++) {
            boolean merged = false;
            for (Node mate : mates) {
                if (shouldMerge(groupOf(mate), groupOf(node))) {
                    merge(groupOf(mate), groupOf(node));
                    merged = true;
                }
            }
            if (!merged) {
                return;
            }
        }
    }

    private boolean shouldMerge(Group earlier, Group later) {
        if (earlier.equals(later) || earlier.tasks != later.tasks || (earlier.scans && later.scans)) {
            return false;
        }
        List<Node> held = Stream.concat(
                        later.neighbours.stream().filter(node -> groupOf(node).equals(earlier)),
                        earlier.neighbours.stream().filter(node -> groupOf(node).equals(later)))
                .toList();
        return !chains.isQuickerApart(earlier.nodes, later.nodes, held)
                && !mustFollow(later, earlier)
                && !mustFollow(earlier, later)
                && !wouldDelay(earlier, later);
    }

    /**
     * Whether an exchange or a third stage lies between two groups. It searches forwards, where little has been added yet.
     */
    private boolean mustFollow(Group later, Group earlier) {
        if (later.senders.stream().anyMatch(sender -> groupOf(sender).equals(earlier))) {
            return true;
        }
        Deque<Group> open = new ArrayDeque<>(Lists.filter(consumers(earlier), group -> !group.equals(later)));
        Set<Group> seen = new HashSet<>();
        while (!open.isEmpty()) {
            Group group = open.pop();
            if (group.equals(later)) {
                return true;
            }
            if (seen.add(group)) {
                open.addAll(consumers(group));
            }
        }
        return false;
    }

    /** One task's rows are cheap to send on, so a task that could start early, or that others wait for, is not held up. */
    private boolean wouldDelay(Group earlier, Group later) {
        if (earlier.tasks > 1) {
            return false;
        }
        Map<Group, Integer> depths = new HashMap<>();
        int depth = depth(earlier, depths);
        boolean waitsLonger =
                producers(later).stream().anyMatch(group -> !group.equals(earlier) && depth(group, depths) >= depth);
        return waitsLonger
                && (earlier.scans
                        || earlier.nodes.stream()
                                .flatMap(node -> needs.readers(node).stream())
                                .anyMatch(Node::isExchange));
    }

    private void merge(Group kept, Group dissolved) {
        kept.nodes.addAll(dissolved.nodes);
        kept.scans |= dissolved.scans;
        kept.senders.addAll(dissolved.senders);
        kept.neighbours.addAll(dissolved.neighbours);
        kept.takers.addAll(dissolved.takers);
        dissolved.nodes.forEach(node -> groups.put(node, kept));
        kept.neighbours.removeIf(node -> groupOf(node).equals(kept));
        kept.takers.removeIf(node -> groupOf(node).equals(kept));
    }

    private List<Group> producers(Group group) {
        return Stream.concat(group.senders.stream(), group.neighbours.stream())
                .map(this::groupOf)
                .distinct()
                .toList();
    }

    private List<Group> consumers(Group group) {
        return group.takers.stream().map(this::groupOf).distinct().toList();
    }

    private int depth(Group group, Map<Group, Integer> known) {
        Integer depth = known.get(group);
        if (depth == null) {
            depth = producers(group).stream()
                    .mapToInt(producer -> depth(producer, known) + 1)
                    .max()
                    .orElse(0);
            known.put(group, depth);
        }
        return depth;
    }

    private Group groupOf(Node node) {
        return Objects.requireNonNull(groups.get(node));
    }
}
