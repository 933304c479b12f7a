package reckon.worker;

import java.time.Duration;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import reckon.plan.Fold;
import reckon.plan.TaskPorts;
import reckon.protocol.Work;
import reckon.task.Computed;

/** What executes a worker's tasks. Any thread may call it. */
interface TaskRunner extends AutoCloseable {
    Computed run(Work work, int stage, int task, String attempt, TaskPorts ports);

    /** Empty if it reads no files. */
    default Optional<OwnCopies> copiesFor(Work work) {
        return Optional.empty();
    }

    /** As {@link reckon.task.Kernel#fold}. */
    default Fold.Outcome fold(
            Fold fold, Fold.@Nullable State state, IntFunction<Iterator<byte[]>> pages, boolean last) {
        return new Fold.Outcome.Lost();
    }

    /** The worker has work that does not pass through here. */
    default void onOtherWork() {}

    /** Whether it has warmed up enough for its worker to join. */
    default boolean isReady(boolean isRunWaiting) {
        return true;
    }

    /** Whether no task has been running for so long, but for those of small runs. */
    default boolean hasBeenIdleFor(Duration time) {
        return true;
    }

    /** Drops what is cached for a run. */
    void forget(String runId);

    @Override
    void close();
}
