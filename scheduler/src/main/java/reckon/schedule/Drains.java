package reckon.schedule;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;

/** Has the workers that are about to leave hand their output over to those that stay. */
final class Drains {
    private final Run run;
    private final Lineage lineage;
    private final Heirs heirs;

    Drains(Run run, Lineage lineage, Heirs heirs) {
        this.run = run;
        this.lineage = lineage;
        this.heirs = heirs;
    }

    /** Returns those of the workers that the run still needs. */
    List<Member> tick(List<Member> draining) {
        List<Member> staying = heirs.candidates();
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
            Task.Holder holder = onlyAt(member, task);
            if (holder != null) {
                heirs.order(task, holder, staying, _ -> true);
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

    /** Its producers have forgotten it, so the worker stays until the readers have pulled it. */
    private boolean holdsStreamedInput(Member member) {
        return run.stages.stream()
                .filter(stage -> stage.shape.inputs().stream()
                        .anyMatch(edge -> run.edge(edge).forgets() && run.producerOf(edge).finished > 0))
                .flatMap(stage -> stage.tasks.stream())
                .anyMatch(task -> task.wanted && run.firstHomeOf(task).equals(member.address));
    }
}
