package reckon.simulator;

import java.util.List;
import java.util.SplittableRandom;
import reckon.plan.Stage;
import reckon.protocol.RelayTree;
import reckon.simulator.SimulatedFolds.Fate;

/**
 * Adds folds, writing stages and collected broadcasts to a random night, with the troubles of each. It draws from a stream
 * of its own, so the rest of a seed's plans stays as it is.
 */
final class RandomStreaming {
    private static final double LONGEST_HANG_SECONDS = 40;

    private final SplittableRandom random;
    private final Simulation simulation;
    private final List<String> fired;

    RandomStreaming(long seed, Simulation simulation, List<String> fired) {
        this.random = new SplittableRandom(~seed);
        this.simulation = simulation;
        this.fired = fired;
        simulation.upload = (_, _) -> usualUpload();
        int oneIn = random.nextBoolean() ? 6 : 60;
        simulation.foldFate = (_, _) -> {
            int draw = random.nextInt(oneIn);
            return draw < Fate.values().length ? Fate.values()[draw] : Fate.ROOM;
        };
    }

    void extend(PlanBuilder plan) {
        if (random.nextBoolean()) {
            addCollectedBroadcast(plan);
        }
        for (Stage stage : List.copyOf(plan.stages())) {
            for (int fold = random.nextInt(3); fold > 0; fold--) {
                List<Integer> edges = stage.receives().stream()
                        .filter(_ -> random.nextInt(3) > 0)
                        .toList();
                if (!edges.isEmpty()) {
                    plan.folds(stage.id(), edges);
                }
            }
            if (random.nextInt(3) == 0) {
                plan.writes(stage.id());
            }
        }
    }

    /** It is collected wherever there are enough workers. */
    private void addCollectedBroadcast(PlanBuilder plan) {
        int producers = RelayTree.FAN_OUT + random.nextInt(1, 30);
        int earlier = random.nextInt(plan.stages().size());
        int stage = plan.stage(producers, random.nextDouble(0.3), plan.hash(earlier, producers, 100_000));
        int edge = plan.broadcast(stage, producers * random.nextLong(10, 32_000));
        plan.stage(RelayTree.FAN_OUT + random.nextInt(1, 30), 0.01, edge);
    }

    void strikeWithin(double stormSeconds, double longestSeconds) {
        for (int fault = random.nextInt(3); fault > 0; fault--) {
            simulation.events.after(random.nextDouble(stormSeconds), () -> {
                troubleUploads();
                simulation.events.after(
                        random.nextDouble(longestSeconds), () -> simulation.upload = (_, _) -> usualUpload());
            });
        }
    }

    private void troubleUploads() {
        switch (random.nextInt(3)) {
            case 0 -> {
                fired.add("uploads are slow");
                simulation.upload = (_, _) -> new Upload(random.nextDouble(1, 5), false);
            }
            case 1 -> {
                fired.add("uploads fail");
                simulation.upload = (_, _) -> new Upload(random.nextDouble(0.3), random.nextInt(10) == 0);
            }
            default -> {
                fired.add("uploads hang");
                simulation.upload = (_, _) -> random.nextInt(10) == 0
                        ? new Upload(random.nextDouble(5, LONGEST_HANG_SECONDS), random.nextBoolean())
                        : usualUpload();
            }
        }
    }

    private Upload usualUpload() {
        return new Upload(0.2 * random.nextExponential(), false);
    }
}
