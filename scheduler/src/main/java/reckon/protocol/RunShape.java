package reckon.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import reckon.plan.Edge;
import reckon.plan.Fold;
import reckon.plan.Lists;
import reckon.plan.Stage;
import reckon.plan.StagePlan;

/**
 * A plan without its operators, and the workers that were there when it began. It outlives leaders.
 *
 * @param id tells it from another leader's shape of the same run
 * @param topology resolved for the roster
 */
public record RunShape(
        String run, long id, List<Peer> roster, List<StageShape> stages, List<EdgeShape> edges, Topology topology) {
    /** As estimated. The collector and each relay send it all to several workers, one after another. */
    private static final long MOST_COLLECTED_BYTES = 8 << 20;

    /** A larger block is worth messages of its own. */
    private static final int MOST_COLLECTED_BLOCK_BYTES = 32 << 10;

    public record Peer(String address, String machine) {}

    /**
     * @param homeOffset the place in the roster of the home of task 0
     * @param folds the edges of each of its {@link Fold}s */
    public record StageShape(
            int tasks, List<Integer> inputs, List<Integer> outputs, int homeOffset, List<List<Integer>> folds) {}

    public enum Spread {
        PARTITIONED,
        FORWARD,
        BROADCAST
    }

    /**
     * @param choice its producer's attempts can differ, so blocks move only when the leader names the attempt
     * @param collected it is a broadcast of many small blocks, which one worker collects and sends on together
     */
    public record EdgeShape(
            int producer,
            List<Integer> consumers,
            int partitions,
            Spread spread,
            Edge.Mode mode,
            boolean choice,
            boolean collected) {
        public int partitionOf(int consumerTask) {
            return spread == Spread.BROADCAST ? 0 : consumerTask;
        }

        public int blocksPerAttempt() {
            return spread == Spread.PARTITIONED ? partitions : 1;
        }

        /** Whether producers forget blocks that their homes have. */
        public boolean forgets() {
            return mode == Edge.Mode.STREAM && spread == Spread.PARTITIONED;
        }
    }

    public static RunShape of(String run, long id, List<Peer> roster, StagePlan plan, Topology topology) {
        List<List<Integer>> inputs = plan.stages().stream().map(Stage::receives).toList();
        List<EdgeShape> edges = plan.edges().stream()
                .map(edge -> shapeOf(edge, plan, inputs, roster.size()))
                .toList();
        int[] families = families(inputs.size(), edges);
        List<StageShape> stages = new ArrayList<>();
        int nextOffset = 0;
        for (Stage stage : plan.stages()) {
            List<Integer> outputs = plan.edges().stream()
                    .filter(edge -> edge.producer() == stage.id())
                    .map(Edge::id)
                    .toList();
            int family = families[stage.id()];
            int offset = family == stage.id() ? nextOffset : stages.get(family).homeOffset();
            nextOffset += family == stage.id() ? stage.tasks() : 0;
            stages.add(new StageShape(
                    stage.tasks(), inputs.get(stage.id()), outputs, offset, Lists.map(Fold.of(stage), Fold::edges)));
        }
        return new RunShape(run, id, roster, stages, edges, topology.resolve(roster));
    }

    private static EdgeShape shapeOf(Edge edge, StagePlan plan, List<List<Integer>> inputs, int workers) {
        List<Integer> consumers = IntStream.range(0, inputs.size())
                .filter(stage -> inputs.get(stage).contains(edge.id()))
                .boxed()
                .toList();
        Spread spread = switch (edge.routing()) {
            case Edge.Routing.Hash _, Edge.Routing.Direct _ -> Spread.PARTITIONED;
            case Edge.Routing.Forward _ -> Spread.FORWARD;
            case Edge.Routing.Broadcast _ -> Spread.BROADCAST;
        };
        boolean choice = plan.makesChoice(edge.producer());
        // A choice cannot be computed again, so it is durable whatever the plan says.
        Edge.Mode mode = choice ? Edge.Mode.DURABLE : edge.mode();
        int readers = consumers.stream()
                .mapToInt(stage -> plan.stages().get(stage).tasks())
                .sum();
        int producers = plan.stages().get(edge.producer()).tasks();
        boolean collected = spread == Spread.BROADCAST
                && !choice
                && Math.min(workers, Math.min(producers, readers)) > RelayTree.FAN_OUT
                && edge.bytes() <= Math.min(MOST_COLLECTED_BYTES, (long) producers * MOST_COLLECTED_BLOCK_BYTES);
        return new EdgeShape(edge.producer(), consumers, edge.partitions(), spread, mode, choice, collected);
    }

    /** For each stage, the first stage of those that must share homes because they share partitions. */
    private static int[] families(int stageCount, List<EdgeShape> edges) {
        int[] families = IntStream.range(0, stageCount).toArray();
        for (EdgeShape edge : edges) {
            if (edge.spread() == Spread.BROADCAST) {
                continue;
            }
            for (int consumer : edge.consumers()) {
                int other = edge.spread() == Spread.FORWARD
                        ? edge.producer()
                        : edge.consumers().getFirst();
                int kept = Math.min(families[consumer], families[other]);
                int merged = Math.max(families[consumer], families[other]);
                for (int stage = 0; stage < stageCount; stage++) {
                    families[stage] = families[stage] == merged ? kept : families[stage];
                }
            }
        }
        return families;
    }

    /** The place of a worker in the roster, or -1. */
    public int placeOf(String address) {
        return IntStream.range(0, roster.size())
                .filter(place -> roster.get(place).address().equals(address))
                .findFirst()
                .orElse(-1);
    }

    /** Whether a broadcast has so many readers that it is pushed to the whole roster. */
    public boolean reachesEveryone(EdgeShape edge) {
        int readers = edge.consumers().stream()
                .mapToInt(stage -> stages.get(stage).tasks())
                .sum();
        return edge.collected() || (edge.spread() == Spread.BROADCAST && 2 * readers >= roster.size());
    }
}
