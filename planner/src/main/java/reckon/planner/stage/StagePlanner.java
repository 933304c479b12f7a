package reckon.planner.stage;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.Statistics;
import reckon.planner.estimate.CountedStatistics;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Rewritten;

/** Turns a rewritten pipeline into stages, rounds and edges, and can say how those will fare under other estimates. */
public final class StagePlanner {
    private record Draft(Context context, List<Placement.Listed> operators, Needs needs) {}

    private final Pipeline written;
    private final Rewritten rewritten;
    private final Context context;
    private final List<Placement.Listed> operators;
    private final Needs needs;
    private final List<List<Node>> groups;
    private final StageWriter writer;

    public StagePlanner(Pipeline written, Rewritten rewritten, Statistics statistics, PlanOptions options) {
        this.written = written;
        this.rewritten = rewritten;
        Draft draft = place(statistics, options, options.enabled(Rule.MOVE_FILTERS));
        context = draft.context();
        operators = draft.operators();
        needs = draft.needs();
        List<List<Node>> whole = StageCutter.cut(context.graph(), needs, options.cluster());
        groups = options.enabled(Rule.REUSE) ? StorableFronts.apart(whole, context.graph(), needs) : whole;
        writer = write(StageWriter.Sizes.PLANNED, options.cluster());
    }

    private Draft place(Statistics statistics, PlanOptions options, boolean skipsBranches) {
        Pipeline pipeline = rewritten.pipeline();
        Context fresh = Context.of(pipeline, estimatorOf(statistics), options);
        SkippedBranches branches = new SkippedBranches(skipsBranches);
        List<Placement.Listed> placed =
                new Placement(pipeline, new StepNames(written, pipeline), fresh, branches).run();
        Needs needed = new Needs(fresh.graph());
        return branches.areStillMade(needed) ? new Draft(fresh, placed, needed) : place(statistics, options, false);
    }

    private Estimator estimatorOf(Statistics statistics) {
        return new Estimator(
                rewritten.pipeline(),
                new CountedStatistics(statistics, rewritten.pipeline().sources()));
    }

    public static Planned plan(Pipeline written, Rewritten rewritten, Statistics statistics, PlanOptions options) {
        return new StagePlanner(written, rewritten, statistics, options).planned();
    }

    public Planned planned() {
        PlanOptions options = context.options();
        List<List<StagePlan.Agreement>> agreements = Lists.map(
                context.graph().agreed(),
                agreed -> agreed.nodes().stream()
                        .filter(needs::isLive)
                        .map(node -> new StagePlan.Agreement(agreed.name(), writer.stageOf(node), agreed.choice()))
                        .distinct()
                        .toList());
        StagePlan unpriced = new StagePlan(
                context.sources(),
                writer.stages(),
                writer.edges(),
                Rounds.of(agreements, writer.stages(), writer.edges(), options),
                tables(rewritten.pipeline()));
        List<EdgePrices.Price> prices = EdgePrices.of(unpriced, options);
        StagePlan plan = EdgePrices.apply(unpriced, prices);
        PlanChecker.check(plan);
        Timeline timeline = new Timeline(plan, options.cluster());
        return new Planned(
                plan,
                timeline.waits(),
                timeline.seconds(),
                timeline.shuffledBytes(),
                ScratchPeak.bytes(plan, options.cluster()),
                prices,
                options.conditions(),
                described(),
                rewritten.notes(),
                written.indexes());
    }

    private List<Planned.Operator> described() {
        IdentityHashMap<Rel, List<Integer>> edges = new IdentityHashMap<>();
        Lists.filter(gauges(), gauge -> gauge.combinedBy() == null)
                .forEach(gauge -> edges.put(gauge.operator(), Lists.map(gauge.edges(), Edge::id)));
        return Lists.map(
                operators,
                each -> new Planned.Operator(
                        each.step(),
                        OperatorText.of(each.operator(), context.sources()),
                        OperatorClass.of(each.operator()),
                        (long) estimator().rows(each.operator()),
                        (long) estimator().mostRows(each.operator()),
                        each.placed().rows().tasks(),
                        each.placed().how(),
                        edges.getOrDefault(each.operator(), List.of())));
    }

    public List<Stage> stages() {
        return writer.stages();
    }

    /** The operators of the pipeline in this stage that can make more rows than they read. */
    public List<Rel> multipliersOf(int stage) {
        return groups.get(stage).stream()
                .flatMap(node -> context.graph().resultOf(node).stream())
                .map(Graph.Result::operator)
                .filter(operator -> operator instanceof Rel.Unnest
                        || (operator instanceof Rel.Join join
                                && (join.kind() == Rel.JoinKind.INNER || join.kind() == Rel.JoinKind.LEFT)))
                .toList();
    }

    public Rewritten rewritten() {
        return rewritten;
    }

    public Estimator estimator() {
        return context.estimator();
    }

    public List<Gauges.Gauge> gauges() {
        return Gauges.of(context.graph(), writer.senders());
    }

    /** Of the same stages, given other statistics and another cluster. */
    public Outlook outlook(Statistics statistics, PlanOptions.Cluster cluster) {
        var recount = new Recount(context.graph(), context.estimator(), estimatorOf(statistics));
        StageWriter again = write(new StageWriter.Sizes(recount::rows, recount::widening), cluster);
        Map<Edge, Node> senders = again.senders();
        return new Outlook(
                again.stages(),
                again.edges(),
                Lists.map(
                        again.edges(), edge -> recount.heaviestShare(edge, Objects.requireNonNull(senders.get(edge)))),
                cluster);
    }

    private StageWriter write(StageWriter.Sizes sizes, PlanOptions.Cluster cluster) {
        Graph graph = context.graph();
        return new StageWriter(
                graph, needs, new StageSummary(graph, context.sources(), cluster, sizes.rows()), sizes, groups);
    }

    private static List<StagePlan.Table> tables(Pipeline pipeline) {
        return pipeline.steps().stream()
                .filter(step -> step.role() == Pipeline.Role.OUTPUT)
                .map(StagePlan.Table::of)
                .toList();
    }
}
