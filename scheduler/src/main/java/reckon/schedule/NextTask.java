package reckon.schedule;

import java.util.SortedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reckon.protocol.Lag;
import reckon.schedule.policy.Cost;
import reckon.schedule.policy.WorkStealing;

/** Chooses for a free slot: its worker's own next task, unless {@link WorkStealing} finds a more pressing one. */
final class NextTask implements WorkStealing.Queued<Task> {
    private final Run run;
    private final Backlog backlog;
    private final WorkStealing<Task> stealing = new WorkStealing<>(this);

    NextTask(Run run, Backlog backlog) {
        this.run = run;
        this.backlog = backlog;
    }

    @Nullable
    Task of(Member member) {
        Task best = backlog.firstOwn(member);
        if (member.speed.isSlow()) {
            return best;
        }
        // Only a few machines have a file. Were its task taken only at the end, they might all be busy by then.
        best = orStolen(best, backlog.onMachine(member.info.machine()), member, true);
        best = orStolen(best, backlog.light(), member, false);
        if (best != null || !member.hasFreeSlot() || member.lag != Lag.NONE) {
            return best;
        }
        Task heavy = mostDelayed(backlog.heavy(), member);
        return heavy != null && stealing.isWorthMoving(heavy, load(member), run.now - member.idleSinceMillis)
                ? heavy
                : null;
    }

    /** The owners' loads are compared only if the queue can have something better than the task. */
    private @Nullable Task orStolen(@Nullable Task task, SortedSet<Task> queue, Member thief, boolean takesEqual) {
        Predicate<Task> isBetter = other ->
                task == null || priority(other) < priority(task) || (takesEqual && priority(other) == priority(task));
        Task stolen = queue.isEmpty() || !isBetter.test(queue.first()) ? null : mostDelayed(queue, thief);
        return stolen != null && isBetter.test(stolen) ? stolen : task;
    }

    private @Nullable Task mostDelayed(SortedSet<Task> queue, Member thief) {
        return stealing.mostDelayed(queue.stream()
                .filter(task -> task.canRunOn(thief) && !run.forwardInput.isHeldUpAt(task, task.owner()))
                .iterator());
    }

    @Override
    public int priority(Task task) {
        return Backlog.priority(task);
    }

    @Override
    public Cost cost(Task task) {
        return task.cost();
    }

    @Override
    public WorkStealing.Load owner(Task task) {
        return load(task.owner());
    }

    private WorkStealing.Load load(Member member) {
        return new WorkStealing.Load(
                member.info.slots(),
                member.speed.slowness(),
                run.share(member).live.stream()
                        .map(attempt -> attempt.estimate(run.now))
                        .toList(),
                backlog.sizeAt(member));
    }
}
