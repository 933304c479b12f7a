package reckon.planner.stage;

import java.util.List;
import java.util.function.ToIntFunction;
import reckon.plan.Lists;
import reckon.plan.cost.Speed;
import reckon.planner.PlanOptions;
import reckon.planner.estimate.Costs;

/** The chains of waits through a graph. In one stage, all operators wait for what the latest of them needs. */
final class WaitChains {
    private final Graph graph;
    private final PlanOptions.Cluster cluster;

    /** By node, the longest chain from its rows to a sink. */
    private final int[] after;

    private int longest;

    WaitChains(Graph graph, Needs needs, PlanOptions.Cluster cluster) {
        this.graph = graph;
        this.cluster = cluster;
        after = new int[graph.nodes().size()];
        for (Node node : Lists.filter(graph.nodes(), needs::isLive).reversed()) {
            longest = Math.max(longest, node.waits());
            for (Node input : node.inputs()) {
                after[input.id()] = Math.max(after[input.id()], after[node.id()] + (node.waitsForAll() ? 1 : 0));
            }
        }
    }

    /**
     * Whether one stage would lengthen the plan's longest chain by more time than two stages cost.
     *
     * @param held the nodes whose rows would wait on an edge between the two
     */
    boolean isQuickerApart(List<Node> one, List<Node> other, List<Node> held) {
        int added = chain(Lists.join(one, other)) - Math.max(longest, Math.max(chain(one), chain(other)));
        double bytes =
                held.stream().mapToDouble(node -> graph.bytes(Rows.of(node))).sum();
        return added * Costs.waitSeconds(cluster) > 2 * bytes / Speed.CODEC.assumed() / cluster.slots();
    }

    private int chain(List<Node> stage) {
        return most(stage, Node::waits) + most(stage, node -> after[node.id()]);
    }

    private static int most(List<Node> nodes, ToIntFunction<Node> value) {
        return nodes.stream().mapToInt(value).max().orElse(0);
    }
}
