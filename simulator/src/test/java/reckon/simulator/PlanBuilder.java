package reckon.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import reckon.plan.Edge;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Pinning;
import reckon.plan.Rel;
import reckon.plan.ShelfHints;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Split;
import reckon.plan.Stage;
import reckon.plan.StagePlan;

/** Makes plans that have a shape and sizes, but no operators beyond the folds that are asked for. */
final class PlanBuilder {
    Predicate<String> isSurveyed = _ -> true;

    private final List<Source> sources = new ArrayList<>();
    private final List<Stage> stages = new ArrayList<>();
    private final List<Edge> edges = new ArrayList<>();
    private final List<StagePlan.Round> rounds = new ArrayList<>();
    Edge.Mode mode = Edge.Mode.KEEP;

    /**
     * The main job in outline, for one-core workers: a long scan, one large exchange, two small agreed values, and a
     * second exchange for the output.
     *
     * @param scale 1 for 60 million events a worker, which take about 25 s
     */
    static PlanBuilder settlement(int workers, double scale, Edge.Mode mode, int copies) {
        return settlement(workers, scale, mode, copies, workers);
    }

    static PlanBuilder settlement(int workers, double scale, Edge.Mode mode, int copies, int machines) {
        var plan = new PlanBuilder();
        plan.mode = mode;
        long bytes = (long) (workers * 150e6 * scale);
        int partitions = 2 * workers;
        int customers = plan.stage(1, 0.1);
        int events = plan.scan(10 * workers, 1.5 * scale, machines, copies, plan.broadcast(customers, 200_000));
        int dedup = plan.stage(partitions, 1.5 * scale, plan.hash(events, partitions, bytes));
        int kept = plan.forward(dedup, bytes / 2);
        int ranks = plan.stage(1, 0.05, plan.hash(dedup, 1, 20_000L * workers));
        int charges = plan.stage(partitions, 0.5 * scale, kept, plan.broadcast(ranks, 50_000));
        int lines = plan.hash(charges, partitions, bytes / 2);
        int offsets = plan.stage(1, 0.05, plan.hash(charges, 1, 1_000L * workers));
        plan.stage(partitions, 1.5 * scale, lines, plan.broadcast(offsets, 20_000));
        return plan;
    }

    int stage(int tasks, double taskSeconds, int... inputs) {
        return add(tasks, taskSeconds, List.of(), new ArrayList<>(), inputs);
    }

    /** @param copies on how many machines each file is; 0 for shared input */
    int scan(int tasks, double taskSeconds, int machines, int copies, int... inputs) {
        List<Source.PinnedFile> files = IntStream.range(0, tasks)
                .mapToObj(file -> new Source.PinnedFile(
                        "f" + file, 1, "", 1, 1, Lists.filter(holders(file, machines, copies), isSurveyed)))
                .toList();
        var spec = new SourceSpec.Files(Format.PARQUET, List.of(), new TreeMap<>());
        sources.add(new Source(spec, List.of(), files, Pinning.NONE));
        List<List<Split>> splits = IntStream.range(0, tasks)
                .mapToObj(file -> List.of(new Split(file, 0, 1)))
                .toList();
        List<Rel> reads = new ArrayList<>(List.of(new Rel.Scan(sources.size() - 1, List.of())));
        return add(tasks, taskSeconds, splits, reads, inputs);
    }

    /** The stage's files all have stored rows. */
    PlanBuilder prepared(int stage) {
        return withLots(stage, new ShelfHints.Lot(List.of("rows"), 1, 1));
    }

    /** Those rows lie in slices too, which the readers of its exchange fetch. */
    PlanBuilder regrouped(int stage) {
        return withLots(stage, new ShelfHints.Lot(List.of("rows"), List.of("slices"), 1, 1));
    }

    private PlanBuilder withLots(int stage, ShelfHints.Lot lot) {
        int index = stages.get(stage).source().orElseThrow();
        Source source = sources.get(index);
        var lots = Lists.map(source.files(), _ -> lot);
        sources.set(index, source.withHints(ShelfHints.of(lots, new TreeMap<>())));
        return this;
    }

    /** Another stage that reads the same files. */
    int scanAgain(int stage) {
        Stage first = stages.get(stage);
        List<Rel> reads = new ArrayList<>(List.of(new Rel.Scan(first.source().orElseThrow(), List.of())));
        return add(first.tasks(), first.taskSeconds(), first.splits(), reads);
    }

    static List<String> holders(int file, int machines, int copies) {
        var random = new SplittableRandom(file);
        return IntStream.concat(IntStream.of(file % machines), random.ints(0, machines))
                .distinct()
                .limit(Math.min(copies, machines))
                .mapToObj(machine -> "m" + machine)
                .toList();
    }

    private int add(int tasks, double taskSeconds, List<List<Split>> splits, List<Rel> reads, int... inputs) {
        IntStream.of(inputs).forEach(edge -> reads.add(new Rel.Receive(edge, List.of())));
        var step = new Stage.Step("step", new Rel.Union(reads, List.of()), List.of());
        stages.add(new Stage(stages.size(), "s" + stages.size(), tasks, splits, List.of(step), taskSeconds));
        return stages.size() - 1;
    }

    /** The stage has an operator that can fold these of its inputs. */
    PlanBuilder folds(int stage, List<Integer> inputs) {
        List<Rel> reads = inputs.stream()
                .<Rel>map(edge -> new Rel.Receive(edge, List.of()))
                .toList();
        var dedup = new Rel.Dedup(new Rel.Union(reads, List.of()), List.of(), List.of(), List.of());
        return addStep(stage, new Stage.Step("fold", dedup, List.of()));
    }

    PlanBuilder writes(int stage) {
        var rows = new Rel.Union(List.of(), List.of());
        return addStep(stage, new Stage.Step("write", rows, List.of(new Stage.Sink.Write("t"))));
    }

    private PlanBuilder addStep(int id, Stage.Step step) {
        Stage stage = stages.get(id);
        List<Stage.Step> steps = new ArrayList<>(stage.steps());
        steps.add(step);
        stages.set(id, new Stage(id, stage.name(), stage.tasks(), stage.splits(), steps, stage.taskSeconds()));
        return this;
    }

    int hash(int producer, int partitions, long bytes) {
        return edge(producer, new Edge.Routing.Hash(List.of()), partitions, bytes);
    }

    int broadcast(int producer, long bytes) {
        return edge(producer, new Edge.Routing.Broadcast(), 1, bytes);
    }

    int forward(int producer, long bytes) {
        return edge(producer, new Edge.Routing.Forward(), tasks(producer), bytes);
    }

    private int edge(int producer, Edge.Routing routing, int partitions, long bytes) {
        edges.add(new Edge(edges.size(), producer, List.of(), routing, partitions, mode, bytes / 50, bytes));
        return edges.size() - 1;
    }

    PlanBuilder round(boolean choice, int... agreed) {
        List<StagePlan.Agreement> items = IntStream.of(agreed)
                .mapToObj(stage -> new StagePlan.Agreement("item", stage, choice))
                .toList();
        rounds.add(new StagePlan.Round(rounds.size(), items));
        return this;
    }

    int tasks(int stage) {
        return stages.get(stage).tasks();
    }

    List<Stage> stages() {
        return stages;
    }

    List<Edge> edges() {
        return edges;
    }

    StagePlan build() {
        return new StagePlan(sources, stages, edges, rounds, List.of());
    }
}
