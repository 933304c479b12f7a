package reckon.planner.stage;

import java.util.List;
import reckon.plan.Edge;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.cost.Footprint;
import reckon.planner.PlanOptions;
import reckon.planner.estimate.Costs;

/** Estimates the most that a run has on all workers' disks. Tasks are sized not to spill, so that is its blocks. */
final class ScratchPeak {
    private ScratchPeak() {}

    /** The stages are taken to run in their order. */
    static long bytes(StagePlan plan, PlanOptions.Cluster cluster) {
        double memory = Footprint.BLOCKS_SHARE * (double) cluster.memoryBytesPerSlot() * cluster.slots();
        int[] lastNeed = lastNeeds(plan);
        double peak = 0;
        for (Stage stage : plan.stages()) {
            double onDisk = 0;
            double others = 0;
            for (Edge edge : plan.edges()) {
                if (edge.producer() <= stage.id() && stage.id() <= lastNeed[edge.id()]) {
                    double bytes = (double) edge.bytes() * Costs.PACKED_SHARE;
                    boolean isDurable = edge.mode() == Edge.Mode.DURABLE;
                    onDisk += isDurable ? 2 * bytes : bytes > memory ? bytes : 0;
                    others += isDurable || bytes > memory ? 0 : bytes;
                }
            }
            peak = Math.max(peak, onDisk + Math.max(0, others - memory));
        }
        return (long) peak;
    }

    /** By edge, the last stage before whose end it cannot go. A kept one stays while a lost task might need it again. */
    private static int[] lastNeeds(StagePlan plan) {
        int[] lastNeed = new int[plan.edges().size()];
        int[] mayRunUntil = new int[plan.stages().size()];
        for (Stage stage : plan.stages().reversed()) {
            List<Integer> inputs = stage.receives();
            for (int id : inputs) {
                Edge edge = plan.edges().get(id);
                int needed = Math.max(stage.id(), mayRunUntil[stage.id()]);
                lastNeed[id] = Math.max(lastNeed[id], edge.mode() == Edge.Mode.STREAM ? stage.id() : needed);
                if (edge.mode() != Edge.Mode.DURABLE) {
                    mayRunUntil[edge.producer()] = Math.max(mayRunUntil[edge.producer()], needed);
                }
            }
        }
        return lastNeed;
    }
}
