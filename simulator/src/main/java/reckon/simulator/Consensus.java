package reckon.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.LedgerView;
import reckon.ledger.Reply;
import reckon.plan.Lists;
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

    /** How long a leader takes to make its entries safe. That is no time while all members keep up. */
    DoubleSupplier securingSeconds = () -> 0;

    private record Entry(long index, long term, Command command) {}

    private final List<Entry> log = new ArrayList<>();
    private final Set<Long> unsafeTerms = new HashSet<>();
    private long safeIndex;
    private int era;

    private final Simulation simulation;
    private final Map<Long, LedgerView> lastViews = new HashMap<>();
    private LedgerState ledger = new LedgerState();
    private @Nullable SimulatedCoordinator leader;
    private long term;
    private long index;
    private long lostIndex;
    private double electionSeconds;

    Consensus(Simulation simulation) {
        this.simulation = simulation;
        begin("simulated");
    }

    private void begin(String ledgerId) {
        ledger = new LedgerState();
        log.clear();
        log.add(new Entry(++index, term, new Command.Identify(ledgerId)));
        ledger.apply(index, term, log.getLast().command());
        safeIndex = index;
        era = 0;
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
        begin("rebuilt" + ++lostLedgers);
    }

    /** Answers once no {@link #rescue} can drop what that term's leader has applied so far. */
    void secure(SimulatedCoordinator from, long itsTerm, Consumer<Outcome> then) {
        long wanted = log.getLast().index();
        boolean isSafe = itsTerm == term ? wanted <= safeIndex : !unsafeTerms.contains(itsTerm);
        double seconds = isSafe ? 0 : securingSeconds.getAsDouble();
        simulation.events.after(seconds, () -> {
            boolean counts = itsTerm == term && (seconds == 0 || hasMajority(from));
            if (counts) {
                safeIndex = Math.max(safeIndex, wanted);
            }
            from.handle(() -> then.accept(isSafe || counts ? new Outcome.Applied(new Reply.Done()) : UNKNOWN));
        });
    }

    /**
     * A majority goes on by itself, and those that led go on with what they remember. Returns the commands that are lost.
     *
     * @param keptShare of the entries that are not safe
     */
    List<Command> rescue(double keptShare) {
        endTerm();
        leader = null;
        int safe =
                (int) log.stream().filter(entry -> entry.index() <= safeIndex).count();
        List<Entry> tail = log.subList(safe + (int) (keptShare * (log.size() - safe)), log.size());
        List<Command> lost = Lists.map(tail, Entry::command);
        tail.clear();
        lostIndex = Math.max(lostIndex, index);
        // Runs are numbered by their decisions, so an old leader may take a new run for one that it has seen fail.
        index = log.getLast().index();
        ledger = new LedgerState();
        log.forEach(entry -> ledger.apply(entry.index(), entry.term(), entry.command()));
        simulation.promises.goBackTo(ledger.view());
        var _ = apply(new Command.BeginEra(++era));
        return lost;
    }

    /** Until the log has passed its number, a run whose admission was lost could still be a new one. */
    boolean wasLostAheadOfTheLog(String runId) {
        long number = Long.parseLong(runId.split("-", -1)[1]);
        return index < number && number <= lostIndex;
    }

    /** As later runs would. */
    void passLostEntries() {
        while (index < lostIndex) {
            var _ = apply(new Command.NoOp());
        }
    }

    private void endTerm() {
        if (log.getLast().index() > safeIndex) {
            unsafeTerms.add(term);
        }
        lastViews.put(term++, ledger.snapshot());
    }

    /** A deposed leader has applied nothing since. */
    LedgerView viewOf(long itsTerm) {
        return lastViews.getOrDefault(itsTerm, ledger.view());
    }

    private Reply apply(Command command) {
        simulation.promises.beforeApply(command, ledger.view());
        Reply reply = ledger.apply(++index, term, command);
        if (!(command instanceof Command.NoOp)) {
            log.add(new Entry(index, term, command));
        }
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
