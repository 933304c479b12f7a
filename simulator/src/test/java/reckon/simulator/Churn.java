package reckon.simulator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import reckon.plan.Edge;
import reckon.plan.StagePlan;

/**
 * The main job as it ran on 132 real workers, while a random worker is killed every so often and starts again empty.
 *
 * @param copies of each input file
 * @param absent so many machines are down at admission, and return one by one
 */
record Churn(int workers, int copies, int absent) {
    /** What a worker of one core took from its death to its next inventory. */
    private static final double RESTART_SECONDS = 10;

    Churn(int workers, int copies) {
        this(workers, copies, 0);
    }

    /**
     * Takes the number of workers, of copies and of nights, and then the gaps between kills in seconds. The property
     * {@code absent} is optional.
     */
    public static void main(String[] arguments) {
        var churn = new Churn(
                Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]), Integer.getInteger("absent", 0));
        for (String gap : List.of(arguments).subList(3, arguments.length)) {
            List<double[]> nights = LongStream.range(0, Integer.parseInt(arguments[2]))
                    .parallel()
                    .mapToObj(seed -> churn.night(seed, Double.parseDouble(gap)).run())
                    .map(night -> new double[] {night.seconds(), night.redoneShare()})
                    .toList();
            System.out.printf(
                    "A kill every %s s: %.1f s with %.0f%% redone in the mean, of %s%n",
                    gap,
                    nights.stream().mapToDouble(night -> night[0]).average().orElseThrow(),
                    100
                            * nights.stream()
                                    .mapToDouble(night -> night[1])
                                    .average()
                                    .orElseThrow(),
                    nights.stream().map(night -> "%.1f".formatted(night[0])).toList());
        }
    }

    Scenario night(long seed, double gapSeconds) {
        var night = new Scenario(ClusterModel.of(workers, 1, 1), plan(), seed);
        var random = new SplittableRandom(seed);
        for (Machine machine : night.simulation.machines.subList(0, absent)) {
            machine.hasLateCopy = path -> PlanBuilder.holders(Integer.parseInt(path.substring(1)), workers, copies)
                    .contains(machine.name);
            night.faults.kill(machine.workers.getFirst(), random.nextDouble(RESTART_SECONDS), true);
        }
        killLater(night, random, gapSeconds * random.nextDouble(0.5, 1), gapSeconds);
        return night;
    }

    private static void killLater(Scenario night, SplittableRandom random, double seconds, double gapSeconds) {
        night.at(seconds, _ -> {
            List<SimulatedWorker> alive = night.simulation.workers();
            night.faults.kill(alive.get(random.nextInt(alive.size())), RESTART_SECONDS, true);
            killLater(night, random, gapSeconds, gapSeconds);
        });
    }

    /** Two large exchanges, and then three small stages at which everything waits. */
    StagePlan plan() {
        var plan = new PlanBuilder();
        plan.isSurveyed = machine -> Integer.parseInt(machine.substring(1)) >= absent;
        int parts = 2 * workers;
        int scan = plan.scan(16 * workers, 0.32, workers, copies);
        int dedup = plan.stage(parts, 0.7, plan.hash(scan, parts, 80_000_000L * workers));
        int deliveries = plan.hash(dedup, parts, 40_000_000L * workers);
        plan.mode = Edge.Mode.DURABLE;
        int sums = plan.hash(dedup, parts, 200_000L * workers);
        plan.mode = Edge.Mode.KEEP;
        int tiers = plan.stage(parts, 0.01, sums);
        int ranks = plan.stage(workers / 6, 0.1, plan.hash(tiers, workers / 6, 200_000L * workers));
        int charges = plan.stage(parts, 0.25, deliveries, plan.hash(ranks, parts, 100_000L * workers));
        int lines = plan.forward(charges, 40_000_000L * workers);
        int invoices =
                plan.stage(parts, 0.04, plan.forward(charges, 300_000L * workers), plan.broadcast(charges, 100_000));
        plan.stage(parts, 1, lines, plan.forward(invoices, 100_000L * workers), plan.broadcast(invoices, 5_000));
        return plan.build();
    }
}
