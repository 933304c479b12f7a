package reckon.schedule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import reckon.protocol.Order;
import reckon.protocol.Result;

/**
 * A new leader runs again every task that no worker tells it of. If that task's input has been freed, all of its producers must
 * run first. So workers in two places are kept aware that such a task has finished. They get its result, and none of its blocks.
 */
final class Witnesses {
    /** What workers may be lost with, the widest first. */
    private static final List<Function<Member, String>> PLACES = List.of(
            member -> Objects.toString(member.info.zone(), ""),
            member -> member.info.machine(),
            member -> member.address);

    private final Run run;
    private final BitSet stages = new BitSet();
    private final Map<Task, List<Member>> told = new HashMap<>();
    private boolean isDue;
    private int turn;

    Witnesses(Run run) {
        this.run = run;
    }

    /** The stage could not run again without a freed edge, or has lost output. */
    void add(StageState stage) {
        isDue |= !stages.get(stage.id);
        stages.set(stage.id);
    }

    boolean has(StageState stage) {
        return stages.get(stage.id);
    }

    void lost(Member member) {
        told.values().forEach(members -> members.remove(member));
        if (member.draining) {
            // It has not handed over what nobody needs, and a new leader must not take that for unfinished.
            run.stages.stream().filter(stage -> !stage.lost.isEmpty()).forEach(this::add);
        }
        isDue = !stages.isEmpty();
    }

    void tell() {
        if (!isDue) {
            return;
        }
        List<Member> workers =
                run.members.alive().stream().filter(run::isUsable).toList();
        PLACES.stream()
                .filter(place -> workers.stream().map(place).distinct().count() > 1)
                .findFirst()
                .ifPresent(place -> tell(workers, place));
    }

    private void tell(List<Member> workers, Function<Member, String> place) {
        isDue = false;
        // A worker's tasks share one witness, so that a loss of several workers seldom takes a pair.
        Map<List<Member>, Member> partners = new HashMap<>();
        Map<Member, List<Result>> news = new LinkedHashMap<>();
        for (int stage : stages.stream().toArray()) {
            for (Task task : run.stages.get(stage).tasks) {
                while (task.finished != null
                        && aware(task).stream().map(place).distinct().count() < 2) {
                    Member witness = partners.computeIfAbsent(aware(task), aware -> apartFrom(aware, workers, place));
                    told.computeIfAbsent(task, _ -> new ArrayList<>(1)).add(witness);
                    news.computeIfAbsent(witness, _ -> new ArrayList<>()).add(task.finished);
                }
            }
        }
        news.forEach((witness, results) -> run.members.send(witness, new Order.Remember(run.name, results)));
    }

    private List<Member> aware(Task task) {
        return Stream.concat(
                        task.holders.stream().map(Task.Holder::member), told.getOrDefault(task, List.of()).stream())
                .toList();
    }

    /** The workers are in two places or more, and those that are aware in one at most. */
    private Member apartFrom(List<Member> aware, List<Member> workers, Function<Member, String> place) {
        while (true) {
            Member next = workers.get(turn++ % workers.size());
            if (aware.stream().map(place).noneMatch(place.apply(next)::equals)) {
                return next;
            }
        }
    }
}
