package reckon.simulator;

import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.commit.Committer;
import reckon.commit.Effects;
import reckon.commit.Later;
import reckon.commit.Now;
import reckon.commit.Request;
import reckon.commit.Status;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.plan.ReckonException;
import reckon.raft.Outcome;

/** Hosts one term's real {@link Committer}. A request is on its way once it is made, whatever befalls its sender. */
final class SimulatedCommitHost implements Effects {
    Status status = Status.UNKNOWN;

    private final Simulation simulation;
    private final SimulatedCoordinator node;
    private final long term;
    private final Committer committer;
    private final Runnable onInStep;

    SimulatedCommitHost(Simulation simulation, SimulatedCoordinator node, long term, Runnable onInStep) {
        this.simulation = simulation;
        this.node = node;
        this.term = term;
        this.onInStep = onInStep;
        committer = new Committer(term, "warehouse", false, now(), this);
    }

    void call(BiConsumer<Committer, Now> input) {
        if (node.leadsIn(term)) {
            input.accept(committer, now());
        }
    }

    private Now now() {
        return new Now(simulation.events.millis(), simulation.events.millis() + simulation.clockAheadMillis);
    }

    @Override
    public <T> T read(Function<LedgerView, T> query) {
        return query.apply(simulation.consensus.viewOf(term));
    }

    @Override
    public long leadingTerm() {
        return term;
    }

    @Override
    public boolean isFounder() {
        return simulation.consensus.lostLedgers == 0;
    }

    @Override
    public void submit(Command command, Later<Outcome> answer) {
        simulation.consensus.submit(
                node, term, command, outcome -> call((machine, now) -> machine.answered(answer, outcome, now)));
    }

    @Override
    public void secure(Later<Outcome> answer) {
        simulation.consensus.secure(
                node, term, outcome -> call((machine, now) -> machine.answered(answer, outcome, now)));
    }

    @Override
    public <T> void ask(Request<T> request, Later<T> answer) {
        Passage passage = simulation.passage.apply(node, request);
        ReckonException reported = passage.failure();
        if (passage.effectSeconds() != Passage.NEVER) {
            simulation.events.after(passage.effectSeconds(), () -> {
                BiConsumer<Committer, Now> reply = perform(request, answer);
                if (reported == null) {
                    node.after(passage.replySeconds(), () -> call(reply));
                }
            });
        }
        if (reported != null) {
            node.after(passage.replySeconds(), () -> call((machine, now) -> machine.failed(answer, reported, now)));
        }
    }

    private <T> BiConsumer<Committer, Now> perform(Request<T> request, Later<T> answer) {
        try {
            T value = simulation.store.perform(request, term);
            return (machine, now) -> machine.answered(answer, value, now);
        } catch (ReckonException e) {
            return (machine, now) -> machine.failed(answer, e, now);
        }
    }

    @Override
    public void changed(Status next) {
        simulation.promises.checkRecorded(next.recorded());
        if (next.isInStep() && !status.isInStep()) {
            onInStep.run();
        }
        status = next;
    }

    @Override
    public void foundCurrent(boolean isCurrent) {
        node.isKnownCurrent = isCurrent;
    }

    @Override
    public void askForSecondOpinion() {
        for (SimulatedCoordinator other : simulation.consensus.coordinators) {
            if (!other.equals(node) && other.isAwake()) {
                Passage passage = simulation.passage.apply(other, new Request.CheckWritable());
                if (passage.failure() == null && passage.effectSeconds() + passage.replySeconds() < 3) {
                    node.after(passage.effectSeconds() + passage.replySeconds(), () -> call(Committer::worksElsewhere));
                }
            }
        }
    }

    @Override
    public void handOverForItsWarehouse() {
        node.handOver(term);
    }

    @Override
    public void offerLeadership() {
        throw new BrokenPromise("A leader does not see the only warehouse: " + status.problem());
    }

    @Override
    public void note(String text) {
        simulation.log.accept(text);
    }

    @Override
    public void warn(String text, @Nullable RuntimeException cause) {
        if (cause != null && !(cause instanceof ReckonException)) {
            // Later, or the machine would take it for one more failure.
            simulation.events.after(0, () -> {
                throw cause;
            });
        }
        simulation.log.accept(text);
    }
}
