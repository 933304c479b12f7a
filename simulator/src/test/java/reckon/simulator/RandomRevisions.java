package reckon.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Stage;
import reckon.plan.StagePlan;

/** Makes plans that share some stages with the one before, under other ids. A stage's name says what it computes. */
final class RandomRevisions {
    private RandomRevisions() {}

    /** With a step for each stage that sends on its edges, as a real plan has. */
    static StagePlan withSinks(StagePlan plan) {
        List<Stage> stages = Lists.map(plan.stages(), stage -> {
            List<Stage.Sink> sends = Lists.map(
                    Lists.filter(plan.edges(), edge -> edge.producer() == stage.id()),
                    edge -> new Stage.Sink.Send(edge.id()));
            var step = new Stage.Step(stage.name(), new Rel.Union(List.of(), List.of()), sends);
            return new Stage(
                    stage.id(),
                    stage.name(),
                    stage.tasks(),
                    stage.splits(),
                    Lists.join(stage.steps(), List.of(step)),
                    stage.taskSeconds());
        });
        return new StagePlan(plan.sources(), stages, plan.edges(), plan.rounds(), plan.tables());
    }

    /** @param changed the ids of the stages that compute something else afterwards */
    static StagePlan revised(StagePlan plan, List<Integer> changed, SplittableRandom random) {
        List<Stage> order = shuffled(plan, random);
        List<Integer> stageIds = Lists.map(order, Stage::id);
        List<Edge> edges = order.reversed().stream()
                .flatMap(stage -> plan.edges().stream().filter(edge -> edge.producer() == stage.id()))
                .toList();
        List<Integer> edgeIds = Lists.map(edges, Edge::id);
        return new StagePlan(
                plan.sources(),
                Lists.map(order, stage -> moved(stage, stageIds, edgeIds, changed.contains(stage.id()) ? "'" : "")),
                Lists.map(
                        edges,
                        edge -> new Edge(
                                edgeIds.indexOf(edge.id()),
                                stageIds.indexOf(edge.producer()),
                                edge.columns(),
                                edge.routing(),
                                edge.partitions(),
                                edge.mode(),
                                edge.rows(),
                                edge.bytes())),
                Lists.map(
                        plan.rounds(),
                        round -> new StagePlan.Round(
                                round.id(),
                                Lists.map(
                                        round.items(),
                                        item -> new StagePlan.Agreement(
                                                item.name(), stageIds.indexOf(item.stage()), item.choice())))),
                plan.tables());
    }

    /** Producers still come first, and the stage that draws the numbers last. */
    private static List<Stage> shuffled(StagePlan plan, SplittableRandom random) {
        List<Stage> order = new ArrayList<>();
        List<Stage> open =
                new ArrayList<>(plan.stages().subList(0, plan.stages().size() - 1));
        while (!open.isEmpty()) {
            List<Stage> ready = Lists.filter(
                    open,
                    stage -> stage.receives().stream()
                            .allMatch(edge -> order.contains(
                                    plan.stages().get(plan.edges().get(edge).producer()))));
            order.add(ready.get(random.nextInt(ready.size())));
            open.remove(order.getLast());
        }
        order.add(plan.stages().getLast());
        return order;
    }

    private static Stage moved(Stage stage, List<Integer> stageIds, List<Integer> edgeIds, String mark) {
        List<Stage.Step> steps = Lists.map(
                stage.steps(),
                step -> new Stage.Step(
                        step.name() + mark,
                        moved(step.body(), edgeIds),
                        Lists.map(
                                step.sinks(),
                                sink -> sink instanceof Stage.Sink.Send(int edge)
                                        ? new Stage.Sink.Send(edgeIds.indexOf(edge))
                                        : sink)));
        return new Stage(
                stageIds.indexOf(stage.id()),
                stage.name() + mark,
                stage.tasks(),
                stage.splits(),
                steps,
                stage.taskSeconds());
    }

    private static Rel moved(Rel rel, List<Integer> edgeIds) {
        return rel instanceof Rel.Receive receive
                ? new Rel.Receive(edgeIds.indexOf(receive.edge()), receive.columns())
                : rel.mapInputs(input -> moved(input, edgeIds));
    }
}
