package reckon.planner.stage;

import java.util.List;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.estimate.Estimator;

/** What the classes that place operators share. */
record Context(
        List<Source> sources,
        Graph graph,
        Exchanges exchanges,
        SmallValues smallValues,
        GroupSamples groupSamples,
        Grouping grouping,
        Sizing sizing,
        Estimator estimator,
        PlanOptions options) {
    private static final double SAMPLES_PER_PARTITION = 100;

    static Context of(Pipeline pipeline, Estimator estimator, PlanOptions options) {
        Graph graph = new Graph(pipeline.nextColumnId(), estimator);
        Sizing sizing = new Sizing(options, estimator.slowness());
        Exchanges exchanges = new Exchanges(graph, sizing, options.cluster());
        Grouping grouping = new Grouping(exchanges, estimator, new LaterKeys(pipeline.steps()), options);
        SmallValues smallValues = new SmallValues(graph, exchanges, options);
        return new Context(
                pipeline.sources(),
                graph,
                exchanges,
                smallValues,
                new GroupSamples(graph, smallValues),
                grouping,
                sizing,
                estimator,
                options);
    }

    /** For the rules that any engine follows. The naive plan keeps them: it is naive only about coordination. */
    boolean allows(Rule rule) {
        return !options.without().contains(rule);
    }

    /** Whether every dedup and window waits at a barrier of its own for a round. */
    boolean hasBarriers() {
        return !options.enabled(Rule.SEAL_KEYED_STEPS);
    }

    /**
     * Enough rows to know each partition's share within about a tenth. The fraction is capped, so that one task does
     * not get all the rows if there are far more than estimated. A part that is in one task can add no more than a
     * task's rows to a partition, so the others do not wait for its sample.
     */
    Rows sample(Rows all, List<Column> columns, int partitions) {
        return sample(all, columns, partitions, false);
    }

    /** @param seldomRepeat whether the copies of a row may be taken or left together, which needs no memory */
    Rows sample(Rows all, List<Column> columns, int partitions, boolean seldomRepeat) {
        List<Node> spread = Lists.filter(all.parts(), part -> part.tasks() > 1);
        Rows input = spread.isEmpty() || all.count() > new Rows(spread).count() * (1 + 1.0 / partitions)
                ? all
                : new Rows(spread);
        double wanted = SAMPLES_PER_PARTITION * partitions;
        double fraction = Math.min(1, Math.min(wanted / input.count(), 10 * wanted / sizing.hedged(input)));
        return exchanges.collect(graph.map(
                input,
                input.count() * fraction,
                rows -> new Rel.Sample(Rel.Project.keep(rows, columns), seldomRepeat ? columns : List.of(), fraction)));
    }

    /** The rows that are left when each task keeps one for each of the groups that it meets. */
    static double rowsAfterCombining(Rows input, double groups) {
        return rowsAfterCombining(input.count(), input.tasks(), groups);
    }

    static double rowsAfterCombining(double rows, int tasks, double groups) {
        double cells = groups * tasks;
        return cells * -Math.expm1(-rows / cells);
    }
}
