package reckon.exchange;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The jobs of all runs that wait for a slot or have one. Blocks are folded in free slots, and beside the jobs of a stage
 * with so many tasks that a worker which falls behind is just given fewer. Any other job is one that others wait for.
 *
 * <p>Beside the slots is one lane, in which a small run's job passes those of other runs. It shares their processors.
 *
 * <p>For each slot, one waiting job that reads a bucket begins early, so that its bytes are there when its turn comes.
 */
final class Slots {
    /** Small runs wait so long for each other's jobs, since sharing a processor would only slow both. */
    private static final long SHORT_MILLIS = 250;

    private final int count;
    private final WorkerEffects effects;
    private final NavigableMap<Job, WorkerRun> ready = new TreeMap<>(
            Comparator.<Job>comparingInt(job -> job.assign.priority()).thenComparingLong(Job::attempt));
    private final Map<Job, WorkerRun> executing = new LinkedHashMap<>();

    private final Map<Job, WorkerRun> storing = new HashMap<>();

    private final Set<Job> early = new HashSet<>();

    /** The job that had the lane last. */
    private @Nullable Job passing;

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
        if (early.remove(job)) {
            effects.dropEarly(job);
        }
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
        while (!ready.isEmpty() && hasFreeSlot()) {
            if (ready.firstEntry().getValue().folding.holdsUp(ready.firstKey())) {
                return;
            }
            start(ready.firstKey());
        }
        fillLane();
        for (Job job : ready.keySet()) {
            if (job.assign.fetches() && early.size() < count && early.add(job)) {
                effects.beginEarly(job);
            }
        }
        int most = count;
        for (Map.Entry<Job, WorkerRun> entry : executing.entrySet()) {
            most -= entry.getValue().context.isLong(entry.getKey().stage()) ? 0 : 1;
        }
        for (WorkerRun run : runs) {
            run.folding.start(most);
        }
    }

    private boolean hasFreeSlot() {
        return executing.size() - (isLaneTaken() ? 1 : 0) < count && storing.size() < count * WorkerCore.STORING_A_SLOT;
    }

    private boolean isLaneTaken() {
        return passing != null && executing.containsKey(passing);
    }

    private void fillLane() {
        if (ready.isEmpty() || isLaneTaken()) {
            return;
        }
        passing = ready.entrySet().stream()
                .filter(entry -> entry.getKey().assign.mayPass()
                        && waitsForAnother(entry.getValue())
                        && !entry.getValue().folding.holdsUp(entry.getKey()))
                .map(Map.Entry::getKey)
                .min(Comparator.comparingLong(Job::attempt))
                .orElse(null);
        if (passing != null) {
            passing.pass();
            start(passing);
        }
    }

    private boolean waitsForAnother(WorkerRun run) {
        return Stream.concat(executing.entrySet().stream(), storing.entrySet().stream())
                .anyMatch(other -> !other.getValue().equals(run)
                        && (!other.getKey().assign.mayPass()
                                || run.context.session.now() - other.getKey().startedMillis >= SHORT_MILLIS));
    }

    private void start(Job job) {
        WorkerRun run = Objects.requireNonNull(ready.remove(job));
        early.remove(job);
        executing.put(job, run);
        job.startedMillis = run.context.session.now();
        run.folding.handOver(job);
        job.allow(run.context.blockRoom, run.context.shape());
        effects.execute(job);
        run.started(job);
    }
}
