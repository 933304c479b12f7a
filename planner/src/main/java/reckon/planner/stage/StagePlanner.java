package reckon.planner.stage;

import java.util.List;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.StagePlan;
import reckon.planner.PlanOptions;
import reckon.planner.Planned;
import reckon.planner.Statistics;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Rewritten;

/** Turns a rewritten pipeline into stages, rounds and edges. */
public final class StagePlanner {
    private StagePlanner() {}

    public static Planned plan(Pipeline written, Rewritten rewritten, Statistics statistics, PlanOptions options) {
        Pipeline pipeline = rewritten.pipeline();
        Context context = Context.of(pipeline, new Estimator(pipeline, statistics), options);
        List<Planned.Operator> operators = new Placement(pipeline, new StepNames(written, pipeline), context).run();

        Graph graph = context.graph();
        Needs needs = new Needs(graph);
        StageWriter writer = new StageWriter(
                graph,
                needs,
                new StageSummary(graph, pipeline.sources(), options.cluster()),
                StageCutter.cut(graph, needs, options.cluster()));
        List<List<StagePlan.Agreement>> agreements = Lists.map(
                graph.agreed(),
                agreed -> agreed.nodes().stream()
                        .filter(needs::isLive)
                        .map(node -> new StagePlan.Agreement(agreed.name(), writer.stageOf(node), agreed.choice()))
                        .distinct()
                        .toList());
        StagePlan unpriced = new StagePlan(
                pipeline.sources(),
                writer.stages(),
                writer.edges(),
                Rounds.of(agreements, writer.stages(), writer.edges(), options),
                tables(pipeline));

        List<EdgePrices.Price> prices = EdgePrices.of(unpriced, options);
        StagePlan plan = EdgePrices.apply(unpriced, prices);
        PlanChecker.check(plan);
        Timeline timeline = new Timeline(plan, options.cluster());
        return new Planned(
                plan,
                timeline.waits(),
                timeline.seconds(),
                timeline.shuffledBytes(),
                prices,
                options.conditions(),
                operators,
                rewritten.notes(),
                written.indexes());
    }

    private static List<StagePlan.Table> tables(Pipeline pipeline) {
        return pipeline.steps().stream()
                .filter(step -> step.role() == Pipeline.Role.OUTPUT)
                .map(step -> new StagePlan.Table(step.name(), step.body().columns()))
                .toList();
    }
}
