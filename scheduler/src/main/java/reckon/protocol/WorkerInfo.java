package reckon.protocol;

import org.jspecify.annotations.Nullable;

/**
 * How a worker introduces itself.
 *
 * @param machine workers that share it fail together, and read the same disks
 * @param cores those that its process may use, which other workers of the machine may use too
 * @param zone machines that share it may fail together
 */
public record WorkerInfo(
        String id,
        String machine,
        String address,
        int slots,
        int cores,
        long memoryBytes,
        long pid,
        String dir,
        @Nullable String zone) {
    public WorkerInfo(
            String id, String machine, String address, int slots, int cores, long memoryBytes, long pid, String dir) {
        this(id, machine, address, slots, cores, memoryBytes, pid, dir, null);
    }
}
