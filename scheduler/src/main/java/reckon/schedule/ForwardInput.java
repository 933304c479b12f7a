package reckon.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import reckon.protocol.RunShape.Spread;
import reckon.schedule.AttemptView.State;

/**
 * The tasks whose input lies mostly with the one worker that made it. Whoever else runs one pulls it through that worker's link,
 * so a crowd of thieves would only wait for each other, while the slots that they have emptied stand idle.
 */
final class ForwardInput {
    private static final int LEAST_PULLS = 2;
    private static final int SLOTS_A_PULL = 4;

    private final Run run;
    private final Map<Member, List<Attempt>> pulls = new HashMap<>();

    ForwardInput(Run run) {
        this.run = run;
    }

    /** None for any other task. */
    Stream<Member> holders(Task task) {
        if (run.bytesOver(task, Spread.FORWARD) < run.bytesOver(task, Spread.PARTITIONED)) {
            return Stream.empty();
        }
        return task.stage.shape.inputs().stream()
                .filter(edge -> run.edge(edge).spread() == Spread.FORWARD)
                .flatMap(edge -> run.producerOf(edge).tasks.get(task.index).holders.stream())
                .map(Task.Holder::member);
    }

    boolean isAt(Task task, Member member) {
        return holders(task).anyMatch(member::equals);
    }

    void assigned(Attempt attempt) {
        if (attempt.task.isHeavy() && !isAt(attempt.task, attempt.member)) {
            holders(attempt.task)
                    .findFirst()
                    .ifPresent(holder -> pullsFrom(holder).add(attempt));
        }
    }

    /** Whether the worker has the task's input, and its link is taken by those that fetch such input already. */
    boolean isHeldUpAt(Task task, Member member) {
        return pulls.containsKey(member)
                && task.isHeavy()
                && pullsFrom(member).stream().filter(pull -> !pull.blocked).count()
                        >= Math.max(LEAST_PULLS, member.info.slots() / SLOTS_A_PULL)
                && isAt(task, member);
    }

    private List<Attempt> pullsFrom(Member holder) {
        List<Attempt> waiting = pulls.computeIfAbsent(holder, _ -> new ArrayList<>());
        waiting.removeIf(attempt -> attempt.state != State.WAITING);
        return waiting;
    }
}
