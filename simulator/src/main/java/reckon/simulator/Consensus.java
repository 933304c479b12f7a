package reckon.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.LedgerView;
import reckon.ledger.Reply;
import reckon.raft.Outcome;

/**
 * Stands in for Raft: one log in front of the real {@link LedgerState}, which only a leader that reaches a majority can
 * append to. A deposed leader is not told, and its commands may still arrive late.
 */
final class Consensus {
    static final List<String> ADDRESSES = List.of("c0", "c1", "c2");
    private static final Outcome UNKNOWN = new Outcome.Unknown("No majority answered");
    private static final int CORES = 2;
    private static final double COMMIT_SECONDS = 0.003;
    private static final double WATCH_SECONDS = 0.02;
    private static final double LEAST_ELECTION_SECONDS = 0.3;
    private static final double LONGEST_ELECTION_SECONDS = 0.5;

    final List<SimulatedCoordinator> coordinators = new ArrayList<>();
    /** Sees each command of the current leader just before it would commit. */
    Consumer<Command> beforeCommit = _ -> {};

    BooleanSupplier losesAnswer = () -> false;
    BooleanSupplier turnsAway = () -> false;
    int lostLedgers;

    private final Simulation simulation;
    private final Map<Long, LedgerView> lastViews = new HashMap<>();
    private LedgerState ledger = new LedgerState();
    private @Nullable SimulatedCoordinator leader;
    private long term;
    private long index;
    private double electionSeconds;

    Consensus(Simulation simulation) {
        this.simulation = simulation;
        ledger.apply(++index, term, new Command.Identify("simulated"));
    }

    void start() {
        for (String address : ADDRESSES) {
            var coordinator =
                    new SimulatedCoordinator(address, new Machine(address, CORES, simulation.model), simulation);
            simulation.network.attach(coordinator);
            coordinators.add(coordinator);
        }
        watch();
    }

    void restart(SimulatedCoordinator dead) {
        var coordinator = new SimulatedCoordinator(dead.address, dead.machine, simulation);
        simulation.network.attach(coordinator);
        coordinators.set(coordinators.indexOf(dead), coordinator);
    }

    private void watch() {
        double now = simulation.events.seconds();
        if (leader != null && hasMajority(leader)) {
            electionSeconds = now + simulation.random.nextDouble(LEAST_ELECTION_SECONDS, LONGEST_ELECTION_SECONDS);
        } else if (now >= electionSeconds) {
            electAnother();
        }
        simulation.events.after(WATCH_SECONDS, this::watch);
    }

    void electAnother() {
        List<SimulatedCoordinator> candidates = coordinators.stream()
                .filter(candidate -> !candidate.equals(leader) && hasMajority(candidate))
                .toList();
        if (!candidates.isEmpty()) {
            leader = candidates.get(simulation.random.nextInt(candidates.size()));
            endTerm();
            leader.lead(term);
        }
    }

    private boolean hasMajority(SimulatedCoordinator candidate) {
        return candidate.isAwake()
                && coordinators.stream().anyMatch(other -> !other.equals(candidate) && talk(candidate, other));
    }

    private boolean talk(Node one, Node other) {
        return other.isAwake() && simulation.network.passes(one, other) && simulation.network.passes(other, one);
    }

    /** Whether a coordinator that led in a term can know that it no longer does. */
    boolean hearsOfLaterTerm(SimulatedCoordinator coordinator, long itsTerm) {
        return itsTerm < term && hasMajority(coordinator);
    }

    /** The outcome can be unknown although the command counts. */
    void submit(SimulatedCoordinator from, long itsTerm, Command command, Consumer<Outcome> then) {
        simulation.events.after(COMMIT_SECONDS, () -> {
            if (itsTerm == term) {
                beforeCommit.accept(command);
            }
            if (itsTerm == term && turnsAway.getAsBoolean()) {
                from.after(0, () -> then.accept(new Outcome.NotSubmitted("Too many commands are waiting")));
            } else if (itsTerm == term && hasMajority(from)) {
                Reply reply = apply(command);
                Outcome outcome = losesAnswer.getAsBoolean() ? UNKNOWN : new Outcome.Applied(reply);
                from.after(COMMIT_SECONDS / 3, () -> {
                    then.accept(outcome);
                    if (!(command instanceof Command.NoOp)) {
                        from.ledgerChanged(itsTerm);
                    }
                });
            } else if (itsTerm == term) {
                simulation.events.after(WATCH_SECONDS, () -> submit(from, itsTerm, command, then));
            } else {
                if (command instanceof Command.Step && !(apply(command) instanceof Reply.Refused)) {
                    simulation.promises.checkLateStep(command);
                }
                from.after(WATCH_SECONDS, () -> then.accept(UNKNOWN));
            }
        });
    }

    /** All coordinators lose their disks, but those that led go on with what they remember. */
    void loseLedger() {
        endTerm();
        leader = null;
        ledger = new LedgerState();
        ledger.apply(++index, term, new Command.Identify("rebuilt" + ++lostLedgers));
    }

    private void endTerm() {
        lastViews.put(term++, ledger.snapshot());
    }

    /** A deposed leader has applied nothing since. */
    LedgerView viewOf(long itsTerm) {
        return lastViews.getOrDefault(itsTerm, ledger.view());
    }

    private Reply apply(Command command) {
        simulation.promises.beforeApply(command, ledger.view());
        Reply reply = ledger.apply(++index, term, command);
        simulation.promises.checkLedger(ledger.view());
        return reply;
    }

    LedgerView view() {
        return ledger.view();
    }

    @Nullable
    SimulatedCoordinator leader() {
        return leader;
    }

    long term() {
        return term;
    }
}
