package reckon.schedule;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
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
        Task onDisk = mostDelayed(backlog.onMachine(member.info.machine()), member);
        if (best == null || (onDisk != null && priority(onDisk) <= priority(best))) {
            best = onDisk;
        }
        Task light = mostDelayed(backlog.light(), member);
        if (best == null || (light != null && priority(light) < priority(best))) {
            best = light;
        }
        if (best != null || !member.hasFreeSlot()) {
            return best;
        }
        Task heavy = mostDelayed(backlog.heavy(), member);
        return heavy != null && stealing.isWorthMoving(heavy, load(member), run.now - member.idleSinceMillis)
                ? heavy
                : null;
    }

    private @Nullable Task mostDelayed(Collection<Task> queue, Member thief) {
        return stealing.mostDelayed(
                queue.stream().filter(task -> task.canRunOn(thief)).iterator());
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
