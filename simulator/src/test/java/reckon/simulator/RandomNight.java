package reckon.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Terms;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.Priority;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;
import reckon.protocol.Topology;
import reckon.simulator.Network.Packet;
import reckon.simulator.SimulatedPage.Content;

/** Random plans on a random cluster under a storm of random faults, all from one seed. */
final class RandomNight {
    private static final int COPIES = 3;
    private static final int ZONES = 3;
    private static final double STORM_SECONDS = 8;
    private static final double LONGEST_FAULT_SECONDS = 6;

    final Simulation simulation;
    final Faults faults;
    final List<Submission> submissions = new ArrayList<>();
    private final SplittableRandom random;
    private final @Nullable RandomStreaming streaming;
    private final SplittableRandom outages;
    private final long seed;
    private @Nullable RandomStore store;
    private @Nullable RandomShelf shelf;
    private @Nullable SplittableRandom turns;
    private @Nullable SplittableRandom revisions;
    private int destroyed;

    RandomNight(long seed) {
        this(seed, Topology.AUTO, false);
    }

    RandomNight(long seed, Topology topology) {
        this(seed, topology, true);
    }

    /** @param streams whether to add {@link RandomStreaming} to the seed's plans and faults */
    RandomNight(long seed, Topology topology, boolean streams) {
        this(seed, topology, streams, 1);
    }

    /** With {@link #withOutages outages}, and with zones on every other seed. */
    static RandomNight ofOutages(long seed, Topology topology) {
        return new RandomNight(seed, topology, true, seed % 2 == 0 ? 1 : ZONES).withOutages();
    }

