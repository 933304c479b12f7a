package reckon.protocol;

/**
 * How a worker introduces itself.
 *
 * @param machine workers that share it fail together, and read the same disks
 */
public record WorkerInfo(
        String id, String machine, String address, int slots, long memoryBytes, long pid, String dir) {}
