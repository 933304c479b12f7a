package reckon.planner.rewrite.column;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;

/** Makes column ids unique over the whole pipeline, so that steps can be merged without a clash. */
public final class FreshIds {
    private FreshIds() {}

    public static Pipeline apply(Pipeline pipeline, Context context) {
        Map<String, Renaming> renamings = new HashMap<>();
        List<Step> steps = new ArrayList<>();
        for (Step step : pipeline.steps()) {
            Renaming renaming = Renaming.remembering(context.columns::copy);
            renamings.put(step.name(), renaming);
            steps.add(step.withBody(Rels.bottomUp(
                    renaming.tree(step.body()),
                    rel -> rel instanceof Rel.Read read
                            ? new Rel.Read(
                                    read.step(),
                                    read.columns(),
                                    Objects.requireNonNull(renamings.get(read.step()))
                                            .columns(read.origins()))
                            : rel)));
        }
        return context.withSteps(pipeline, steps);
    }
}
