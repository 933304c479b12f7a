package reckon.planner.stage;

import reckon.plan.Edge;
import reckon.plan.cost.Footprint;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;

/** How many tasks some work deserves. */
final class Sizing {
    /** Below this, a task's fixed costs are a good part of its time. */
    private static final double LEAST_ROWS_PER_TASK = 125_000;

    private static final double LEAST_SCAN_TASK_SECONDS = 0.03;

    /** Narrow columns are quick to read, but their rows are then joined or sent, and the whole run waits for that. */
    private static final double MOST_ROWS_WHILE_SLOTS_IDLE = 350_000;

    /** So many cost the leader and their readers next to nothing, however small they are. */
    private static final int FEW_TASKS = 8;

    private static final int SCAN_TASKS_PER_SLOT = 10;
    /** Each makes a block for every partition. Beyond so many, a slot gets only the few that even out the machines. */
    private static final int MANY_SCAN_TASKS = 12_000;

    private static final int SCAN_TASKS_PER_SLOT_OF_MANY = 3;

    /** Several, so that the partitions of a lost worker are redone side by side and a slow worker can shed some. */
    private static final int PARTITIONS_PER_SLOT = 3;

    /** What all the stages on a partition do for each of its rows. */
    private static final double ROW_SECONDS = 1e-6;
    /** What a partition adds to a run: a block from each task of every worker, and the leader's messages for its tasks. */
    private static final double PARTITION_SECONDS = 0.5e-3;
    /** What the slowest worker adds to a stage of one wave. With n waves it adds an n-th of that. */
    private static final double TAIL_SECONDS = 0.3;
    /** In a single wave, the task of a lost worker would double the stage's time unless some slots are free. */
    private static final int SLOTS_FOR_EACH_FREE_ONE = 64;
    /** A task holds its input and what it makes of it, in vectors that are wider than pages, and hashing is uneven. */
    private static final double MEMORY_PER_PARTITION_BYTE = 2 / Footprint.OPERATORS_SHARE;

    private static final double MEMORY_PER_BROADCAST_BYTE = 6;
    /** What a block takes at its producer and its consumer, even without rows. It cannot go to disk. */
    private static final double BYTES_PER_BLOCK = 200;

    private static final double BLOCKS_SHARE_OF_MEMORY = 0.02;

    /**
     * Workers may be on their way. So however few there are, large work is cut finely enough for about 128 slots, in tasks
     * whose fixed costs are still small.
     */
    private static final int SLOTS_TO_COME = 128;

    private static final double USUAL_SCAN_TASK_SECONDS = 0.25;
    private static final double USUAL_PARTITION_ROWS = 2_000_000;

    private static final int MOST_TASKS = 50_000;
    private static final int MOST_FORCED_TASKS = 64;

    private final PlanOptions options;
    private final int slots;

    private final double slowness;

    Sizing(PlanOptions options) {
        this(options, 1);
    }

    /** @param slowness how many usual rows one of these costs */
    Sizing(PlanOptions options, double slowness) {
        this.slowness = slowness;
        this.options = options;
        slots = options.cluster().slots();
    }

    int partitions(double rows, double bytes) {
        return partitions(rows, bytes, 0);
    }

    /** @param operatorBytes what their operator would need for all of them, by its {@link Footprint} */
    int partitions(double rows, double bytes, double operatorBytes) {
        if (options.rowsPerTask() > 0) {
            return forced(rows);
        }
        double work = rows * slowness;
        double worthTheirCost = Math.sqrt(work * ROW_SECONDS / PARTITION_SECONDS);
        int forSpeed = Math.min(
                wholeWaves(Math.min(work / LEAST_ROWS_PER_TASK, worthTheirCost)),
                Math.max(mostForSpeed(), forGrowth(work / USUAL_PARTITION_ROWS, wavesOf(SLOTS_TO_COME))));
        double forMemory = Math.ceil(Math.max(bytes * MEMORY_PER_PARTITION_BYTE, Footprint.ofSlots(operatorBytes))
                / (double) options.cluster().memoryBytesPerSlot());
        if (forMemory <= forSpeed) {
            return forSpeed;
        }
        double wanted = Math.ceil(forMemory / wave(forMemory)) * wave(forMemory);
        return (int) Math.min(wanted, Math.max(forSpeed, mostPartitions()));
    }

    private int forGrowth(double tasks, int perSlot) {
        return slots >= SLOTS_TO_COME
                ? 0
                : Math.min(wholeWaves(Math.min(tasks, SLOTS_TO_COME * perSlot)), mostPartitions());
    }

    private int mostForSpeed() {
        int waves = wavesOf(slots);
        return waves > 1 ? waves * slots : slots - slots / SLOTS_FOR_EACH_FREE_ONE;
    }

    /** As many as take more off the tail than their partitions cost. */
    private int wavesOf(int allSlots) {
        int waves = PARTITIONS_PER_SLOT;
        int least = options.without().contains(Rule.USE_ONE_WAVE) ? 2 : 1;
        while (waves > least && TAIL_SECONDS / (waves * (waves - 1)) <= allSlots * PARTITION_SECONDS) {
            waves--;
        }
        return waves;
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
                        Math.min(
                                Math.max(
                                        rows / MOST_ROWS_WHILE_SLOTS_IDLE,
                                        Math.min(rows / LEAST_ROWS_PER_TASK, FEW_TASKS)),
                                slots),
                        Math.min(
                                seconds / LEAST_SCAN_TASK_SECONDS,
                                Math.max(
                                        slots * scanTasksPerSlot(),
                                        forGrowth(seconds / USUAL_SCAN_TASK_SECONDS, SCAN_TASKS_PER_SLOT)))));
    }

    /** For a scan that reads few of its rows, whose blocks would cost more than evening out its tasks gains. */
    int fewerScanTasks(int tasks) {
        return Math.max(
                Math.min(tasks, slots), wholeWaves((double) tasks * SCAN_TASKS_PER_SLOT_OF_MANY / SCAN_TASKS_PER_SLOT));
    }

    private int scanTasksPerSlot() {
        return Math.clamp(MANY_SCAN_TASKS / slots, SCAN_TASKS_PER_SLOT_OF_MANY, SCAN_TASKS_PER_SLOT);
    }

    /** What a task needs for its part of an edge. */
    static double memoryOf(Edge edge) {
        return edge.routing() instanceof Edge.Routing.Broadcast
                ? (double) edge.bytes() * MEMORY_PER_BROADCAST_BYTE
                : (double) edge.bytes() * MEMORY_PER_PARTITION_BYTE / edge.partitions();
    }

    boolean fitsEveryTask(double bytes) {
        return bytes * MEMORY_PER_BROADCAST_BYTE <= (double) options.cluster().memoryBytesPerSlot();
    }

    /** Nine tasks on eight slots take as long as sixteen. */
    private int wholeWaves(double tasks) {
        int whole = Math.max(1, (int) tasks);
        return whole - whole % wave(whole);
    }

    /** The workers of one machine may share its cores, so too few tasks for all slots are still dealt evenly to the machines. */
    private int wave(double tasks) {
        PlanOptions.Cluster cluster = options.cluster();
        boolean sharesMachines = cluster.workers() > cluster.machines();
        return tasks >= slots ? slots : sharesMachines && tasks >= cluster.machines() ? cluster.machines() : 1;
    }

    private int forced(double rows) {
        return Math.clamp((long) Math.ceil(rows / (double) options.rowsPerTask()), 1, MOST_FORCED_TASKS);
    }
}
