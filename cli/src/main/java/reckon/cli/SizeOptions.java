package reckon.cli;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import reckon.plan.ReckonException;
import reckon.planner.PlanOptions;
import reckon.task.MemorySplit;

/** The size of a local cluster. */
final class SizeOptions {
    @Option(names = "--workers", paramLabel = "N", description = "Worker processes. Each counts as its own machine.")
    @Nullable
    Integer workers;

    @Option(names = "--slots", paramLabel = "S", description = "Tasks that a worker runs at once.")
    @Nullable
    Integer slots;

    @Option(
            names = "--worker-memory",
            paramLabel = "SIZE",
            description = "All the memory of one worker, such as 600m or 2g.")
    @Nullable
    String workerMemory;

    static PlanOptions.Cluster asPlanned(Layout.Size size) {
        return asPlanned(size, 1, size.slots());
    }

    static PlanOptions.Cluster asPlanned(Layout.Size size, int workersPerMachine, int coresPerMachine) {
        int machines = size.workers() / workersPerMachine;
        return new PlanOptions.Cluster(
                machines,
                size.workers(),
                machines * Math.clamp(coresPerMachine, size.slots(), workersPerMachine * size.slots()),
                MemorySplit.plannedBytesPerSlot(Sizes.bytes(size.workerMemory()), size.slots()));
    }

    /** @param hasZones whether the user has named any */
    Layout.Size of(LocalCluster cluster, boolean hasZones) {
        boolean named = hasZones || workers != null || slots != null || workerMemory != null;
        return orElse(named && cluster.storedLayout().isEmpty() ? Layout.Size.forThisMachine() : cluster.size());
    }

    Layout.Size orElse(Layout.Size usual) {
        String memory = Objects.requireNonNullElse(workerMemory, usual.workerMemory());
        long memoryBytes = Sizes.bytes(memory);
        Layout.Size size = new Layout.Size(
                Objects.requireNonNullElse(workers, usual.workers()),
                Objects.requireNonNullElse(
                        slots, workerMemory == null ? usual.slots() : Sizes.slotsWithin(memoryBytes, usual.slots())),
                memory,
                usual.zones());
        if (size.workers() < 1 || size.slots() < 1) {
            throw new ReckonException(ReckonException.Kind.USAGE, "--workers and --slots must be at least 1");
        }
        // It refuses too little memory here, rather than in each worker's log.
        var _ = MemorySplit.of(memoryBytes, size.slots());
        return size;
    }
}
