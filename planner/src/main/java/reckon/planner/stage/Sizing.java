package reckon.planner.stage;

import reckon.planner.PlanOptions;

/** How many tasks some work deserves. */
final class Sizing {
    /** Below this, a task's fixed costs are a good part of its time. */
    private static final double LEAST_ROWS_PER_TASK = 125_000;

    private static final double LEAST_SCAN_TASK_SECONDS = 0.03;

    /** Narrow columns are quick to read, but their rows are then joined or sent, and the whole run waits for that. */
    private static final double MOST_ROWS_WHILE_SLOTS_IDLE = 350_000;

    private static final int SCAN_TASKS_PER_SLOT = 10;

    /** Several, so that the partitions of a lost worker are redone side by side and a slow worker can shed some. */
    private static final int PARTITIONS_PER_SLOT = 3;

    /** An exchange has producers times partitions blocks, so on a large cluster more partitions cost more than they save. */
    private static final int PARTITIONS_PER_SLOT_OF_MANY = 2;

    private static final int MANY_SLOTS = 100;

    /** A task holds its input and what it makes of it, in vectors that are wider than pages, and hashing is uneven. */
    private static final double MEMORY_PER_PARTITION_BYTE = 10;

    private static final double MEMORY_PER_BROADCAST_BYTE = 6;
    /** What a block takes at its producer and its consumer, even without rows. It cannot go to disk. */
    private static final double BYTES_PER_BLOCK = 200;

    private static final double BLOCKS_SHARE_OF_MEMORY = 0.02;

    private static final int MOST_TASKS = 50_000;
    private static final int MOST_FORCED_TASKS = 64;

    private final PlanOptions options;
    private final int slots;

    Sizing(PlanOptions options) {
        this.options = options;
        slots = options.cluster().slots();
    }

    int partitions(double rows, double bytes) {
        if (options.rowsPerTask() > 0) {
            return forced(rows);
        }
        int perSlot = slots < MANY_SLOTS ? PARTITIONS_PER_SLOT : PARTITIONS_PER_SLOT_OF_MANY;
        int forSpeed = wholeWaves(Math.min(rows / LEAST_ROWS_PER_TASK, (double) slots * perSlot));
        double forMemory = Math.ceil(
                bytes * MEMORY_PER_PARTITION_BYTE / (double) options.cluster().memoryBytesPerSlot());
        if (forMemory <= forSpeed) {
            return forSpeed;
        }
        double wanted = forMemory < slots ? forMemory : Math.ceil(forMemory / slots) * slots;
        return (int) Math.min(wanted, Math.max(forSpeed, mostPartitions()));
    }

    /**
     * However high the estimate, the blocks of an exchange between two such stages fit. If it is right, tasks spill.
     */
    private int mostPartitions() {
        double bytes =
                BLOCKS_SHARE_OF_MEMORY * slots * (double) options.cluster().memoryBytesPerSlot();
        return wholeWaves(Math.min(MOST_TASKS, Math.sqrt(bytes / BYTES_PER_BLOCK)));
    }

    /**
     * The count to size by. Too many tasks waste milliseconds and too few waste minutes, so where filters and joins are
     * expected to drop most rows, this goes half of the way back to all of them, on a log scale.
     */
    double hedged(Rows rows) {
        return options.rowsPerTask() > 0
                ? rows.count()
                : rows.parts().stream()
                        .mapToDouble(part -> Math.sqrt(part.rows() * part.unfilteredRows()))
                        .sum();
    }

    int scanTasks(double rows, double seconds) {
        return options.rowsPerTask() > 0
                ? forced(rows)
                : wholeWaves(Math.max(
                        Math.min(rows / MOST_ROWS_WHILE_SLOTS_IDLE, slots),
                        Math.min(seconds / LEAST_SCAN_TASK_SECONDS, (double) slots * SCAN_TASKS_PER_SLOT)));
    }

    boolean fitsEveryTask(double bytes) {
        return bytes * MEMORY_PER_BROADCAST_BYTE <= (double) options.cluster().memoryBytesPerSlot();
    }

    /** Nine tasks on eight slots take as long as sixteen. */
    private int wholeWaves(double tasks) {
        int whole = Math.max(1, (int) tasks);
        return whole < slots ? whole : whole - whole % slots;
    }

    private int forced(double rows) {
        return Math.clamp((long) Math.ceil(rows / (double) options.rowsPerTask()), 1, MOST_FORCED_TASKS);
    }
}
