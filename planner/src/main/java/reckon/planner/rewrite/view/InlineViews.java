package reckon.planner.rewrite.view;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Rels;
import reckon.planner.rewrite.column.FreshIds;

/** Puts a view that is read once in the place of its reader. A view that makes a choice stays a step. */
public final class InlineViews {
    /** Many rules look at all that is below each operator, so a long chain is planned in pieces. */
    private static final int DEEPEST_INLINED = 100;

    private InlineViews() {}

    public static Pipeline apply(Pipeline pipeline, Context context) {
        List<String> reads = pipeline.steps().stream()
                .flatMap(step -> Rels.readSteps(step.body()))
                .toList();
        Map<String, Rel> inlined = new HashMap<>();
        List<Step> steps = new ArrayList<>();
        for (Step step : FreshIds.apply(pipeline, context).steps()) {
            Rel body = Rels.bottomUp(
                    step.body(),
                    rel -> rel instanceof Rel.Read read && inlined.containsKey(read.step())
                            ? new Rel.Project(inlined.get(read.step()), read.assignments())
                            : rel);
            if (step.role() == Pipeline.Role.VIEW
                    && Collections.frequency(reads, step.name()) == 1
                    && !Rels.makesChoice(body)
                    && body.depth() <= DEEPEST_INLINED) {
                inlined.put(step.name(), body);
            } else {
                steps.add(step.withBody(body));
            }
        }
        return context.withSteps(pipeline, steps);
    }
}
