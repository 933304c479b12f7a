package reckon.planner.rewrite.view;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reckon.plan.Assignment;
import reckon.plan.Pipeline;
import reckon.plan.Pipeline.Step;
import reckon.plan.Rel;
import reckon.plan.SourceSpec;
import reckon.planner.Rule;
import reckon.planner.estimate.Estimator;
import reckon.planner.rewrite.Context;
import reckon.planner.rewrite.Prices;
import reckon.planner.rewrite.Rels;
import reckon.planner.rewrite.column.Renaming;
import reckon.planner.rewrite.filter.Sieves;

/**
 * Gives each reader of a view that is little more than a scan its own scan, where that costs less than holding the
 * view's rows until the last reader wants them. Each scan then has its reader's columns, filters and sieves.
 */
public final class RescanViews {
    /** In a chain of views that are each read twice, the copies double at every view. */
    private static final int MOST_COPIED_OPERATORS = 50;

    private static final double MOST_THIN_SHARE = 0.1;

    /** What the readers' own scans may cost if they skip nothing, in scans for all. */
    private static final double MOST_THIN_SCANS = 2.5;

    private RescanViews() {}

    public static Pipeline apply(Pipeline pipeline, Context context) {
        Prices prices = context.prices(pipeline);
        Map<String, Rel> rescanned = new HashMap<>();
        List<Step> steps = new ArrayList<>();
        for (Step step : pipeline.steps()) {
            Context.Site site = context.new Site(step, steps);
            Rel body = Rels.bottomUp(
                    step.body(),
                    rel -> rel instanceof Rel.Read read && rescanned.containsKey(read.step())
                            ? copy(read, rescanned.get(read.step()), context)
                            : rel);
            if (step.role() == Pipeline.Role.VIEW
                    && Sieves.isRescannable(body)
                    && body.operators().count()
                            <= Math.max(
                                    MOST_COPIED_OPERATORS,
                                    step.body().operators().count())
                    && pays(step.name(), body, pipeline, prices)) {
                site.applied(
                        Rule.INLINE_VIEWS,
                        "Each reader of " + step.name()
                                + " scans the files itself, which costs less than holding their rows");
                rescanned.put(step.name(), body);
            } else {
                steps.add(step.withBody(body));
            }
        }
        return context.withSteps(pipeline, steps);
    }

    private static boolean pays(String name, Rel body, Pipeline pipeline, Prices prices) {
        // Only a reader that has the scan to itself can look claims up instead.
        if (body.operators()
                .anyMatch(rel -> rel instanceof Rel.Scan scan
                        && pipeline.sources().get(scan.source()).spec() instanceof SourceSpec.Claimed)) {
            return true;
        }
        double apart = pipeline.steps().stream()
                .flatMap(step -> step.body().operators())
                .mapToDouble(rel -> rel instanceof Rel.Read read && read.step().equals(name)
                        ? prices.rescan(body, read.origins())
                        : 0)
                .sum();
        double once = prices.rescan(body, body.columns());
        return apart < once + prices.hold(body)
                || (apart <= MOST_THIN_SCANS * once
                        && pipeline.steps().stream()
                                .allMatch(step -> readsFew(step.body(), name, false, prices.estimator())));
    }

    /**
     * Whether joins and filters drop most rows of each read of the view. A scan of its own would decode few of those, and skip
     * whole pieces.
     *
     * @param isThinned whether that is known already of the rows that stream through this operator
     */
    private static boolean readsFew(Rel rel, String view, boolean isThinned, Estimator estimator) {
        if (rel instanceof Rel.Read read) {
            return isThinned || !read.step().equals(view);
        }
        boolean drops = rel instanceof Rel.Filter
                || (rel instanceof Rel.Join join
                        && (join.kind() == Rel.JoinKind.INNER || join.kind() == Rel.JoinKind.SEMI));
        return rel.inputs().stream()
                .filter(input -> input.operators()
                        .anyMatch(below ->
                                below instanceof Rel.Read read && read.step().equals(view)))
                .allMatch(input -> readsFew(
                        input,
                        view,
                        (isThinned && (drops || rel instanceof Rel.Project))
                                || (drops && estimator.rows(rel) <= MOST_THIN_SHARE * estimator.rows(input)),
                        estimator));
    }

    private static Rel copy(Rel.Read read, Rel body, Context context) {
        Renaming fresh = Renaming.remembering(context.columns::copy);
        return new Rel.Project(fresh.tree(body), Assignment.pairs(read.columns(), fresh.columns(read.origins())));
    }
}
