package reckon.planner.rewrite;

import java.util.List;
import reckon.plan.Pipeline;
import reckon.planner.PlanOptions;
import reckon.planner.Statistics;

/** Runs the logical passes and rules in their order. */
public final class Rewriter {
    private Rewriter() {}

    public static Rewritten rewrite(Pipeline pipeline, Statistics statistics, PlanOptions options) {
        return new Rewritten(pipeline, List.of());
    }
}
