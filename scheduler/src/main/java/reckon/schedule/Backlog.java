package reckon.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that could run now. Each is in the queue of the worker that suits it best, which takes them from the front,
 * and in a queue for thieves, where those of slow workers come first.
 */
final class Backlog {
    /** A task with less input than this runs on whichever worker is free first. */
    static final long LIGHT_BYTES = 256 << 10;

    private static final Comparator<Task> BY_STAGE = Comparator.comparingInt(Backlog::priority);
    private static final Comparator<Task> FROM_FRONT =
            BY_STAGE.thenComparingInt(Backlog::pinnedCopies).thenComparingInt(task -> task.index);
    private static final Comparator<Task> FROM_BACK = BY_STAGE.thenComparingInt(Backlog::pinnedCopies)
            .thenComparingDouble(task -> -task.ownerSlowness)
            .thenComparingInt(task -> -task.index);

    private final Map<Member, NavigableSet<Task>> own = new HashMap<>();
    private final Map<String, NavigableSet<Task>> onMachine = new HashMap<>();
    private final NavigableSet<Task> light = new TreeSet<>(FROM_BACK);
    private final NavigableSet<Task> heavy = new TreeSet<>(FROM_BACK);
    private int size;
    private int fetching;

    /** Urgent tasks go first, upstream before downstream; then by the rank of their stages. */
    static int priority(Task task) {
        return task.urgent ? Integer.MIN_VALUE + task.stage.id : task.stage.rank;
    }

    /** Files with few go first. Until a pinned copy has been read, no other can stand in for it. */
    static int pinnedCopies(Task task) {
        return task.pinnedOn == null ? 0 : task.pinnedOn.size();
    }

    void add(Task task, Member member) {
        task.queuedAt = member;
        task.ownerSlowness = member.speed.slowness();
        queueOf(member).add(task);
        stolenFrom(task).forEach(queue -> queue.add(task));
        size++;
        fetching += task.stage.fetches ? 1 : 0;
    }

    void remove(Task task) {
        if (task.queuedAt != null) {
            queueOf(task.queuedAt).remove(task);
            stolenFrom(task).forEach(queue -> queue.remove(task));
            task.queuedAt = null;
            size--;
            fetching -= task.stage.fetches ? 1 : 0;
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

    @Nullable
    Task firstOwn(Member member, Predicate<Task> test) {
        return queueOf(member).stream().filter(test).findFirst().orElse(null);
    }

    SortedSet<Task> onMachine(String machine) {
        return machineQueue(machine);
    }

    SortedSet<Task> light() {
        return light;
    }

    SortedSet<Task> heavy() {
        return heavy;
    }

    int size() {
        return size;
    }

    /** Those that read a bucket. */
    int fetching() {
        return fetching;
    }

    int sizeAt(Member member) {
        return queueOf(member).size();
    }

    private List<NavigableSet<Task>> stolenFrom(Task task) {
        if (task.machines != null) {
            return task.machines.stream().map(this::machineQueue).toList();
        }
        return List.of(task.isHeavy() ? heavy : light);
    }

    private NavigableSet<Task> queueOf(Member member) {
        return own.computeIfAbsent(member, _ -> new TreeSet<>(FROM_FRONT));
    }

    private NavigableSet<Task> machineQueue(String machine) {
        return onMachine.computeIfAbsent(machine, _ -> new TreeSet<>(FROM_BACK));
    }
}
