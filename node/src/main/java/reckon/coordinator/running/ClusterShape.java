package reckon.coordinator.running;

import java.util.List;
import reckon.plan.Lists;
import reckon.planner.PlanOptions;
import reckon.protocol.WorkerInfo;
import reckon.task.MemorySplit;

/** What the planner needs to know of the workers. */
public final class ClusterShape {
    private ClusterShape() {}

    /** @param workers at least one */
    public static PlanOptions.Cluster of(List<WorkerInfo> workers) {
        List<List<WorkerInfo>> machines = Lists.grouped(workers, WorkerInfo::machine);
        return new PlanOptions.Cluster(
                machines.size(),
                workers.size(),
                machines.stream().mapToInt(WorkerInfo::slotsWithCores).sum(),
                workers.stream()
                        .mapToLong(worker -> MemorySplit.plannedBytesPerSlot(worker.memoryBytes(), worker.slots()))
                        .min()
                        .orElseThrow());
    }
}
