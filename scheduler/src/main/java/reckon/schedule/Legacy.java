package reckon.schedule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import reckon.plan.Lists;
import reckon.protocol.Order;
import reckon.protocol.Result;

/**
 * What an execution that has lost agreed choices leaves to the next: all stages but those and what has read them.
 *
 * <p>The next execution has another name, so no block, fold or file of a revoked stage can reach it. The ledger has forgotten
 * every item, so the choices that stand are agreed again before any worker inherits. Otherwise a new leader could draw one anew
 * and still find its readers finished. A leader that is lost before then takes this along, and the run starts from its input.
 */
final class Legacy {
    record Finished(Member member, Result result) {}

    private final Run earlier;
    private final List<StageState> kept;
    private final List<RoundItem> choices;
    private final List<RoundItem> unaccepted;

    Legacy(Run earlier, Collection<Task> lostChoices) {
        this.earlier = earlier;
        var revoked = new BitSet();
        lostChoices.forEach(task -> revoked.set(task.stage.id));
        for (StageState stage : earlier.stages) {
            if (stage.shape.inputs().stream().anyMatch(edge -> revoked.get(earlier.producerOf(edge).id))) {
                revoked.set(stage.id);
            }
        }
        kept = Lists.filter(earlier.stages, stage -> !revoked.get(stage.id));
        choices = kept.stream()
                .filter(stage -> stage.choice)
                .flatMap(stage -> stage.accepted.stream())
                .toList();
        unaccepted = new ArrayList<>(choices);
    }

    boolean isFor(RunRequest next) {
        return next.execution() == earlier.request.execution() + 1
                && next.agreed().isEmpty();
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
        return new RunRequest(next.plan(), next.settings(), choices, next.hasDeadline());
    }

    Order.Inherit orderFor(Run next) {
        return new Order.Inherit(next.name, earlier.name, Lists.map(kept, stage -> stage.id));
    }

    Order.Tally tally() {
        return earlier.tallies.closing();
    }

    /** Readers come before their producers, so that output which is gone is not asked for in their name. */
    List<Finished> finished() {
        List<Finished> finished = new ArrayList<>();
        for (StageState stage : kept.reversed()) {
            for (Task task : stage.tasks) {
                Attempt attempt = task.finished == null ? null : earlier.attempts.get(task.finished.attempt());
                if (task.finished != null && attempt != null) {
                    finished.add(new Finished(attempt.member, task.finished));
                }
            }
        }
        return finished;
    }
}
