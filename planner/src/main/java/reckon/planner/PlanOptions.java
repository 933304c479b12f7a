package reckon.planner;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Edge;
import reckon.plan.cost.Conditions;

/**
 * Everything besides the pipeline and its statistics that a plan depends on.
 *
 * @param naive switches every rule off, and agrees at each step where it is written
 * @param edges the mode of every edge, or null to choose each by its price
 * @param conditions they reach only the prices and modes of edges
 * @param rowsPerTask 0 to size tasks by cost; tests and the warm-up spread a few rows over many tasks
 */
public record PlanOptions(
        boolean naive,
        List<Rule> without,
        Edge.@Nullable Mode edges,
        Conditions conditions,
        boolean allowGaps,
        Cluster cluster,
        long rowsPerTask) {
    /** @param slots the tasks that can run at once, each on a core. Workers that share cores may outnumber them. */
    public record Cluster(int machines, int workers, int slots, long memoryBytesPerSlot) {}

    /** Every rule on, and edges chosen by price. */
    public static PlanOptions defaults(Cluster cluster) {
        return new PlanOptions(false, List.of(), null, Conditions.ASSUMED, false, cluster, 0);
    }

    public boolean enabled(Rule rule) {
        return !naive && !without.contains(rule);
    }

    public PlanOptions asNaive() {
        return new PlanOptions(true, without, edges, conditions, allowGaps, cluster, rowsPerTask);
    }

    public PlanOptions switchOff(Rule... rules) {
        List<Rule> off = Stream.concat(without.stream(), Stream.of(rules)).toList();
        return new PlanOptions(naive, off, edges, conditions, allowGaps, cluster, rowsPerTask);
    }

    public PlanOptions withEdges(Edge.@Nullable Mode mode) {
        return new PlanOptions(naive, without, mode, conditions, allowGaps, cluster, rowsPerTask);
    }

    public PlanOptions withFailureRate(double perWorkerHour) {
        return withConditions(conditions.withRate(perWorkerHour));
    }

    public PlanOptions withConditions(Conditions others) {
        return new PlanOptions(naive, without, edges, others, allowGaps, cluster, rowsPerTask);
    }

    public PlanOptions allowingGaps() {
        return new PlanOptions(naive, without, edges, conditions, true, cluster, rowsPerTask);
    }

    public PlanOptions withCluster(Cluster other) {
        return new PlanOptions(naive, without, edges, conditions, allowGaps, other, rowsPerTask);
    }

    public PlanOptions withRowsPerTask(long rows) {
        return new PlanOptions(naive, without, edges, conditions, allowGaps, cluster, rows);
    }
}
