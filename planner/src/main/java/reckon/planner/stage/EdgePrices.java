package reckon.planner.stage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.cost.Conditions;
import reckon.plan.cost.Footprint;
import reckon.plan.cost.Speed;
import reckon.planner.PlanOptions;
import reckon.planner.estimate.Costs;

/**
 * Chooses each edge's mode. A mode's price is the time that it adds to the run: what it always costs, plus the expected
 * number of failures that touch the edge times the time to recover from one. Edges are priced in the order of their
 * producers, since what a rerun costs depends on the modes of the edges before it.
 */
public final class EdgePrices {
    /** In seconds added to the run. The mode is the cheapest, unless the reason says otherwise. */
    public record Price(
            double streamSeconds, double keepSeconds, double durableSeconds, Edge.Mode mode, String reason) {}

    /** A lost machine undoes its own share of the run in any case. Streamed edges may add half as much, or this share. */
    private static final double LEAST_SHARE_AT_RISK = 0.005;

    /** The share of the run's time below which a saving is not worth a worse worst night. */
    private static final double LEAST_SAVING = 0.001;

    private final StagePlan plan;
    private final PlanOptions options;
    private final PlanOptions.Cluster cluster;
    private final Timeline timeline;
    private final Map<Integer, List<Edge>> outputs;
    private final double memorySpeed;
    private final double linkSpeed;
    private final double diskSpeed;
    private final double syncSeconds;
    private final double failureRate;
    private final MeanFailure failure;
    private final List<Price> prices = new ArrayList<>();
    private final Map<Integer, Rerun> reruns = new HashMap<>();

    private final BitSet atRisk = new BitSet();

    /**
     * What it takes to make a stage's output again.
     *
     * @param all the stages that run again in full if all of its tasks must
     * @param shareSeconds the time to redo what a failure takes of it
     */
    private record Rerun(BitSet all, double shareSeconds) {}

    private EdgePrices(StagePlan plan, PlanOptions options) {
        Conditions conditions = options.conditions();
        this.plan = paced(plan, conditions);
        this.options = options;
        cluster = options.cluster();
        timeline = new Timeline(this.plan, cluster);
        outputs = plan.edges().stream().collect(Collectors.groupingBy(Edge::producer));
        memorySpeed = Speed.MEMORY.assumed() * conditions.speed(Speed.TASKS).value();
        linkSpeed = conditions.speed(Speed.LINK).value();
        diskSpeed = conditions.speed(Speed.DISK).value();
        syncSeconds = 1 / conditions.speed(Speed.SYNCS).value();
        failureRate = conditions.failureRate().value();
        failure = MeanFailure.of(conditions.likelyLosses(), cluster.machines());
    }

    /** With the time that its tasks take on this cluster. One that writes is taken to store as much as it receives. */
    private static StagePlan paced(StagePlan plan, Conditions conditions) {
        double pace = conditions.speed(Speed.TASKS).value();
        double storeSpeed = conditions.speed(Speed.STORE).value();
        List<Stage> stages = Lists.map(
                plan.stages(),
                stage -> new Stage(
                        stage.id(),
                        stage.name(),
                        stage.tasks(),
                        stage.splits(),
                        stage.steps(),
                        stage.taskSeconds() / pace
                                + storedBytes(plan, stage) / Math.max(1, stage.tasks()) / storeSpeed));
        return new StagePlan(plan.sources(), stages, plan.edges(), plan.rounds(), plan.tables());
    }

    private static double storedBytes(StagePlan plan, Stage stage) {
        boolean writes = stage.steps().stream()
                .flatMap(step -> step.sinks().stream())
                .anyMatch(Stage.Sink.Write.class::isInstance);
        return !writes
                ? 0
                : stage.receives().stream()
                        .map(plan.edges()::get)
                        .filter(edge -> !(edge.routing() instanceof Edge.Routing.Broadcast))
                        .mapToDouble(edge -> (double) edge.bytes() * Costs.PACKED_SHARE)
                        .sum();
    }

