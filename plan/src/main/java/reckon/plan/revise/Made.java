package reckon.plan.revise;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.plan.ScratchUse;

/**
 * What the finished tasks of one execution have made so far.
 *
 * @param finished for each stage, how many of its tasks
 * @param firstAreDone for each stage, whether its {@link #FIRST_TASKS} are among those. Quick tasks alone would mislead.
 * @param spilledBytes for each stage, what they wrote to disk for lack of memory
 * @param shortOfMemory the stage for whose lack of memory the execution has failed
 * @param multiplying the unfinished stages of {@link #FEW_TASKS} in which an operator has made {@link #MULTIPLIED_ROWS}
 * @param slowness how many times their estimate the tasks have taken. Only stages whose tasks take seconds raise it above 1.
 */
public record Made(
        List<Integer> finished,
        List<Boolean> firstAreDone,
        List<Long> spilledBytes,
        List<Flow> edges,
        @Nullable Integer shortOfMemory,
        List<Integer> multiplying,
        ScratchUse scratch,
        double slowness) {
    public static final int FIRST_TASKS = 8;
    public static final int FEW_TASKS = 3;
    public static final int MULTIPLIED_ROWS = 4_000_000;

    /**
     * @param bytes as they were sent, so packed
     * @param heaviestRows at most the rows of its largest partition, and all of them if that is the largest of each task
     * @param isHeld whether a new reader could still get its blocks
     */
    public record Flow(long rows, long bytes, long heaviestRows, boolean isHeld) {}
}
