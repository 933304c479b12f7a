package reckon.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Edge;
import reckon.plan.StagePlan;
import reckon.plan.cost.Conditions;
import reckon.plan.cost.Loss;
import reckon.plan.cost.Measurements;
import reckon.plan.cost.Measurements.Reading;
import reckon.plan.cost.Speed;
import reckon.planner.PlanOptions;
import reckon.planner.stage.EdgePrices;

/**
 * Runs a plan night after night while machines are destroyed and replaced, by the same schedules for every mode. The prices
 * are told no rate: they start with nothing, and learn from the nights before. The simulator has no gauges, so a night's
 * reading of a speed is the true one, off by up to a factor of two.
 *
 * @param speedUp of links and disks over the assumed ones
 * @param together the machines that a failure takes
 */
record ModeTrial(StagePlan plan, int workers, double speedUp, double failuresPerWorkerHour, int together) {
    private static final double REPLACE_SECONDS = 10;

    /** @param lastModes a letter for each edge of the last night */
    record Mean(double seconds, String lastModes) {}

    /** Takes the number of workers and of nights. */
    public static void main(String[] arguments) {
        int workers = Integer.parseInt(arguments[0]);
        int nights = Integer.parseInt(arguments[1]);
        Map<String, StagePlan> plans = new TreeMap<>(Map.of(
                "chain", Experiments.longChain(workers),
                "settlement",
                        PlanBuilder.settlement(workers, 1, Edge.Mode.KEEP, 0).build()));
        plans.forEach((name, plan) -> {
            for (double speedUp : new double[] {1, 10}) {
                double calmHours = new ModeTrial(plan, workers, speedUp, 0, 1)
                                .mean(Edge.Mode.KEEP, 1)
                                .seconds()
                        / 3600;
                for (double[] weather : new double[][] {{0.1, 1}, {1, 1}, {5, 1}, {0.5, workers / 3.0}}) {
                    var trial =
                            new ModeTrial(plan, workers, speedUp, weather[0] / calmHours / workers, (int) weather[1]);
                    System.out.printf(
                            "%s, speed x%.0f, %s failures of %d a calm run: %s%n",
                            name,
                            speedUp,
                            weather[0],
                            trial.together,
                            Stream.of(Edge.Mode.STREAM, Edge.Mode.KEEP, Edge.Mode.DURABLE, null)
                                    .parallel()
                                    .map(mode -> trial.mean(mode, nights))
                                    .map(mean -> "%s %.1f".formatted(mean.lastModes(), mean.seconds()))
                                    .collect(Collectors.joining(" | ")));
                }
            }
        });
    }

    /** @param mode null for auto */
    Mean mean(Edge.Mode mode, int nights) {
        PlanOptions options = PlanOptions.defaults(new PlanOptions.Cluster(workers, workers, workers, 4L << 30))
                .withEdges(mode);
        var noise = new SplittableRandom(1);
        Measurements known = Measurements.NONE;
        StagePlan priced = plan;
        double seconds = 0;
        for (int night = 0; night < nights; night++) {
            priced = EdgePrices.apply(
                    plan, EdgePrices.of(plan, options.withConditions(Conditions.ASSUMED.with(known, 0))));
            var scenario = new Scenario(ClusterModel.of(workers, 1, 1), priced, night);
            scenario.simulation.machines.forEach(this::equip);
            List<Loss> losses = new ArrayList<>();
            strikeLater(scenario, new SplittableRandom(night), losses);
            seconds += scenario.runFor(100_000).seconds();
            List<Reading> readings = Stream.of(Speed.LINK, Speed.DISK)
                    .map(speed ->
                            new Reading(speed, speed.assumed() * speedUp * Math.pow(2, noise.nextDouble(-1, 1)), 0))
                    .toList();
            double calmHours = workers * scenario.seconds() / 3600
                    - losses.stream().mapToDouble(Loss::afterWorkerHours).sum();
            known = known.then(new Measurements(readings, losses, Math.max(0, calmHours)));
        }
        return new Mean(
                seconds / nights,
                priced.edges().stream()
                        .map(edge -> edge.mode().name().substring(0, 1))
                        .collect(Collectors.joining()));
    }

    private void strikeLater(Scenario scenario, SplittableRandom random, List<Loss> losses) {
        if (failuresPerWorkerHour == 0) {
            return;
        }
        Simulation simulation = scenario.simulation;
        double workerHours = random.nextExponential() / failuresPerWorkerHour;
        simulation.events.after(workerHours * 3600 / workers, () -> {
            losses.add(new Loss(0, workerHours, together, (double) together / workers, false));
            IntStream.range(0, together).forEach(_ -> replaceOne(simulation, random.nextDouble()));
            strikeLater(scenario, random, losses);
        });
    }

    private void replaceOne(Simulation simulation, double place) {
        List<Machine> standing = simulation.machines.stream()
                .filter(machine -> !machine.destroyed)
                .toList();
        if (!standing.isEmpty()) {
            standing.get((int) (place * standing.size())).destroy();
            simulation.events.after(REPLACE_SECONDS, () -> {
                simulation.addMachine();
                equip(simulation.machines.getLast());
            });
        }
    }

    private void equip(Machine machine) {
        List.of(machine.in, machine.out, machine.disk).forEach(line -> line.bytesPerSecond *= speedUp);
    }
}
