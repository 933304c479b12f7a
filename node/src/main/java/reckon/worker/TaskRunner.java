package reckon.worker;

import reckon.plan.TaskPorts;
import reckon.protocol.Work;
import reckon.task.Computed;

/** What executes a worker's tasks. Any thread may call it. */
interface TaskRunner extends AutoCloseable {
    Computed run(Work work, int stage, int task, String attempt, TaskPorts ports);

    /** Drops what is cached for a run. */
    void forget(String runId);

    @Override
    void close();
}
