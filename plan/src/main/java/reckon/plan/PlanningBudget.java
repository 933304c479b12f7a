package reckon.plan;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;

/**
 * Refuses a planning that does not end, or is filling the node's heap. One pass can multiply a plan before anything has
 * counted it, and several plans are made at once. For the thread that plans.
 */
public final class PlanningBudget {
    static final Duration PROCESSOR_TIME = Duration.ofMinutes(5);

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int STEPS_BETWEEN_LOOKS = 1 << 10;
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
    private static final long FULL_BYTES = HEAP_BYTES / 3 * 2;

    /** A planning is not to blame if it has allocated less, or if the heap has grown by less meanwhile. */
    private static final long BLAMELESS_BYTES = HEAP_BYTES / 8;

    private final Duration processorTime;
    private final long startNanos = THREADS.getCurrentThreadCpuTime();
    private long leastUsedBytes = Long.MAX_VALUE;
    private int steps;

    PlanningBudget(Duration processorTime) {
        this.processorTime = processorTime;
    }

    void step() {
        if (steps++ % STEPS_BETWEEN_LOOKS != 0) {
            return;
        }
        if (THREADS.getCurrentThreadCpuTime() - startNanos > processorTime.toNanos()) {
            throw tooLarge("it takes over " + processorTime.toSeconds() + " s of processor time");
        }
        long usedBytes =
                Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
        leastUsedBytes = Math.min(leastUsedBytes, usedBytes);
        long mostBytes = Math.max(FULL_BYTES, leastUsedBytes + BLAMELESS_BYTES);
        if (usedBytes > mostBytes
                && THREADS.getCurrentThreadAllocatedBytes() > BLAMELESS_BYTES
                && oldBytes() > mostBytes) {
            throw tooLarge("with any others that are planned now, it fills two thirds of the coordinator's heap of "
                    + (HEAP_BYTES >> 20) + " MiB");
        }
    }

    public static ReckonException tooLarge(String measure) {
        return new ReckonException(
                ReckonException.Kind.USAGE,
                "the pipeline is too large to plan: " + measure + "; split it into several");
    }

    /** The young pools are mostly garbage, and take no threshold. */
    private static long oldBytes() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .filter(MemoryPoolMXBean::isUsageThresholdSupported)
                .mapToLong(pool -> pool.getUsage().getUsed())
                .sum();
    }
}
