package reckon.schedule;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reckon.protocol.Order;

/** Names the workers that get a copy of another's output, and repeats each order for as long as it is asked to. */
final class Heirs {
    private static final long ORDER_AGAIN_MILLIS = 1_000;

    private record Held(Member member, Task task) {}

    private record Ordered(Member heir, long atMillis) {}

    private final Run run;
    private final Map<Held, Ordered> ordered = new HashMap<>();
    private int turn;

    Heirs(Run run) {
        this.run = run;
    }

    List<Member> candidates() {
        return run.members.alive().stream().filter(run::isUsable).toList();
    }

    /** The heir is one of the candidates that is welcome. It reports the task as finished once it has all. */
    void order(Task task, Task.Holder holder, List<Member> candidates, Predicate<Member> isWelcome) {
        var held = new Held(holder.member(), task);
        Ordered last = ordered.get(held);
        boolean stands = last != null && mayInherit(last.heir(), task);
        if (last != null && stands && run.now - last.atMillis() < ORDER_AGAIN_MILLIS) {
            return;
        }
        Member heir = last != null && stands ? last.heir() : choose(task, candidates, isWelcome);
        if (heir != null) {
            ordered.put(held, new Ordered(heir, run.now));
            run.members.send(holder.member(), new Order.HandOver(run.name, holder.attempt(), heir.address));
        }
    }

    /** A zone in which no copy stays comes first. */
    private @Nullable Member choose(Task task, List<Member> candidates, Predicate<Member> isWelcome) {
        List<String> zones = task.holders.stream()
                .map(Task.Holder::member)
                .filter(member -> !member.draining)
                .map(member -> member.info.zone())
                .filter(Objects::nonNull)
                .toList();
        Member elsewhere = zones.isEmpty()
                ? null
                : next(task, candidates, isWelcome.and(heir -> !zones.contains(heir.info.zone())));
        return elsewhere != null ? elsewhere : next(task, candidates, isWelcome);
    }

    private @Nullable Member next(Task task, List<Member> candidates, Predicate<Member> isWelcome) {
        Member quick = inTurn(task, candidates, isWelcome.and(heir -> !heir.speed.isBehind()));
        return quick != null ? quick : inTurn(task, candidates, isWelcome);
    }

    private @Nullable Member inTurn(Task task, List<Member> candidates, Predicate<Member> isWelcome) {
        for (int tried = 0; tried < candidates.size(); tried++) {
            Member heir = candidates.get(turn++ % candidates.size());
            if (mayInherit(heir, task) && isWelcome.test(heir)) {
                return heir;
            }
        }
        return null;
    }

    private boolean mayInherit(Member heir, Task task) {
        return run.isUsable(heir)
                && task.spent.stream().noneMatch(holder -> holder.member().equals(heir));
    }
}
