package reckon.schedule;

import org.jspecify.annotations.Nullable;

/** Chooses what a worker takes from the queues of others: a task of whoever is expected to be done last. */
final class Thefts {
    private static final int MOST_CANDIDATES = 64;

    /** Of its expected time, what an attempt is taken to have left however late it is. */
    private static final double LEAST_SHARE_LEFT = 0.5;

    private final Run run;
    private final Backlog backlog;

    Thefts(Run run, Backlog backlog) {
        this.run = run;
        this.backlog = backlog;
    }

    /** For a free slot: a worker's own next task, unless it can steal a more pressing one. */
    @Nullable
    Task next(Member member) {
        Task best = backlog.firstOwn(member);
        best = morePressing(best, mostDelayed(member, backlog.onMachine(member.info.machine())));
        best = morePressing(best, mostDelayed(member, backlog.light()));
        if (best != null) {
            return best;
        }
        Task heavy = mostDelayed(member, backlog.heavy());
        // Without a clear gain a thief first stays idle for as long as the pull would take, which bounds its loss.
        return heavy != null
                        && heavy.pullMillis
                                <= Math.max((double) (run.now - member.idleSinceMillis), gainMillis(heavy, member))
                ? heavy
                : null;
    }

    private static @Nullable Task morePressing(@Nullable Task kept, @Nullable Task other) {
        return kept == null || (other != null && Backlog.priority(other) < Backlog.priority(kept)) ? other : kept;
    }

    /** Only among those of the queue's most pressing stage. */
    private @Nullable Task mostDelayed(Member thief, Iterable<Task> queue) {
        Task best = null;
        double bestMillis = -1;
        int candidates = 0;
        for (Task task : queue) {
            if (best != null && (Backlog.priority(task) != Backlog.priority(best) || ++candidates == MOST_CANDIDATES)) {
                break;
            }
            double millis = task.canRunOn(thief) ? doneInMillis(task.owner(), task, 0) : -1;
            if (millis > bestMillis) {
                best = task;
                bestMillis = millis;
            }
        }
        return best;
    }

    private double gainMillis(Task task, Member thief) {
        return doneInMillis(task.owner(), task, 0) - doneInMillis(thief, task, 1);
    }

    /** When a worker would be through with its attempts, its queue and some more, were all of the queue like the task. */
    private double doneInMillis(Member member, Task task, int more) {
        double eachMillis = member.slowness * Math.max(1, task.stage.expectedMillis(0));
        double beforeMillis = (backlog.sizeAt(member) + more - 1) * eachMillis;
        for (Attempt attempt : run.share(member).live) {
            double millis = member.slowness * attempt.task.stage.expectedMillis(attempt.inputBytes);
            beforeMillis += attempt.isStoring()
                    ? 0
                    : Math.max(millis - attempt.workedMillis(run.now), LEAST_SHARE_LEFT * millis);
        }
        return beforeMillis / member.info.slots() + eachMillis;
    }
}
