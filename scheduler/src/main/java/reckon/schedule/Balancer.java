package reckon.schedule;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.schedule.AttemptView.State;
import reckon.schedule.policy.Estimate;
import reckon.schedule.policy.Retries;
import reckon.schedule.policy.Speculation;
import reckon.schedule.policy.Speed;
import reckon.schedule.policy.StageTimes;
import reckon.schedule.policy.WorkStealing;

/** Feeds the estimates, and gives idle workers the attempts that wait for a slot and copies of those that are late. */
final class Balancer {
    private static final int ATTEMPTS_A_MILLISECOND = 25;

    private final Pace pace = new Pace(ATTEMPTS_A_MILLISECOND);
    private final Run run;
    private final Placement placement;

    Balancer(Run run, Placement placement) {
        this.run = run;
        this.placement = placement;
    }

    /** Learns from an attempt that has left its slot, and from the one that it overtook. */
    void computed(Attempt attempt, long millis) {
        if (attempt.restores || attempt.passes) {
            return;
        }
        run.paces.computed(attempt, millis);
        StageTimes times = attempt.task.stage.times;
        times.computed(attempt.input, millis, attempt.member.speed);
        for (Attempt other : attempt.task.live) {
            if (other.assignedMillis < attempt.assignedMillis && other.takesSlot()) {
                times.overtaken(other.input, other.estimate(run.now).elapsedMillis(), other.member.speed);
            }
        }
    }

    /** A new leader learns the times of the stages from what the inventories list, and then the speeds of the workers. */
    void learnFromEarlierLeaders() {
        List<Attempt> finished = run.attempts.values().stream()
                .filter(attempt -> attempt.state == State.FINISHED && !attempt.restores)
                .filter(attempt -> !run.members.isOwnAttemptId(attempt.id))
                .sorted(Comparator.comparingLong(attempt -> attempt.id))
                .toList();
        for (Attempt attempt : finished) {
            attempt.task.stage.times.computed(attempt.input, attempt.workedMillis(run.now), new Speed());
        }
        for (Attempt attempt : finished) {
            attempt.task.stage.times.overtaken(attempt.input, attempt.workedMillis(run.now), attempt.member.speed);
        }
    }

    void tick() {
        if (run.members.idle().isEmpty() || !pace.takeTurn(run.live.size(), run.now)) {
            return;
        }
        var speculation =
                new Speculation(run.members.aliveCount(), run.members.areCrowded(), run.members.commonStallMillis());
        double idleSlowness = run.members.idle().getFirst().speed.slowness();
        int copies = (int) run.live.stream()
                .filter(attempt -> attempt.copy && attempt.task.live.size() > 1)
                .count();
        for (Attempt attempt : List.copyOf(run.live)) {
            if (!attempt.isLive() || attempt.blocked) {
                continue;
            }
            if (isWorthMoving(attempt)) {
                move(attempt);
            } else if (!attempt.restores
                    && attempt.equals(attempt.task.live.getLast())
                    && !Retries.isTooLarge(attempt.task.shortages)) {
                List<Estimate> live = Lists.map(attempt.task.live, each -> each.estimate(run.now));
                if (speculation.isWorthCopying(live, attempt.task.attempts, idleSlowness)
                        && speculation.hasRoom(live.getLast(), copies)
                        && !run.forwardInput.isHeldUpAt(attempt.task, attempt.member)
                        && copy(attempt, placement.idleFor(attempt.task))) {
                    copies++;
                } else if (copyElsewhere(attempt, live, speculation)) {
                    copies++;
                }
            }
        }
    }

    private boolean copyElsewhere(Attempt attempt, List<Estimate> live, Speculation speculation) {
        Set<String> machines = machinesOf(attempt.task);
        boolean hangs = Speculation.canSpare(attempt.task.attempts)
                && attempt.task.live.stream().allMatch(each -> each.hangs(run.now));
        if (!hangs && !Speculation.seemsToHang(live, attempt.task.attempts, machines.size())) {
            return false;
        }
        Member idle = placement.idleFor(attempt.task, other -> !machines.contains(other.info.machine()));
        // Copies that hang too must not use up the room of those that would end the wait.
        return idle != null
                && speculation.hasRoom(live.getLast(), copiesBeyond(machines.size()))
                && copy(attempt, idle);
    }

    private int copiesBeyond(int machines) {
        return (int) run.live.stream()
                .filter(attempt -> attempt.copy && machinesOf(attempt.task).size() > machines)
                .count();
    }

    /** It was sent ahead to save a round trip, and is stolen like a task in the leader's queue. */
    private boolean isWorthMoving(Attempt attempt) {
        return attempt.ahead
                && attempt.state == State.WAITING
                && attempt.member.hasQueue()
                && !run.forwardInput.isHeldUpAt(attempt.task, attempt.member)
                && Speculation.canSpare(attempt.task.attempts)
                && (!attempt.task.isHeavy()
                        || run.now - attempt.assignedMillis >= WorkStealing.moveMillis(attempt.task.cost()));
    }

    private void move(Attempt attempt) {
        Member idle = placement.idleFor(attempt.task);
        if (idle != null) {
            run.cancel(attempt, State.OVERTAKEN, "moved to an idle worker");
            placement.assign(attempt.task, idle);
        }
    }

    private static Set<String> machinesOf(Task task) {
        return task.live.stream().map(attempt -> attempt.member.info.machine()).collect(Collectors.toSet());
    }

    private boolean copy(Attempt attempt, @Nullable Member idle) {
        if (idle != null) {
            run.note(attempt.task + " is late on worker " + attempt.member.info.id() + ", and is copied");
            placement.assign(attempt.task, idle);
        }
        return idle != null;
    }
}
