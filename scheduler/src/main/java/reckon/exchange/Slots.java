package reckon.exchange;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The jobs of all runs that wait for a slot or have one. Blocks are folded in free slots, and beside the jobs of a stage
 * with so many tasks that a worker which falls behind is just given fewer. Any other job is one that others wait for.
 */
final class Slots {
    private final int count;
    private final WorkerEffects effects;
    private final NavigableMap<Job, WorkerRun> ready = new TreeMap<>(
            Comparator.<Job>comparingInt(job -> job.assign.priority()).thenComparingLong(Job::attempt));
    private final Map<Job, WorkerRun> executing = new LinkedHashMap<>();

    private final Map<Job, WorkerRun> storing = new HashMap<>();

    Slots(int count, WorkerEffects effects) {
        this.count = count;
        this.effects = effects;
    }

    void add(Job job, WorkerRun run) {
        ready.put(job, run);
    }

    Collection<Job> executing() {
        return executing.keySet();
    }

    /** Has no effect on a job that is executing. */
    void remove(Job job) {
        ready.remove(job);
    }

    /** Frees the slot of a job that goes on to store its files. */
    WorkerRun vacated(Job job) {
        WorkerRun run = Objects.requireNonNull(executing.remove(job));
        storing.put(job, run);
        return run;
    }

    /** Forgets a job that has ended. */
    WorkerRun returned(Job job) {
        return Objects.requireNonNull((executing.containsKey(job) ? executing : storing).remove(job));
    }

    /** Starts what jobs it can, and then folds. */
    void fill(Collection<WorkerRun> runs) {
        while (executing.size() < count && storing.size() < count * WorkerCore.STORING_A_SLOT && !ready.isEmpty()) {
            Job job = ready.firstKey();
            WorkerRun run = ready.firstEntry().getValue();
            if (run.folding.holdsUp(job)) {
                return;
            }
            ready.remove(job);
            executing.put(job, run);
            run.folding.handOver(job);
            job.allow(run.context.blockRoom, run.context.shape());
            effects.execute(job);
            run.started(job);
        }
        int most = count;
        for (Map.Entry<Job, WorkerRun> entry : executing.entrySet()) {
            most -= entry.getValue().context.isLong(entry.getKey().stage()) ? 0 : 1;
        }
        for (WorkerRun run : runs) {
            run.folding.start(most);
        }
    }
}
