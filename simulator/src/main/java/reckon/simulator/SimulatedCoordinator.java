package reckon.simulator;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reckon.commit.Committer;
import reckon.commit.Now;
import reckon.commit.Status;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.plan.RunFate;
import reckon.plan.StagePlan;
import reckon.protocol.Message;
import reckon.raft.Outcome;
import reckon.schedule.Scheduler;

/** Has a {@link SimulatedLeadership} while it believes that it leads. */
final class SimulatedCoordinator extends Node {
    private static final int COLLECT_MILLIS = 2000;

    /** Whether this process has found that the logbook holds nothing which its ledger has missed. */
    boolean isKnownCurrent;

    private final Simulation simulation;

    @Nullable
    SimulatedLeadership leadership;

    SimulatedCoordinator(String address, Machine machine, Simulation simulation) {
        super(address, machine, simulation.events);
        this.simulation = simulation;
        every(Scheduler.TICK_MILLIS, 0, () -> {
            if (leadership != null && simulation.consensus.hearsOfLaterTerm(this, leadership.term)) {
                leadership = null;
            }
            if (leadership != null) {
                leadership.tick();
            }
            commit(Committer::tick);
        });
        every(COLLECT_MILLIS, 0, () -> {
            if (leadership != null && status().isInStep()) {
                collect(leadership.term);
            }
        });
    }

    private void collect(long term) {
        LedgerView view = simulation.consensus.viewOf(term);
        Map<String, RunFate> fates =
                simulation.store.staging.keySet().stream().collect(Collectors.toMap(id -> id, view::fateOf));
        simulation.consensus.secure(this, term, outcome -> {
            if (outcome instanceof Outcome.Applied) {
                simulation.store.collect(id -> fates.getOrDefault(id, RunFate.OPEN));
            }
        });
    }

    void lead(long term) {
        leadership = new SimulatedLeadership(simulation, this, term);
        commit(Committer::tick);
    }

    boolean leadsIn(long term) {
        return leadership != null && leadership.term == term;
    }

    void handOver(long term) {
        after(0, () -> {
            if (simulation.consensus.term() == term) {
                simulation.consensus.electAnother();
            }
        });
    }

    void ledgerChanged(long term) {
        if (leadership != null && leadership.term == term) {
            leadership.ledgerChanged();
        }
    }

    /** A client's command, which nothing but a leader that is in step takes. */
    void submit(Command command) {
        if (leadership != null && status().isInStep()) {
            simulation.consensus.submit(this, leadership.term, command, _ -> {});
        }
    }

    void revise(Submission submission, UnaryOperator<StagePlan> change) {
        handle(() -> {
            if (leadership != null) {
                leadership.revise(submission, change);
            }
        });
    }

    Status status() {
        return leadership == null ? Status.UNKNOWN : leadership.commit.status;
    }

    void commit(BiConsumer<Committer, Now> input) {
        if (leadership != null) {
            leadership.commit.call(input);
        }
    }

    void schedule(Consumer<Scheduler> call) {
        if (leadership != null) {
            leadership.schedule(call);
        }
    }

    @Override
    void receive(Message message, List<SimulatedPage.Content> payloads) {
        if (message instanceof Message.Probe probe) {
            simulation.network.send(
                    this, probe.from(), new Message.Coordinators(address, Consensus.ADDRESSES), List.of());
        }
        if (message instanceof Message.Probe probe && probe.stranded() && leadership == null) {
            Consensus.ADDRESSES.forEach(
                    other -> simulation.network.send(this, other, new Message.Stranded(probe.from()), List.of()));
        }
        schedule(scheduler -> scheduler.receive(message, events.millis()));
    }

    @Override
    void disconnected(String peer) {
        schedule(scheduler -> scheduler.closed(peer, events.millis()));
    }
}
