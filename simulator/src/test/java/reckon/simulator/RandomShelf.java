package reckon.simulator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Stage;
import reckon.plan.StagePlan;

/** Has runs store their work, and adds the faults that it is for and those that hit it. They have numbers of their own. */
final class RandomShelf {
    static final String BAD_ROW = "a bad row";

    private final Simulation simulation;
    private final Faults faults;
    private final SplittableRandom random;

    RandomShelf(long seed, Simulation simulation, Faults faults) {
        this.simulation = simulation;
        this.faults = faults;
        random = new SplittableRandom(seed ^ 0x5E1FL).split();
        simulation.storesWork = true;
        double latencySeconds = Math.pow(10, random.nextDouble(-3, -0.3));
        simulation.shelf.latencySeconds = () -> random.nextDouble(latencySeconds);
        simulation.log = simulation.log.andThen(RandomShelf::requireAgreement);
    }

    /** Simulated tasks are functions of their input, so only a wrong name or a wrong adoption can make digests disagree. */
    static void requireAgreement(String note) {
        if (note.contains("stored work is left out")) {
            throw new BrokenPromise(note);
        }
    }

    /** So that more of it is worth storing. */
    StagePlan heavier(StagePlan plan) {
        double factor = random.nextDouble(1, 4);
        List<Stage> stages = Lists.map(
                plan.stages(),
                stage -> new Stage(
                        stage.id(),
                        stage.name(),
                        stage.tasks(),
                        stage.splits(),
                        stage.steps(),
                        factor * stage.taskSeconds()));
        return new StagePlan(plan.sources(), stages, plan.edges(), plan.rounds(), plan.tables());
    }

    /** The edit changes one stage or none, and all ids. */
    void editWithin(double seconds, StagePlan plan, Consumer<StagePlan> submit) {
        if (random.nextBoolean()) {
            StagePlan edited = RandomRevisions.revised(
                    plan, List.of(random.nextInt(plan.stages().size() + 1)), random);
            simulation.events.after(random.nextDouble(3, seconds), () -> submit.accept(edited));
        }
    }

    void strikeWithin(double stormSeconds, double longestSeconds) {
        for (int left = random.nextInt(1, 6); left > 0; left--) {
            simulation.events.after(
                    random.nextDouble(2, stormSeconds), () -> strike(random.nextDouble(0.05, longestSeconds)));
        }
        if (random.nextInt(3) == 0) {
            simulation.events.after(random.nextDouble(2, stormSeconds), this::failOneRun);
        }
    }

    private void strike(double seconds) {
        switch (random.nextInt(6)) {
            case 0 -> loseAllWorkers(seconds);
            case 1, 2 -> {
                loseAllWorkers(seconds);
                SimulatedCoordinator leader = simulation.consensus.leader();
                if (leader != null && leader.isAlive()) {
                    faults.kill(leader, seconds);
                }
            }
            case 3 -> {
                double share = random.nextBoolean() ? 1 : random.nextDouble();
                faults.fired.add("stored work is deleted");
                simulation.events.after(seconds, () -> simulation.shelf.delete(() -> random.nextDouble() < share));
            }
            case 4 -> {
                double untilSeconds = simulation.events.seconds() + seconds;
                faults.fired.add("the shelf fails");
                simulation.shelf.fails = () -> simulation.events.seconds() < untilSeconds && random.nextBoolean();
            }
            default -> {
                double untilSeconds = simulation.events.seconds() + seconds;
                var otherwise = simulation.shelf.latencySeconds;
                faults.fired.add("the shelf hangs");
                simulation.shelf.latencySeconds = () ->
                        simulation.events.seconds() < untilSeconds ? random.nextDouble(20) : otherwise.getAsDouble();
            }
        }
    }

    private void loseAllWorkers(double seconds) {
        faults.fired.add("all workers are lost");
        simulation.workers().forEach(worker -> faults.kill(worker, seconds, random.nextBoolean()));
    }

    private void failOneRun() {
        var otherwise = simulation.taskFailure;
        long untilMillis = simulation.events.millis() + 1_000;
        simulation.taskFailure = _ -> {
            simulation.taskFailure = otherwise;
            return simulation.events.millis() > untilMillis
                    ? null
                    : new ReckonException(ReckonException.Kind.DATA, BAD_ROW);
        };
    }
}
