package reckon.planner.rewrite.view;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Step;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;

/** A view that no output or check depends on is not computed, raises no error and uses no numbers. */
public final class DropUnreadViews {
    private DropUnreadViews() {}

    public static Pipeline apply(Pipeline pipeline, Context context) {
        return context.withSteps(pipeline, keptSteps(pipeline));
    }

    public static List<Step> keptSteps(Pipeline pipeline) {
        Set<String> read = new HashSet<>();
        List<Step> kept = new ArrayList<>();
        for (Step step : pipeline.steps().reversed()) {
            if (step.role() != Pipeline.Role.VIEW || read.contains(step.name())) {
                kept.add(step);
                Rels.readSteps(step.body()).forEach(read::add);
            }
        }
        return kept.reversed();
    }
}
