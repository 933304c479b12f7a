package reckon.schedule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import reckon.plan.Lists;
import reckon.plan.StagePlan;
import reckon.plan.revise.Inheritance;
import reckon.protocol.Order;
import reckon.protocol.Renumbering;
import reckon.protocol.Result;

/**
 * What an execution leaves to the next. After the loss of agreed choices, that is all stages but those and what has read
 * them. A revised plan gets the stages that it shares with the former.
 *
 * <p>The next execution has another name, so no block, fold or file of a revoked stage can reach it. The ledger has forgotten
 * every item, so the choices that stand are agreed again before any worker inherits. Otherwise a new leader could draw one anew
 * and still find its readers finished. A leader that is lost before then takes this along, and the run starts from its input.
 */
final class Legacy {
    record Finished(Member member, Result result) {}

    private final Run earlier;
    private final Function<StagePlan, Inheritance> inheritance;
    private final List<RoundItem> choices;
    private final List<RoundItem> unaccepted;

    private Legacy(Run earlier, List<RoundItem> choices, Function<StagePlan, Inheritance> inheritance) {
        this.earlier = earlier;
        this.choices = choices;
        this.inheritance = inheritance;
        unaccepted = new ArrayList<>(choices);
    }

    static Legacy toRevision(Run earlier) {
        return new Legacy(earlier, List.of(), next -> Inheritance.between(earlier.request.plan(), next));
    }

    static Legacy afterLoss(Run earlier, Collection<Task> lostChoices) {
        var revoked = new BitSet();
        lostChoices.forEach(task -> revoked.set(task.stage.id));
        for (StageState stage : earlier.stages) {
            if (stage.shape.inputs().stream().anyMatch(edge -> revoked.get(earlier.producerOf(edge).id))) {
                revoked.set(stage.id);
            }
        }
        List<RoundItem> choices = earlier.stages.stream()
                .filter(stage -> stage.choice && !revoked.get(stage.id))
                .flatMap(stage -> stage.accepted.stream())
                .toList();
        return new Legacy(earlier, choices, same -> Inheritance.within(same, stage -> !revoked.get(stage)));
    }

    boolean isFor(RunRequest next) {
        return next.execution() == earlier.request.execution() + 1
                && next.agreed().isEmpty()
                && next.settings().series().equals(earlier.request.settings().series())
                && next.plan().sources().equals(earlier.request.plan().sources());
    }

    /** The name by which workers know the earlier execution. */
    String name() {
        return earlier.name;
    }

    /** Proposes the choices that stand, but for those that have been accepted. */
    void propose(RunRequest next, List<String> accepted) {
        unaccepted.removeIf(item -> accepted.contains(item.name()));
        if (!isAgreed()) {
            earlier.effects.propose(next.runId(), next.execution(), 0, List.copyOf(unaccepted));
        }
    }

    boolean isAgreed() {
        return unaccepted.isEmpty();
    }

    RunRequest agreedIn(RunRequest next) {
        return new RunRequest(
                next.plan(), next.settings(), choices, next.hasDeadline(), next.priority(), next.stored());
    }

    Renumbering idsIn(Run next) {
        return new Renumbering(earlier.shape, next.shape, inheritance.apply(next.request.plan()));
    }

    Order.Tally tally() {
        return earlier.tallies.closing();
    }

    /** Readers come before their producers, so that output which is gone is not asked for in their name. */
    List<Finished> finished(Renumbering ids) {
        List<Finished> finished = new ArrayList<>();
        for (StageState stage : Lists.filter(
                earlier.stages.reversed(), each -> ids.inheritance().keeps(each.id))) {
            for (Task task : stage.tasks) {
                Attempt attempt = task.finished == null ? null : earlier.attempts.get(task.finished.attempt());
                if (task.finished != null && attempt != null) {
                    finished.add(new Finished(attempt.member, ids.of(task.finished)));
                }
            }
        }
        return finished;
    }
}
