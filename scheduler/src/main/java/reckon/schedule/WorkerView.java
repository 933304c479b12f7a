package reckon.schedule;

import org.jspecify.annotations.Nullable;
import reckon.protocol.WorkerInfo;

/**
 * @param attempts those that it is running or about to run
 * @param sitsOut why it gets no work although it is alive
 */
public record WorkerView(
        WorkerInfo worker,
        boolean alive,
        int attempts,
        @Nullable String sitsOut) {
    public WorkerView(WorkerInfo worker, boolean alive, int attempts) {
        this(worker, alive, attempts, null);
    }
}