    /** By edge, whatever modes the plan has now. A stage's edges must come after those that it receives. */
    public static List<Price> of(StagePlan plan, PlanOptions options) {
        if (!options.conditions().isCalm()) {
            return of(plan, options, _ -> true);
        }
        // A wrong speed could make a copy look free, and a cluster that loses nothing would pay for it every night.
        List<Price> assumed = of(plan, options.withConditions(Conditions.ASSUMED), _ -> true);
        return of(plan, options, edge -> assumed.get(edge.id()).mode() == Edge.Mode.DURABLE);
    }

    private static List<Price> of(StagePlan plan, PlanOptions options, Predicate<Edge> mayBeCopied) {
        EdgePrices pricing = new EdgePrices(plan, options);
        plan.edges().forEach(edge -> pricing.prices.add(pricing.price(edge, mayBeCopied.test(edge))));
        return List.copyOf(pricing.prices);
    }

    /** The plan with the modes that the prices name. */
    public static StagePlan apply(StagePlan plan, List<Price> prices) {
        List<Edge> edges = Lists.map(
                plan.edges(), edge -> edge.withMode(prices.get(edge.id()).mode()));
        return new StagePlan(plan.sources(), plan.stages(), edges, plan.rounds(), plan.tables());
    }

    private Price price(Edge edge, boolean mayBeCopied) {
        Stage producer = plan.stages().get(edge.producer());
        Rerun rerun = reruns.computeIfAbsent(producer.id(), _ -> rerun(producer));
        // The mean block is made halfway through its stage. Until the run ends, a lost task may need it again.
        double failuresASecond = failureRate * cluster.workers() / 3600;
        Exposure exposure = Exposure.between(
                failuresASecond * timeline.halfDoneSeconds(producer.id()), failuresASecond * timeline.seconds());
        double failures = exposure.failures();
        double bytes = (double) edge.bytes() * Costs.PACKED_SHARE;
        double resend = bytes
                * failure.machines()
                / cluster.machines()
                / Math.min(edge.partitions(), cluster.slots())
                / linkSpeed;

        double hitsReader = Math.min(1, timeline.readers(edge) * failure.machines() / cluster.machines());
        // A streamed edge never recovers sooner than a kept one.
        double redoStreamed =
                Math.max(rerun.shareSeconds(), staysHome(edge) ? 0 : hitsReader * fullSeconds(rerun.all()));
        // An edge that outgrows memory is written once, whatever its mode.
        double stream = failures * (redoStreamed + resend) + (fits(edge) ? 0 : keepingSeconds(edge));
        double inAnyCase = failures * (resend + failure.takesBothCopies() * rerun.shareSeconds());
        // A task runs again for any edge that it has lost, so a copy saves nothing unless its other edges are copied
        // too.
        List<Edge> others =
                Lists.filter(outputs.getOrDefault(producer.id(), List.of()), other -> other.id() != edge.id());
        double copiedBytes =
                slotBytes(edge) + others.stream().mapToDouble(this::slotBytes).sum();
        double slowest = stragglerFactor(Math.min(producer.tasks(), cluster.slots()));
        double sending = copiedBytes / linkSpeed;
        double keep = keepingSeconds(edge)
                + inAnyCase
                + exposure.keptSeconds((1 - failure.takesBothCopies()) * rerun.shareSeconds(), sending);
        double syncing = slowest * (syncSeconds + copiedBytes / diskSpeed);
        double durable = slowest * sending
                + Math.max(
                        0,
                        syncing
                                - others.stream()
                                        .mapToDouble(this::keepingSeconds)
                                        .sum())
                + inAnyCase;

        if (plan.makesChoice(producer.id())) {
            return new Price(stream, keep, durable, Edge.Mode.DURABLE, "its stage makes a choice");
        }
        if (options.edges() != null) {
            return new Price(stream, keep, durable, options.edges(), "as asked");
        }
        Edge.Mode safe = mayBeCopied && durable < keep ? Edge.Mode.DURABLE : Edge.Mode.KEEP;
        double safeSeconds = safe == Edge.Mode.KEEP ? keep : durable;
        if (stream > safeSeconds) {
            return new Price(
                    stream,
                    keep,
                    durable,
                    safe,
                    safeSeconds > durable ? "too few losses have been seen to pay for a copy" : "cheapest");
        }
        if (failures > 0 && safeSeconds - stream < timeline.seconds() * LEAST_SAVING) {
            return new Price(stream, keep, durable, safe, "streaming would save next to nothing");
        }
        return staysHome(edge) || failures == 0 || risk(rerun.all())
                ? new Price(stream, keep, durable, Edge.Mode.STREAM, "cheapest")
                : new Price(stream, keep, durable, safe, "streamed, one lost machine would undo too much");
    }

