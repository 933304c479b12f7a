package reckon.schedule.policy;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an idle worker takes from the queues of others: a task of whoever is expected to be done last. */
public final class WorkStealing<T> {
    /** This keeps the leader's work for one free slot from growing with the cluster. */
    private static final int MOST_CANDIDATES = 64;

    /** What a worker has to do. */
    public record Load(int slots, double slowness, List<Estimate> attempts, int queued) {
        /** When it would begin a task behind so many others. */
        private double startMillis(int before, double eachMillis) {
            double busyMillis = 0;
            for (Estimate attempt : attempts) {
                busyMillis += attempt.slotMillis();
            }
            return (busyMillis + before * eachMillis) / slots;
        }
    }

    /** What is known of a queued task. */
    public interface Queued<T> {
        /** The lowest goes first. */
        int priority(T task);

        Cost cost(T task);

        /** Of the worker in whose queue it is. */
        Load owner(T task);
    }

    private final Queued<T> tasks;

    public WorkStealing(Queued<T> tasks) {
        this.tasks = tasks;
    }

    /** @param queue what the thief can run, in the order of priority; only the most pressing tasks are candidates */
    public @Nullable T mostDelayed(Iterator<T> queue) {
        T best = null;
        double bestMillis = -1;
        int candidates = 0;
        while (queue.hasNext()) {
            T task = queue.next();
            if (best != null && (tasks.priority(task) != tasks.priority(best) || ++candidates == MOST_CANDIDATES)) {
                break;
            }
            double millis = endAtHomeMillis(task);
            if (millis > bestMillis) {
                best = task;
                bestMillis = millis;
            }
        }
        return best;
    }

    /**
     * For a task whose input has to move. Without a clear gain a thief first stays idle for as long as the move would take,
     * which bounds its loss.
     */
    public boolean isWorthMoving(T task, Load thief, long idleMillis) {
        Cost cost = tasks.cost(task);
        double eachMillis = cost.awayMillis(thief.slowness());
        double gainMillis = endAtHomeMillis(task) - thief.startMillis(thief.queued(), eachMillis) - eachMillis;
        return gainMillis >= cost.pullMillis() || idleMillis >= moveMillis(cost);
    }

    /** The pull, and the folding that is lost. */
    public static double moveMillis(Cost task) {
        return task.pullMillis() + Math.max(0, task.awayMillis(1) - task.atHomeMillis(1));
    }

    /** Were it the last of its owner's queue, and all of that queue like it. */
    private double endAtHomeMillis(T task) {
        Load owner = tasks.owner(task);
        double eachMillis = Math.max(owner.slowness(), tasks.cost(task).atHomeMillis(owner.slowness()));
        return owner.startMillis(owner.queued() - 1, eachMillis) + eachMillis;
    }
}