    private RandomNight(long seed, Topology topology, boolean streams, int zones) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        outages = new SplittableRandom(~seed);
        int machines = random.nextInt(10) == 0 ? random.nextInt(9, 40) : random.nextInt(1, 9);
        var model = ClusterModel.of(machines, random.nextInt(1, 4), random.nextInt(1, 3));
        simulation = new Simulation(model.withTasks(1, 0.4, 0).withTopology(topology), seed, zones);
        faults = new Faults(simulation);
        streaming = streams ? new RandomStreaming(seed, simulation, faults.fired) : null;
    }

    /** Adds faults that hit many machines at once. They have numbers of their own, so the seed's other faults stay. */
    RandomNight withOutages() {
        for (int outage = outages.nextInt(1, 4); outage > 0; outage--) {
            simulation.events.after(outages.nextInt(3) == 0 ? 0 : outages.nextDouble(STORM_SECONDS), this::strikeMany);
        }
        return this;
    }

    /** Adds runs, and makes some of all trials, gives them priorities, and deals them onto two series. */
    RandomNight withTurns() {
        turns = new SplittableRandom(seed ^ 0x7E45L).split();
        var small = new PlanBuilder();
        small.stage(2, 0.01);
        if (store != null) {
            store.higherRun = () ->
                    submissions.add(simulation.submit(small.build(), true, TaskModel.SERIES, Terms.of(Priority.HIGH)));
        }
        return this;
    }

    private void submit(StagePlan plan, boolean drawsNumbers) {
        submissions.add(submitted(revisions == null ? plan : RandomRevisions.withSinks(plan), drawsNumbers));
        if (revisions != null) {
            reviseLater(submissions.getLast(), revisions);
        }
    }

    private Submission submitted(StagePlan plan, boolean drawsNumbers) {
        if (turns == null) {
            return simulation.submit(plan, drawsNumbers);
        }
        Terms terms = Terms.of(Priority.values()[turns.nextInt(Priority.values().length)]);
        return simulation.submit(
                plan,
                drawsNumbers || turns.nextBoolean(),
                turns.nextInt(4) == 0 ? "OTHER" : TaskModel.SERIES,
                turns.nextInt(4) == 0 ? terms.asTrialAt(simulation.events.millis(), null) : terms);
    }

    /** Adds machines that join with copies of most files, of which a third differ. They have numbers of their own. */
    RandomNight withLateCopies() {
        var dice = new SplittableRandom(seed ^ 0xC0B1E5L).split();
        for (int left = dice.nextInt(1, 4); left > 0; left--) {
            long salt = dice.nextLong();
            simulation.events.after(dice.nextDouble(STORM_SECONDS / 2), () -> {
                simulation.addMachine();
                Machine late = simulation.machines.getLast();
                late.hasLateCopy = path -> new SplittableRandom(salt + path.hashCode()).nextInt(4) > 0;
                late.lateCopyDiffers = path -> new SplittableRandom(salt + path.hashCode()).nextInt(4) == 1;
            });
        }
        return this;
    }

    RandomNight withFaultyStore() {
        store = new RandomStore(seed, simulation, faults);
        store.strikeWithin(STORM_SECONDS + LONGEST_FAULT_SECONDS);
        return this;
    }

    /** Adds {@link RandomShelf}, and an edited plan some time after each of half of the runs. */
    RandomNight withStoredWork() {
        shelf = new RandomShelf(seed, simulation, faults);
        shelf.strikeWithin(STORM_SECONDS, LONGEST_FAULT_SECONDS);
        return this;
    }

    /** Each run is revised up to five times, at any moment. That too has numbers of its own. */
    RandomNight withRevisions() {
        revisions = new SplittableRandom(31 * seed + 7);
        return this;
    }

    private void reviseLater(Submission run, SplittableRandom dice) {
        for (int left = 5; left > 0; left--) {
            simulation.events.after(Math.pow(10, dice.nextDouble(-1, 1)), () -> {
                SimulatedCoordinator leader = simulation.consensus.leader();
                if (leader != null) {
                    leader.revise(
                            run,
                            old -> RandomRevisions.revised(
                                    old, List.of(dice.nextInt(old.stages().size() + 1)), dice));
                }
            });
        }
    }

    private void strikeMany() {
        List<Machine> some = someMachines();
        List<SimulatedWorker> workers =
                some.stream().flatMap(machine -> machine.workers.stream()).toList();
        DoubleSupplier seconds = () -> outages.nextDouble(0.05, LONGEST_FAULT_SECONDS);
        switch (outages.nextInt(5)) {
            case 0 -> workers.forEach(worker -> faults.kill(worker, seconds.getAsDouble(), outages.nextBoolean()));
            case 1 -> workers.forEach(worker -> faults.pause(worker, seconds.getAsDouble()));
            case 2 -> some.forEach(_ -> simulation.events.after(seconds.getAsDouble(), simulation::addMachine));
            case 3 -> workers.forEach(worker -> faults.drain(worker, seconds.getAsDouble()));
            default ->
                faults.cutBetween(
                        some, Lists.filter(someMachines(), other -> !some.contains(other)), LONGEST_FAULT_SECONDS);
        }
    }

    private List<Machine> someMachines() {
        if (simulation.machines.getFirst().zone != null && outages.nextBoolean()) {
            String zone = "z" + outages.nextInt(ZONES);
            return Lists.filter(simulation.machines, machine -> zone.equals(machine.zone));
        }
        double share = outages.nextDouble();
        return Lists.filter(simulation.machines, _ -> outages.nextDouble() < share);
    }

    /**
     * Throws if a promise is broken, if a run fails for a cause that the faults did not give it, if a key fails more than
     * three times, if a run admitted after the faults fails, or if a key is not published soon.
     */
    RandomNight run() {
        simulation.resubmissions = 3;
        simulation.forgivingUntilMillis =
                simulation.events.millis() + (long) (1000 * (STORM_SECONDS + LONGEST_FAULT_SECONDS));
        simulation.rejectedShare = random.nextBoolean() ? 0 : 0.2;
        for (int run = random.nextInt(1, 4); run > 0; run--) {
            StagePlan plan = shelf == null ? plan() : shelf.heavier(plan());
            boolean drawsNumbers = random.nextBoolean();
            simulation.events.after(random.nextDouble(3), () -> submit(plan, drawsNumbers));
            if (shelf != null) {
                shelf.editWithin(STORM_SECONDS + LONGEST_FAULT_SECONDS, plan, edited -> submit(edited, drawsNumbers));
            }
            if (turns != null && turns.nextBoolean()) {
                simulation.events.after(turns.nextDouble(STORM_SECONDS), () -> submit(plan, true));
            }
        }
        for (int fault = random.nextInt(1, 12); fault > 0; fault--) {
            simulation.events.after(random.nextDouble(STORM_SECONDS), this::strike);
        }
        if (streaming != null) {
            streaming.strikeWithin(STORM_SECONDS, LONGEST_FAULT_SECONDS);
        }
        simulation.events.runUntil(() -> false, STORM_SECONDS + LONGEST_FAULT_SECONDS);
        if (!simulation.finish(300) || !submissions.stream().allMatch(this::hasEndedWell)) {
            throw new BrokenPromise("Not published after the faults stopped: " + describe());
        }
        if (!submissions.stream().flatMap(run -> run.failures.stream()).allMatch(this::isExcused)) {
            throw new BrokenPromise("A run failed without need: " + describe());
        }
        if (store != null) {
            store.checkAllIsSettled();
        }
        simulation.checkScratchIsCollected();
        return this;
    }

    private boolean hasEndedWell(Submission run) {
        return run.isPublished()
                || (run.isGivenUp
                        && store != null
                        && (store.hasFired("void " + run.key)
                                || (store.hasFired("staging is lost") && store.hasFired("the ledger is lost"))));
    }

    /** Of the causes for which a run may fail, no fault here lasts long enough for any but these. */
    private boolean isExcused(String failure) {
        return failure.endsWith("after 5 failures: hiccup")
                || failure.endsWith(RandomShelf.BAD_ROW)
                || (store != null
                        && (failure.contains("not in the warehouse's staging")
                                || failure.contains("A staged file is gone"))
                        && store.hasFired("staging is lost"))
                || (failure.contains("The disk of every worker is full")
                        && simulation.machines.stream()
                                .allMatch(machine -> machine.destroyed
                                        || faults.fired.stream()
                                                .anyMatch(fault -> fault.contains("fill " + machine.name + " "))));
    }

    String describe() {
        List<String> waits = new ArrayList<>();
        simulation
                .consensus
                .view()
                .undecided()
                .forEach(run -> simulation
                        .consensus
                        .leader()
                        .schedule(scheduler -> waits.add(scheduler
                                .view(run.id())
                                .map(view -> view.waitingFor())
                                .orElse("?"))));
        return simulation.model.machines() + " machines " + faults.fired + " "
                + submissions.stream()
                        .map(run -> run.seconds + " s " + run.failures)
                        .toList() + " " + waits;
    }

    StagePlan plan() {
        var plan = new PlanBuilder();
        int machines = simulation.model.machines();
        int widest = Math.min(60, 4 * simulation.model.workers());
        int stages = random.nextInt(2, 9);
        for (int stage = 0; stage < stages; stage++) {
            double seconds = random.nextBoolean() ? 0.01 : random.nextDouble(0.6);
            int tasks = random.nextInt(4) == 0 ? 1 : random.nextInt(1, widest + 1);
            if (stage == 0 || random.nextInt(5) == 0) {
                int[] inputs = stage > 0 && random.nextBoolean() ? new int[] {broadcast(plan, stage)} : new int[0];
                plan.scan(tasks, seconds, machines, random.nextBoolean() ? 0 : COPIES, inputs);
            } else {
                int width = random.nextBoolean() ? plan.tasks(random.nextInt(stage)) : tasks;
                int before = stage;
                plan.stage(
                        width,
                        seconds,
                        IntStream.range(0, random.nextInt(1, 4))
                                .map(_ -> input(plan, before, width))
                                .toArray());
            }
            if (random.nextInt(4) == 0) {
                plan.round(random.nextInt(3) == 0, stage, stage);
            }
        }
        if (streaming != null) {
            streaming.extend(plan);
        }
        return plan.build();
    }

    private int input(PlanBuilder plan, int stage, int tasks) {
        int producer = random.nextInt(stage);
        plan.mode = pick(List.of(Edge.Mode.values()));
        List<Edge> reusable = plan.edges().stream()
                .filter(edge -> edge.partitions() == tasks || edge.routing() instanceof Edge.Routing.Broadcast)
                .toList();
        return switch (random.nextInt(5)) {
            case 0 -> broadcast(plan, stage);
            case 1 ->
                reusable.isEmpty() ? broadcast(plan, stage) : pick(reusable).id();
            default ->
                plan.tasks(producer) == tasks && random.nextBoolean()
                        ? plan.forward(producer, bytes())
                        : plan.hash(producer, tasks, bytes());
        };
    }

    private int broadcast(PlanBuilder plan, int stage) {
        return plan.broadcast(random.nextInt(stage), bytes() / 50);
    }

    private long bytes() {
        return (long) Math.pow(10, random.nextDouble(2, 8.3));
    }

    private void strike() {
        List<SimulatedWorker> workers = simulation.workers();
        SimulatedCoordinator leader = simulation.consensus.leader();
        if (workers.isEmpty() || leader == null) {
            return;
        }
        SimulatedWorker worker = pick(workers);
        Machine other = random.nextInt(3) == 0 ? leader.machine : pick(workers).machine;
        double seconds = random.nextDouble(0.05, LONGEST_FAULT_SECONDS);
        switch (random.nextInt(15)) {
            case 0 -> faults.kill(worker, seconds, random.nextBoolean());
            case 1 -> List.copyOf(worker.machine.workers).forEach(each -> faults.kill(each, seconds, true));
            case 2 -> {
                // The input has to survive, or the run rightly fails.
                if (++destroyed < Math.min(COPIES, simulation.model.machines())) {
                    faults.destroy(worker.machine, seconds);
                }
            }
            case 3 -> faults.pause(worker, seconds);
            case 4 -> faults.pause(leader, seconds);
            case 5 -> {
                if (leader.isAlive()) {
                    faults.kill(leader, seconds);
                }
            }
            case 6 -> faults.isolate(List.of(worker.machine, other), seconds);
            case 7 -> faults.cutOneWay(worker.machine, other, seconds);
            case 8 -> faults.cutOneWay(other, worker.machine, seconds);
            case 9 -> faults.rot(worker);
            case 10 -> faults.fillDisk(worker.machine, Math.min(seconds, 0.2));
            case 11 -> faults.slowDown(worker.machine, 10, seconds);
            case 12 -> simulation.addMachine();
            case 13 -> failTasks(seconds);
            default -> mangleMessages(seconds);
        }
    }

    private void failTasks(double seconds) {
        faults.fired.add("tasks fail");
        simulation.taskFailure =
                _ -> random.nextInt(20) == 0 ? new ReckonException(ReckonException.Kind.TRANSIENT, "hiccup") : null;
        simulation.events.after(seconds, () -> simulation.taskFailure = _ -> null);
    }

    private void mangleMessages(double seconds) {
        faults.fired.add("messages are mangled");
        simulation.network.tap = (_, _, packet) ->
                random.nextInt(30) == 0 ? pick(List.of(Mangling.values())).of(packet) : List.of(packet);
        simulation.events.after(seconds, () -> simulation.network.tap = null);
    }

    private <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    enum Mangling {
        DROP,
        REPEAT,
        TRUNCATE,
        FLIP;

        List<Packet> of(Packet packet) {
            List<Content> payloads = new ArrayList<>(packet.payloads());
            if (this == DROP || this == REPEAT || payloads.isEmpty()) {
                return this == DROP ? List.of() : List.of(packet, packet);
            }
            Content last = payloads.removeLast();
            if (this == FLIP) {
                payloads.add(new Content(
                        last.edge(), last.producer(), last.partition(), last.index(), last.value() ^ 1, last.bytes()));
            }
            return List.of(new Packet(packet.message(), payloads));
        }
    }
}
