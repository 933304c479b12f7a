package reckon.task;

import java.nio.file.Path;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;

/** Runs tasks. One serves a whole worker process, and any thread may call it. */
public final class Kernel implements AutoCloseable {
    /** @param scratch a folder of its own, for rows that do not fit in memory */
    public Kernel(Path scratch, int slots, MemorySplit memory) {}

    /**
     * Runs one attempt on the calling thread. Every failure is a {@link reckon.plan.ReckonException}; a cancelled
     * attempt ends with a transient one.
     *
     * @param attempt unique within the run, and safe in a file name
     */
    @SuppressWarnings("DoNotCallSuggester") // Only the signature exists so far.
    public TaskReport run(StagePlan plan, RunSettings run, int stage, int task, String attempt, TaskPorts ports) {
        throw new UnsupportedOperationException("The kernel runs no tasks yet");
    }

    /** Drops what is cached for a run. */
    public void forget(String runId) {}

    /** Runs a small workload through the common paths, so that the first real task does not pay for loading them. */
    public void warmUp() {}

    @Override
    public void close() {}
}
