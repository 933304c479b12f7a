package reckon.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.protocol.RunShape.Spread;
import reckon.schedule.AttemptView.State;

/**
 * Has the workers that are about to leave hand their output over to those that stay, the most needed first. Such a worker is
 * no home, but runs the readers of its own forward blocks for as long as its {@link reckon.schedule.policy.Notice} allows.
 */
final class Drains {
    /** A worker sends copies as they were ordered, so it is given only enough to fill its link. */
    private static final int COPIES_AT_ONCE = 8;

    private static final long BYTES_AT_ONCE = 64 << 20;

    /** Why an output should outlive its worker. */
    private enum Worth {
        /** Nothing can make it again. */
        CHOICE,
        UNREAD,
        /** Its reader will run on the same worker, unless that runs out of time. */
        READ_HERE,
        /** Only another loss would need it. */
        SPARE,
        /** It was for the same worker alone, whose next output stands for it. */
        NONE
    }

    private record Held(Task task, Worth worth) {
        long bytes() {
            return task.result == null ? 0 : Adoption.bytesOf(task.result);
        }
    }

    private final Run run;
    private final Lineage lineage;
    private final Placement placement;
    private final Heirs heirs;

    Drains(Run run, Lineage lineage, Placement placement, Heirs heirs) {
        this.run = run;
        this.lineage = lineage;
        this.placement = placement;
        this.heirs = heirs;
    }

    /** Returns those of the workers that the run still needs. */
    List<Member> tick(List<Member> draining) {
        List<Member> staying = heirs.candidates();
        List<Member> needed = new ArrayList<>();
        for (Member member : draining) {
            boolean hasMore = handOver(member, staying);
            takeBackWhatIsTooLate(member);
            if (hasMore || !run.share(member).live.isEmpty() || holdsStreamedInput(member)) {
                needed.add(member);
            }
        }
        return needed;
    }

    /** Returns whether it has output that is worth handing over. */
    private boolean handOver(Member member, List<Member> staying) {
        Run.Share share = run.share(member);
        lineage.dropHolder(
                member,
                share.held.stream().filter(task -> onlyAt(member, task) == null).toList());
        List<Held> held = share.held.stream()
                .map(task -> new Held(task, worthOf(task, member)))
                .filter(each -> each.worth() != Worth.NONE)
                .sorted(Comparator.comparing(Held::worth))
                .toList();
        share.unreadBytes = held.stream()
                .filter(each -> each.worth() != Worth.SPARE)
                .mapToLong(Held::bytes)
                .sum();
        int copies = 0;
        long bytes = 0;
        for (Held each : held) {
            Task.Holder holder = onlyAt(member, each.task());
            if (holder != null
                    && each.worth() != Worth.READ_HERE
                    && (copies < COPIES_AT_ONCE || bytes < BYTES_AT_ONCE)) {
                copies++;
                bytes += each.bytes();
                heirs.order(each.task(), holder, staying, _ -> true);
            }
        }
        return !held.isEmpty();
    }

    private Worth worthOf(Task task, Member member) {
        if (task.stage.choice) {
            return Worth.CHOICE;
        }
        List<Task> forward = lineage.forwardConsumers(task);
        List<Task> waiting = Lists.filter(forward, reader -> reader.wanted);
        if (!waiting.isEmpty()) {
            long bytes = run.share(member).unreadBytes;
            return waiting.stream().allMatch(reader -> run.hasTimeFor(member, reader.stage.times.usualSeconds(), bytes))
                    ? Worth.READ_HERE
                    : Worth.UNREAD;
        }
        boolean isUnread = task.stage.shape.outputs().stream()
                .map(run::edge)
                .filter(edge -> edge.spread() != Spread.FORWARD)
                .flatMap(edge -> edge.consumers().stream())
                .anyMatch(stage -> run.stages.get(stage).wanted > 0);
        // The heir of a task without blocks gets only its result.
        if (isUnread || task.stage.shape.outputs().isEmpty()) {
            return Worth.UNREAD;
        }
        return forward.isEmpty() ? Worth.SPARE : Worth.NONE;
    }

    private void takeBackWhatIsTooLate(Member member) {
        List<Attempt> late = run.share(member).live.stream()
                .filter(attempt -> attempt.state == State.WAITING && !placement.suits(attempt.task, member))
                .toList();
        late.forEach(attempt -> run.cancel(attempt, State.LOST, "its worker is draining"));
        late.forEach(attempt -> lineage.consider(attempt.task));
        placement.requeueUnsuited(member);
    }

    /** What the worker has of a task's output, unless one that stays has as much. */
    private static Task.@Nullable Holder onlyAt(Member member, Task task) {
        return task.holders.stream()
                .filter(own -> own.member().equals(member)
                        && task.holders.stream()
                                .noneMatch(other -> !other.member().draining && (other.whole() || !own.whole())))
                .findFirst()
                .orElse(null);
    }

    /** Its producers have forgotten it, so the worker stays until the readers have pulled it. */
    private boolean holdsStreamedInput(Member member) {
        return run.stages.stream()
                .filter(stage -> stage.shape.inputs().stream()
                        .anyMatch(edge -> run.edge(edge).forgets() && run.producerOf(edge).finished > 0))
                .flatMap(stage -> stage.tasks.stream())
                .anyMatch(task -> task.wanted && run.firstHomeOf(task).equals(member.address));
    }
}
