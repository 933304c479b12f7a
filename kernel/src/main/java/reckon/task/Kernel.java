package reckon.task;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.plan.Fold;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;
import reckon.plan.TaskPorts;
import reckon.work.Shelf;

/**
 * Runs tasks. One serves a whole worker process, and any thread may call it. DuckDB recurses on the caller's stack, so
 * a thread that runs tasks should have {@link #STACK_BYTES}.
 */
public final class Kernel implements AutoCloseable {
    public static final long STACK_BYTES = 32L << 20;
    private static final long CANCELLATION_POLL_MILLIS = 50;

    private final Path scratch;
    private final MemorySplit memory;
    private final BroadcastCache broadcasts;
    private final FoldRoom folds;
    private final Loans loans;
    private final Function<RunSettings, Shelf> shelves;
    private final List<Slot> slots = new ArrayList<>();
    private final Deque<Slot> idle = new ConcurrentLinkedDeque<>();
    /** Holds the small slot of the worker's lane, while that is free. */
    private final Deque<Slot> lane = new ConcurrentLinkedDeque<>();

    private final long laneOperatorBytes;
    private final long laneDuckBytes;
    private final ScheduledExecutorService watcher = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("task-cancellation").factory());
    private volatile boolean needed;

    /**
     * @param scratch a folder of its own, for rows that do not fit in memory
     * @param slots how many tasks may run at once
     */
    public Kernel(Path scratch, int slots, MemorySplit memory) {
        this(scratch, slots, memory, Shelf::of);
    }

    /** @param shelves gives a run's stored work */
    @SuppressWarnings("FutureReturnValueIgnored") // The watcher runs until it is shut down.
    public Kernel(Path scratch, int slots, MemorySplit memory, Function<RunSettings, Shelf> shelves) {
        this.shelves = shelves;
        this.scratch = scratch;
        this.memory = memory;
        this.folds = new FoldRoom(memory.operatorBytesPerSlot() * slots);
        this.loans = Loans.of(memory, slots);
        this.broadcasts = new BroadcastCache(memory.broadcastBytes());
        for (int i = 0; i < slots; i++) {
            this.slots.add(new Slot(scratch.resolve("slot-" + i), memory.duckBytesPerSlot()));
        }
        idle.addAll(this.slots);
        laneDuckBytes = MemorySplit.inLane(memory.duckBytesPerSlot(), slots);
        lane.add(new Slot(scratch.resolve("lane"), laneDuckBytes));
        laneOperatorBytes = MemorySplit.inLane(memory.operatorBytesPerSlot(), slots);
        this.slots.addAll(lane);
        watcher.scheduleWithFixedDelay(
                () -> this.slots.forEach(slot -> {
                    slot.interruptIfCancelled();
                    var _ = slot.spilledBytes();
                }),
                CANCELLATION_POLL_MILLIS,
                CANCELLATION_POLL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /**
     * Runs one attempt on the calling thread. Every failure is a {@link reckon.plan.ReckonException}; a cancelled
     * attempt ends with a transient one.
     *
     * @param attempt unique within the run, and safe in a file name
     */
    public Computed run(StagePlan plan, RunSettings run, int stage, int task, String attempt, TaskPorts ports) {
        needed = true;
        Deque<Slot> free = ports.passes() ? lane : idle;
        List<Slot> taken = new ArrayList<>(1);
        Supplier<Slot> slot = () -> {
            ports.awaitTurn();
            taken.add(Objects.requireNonNull(free.pollFirst(), "More tasks were started at once than there are slots"));
            return taken.getFirst();
        };
        LongConsumer charge = bytes -> {
            folds.charge(bytes);
            if (bytes > 0) {
                ports.awaitTurn();
            }
        };
        try {
            Attempt identity =
                    new Attempt(plan, run, plan.stages().get(stage), task, attempt, ports, () -> shelves.apply(run));
            long operatorBytes = ports.passes() ? laneOperatorBytes : memory.operatorBytesPerSlot();
            var seat = new Seat(slot, ports.passes() ? laneDuckBytes : memory.duckBytesPerSlot(), scratch);
            return StepRunner.run(
                    identity,
                    seat,
                    new MemoryBudget(operatorBytes, charge, ports.passes() ? Loans.NONE : loans),
                    broadcasts);
        } finally {
            taken.forEach(free::addFirst);
        }
    }

    /**
     * Folds whole blocks into an operator of a task that has not begun, on the calling thread. It takes no slot.
     *
     * @param state from the call before, or null
     * @param pages by edge
     * @param last whether the operator then has all of its blocks
     */
    public Fold.Outcome fold(Fold fold, Fold.@Nullable State state, IntFunction<Iterator<byte[]>> pages, boolean last) {
        return folds.fold(fold, state, pages, last);
    }

    /** Drops what is cached for a run. */
    public void forget(String runId) {
        broadcasts.forget(runId);
    }

    /**
     * Runs a made-up workload through the common paths, so that the first run pays less for loading and compiling them.
     * It takes no slot, and stops when a task arrives, so it can be left to a thread of its own.
     *
     * @param round from 0, which is short. Each takes about a second, and has other data and keys than the one before.
     */
    public synchronized void warmUp(int round) {
        WarmUp.run(round, scratch.resolve("warm-up"), memory, () -> needed);
    }

    /** Call it once no task is running. */
    @Override
    public void close() {
        needed = true;
        watcher.shutdownNow();
        // Waits for the warm-up, which writes to the scratch folder.
        synchronized (this) {
            lane.forEach(Slot::closeDatabases);
            for (Slot slot = idle.poll(); slot != null; slot = idle.poll()) {
                slot.closeDatabases();
            }
        }
    }
}
