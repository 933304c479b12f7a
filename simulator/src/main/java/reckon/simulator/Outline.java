package reckon.simulator;

import java.util.ArrayList;
import java.util.List;
import reckon.plan.Edge;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Stage;
import reckon.plan.StagePlan;

/**
 * Turns a real plan into one for the simulated cluster. An exchange with too many blocks to hold is only outlined: its
 * consumers wait for a task that waits for all producers, and the producers are charged for moving the rows. No block
 * of it can be lost or has to be pulled, so recovery and stealing come out too cheap.
 */
final class Outline {
    /** Both ends of the two hops of a grid. */
    private static final int HANDLINGS = 4;

    /** Of the planner's plain bytes, as measured on the wire. */
    private static final double PACKED_SHARE = 0.2;

    private final StagePlan plan;
    private final Overheads overheads;
    private final int workers;
    private final long mostBlocks;
    private final List<Stage> stages = new ArrayList<>();
    private final List<Edge> edges;
    private final int[] newIds;

    private Outline(StagePlan plan, ClusterModel cluster, long mostBlocks) {
        this.plan = plan;
        this.overheads = cluster.overheads();
        this.workers = cluster.workers();
        this.mostBlocks = mostBlocks;
        this.edges = new ArrayList<>(plan.edges());
        this.newIds = new int[plan.stages().size()];
    }

    /** @param mostBlocks of an edge that is simulated block by block */
    static StagePlan of(StagePlan plan, ClusterModel cluster, long mostBlocks) {
        var outline = new Outline(plan, cluster, mostBlocks);
        plan.stages().forEach(outline::add);
        return new StagePlan(
                plan.sources().stream().map(Outline::readableAnywhere).toList(),
                outline.stages,
                outline.edges,
                plan.rounds().stream().map(outline::renumbered).toList(),
                plan.tables());
    }

    /** How many blocks arrive somewhere. Each of a broadcast counts once for every worker that reads it. */
    static long blocks(StagePlan plan, Edge edge, int workers) {
        long producers = plan.stages().get(edge.producer()).tasks();
        return switch (edge.routing()) {
            case Edge.Routing.Forward _ -> producers;
            case Edge.Routing.Hash _, Edge.Routing.Direct _ -> producers * edge.partitions();
            case Edge.Routing.Broadcast _ -> producers * Math.min(workers, readers(plan, edge));
        };
    }

    private static int readers(StagePlan plan, Edge edge) {
        return plan.stages().stream()
                .filter(stage -> stage.receives().contains(edge.id()))
                .mapToInt(Stage::tasks)
                .sum();
    }

    private void add(Stage stage) {
        int id = stages.size();
        newIds[stage.id()] = id;
        stages.add(stage);
        double seconds = stage.taskSeconds() + outlinedBroadcastSeconds(stage);
        for (Edge edge : plan.edges()) {
            if (edge.producer() != stage.id()) {
                continue;
            }
            long bytes = (long) (edge.bytes() * PACKED_SHARE);
            long blocks = blocks(plan, edge, workers);
            if (blocks > mostBlocks) {
                if (!(edge.routing() instanceof Edge.Routing.Broadcast)) {
                    seconds += HANDLINGS * overheads.exchangeSeconds(edge.partitions(), bytes / stage.tasks());
                }
                addBarrier(edge, id);
            } else {
                edges.set(edge.id(), like(edge, edge.id(), id, edge.routing(), edge.partitions(), bytes));
            }
        }
        stages.set(id, new Stage(id, stage.name(), stage.tasks(), stage.splits(), stage.steps(), seconds));
    }

    /** Each worker takes all blocks once, and on average passes them on once. */
    private double outlinedBroadcastSeconds(Stage reader) {
        double seconds = 0;
        for (int id : reader.receives()) {
            Edge edge = plan.edges().get(id);
            if (edge.routing() instanceof Edge.Routing.Broadcast && blocks(plan, edge, workers) > mostBlocks) {
                int producers = plan.stages().get(edge.producer()).tasks();
                seconds += 2 * overheads.exchangeSeconds(producers, (long) (edge.bytes() * PACKED_SHARE));
            }
        }
        return seconds * Math.min(1, (double) workers / reader.tasks());
    }

    private void addBarrier(Edge edge, int producer) {
        Edge gather = like(edge, edges.size(), producer, new Edge.Routing.Hash(List.of()), 1, 0);
        edges.add(gather);
        var step = new Stage.Step("barrier", new Rel.Receive(gather.id(), List.of()), List.of());
        var barrier = new Stage(stages.size(), "barrier", 1, List.of(), List.of(step), 0);
        stages.add(barrier);
        edges.set(edge.id(), like(edge, edge.id(), barrier.id(), new Edge.Routing.Broadcast(), 1, 0));
    }

    private static Edge like(Edge edge, int id, int producer, Edge.Routing routing, int partitions, long bytes) {
        return new Edge(id, producer, edge.columns(), routing, partitions, edge.mode(), edge.rows(), bytes);
    }

    private StagePlan.Round renumbered(StagePlan.Round round) {
        return new StagePlan.Round(
                round.id(),
                round.items().stream()
                        .map(item -> new StagePlan.Agreement(item.name(), newIds[item.stage()], item.choice()))
                        .toList());
    }

    /** The plan's holders are real machines, which the simulated cluster does not have. */
    private static Source readableAnywhere(Source source) {
        return new Source(
                source.spec(),
                source.fields(),
                source.files().stream()
                        .map(file -> new Source.PinnedFile(
                                file.path(), file.bytes(), "", file.rows(), file.pieces(), List.of()))
                        .toList(),
                source.pinning());
    }
}
