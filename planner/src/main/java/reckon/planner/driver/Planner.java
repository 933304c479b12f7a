package reckon.planner.driver;

import reckon.plan.Pipeline;
import reckon.plan.PlanningThread;
import reckon.planner.PlanOptions;
import reckon.planner.Statistics;
import reckon.planner.stage.Planned;
import reckon.planner.stage.StagePlanner;

/** Plans a pipeline. It does no I/O of its own, and the same arguments always give the same plan. */
public final class Planner {
    private Planner() {}

    public static Planned plan(Pipeline pipeline, Statistics statistics, PlanOptions options) {
        return PlanningThread.call(() ->
                StagePlanner.plan(pipeline, Rewriter.rewrite(pipeline, statistics, options), statistics, options));
    }
}
