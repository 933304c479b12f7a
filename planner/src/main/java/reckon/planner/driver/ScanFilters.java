package reckon.planner.driver;

import java.util.ArrayList;
import java.util.List;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.PlanningThread;
import reckon.plan.Rel;

/**
 * The rows of each source that can affect a pipeline's results. It needs only the sources' columns, and its answers
 * depend neither on the cluster nor on the rules that a run switches off.
 */
public final class ScanFilters {
    private final Pipeline pipeline;

    public ScanFilters(Pipeline bound) {
        this(bound, false);
    }

    private ScanFilters(Pipeline bound, boolean atAnyCost) {
        pipeline = PlanningThread.call(() -> Rewriter.withFiltersMoved(bound, atAnyCost));
    }

    /** Also those that a plan leaves out since they seem to save little, so that no source's size decides. */
    public static ScanFilters whateverTheSizes(Pipeline bound) {
        return new ScanFilters(bound, true);
    }

    /** Passes every row that some scan of the source lets through. */
    public Expr of(int source) {
        List<Expr> filters = new ArrayList<>();
        pipeline.steps().forEach(step -> collect(step.body(), Expr.Literal.TRUE, source, filters));
        return Expr.or(filters);
    }

    private static void collect(Rel rel, Expr above, int source, List<Expr> filters) {
        if (rel instanceof Rel.Scan scan && scan.source() == source) {
            filters.add(above);
        }
        Expr own = rel instanceof Rel.Filter filter ? Expr.and(List.of(above, filter.predicate())) : Expr.Literal.TRUE;
        rel.inputs().forEach(input -> collect(input, own, source, filters));
    }
}
