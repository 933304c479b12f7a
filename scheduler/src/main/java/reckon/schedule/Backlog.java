package reckon.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that could run now. Each is in the queue of the worker that suits it best, which takes them from the front,
 * and in a queue from whose back others steal.
 */
final class Backlog {
    /** A task with less input than this runs on whichever worker is free first. */
    static final long LIGHT_BYTES = 256 << 10;
    /** A thief first stays idle for as long as the pull would take, so a theft costs at most twice the best choice. */
    private static final long PULL_BYTES_A_MILLISECOND = 100_000;

    private static final Comparator<Task> BY_STAGE = Comparator.comparingInt(Backlog::priority);
    private static final Comparator<Task> FROM_FRONT = BY_STAGE.thenComparingInt(task -> task.index);
    private static final Comparator<Task> FROM_BACK = BY_STAGE.thenComparingInt(task -> -task.index);

    private final Map<Member, NavigableSet<Task>> own = new HashMap<>();
    private final Map<String, NavigableSet<Task>> onMachine = new HashMap<>();
    private final NavigableSet<Task> light = new TreeSet<>(FROM_BACK);
    private final NavigableSet<Task> heavy = new TreeSet<>(FROM_BACK);
    private int size;

    /** Urgent tasks go first, upstream before downstream; then small stages before large ones. */
    static int priority(Task task) {
        return task.urgent ? Integer.MIN_VALUE + task.stage.id : task.stage.rank;
    }

    void add(Task task, Member member) {
        task.queuedAt = member;
        queueOf(member).add(task);
        stolenFrom(task).forEach(queue -> queue.add(task));
        size++;
    }

    void remove(Task task) {
        if (task.queuedAt != null) {
            queueOf(task.queuedAt).remove(task);
            stolenFrom(task).forEach(queue -> queue.remove(task));
            task.queuedAt = null;
            size--;
        }
    }

    List<Task> removeAll(Member member) {
        List<Task> tasks = new ArrayList<>(queueOf(member));
        tasks.forEach(this::remove);
        return tasks;
    }

    @Nullable
    Task firstOwn(Member member) {
        return queueOf(member).isEmpty() ? null : queueOf(member).first();
    }

    /** A worker's own next task, unless it can steal a more pressing one. */
    @Nullable
    Task best(Member member, long idleMillis) {
        Task best = firstOwn(member);
        best = better(best, firstFor(member, machineQueue(member.info.machine())));
        best = better(best, firstFor(member, light));
        if (best != null) {
            return best;
        }
        Task large = firstFor(member, heavy);
        return large != null && large.inputBytes <= idleMillis * PULL_BYTES_A_MILLISECOND ? large : null;
    }

    int size() {
        return size;
    }

    int sizeAt(Member member) {
        return queueOf(member).size();
    }

    private static @Nullable Task better(@Nullable Task kept, @Nullable Task other) {
        return kept == null || (other != null && priority(other) < priority(kept)) ? other : kept;
    }

    private static @Nullable Task firstFor(Member member, NavigableSet<Task> queue) {
        for (Task task : queue) {
            if (task.canRunOn(member)) {
                return task;
            }
        }
        return null;
    }

    private List<NavigableSet<Task>> stolenFrom(Task task) {
        if (task.machines != null) {
            return task.machines.stream().map(this::machineQueue).toList();
        }
        return List.of(task.inputBytes < LIGHT_BYTES ? light : heavy);
    }

    private NavigableSet<Task> queueOf(Member member) {
        return own.computeIfAbsent(member, _ -> new TreeSet<>(FROM_FRONT));
    }

    private NavigableSet<Task> machineQueue(String machine) {
        return onMachine.computeIfAbsent(machine, _ -> new TreeSet<>(FROM_BACK));
    }
}