    private double slotBytes(Edge edge) {
        return (double) edge.bytes()
                * Costs.PACKED_SHARE
                / Math.min(plan.stages().get(edge.producer()).tasks(), cluster.slots());
    }

    private double keepingSeconds(Edge edge) {
        return slotBytes(edge) / (fits(edge) ? memorySpeed : diskSpeed);
    }

    private boolean fits(Edge edge) {
        return slotBytes(edge) <= (double) cluster.memoryBytesPerSlot() * Footprint.BLOCKS_SHARE;
    }

    /** Takes on the risk of running these stages again in full, if the bound leaves room for it. */
    private boolean risk(BitSet stages) {
        BitSet all = (BitSet) atRisk.clone();
        all.or(stages);
        double work = all.stream()
                .mapToObj(plan.stages()::get)
                .mapToDouble(stage -> stage.tasks() * stage.taskSeconds())
                .sum();
        boolean room = work <= timeline.workSeconds() * Math.max(LEAST_SHARE_AT_RISK, 0.5 / cluster.machines());
        if (room) {
            atRisk.or(stages);
        }
        return room;
    }

    private Rerun rerun(Stage stage) {
        BitSet all = new BitSet();
        all.set(stage.id());
        double before = 0;
        for (int received : stage.receives()) {
            Edge edge = plan.edges().get(received);
            Rerun earlier = Objects.requireNonNull(reruns.get(edge.producer()));
            Edge.Mode mode = prices.get(received).mode();
            if (mode == Edge.Mode.STREAM) {
                all.or(earlier.all());
            }
            double seconds = switch (mode) {
                case STREAM -> staysHome(edge) ? earlier.shareSeconds() : fullSeconds(earlier.all());
                case KEEP -> earlier.shareSeconds();
                case DURABLE -> failure.takesBothCopies() * earlier.shareSeconds();
            };
            before = Math.max(before, seconds);
        }
        int lostTasks = (int) Math.ceil(stage.tasks() * failure.machines() / cluster.machines());
        double hit = Math.min(1, stage.tasks() * failure.machines() / cluster.machines());
        return new Rerun(all, hit * (seconds(lostTasks, stage) + before));
    }

    private double fullSeconds(BitSet stages) {
        return stages.stream()
                .mapToObj(plan.stages()::get)
                .mapToDouble(stage -> seconds(stage.tasks(), stage))
                .sum();
    }

    /** The last wave ends with its slowest task. */
    private double seconds(int tasks, Stage stage) {
        return Costs.stageSeconds(tasks, stage.taskSeconds(), cluster)
                + stage.taskSeconds() * (stragglerFactor(Math.min(tasks, cluster.slots())) - 1);
    }

    /** The time of the slowest of some tasks that run side by side, over their mean. */
    public static double stragglerFactor(int tasks) {
        return 1 + Costs.TASK_VARIATION * Math.sqrt(2 * Math.log(tasks));
    }

    /** Such rows are lost with their producer whether it keeps them or not, and only its own tasks run again. */
    private static boolean staysHome(Edge edge) {
        return edge.routing() instanceof Edge.Routing.Forward;
    }
}
