package reckon.task;

import reckon.plan.Plural;
import reckon.plan.ReckonException;
import reckon.plan.cost.Footprint;

/**
 * How the memory limit of one worker process is divided. A fixed part goes to what neither limit covers: the JVM's own
 * code, classes and threads, network buffers, and DuckDB's library. Of the rest, 70% is the Java heap and 30% DuckDB's.
 *
 * <pre>
 * limit    slots   heap     kept blocks   broadcasts   operators a slot   DuckDB a slot
 * 600 MiB    1     280 MiB     56 MiB       42 MiB         98 MiB            96 MiB
 * 1 GiB      2     577 MiB    144 MiB       87 MiB        101 MiB            99 MiB
 * </pre>
 *
 * A quarter of the heap is left for batches in flight and for garbage, and a fifth of DuckDB's part for what
 * it does not count against its limit.
 *
 * @param heapBytes what to give the JVM as {@code -Xmx}
 * @param keptBlockBytes the part of the heap for the exchange's blocks, beyond which they go to disk
 * @param broadcastBytes the part of the heap for hash tables that all tasks of a stage share
 * @param operatorBytesPerSlot the part of the heap for one task's held rows and operator state
 * @param duckBytesPerSlot the memory limit of one slot's DuckDB, outside the heap
 */
public record MemorySplit(
        long heapBytes, long keptBlockBytes, long broadcastBytes, long operatorBytesPerSlot, long duckBytesPerSlot) {
    private static final long FIXED_BYTES = 200L << 20;
    /** This is slow, and a wide sort or aggregate may not fit. With less, not even a small task would. */
    private static final long LEAST_BYTES_PER_SLOT = 90L << 20;
    /** A quarter of a small heap would not hold the worker's own objects and a few batches of wide rows. */
    private static final long LEAST_SPARE_HEAP_BYTES = 56L << 20;

    /** Blocks that fill a small heap make every collection a full one, which costs far more than writing them to disk. */
    private static final long LEAST_KEPT_BYTES = 8L << 20;

    private static final long LEAST_LANE_BYTES = 32L << 20;

    /** What the planner may count on: operators get at least {@link Footprint#OPERATORS_SHARE} of it. */
    public static long plannedBytesPerSlot(long workerBytes, int slots) {
        double promised = (double) operatorBytesOf(heapBytesOf(workerBytes)) / Footprint.OPERATORS_SHARE;
        return Math.min(workerBytes, (long) promised) / slots;
    }

    public static long heapBytesOf(long workerBytes) {
        return Math.max(LEAST_BYTES_PER_SLOT, workerBytes - FIXED_BYTES) * 70 / 100;
    }

    private static long sharedBytesOf(long heapBytes) {
        return Math.clamp(heapBytes - LEAST_SPARE_HEAP_BYTES, heapBytes / 3, heapBytes * 3 / 4);
    }

    private static long operatorBytesOf(long heapBytes) {
        return sharedBytesOf(heapBytes) * 7 / 15;
    }

    /** What a task gets in the worker's lane, of which a slot has so much. It comes out of what the split leaves spare. */
    static long inLane(long bytesPerSlot, int slots) {
        return Math.min(bytesPerSlot, Math.max(LEAST_LANE_BYTES, bytesPerSlot * slots / 16));
    }

    public static MemorySplit of(long workerBytes, int slots) {
        long leastBytes = FIXED_BYTES + slots * LEAST_BYTES_PER_SLOT;
        if (workerBytes < leastBytes) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "A worker with %s needs at least %d MiB of memory, but its limit is %d MiB"
                            .formatted(Plural.of(slots, "slot"), leastBytes >> 20, workerBytes >> 20));
        }
        long heapBytes = heapBytesOf(workerBytes);
        long duckBytes = (workerBytes - FIXED_BYTES - heapBytes) * 80 / 100;
        long shared = sharedBytesOf(heapBytes);
        long keptBytes = Math.min(shared / 3, Math.max(LEAST_KEPT_BYTES, (heapBytes - 2 * LEAST_SPARE_HEAP_BYTES) / 3));
        return new MemorySplit(heapBytes, keptBytes, shared / 5, operatorBytesOf(heapBytes) / slots, duckBytes / slots);
    }
}
