package reckon.simulator;

import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import reckon.commit.Recovery;
import reckon.commit.Request;
import reckon.commit.Standing;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.published.Publication;

/**
 * A faulty warehouse, an operator, and blows that fall between the steps of a commit. They have numbers of their own, so
 * a seed's other faults stay.
 */
final class RandomStore {
    /** Longer than a leader bears with its warehouse. */
    private static final double LONG_OUTAGE_SECONDS = 25;

    private static final double OPERATOR_SECONDS = 0.5;
    private static final int MOST_BLOWS = 6;

    /** Submits one, if the night has priorities. */
    Runnable higherRun = () -> {};

    /** Of a run that the operator does not give up. */
    String sparedKey = "";

    private final Simulation simulation;
    private final Faults faults;
    private final SplittableRandom random;
    private final double latencySeconds;
    private final double flakyShare;
    private final double blowShare;
    private double calmAtSeconds;
    private double mendedAtSeconds;
    private int blows;
    private boolean isRecovering;

    RandomStore(long seed, Simulation simulation, Faults faults) {
        this.simulation = simulation;
        this.faults = faults;
        random = new SplittableRandom(seed ^ 0x5707E5L).split();
        latencySeconds = Math.pow(10, random.nextDouble(-3, -1));
        flakyShare = random.nextBoolean() ? 0.02 : 0.15;
        blowShare = random.nextBoolean() ? 0.03 : 0.2;
    }

    void strikeWithin(double seconds) {
        calmAtSeconds = simulation.events.seconds() + seconds;
        simulation.passage = this::passageOf;
        simulation.consensus.losesAnswer = () -> isStormy() && random.nextDouble() < flakyShare / 2;
        simulation.consensus.turnsAway = simulation.consensus.losesAnswer;
        for (int outage = random.nextInt(3); outage > 0; outage--) {
            simulation.events.after(random.nextDouble(seconds), this::outage);
        }
        operate();
    }

    private boolean isStormy() {
        return simulation.events.seconds() < calmAtSeconds;
    }

    private Passage passageOf(SimulatedCoordinator from, Request<?> request) {
        if (!isStormy()) {
            return new Passage(latency(), null, latency());
        }
        // Few nights have a void, so it meets more faults than other steps do.
        boolean isOfAVoid = request instanceof Request.Bar
                || request instanceof Request.Retire
                || (request instanceof Request.Append append
                        && append.run() != null
                        && append.run().files().isEmpty());
        if (isPartOfACommit(request) && random.nextDouble() < (isOfAVoid ? 0.3 : blowShare) && blows++ < MOST_BLOWS) {
            if (random.nextInt(4) == 0) {
                // It goes on beside its successor, whose steps fall before and after this one.
                faults.isolate(List.of(from.machine), 4);
                return new Passage(random.nextDouble(0.3, 0.6) + 20 * latency(), null, latency());
            }
            simulation.events.after(2 * latency(), () -> blow(from));
        }
        if (random.nextDouble() >= (isOfAVoid ? 0.4 : flakyShare)) {
            return new Passage(latency(), null, latency());
        }
        double lateSeconds = random.nextDouble(5);
        return switch (random.nextInt(5)) {
            case 0 -> new Passage(Passage.NEVER, failure(), latency());
            case 1 -> noted("an answer is lost", request, new Passage(latency(), failure(), latencySeconds));
            case 2 -> noted("lands after its failure", request, new Passage(lateSeconds, failure(), latency()));
            case 3 -> new Passage(lateSeconds, null, latency());
            default -> new Passage(latency(), null, lateSeconds);
        };
    }

    private Passage noted(String fault, Request<?> request, Passage passage) {
        if (request instanceof Request.Write || request instanceof Request.Publish || request instanceof Request.Bar) {
            fire(request.getClass().getSimpleName() + ": " + fault);
        }
        return passage;
    }

    private static boolean isPartOfACommit(Request<?> request) {
        return request instanceof Request.Write
                || request instanceof Request.Publish
                || request instanceof Request.ShowTrial
                || request instanceof Request.MissingFiles
                || request instanceof Request.IsBarred
                || request instanceof Request.Bar
                || request instanceof Request.Retire;
    }

    private double latency() {
        return random.nextDouble(latencySeconds);
    }

    private ReckonException failure() {
        return switch (random.nextInt(3)) {
            case 0 -> new ReckonException(ReckonException.Kind.DATA, "refused", new AccessDeniedException("store"));
            case 1 -> new ReckonException(ReckonException.Kind.THROTTLED, "slow down");
            default -> new ReckonException(ReckonException.Kind.TRANSIENT, "the store is away");
        };
    }

