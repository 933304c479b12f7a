package reckon.planner.rewrite;

import java.util.HashSet;
import java.util.Set;
import reckon.plan.Pipeline;
import reckon.plan.Raising;
import reckon.plan.Rel;

/**
 * Knows where a pipeline calls {@code error}. Such a guard is there to fail the run, so it must meet the rows that it was
 * written for. As in DuckDB, only a condition that the user wrote on other values may drop rows ahead of it. What a rule
 * merely concludes from a later join may not.
 */
public final class Guards {
    private final Set<String> guardedSteps = new HashSet<>();

    public Guards(Pipeline pipeline) {
        for (Pipeline.Step step : pipeline.steps()) {
            if (anyIn(step.body())) {
                guardedSteps.add(step.name());
            }
        }
    }

    /** Whether the operator has one, or anything that its rows come from. */
    public boolean anyIn(Rel rel) {
        return rel.operators()
                .anyMatch(each -> Raising.callsError(each)
                        || (each instanceof Rel.Read read && guardedSteps.contains(read.step())));
    }
}
