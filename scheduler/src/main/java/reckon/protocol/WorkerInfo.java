package reckon.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a worker introduces itself.
 *
 * @param machine workers that share it fail together, and read the same disks
 * @param cores those that its process may use, which other workers of the machine may use too
 * @param processors the numbers of those that it may run on, whatever its quota; empty if the system does not say
 * @param zone machines that share it may fail together
 */
public record WorkerInfo(
        String id,
        String machine,
        String address,
        int slots,
        int cores,
        List<Integer> processors,
        long memoryBytes,
        long pid,
        String dir,
        @Nullable String zone) {
    public WorkerInfo(
            String id, String machine, String address, int slots, int cores, long memoryBytes, long pid, String dir) {
        this(id, machine, address, slots, cores, List.of(), memoryBytes, pid, dir, null);
    }

    /** How many tasks the workers of one machine can run at once, each on a core. One worker's slots are taken as declared. */
    public static int slotsWithCores(List<WorkerInfo> machine) {
        int slots = machine.stream().mapToInt(WorkerInfo::slots).sum();
        if (machine.stream().anyMatch(worker -> worker.processors().isEmpty())) {
            return slots;
        }
        long processors = machine.stream()
                .flatMap(worker -> worker.processors().stream())
                .distinct()
                .count();
        return Math.clamp(
                processors, machine.stream().mapToInt(WorkerInfo::slots).max().orElse(0), slots);
    }
}