    private void blow(SimulatedCoordinator leader) {
        if (!leader.isAlive()) {
            return;
        }
        double seconds = random.nextDouble(0.5, 4);
        switch (random.nextInt(14)) {
            case 0, 1 -> faults.kill(leader, seconds);
            case 2, 3 -> faults.pause(leader, seconds);
            case 4, 5 -> faults.isolate(List.of(leader.machine), seconds);
            case 6, 7 -> {
                fire("staging is lost");
                simulation.store.staging.clear();
            }
            case 8, 9, 10 -> makeVoid(leader, _ -> true);
            case 11, 12 -> higherRun.run();
            default -> {
                fire("the ledger is lost");
                simulation.consensus.loseLedger();
            }
        }
    }

    /** For all coordinators, or for the leader's machine alone. */
    private void outage() {
        SimulatedCoordinator only = random.nextBoolean() ? simulation.consensus.leader() : null;
        double seconds = random.nextInt(4) == 0 ? LONG_OUTAGE_SECONDS : random.nextDouble(4);
        double endSeconds = simulation.events.seconds() + seconds;
        mendedAtSeconds = Math.max(mendedAtSeconds, endSeconds);
        boolean hangs = random.nextBoolean();
        Supplier<Passage> during = () -> hangs
                ? new Passage(endSeconds - simulation.events.seconds(), null, latency())
                : new Passage(Passage.NEVER, failure(), latency());
        fire("the store %s for %s for %.1f s"
                .formatted(hangs ? "hangs" : "fails", only == null ? "all" : only.address, seconds));
        BiFunction<SimulatedCoordinator, Request<?>, Passage> otherwise = simulation.passage;
        simulation.passage = (from, request) ->
                simulation.events.seconds() < endSeconds && (only == null || only.address.equals(from.address))
                        ? during.get()
                        : otherwise.apply(from, request);
    }

    private void makeVoid(SimulatedCoordinator leader, Predicate<String> isMeant) {
        List<Publication> waiting = Lists.filter(
                simulation.consensus.view().unpublished(),
                run -> !run.receipt().key().equals(sparedKey)
                        && isMeant.test(run.receipt().runId()));
        if (!waiting.isEmpty()) {
            fire("void " + waiting.getFirst().receipt().key());
            leader.handle(() -> leader.commit((machine, now) -> machine.errand(
                    errands -> errands.makeVoid(waiting.getFirst().receipt()), now)));
        }
    }

    /** Does what status asks for. Only the loss of a ledger may call for a recovery. */
    private void operate() {
        simulation.events.after(OPERATOR_SECONDS, this::operate);
        SimulatedCoordinator leader = simulation.consensus.leader();
        if (leader == null || !leader.isAwake()) {
            return;
        }
        LedgerView ledger = simulation.consensus.view();
        if (leader.status().obstacle(ledger).orElse("").contains("This ledger does not have its plan")) {
            makeVoid(leader, runId -> ledger.execution(runId).isEmpty());
        } else if (leader.status().standing() instanceof Standing.Behind behind) {
            if (simulation.consensus.lostLedgers == 0) {
                throw new BrokenPromise("A sound ledger is asked to recover: " + behind.problem());
            }
            recover(leader);
        }
    }

    private void recover(SimulatedCoordinator leader) {
        if (!isRecovering) {
            isRecovering = true;
            simulation.events.after(LONG_OUTAGE_SECONDS / 5, () -> isRecovering = false);
            var choices = new Recovery.Choices(false, List.of(), List.of());
            leader.commit((machine, now) -> machine.inCustody(custody -> custody.recover(choices), now));
        }
    }

    /** Once all is calm, the ledger knows what is visible, failures have their records, and staging is empty. */
    void checkAllIsSettled() {
        awaitSettling();
        simulation.consensus.passLostEntries();
        awaitSettling();
    }

    private void awaitSettling() {
        if (!simulation.events.runUntil(this::isSettled, 3 * LONG_OUTAGE_SECONDS)) {
            throw new BrokenPromise("The ledger and the warehouse do not settle: " + faults.fired);
        }
    }

    private boolean isSettled() {
        LedgerView ledger = simulation.consensus.view();
        SimulatedCoordinator leader = simulation.consensus.leader();
        return simulation.events.seconds() > mendedAtSeconds
                && leader != null
                && leader.status().isInStep()
                && leader.status().problem().isEmpty()
                && ledger.unpublished().isEmpty()
                && ledger.failed().stream()
                        .filter(run -> !run.isTrial())
                        .map(Run::id)
                        .allMatch(simulation.store.failures::contains)
                && simulation.store.staging.keySet().stream()
                        .filter(id -> ledger.runById(id)
                                .filter(run -> run.state() == Run.State.TRIED)
                                .isEmpty())
                        .filter(id -> id.startsWith(ledger.ledgerId() + "-"))
                        .allMatch(simulation.consensus::wasLostAheadOfTheLog);
    }

    boolean hasFired(String fault) {
        return faults.fired.stream().anyMatch(fired -> fired.contains(fault));
    }

    private void fire(String what) {
        faults.fired.add("%.3f %s".formatted(simulation.events.seconds(), what));
    }
}
