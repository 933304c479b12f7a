package reckon.protocol;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Edge;
import reckon.plan.Fold;
import reckon.plan.Lists;
import reckon.plan.Stage;
import reckon.plan.StagePlan;

/**
 * A plan without its operators, and the workers that it is spread over. It outlives leaders. The leader and each worker
 * make the next shape from the last and an {@link Order.Reshape}.
 *
 * @param id tells it from every other shape of the same run; a later one has a higher id
 * @param roster it only grows, so a place in it always means the same address
 * @param topology resolved for the roster
 * @param founders how many of the roster were there when the run began
 * @param avoided the workers that should be sent nothing unasked
 * @param phases of each stage, when this shape was made
 * @param homes of each stage
 */
public record RunShape(
        String run,
        long id,
        List<Peer> roster,
        List<StageShape> stages,
        List<EdgeShape> edges,
        Topology topology,
        int founders,
        List<String> avoided,
        List<Phase> phases,
        List<Homes> homes) {
    /** @param life the id of the shape with which it joined, holding nothing; 0 if it has been there from the start */
    public record Peer(
            String address, String machine, @Nullable String zone, long life) {
        public Peer(String address, String machine) {
            this(address, machine, null, 0);
        }
    }

    public enum Phase {
        /** Its input is not complete. */
        CLOSED,
        OPEN,
        /** It has had an attempt. */
        BEGUN
    }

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
     * @param wide it is a broadcast with so many readers that it is pushed to the whole roster
     */
    public record EdgeShape(
            int producer,
            List<Integer> consumers,
            int partitions,
            Spread spread,
            Edge.Mode mode,
            boolean choice,
            boolean collected,
            boolean wide) {
        public EdgeShape(
                int producer,
                List<Integer> consumers,
                int partitions,
                Spread spread,
                Edge.Mode mode,
                boolean choice,
                boolean collected) {
            this(producer, consumers, partitions, spread, mode, choice, collected, collected);
        }

        /** Whether producers push it to the homes of its readers. */
        public boolean goesToHomes() {
            return spread != Spread.FORWARD && !choice && !consumers.isEmpty() && !wide;
        }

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

    /** The shape with which a run begins. */
    public RunShape(
            String run, long id, List<Peer> roster, List<StageShape> stages, List<EdgeShape> edges, Topology topology) {
        this(
                run,
                id,
                roster,
                stages,
                edges,
                topology,
                roster.size(),
                List.of(),
                Lists.map(stages, _ -> Phase.CLOSED),
                Lists.map(stages, stage -> Homes.inTurn(stage.tasks(), stage.homeOffset(), roster.size())));
    }

    public static List<EdgeShape> edgesOf(StagePlan plan, List<Peer> roster) {
        long machines = roster.stream().map(Peer::machine).distinct().count();
        List<List<Integer>> inputs = Lists.map(plan.stages(), Stage::receives);
        return Lists.map(plan.edges(), edge -> shapeOf(edge, plan, inputs, roster.size(), machines));
    }

    public static RunShape of(String run, long id, List<Peer> roster, StagePlan plan, Topology topology) {
        List<List<Integer>> inputs = Lists.map(plan.stages(), Stage::receives);
        List<EdgeShape> edges = edgesOf(plan, roster);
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

    private static EdgeShape shapeOf(
            Edge edge, StagePlan plan, List<List<Integer>> inputs, int workers, long machines) {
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
                && Edge.Routing.Broadcast.sharesOneTree((double) edge.bytes(), producers);
        // Where workers share cores, a stage that fills the cluster may have only one task on each machine.
        boolean isReadWidely = 2L * readers >= (readers > RelayTree.FAN_OUT * RelayTree.FAN_OUT ? machines : workers);
        boolean wide = collected || (spread == Spread.BROADCAST && isReadWidely);
        return new EdgeShape(edge.producer(), consumers, edge.partitions(), spread, mode, choice, collected, wide);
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

    public RunShape after(Order.Reshape change) {
        List<Peer> peers = rosterWith(change.joined());
        Function<List<Homes>, RunShape> with = dealt -> new RunShape(
                run,
                change.id(),
                peers,
                stages,
                change.edges(),
                change.topology(),
                founders,
                change.avoided(),
                change.phases(),
                dealt);
        return with.apply(new Rehoming(with.apply(homes), change.shares()).homes());
    }

    /** A worker that has started again at its address keeps its place. */
    public List<Peer> rosterWith(List<Peer> joined) {
        if (joined.isEmpty()) {
            return roster;
        }
        Map<String, Peer> peers = new LinkedHashMap<>();
        Stream.concat(roster.stream(), joined.stream()).forEach(peer -> peers.put(peer.address(), peer));
        return List.copyOf(peers.values());
    }

    /** It is an avoided worker only if the stage's input was being read when that left, or if all are avoided. */
    public Peer home(int stage, int task) {
        return roster.get(homes.get(stage).current(task));
    }

    /** The edges of one stage share a collector, so that their blocks share messages. */
    public Peer collectorOf(int edge) {
        int stage = edges.get(edge).producer();
        int first = homes.get(stage).first(stage % stages.get(stage).tasks());
        return IntStream.range(0, roster.size())
                .mapToObj(step -> roster.get((first + step) % roster.size()))
                .filter(peer -> !avoided.contains(peer.address()))
                .findFirst()
                .orElse(roster.get(first));
    }

    /** The place of a worker in the roster, or -1. */
    public int placeOf(String address) {
        return IntStream.range(0, roster.size())
                .filter(place -> roster.get(place).address().equals(address))
                .findFirst()
                .orElse(-1);
    }
}
