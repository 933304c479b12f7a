package reckon.planner.stage;

import java.util.List;
import reckon.plan.StagePlan;
import reckon.plan.UniqueIndex;
import reckon.plan.cost.Conditions;
import reckon.planner.rewrite.Rewritten;

/**
 * A plan, what it is expected to cost, and why it is as it is. Only {@link #plan} is needed to run it.
 *
 * @param waits the longest chain of stages that wait for all of their producers
 * @param seconds from admission to publication, without faults
 * @param shuffledBytes what is sent between workers
 * @param scratchBytes the most that is on all workers' disks at once
 * @param prices indexed by edge
 * @param conditions what the prices rest on
 */
public record Planned(
        StagePlan plan,
        int waits,
        double seconds,
        long shuffledBytes,
        long scratchBytes,
        List<EdgePrices.Price> prices,
        Conditions conditions,
        List<Operator> operators,
        List<Rewritten.Note> notes,
        List<UniqueIndex> indexes) {
    /**
     * One operator of the rewritten pipeline.
     *
     * @param how where it runs and why, or empty for an operator that stays with its input
     * @param edges those that together carry all of its rows, if any do
     */
    public record Operator(
            String step,
            String text,
            OperatorClass operatorClass,
            long rows,
            long mostRows,
            int tasks,
            String how,
            List<Integer> edges) {}

    /** The consensus rounds that a run waits for after admission, publication included. */
    public int rounds() {
        return plan.rounds().size() + 1;
    }
}
