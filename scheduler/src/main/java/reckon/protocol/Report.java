package reckon.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.plan.FileRead;
import reckon.plan.ReckonException;
import reckon.plan.ScratchUse;

/** From a worker to the leader. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Report {
    /** Opens a session, and replaces all that the leader believed about the worker. */
    record Inventory(WorkerInfo worker, List<Holding> holdings, boolean draining) implements Report {
        public Inventory(WorkerInfo worker, List<Holding> holdings) {
            this(worker, holdings, false);
        }
    }

    /** The worker is about to leave. */
    record Draining(long leftMillis) implements Report {}

    /**
     * @param results of the worker's own attempts, and of those of which it has a durable copy
     * @param remembered by {@link Order.Remember}
     */
    record Holding(
            String run,
            long shapeId,
            List<Result> results,
            List<Active> active,
            Order.@Nullable Tally tally,
            List<Result> remembered) {}

    /** @param storing if only its files are left */
    record Active(
            long attempt,
            int stage,
            int task,
            boolean started,
            @Nullable Storing storing,
            boolean restores) {
        public Active(long attempt, int stage, int task, boolean started, @Nullable Storing storing) {
            this(attempt, stage, task, started, storing, false);
        }
    }

    record Heartbeat(List<String> runs, Lag lag) implements Report {}

    /** In order, as if each had come by itself. */
    record Several(List<Report> reports) implements Report {}

    /** These have left a push or a pull unanswered. They may only be busy. */
    record Suspects(List<String> addresses) implements Report {}

    /** Follows the pings of a test. A worker that is behind with its messages gets their answers no sooner than the echo. */
    record Pinged(long test) implements Report {}

    record LinksTested(long test, List<String> silent) implements Report {}

    sealed interface InRun extends Report {
        String run();
    }

    /** The relay did not bring the plan. */
    record NeedPlan(String run) implements InRun {}

    record Shape(String run, RunShape shape) implements InRun {}

    /**
     * The attempt has its input and a slot.
     *
     * @param foldedMillis what the worker has spent on folding the task's own blocks
     * @param agoMillis for how long this report has waited for others
     * @param passes it has the worker's lane in place of a slot
     */
    record Started(String run, long attempt, long inputBytes, long foldedMillis, long agoMillis, boolean passes)
            implements InRun {
        public Started after(long millis) {
            return new Started(run, attempt, inputBytes, foldedMillis, agoMillis + millis, passes);
        }
    }

    /**
     * The attempt has left its slot, and is making its files durable.
     *
     * @param blocks its result without the files, if its blocks may be read already
     */
    record Storing(String run, long attempt, @Nullable Result blocks) implements InRun {}

    /** @param replica the worker that synced its durable blocks */
    record Finished(String run, Result result, @Nullable String replica) implements InRun {}

    /** The attempt has used no processor time for so long. It is repeated for as long as that lasts. */
    record Hangs(String run, long attempt) implements InRun {
        public static final int EVERY_MILLIS = 30_000;
    }

    /** See {@link reckon.plan.TaskPorts#multiplied}. */
    record Multiplied(String run, long attempt) implements InRun {}

    /** By this worker so far. It comes before the report of a finished attempt, if it has changed. */
    record ScratchUsed(String run, ScratchUse use) implements InRun {}

    record Failed(String run, long attempt, ReckonException.Kind kind, String cause) implements InRun {}

    /**
     * Asks where blocks are.
     *
     * @param absent a source that turned out not to have them
     */
    record Missing(String run, long attempt, int edge, int[] producers, Order.@Nullable Source absent)
            implements InRun {}

    /**
     * A source that the leader named does not deliver, or a backup does not take the attempt's durable blocks.
     *
     * @param source the worker itself if its own disk keeps it from hearing
     * @param slow bytes still pass between the two
     */
    record Unheard(String run, long attempt, String source, boolean slow) implements InRun {}

    /** The tasks whose files all lie on the worker's machine, by their paths and sizes. */
    record Copies(String run, List<Offer> offers) implements InRun {}

    /** @param needsVoucher false if the plan's fingerprints cover all bytes of the task's files */
    record Offer(int stage, int task, boolean needsVoucher) {}

    /** @param reads of the task's files, or none if they are no longer as they were pinned */
    record Vouched(String run, int stage, int task, List<FileRead> reads) implements InRun {}

    /**
     * @param tasks those of which the worker still had all blocks
     * @param place null if they were not stored
     */
    record Stored(
            String run,
            NamedStage stage,
            int[] tasks,
            @Nullable String place,
            long bytes,
            long millis) implements InRun {}

    /** Blocks that arrived could not be stored, or synced. */
    record DiskFull(String run, String cause) implements InRun {}
}
