package reckon.schedule;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.protocol.Order;

/** Has the workers that are about to leave hand their output over to those that stay. */
final class Drains {
    private static final long ORDER_AGAIN_MILLIS = 1_000;

    private record Held(Member member, Task task) {}

    private record Ordered(Member heir, long atMillis) {}

    private final Run run;
    private final Lineage lineage;
    private final Map<Held, Ordered> ordered = new HashMap<>();
    private int turn;

    Drains(Run run, Lineage lineage) {
        this.run = run;
        this.lineage = lineage;
    }

    /** Returns those of the workers that the run still needs. */
    List<Member> tick(List<Member> draining) {
        List<Member> staying =
                run.members.alive().stream().filter(run::isUsable).toList();
        draining.forEach(member -> handOver(member, staying));
        return Lists.filter(
                draining,
                member -> !run.share(member).live.isEmpty()
                        || !run.share(member).held.isEmpty()
                        || holdsStreamedInput(member));
    }

    /** Choices go first, since nothing can make them again. */
    private void handOver(Member member, List<Member> staying) {
        lineage.dropHolder(
                member,
                run.share(member).held.stream()
                        .filter(task -> onlyAt(member, task) == null)
                        .toList());
        List<Task> tasks = run.share(member).held.stream()
                .sorted(Comparator.comparing(task -> !task.stage.choice))
                .toList();
        for (Task task : tasks) {
            Ordered last = ordered.get(new Held(member, task));
            boolean stands = last != null && mayInherit(last.heir(), task);
            if (last != null && stands && run.now - last.atMillis() < ORDER_AGAIN_MILLIS) {
                continue;
            }
            Member heir = last != null && stands ? last.heir() : heirOf(task, staying);
            Task.Holder holder = onlyAt(member, task);
            if (heir != null && holder != null) {
                ordered.put(new Held(member, task), new Ordered(heir, run.now));
                run.members.send(member, new Order.HandOver(run.name, holder.attempt(), heir.address));
            }
        }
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

    private @Nullable Member heirOf(Task task, List<Member> staying) {
        for (int tried = 0; tried < staying.size(); tried++) {
            Member heir = staying.get(turn++ % staying.size());
            if (mayInherit(heir, task)) {
                return heir;
            }
        }
        return null;
    }

    private boolean mayInherit(Member heir, Task task) {
        return run.isUsable(heir)
                && task.spent.stream().noneMatch(holder -> holder.member().equals(heir));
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
