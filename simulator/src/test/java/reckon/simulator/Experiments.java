package reckon.simulator;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Edge;
import reckon.plan.StagePlan;
import reckon.planner.PlanOptions;
import reckon.planner.stage.EdgePrices;
import reckon.protocol.Message;
import reckon.protocol.Packing;

/** The measurements that are too long for the tests. The first argument names one. */
final class Experiments {
    enum Blow {
        WORKER_KILLED(s -> s.faults.kill(s.worker(3), Faults.FOR_GOOD, false)),
        MACHINE_DESTROYED(s -> s.faults.destroy(s.machine(3), Faults.FOR_GOOD)),
        WORKER_PAUSED(s -> s.faults.pause(s.worker(3), Faults.FOR_GOOD)),
        LEADER_KILLED(s -> s.faults.kill(s.leader(), Faults.FOR_GOOD)),
        LEADER_PAUSED(s -> s.faults.pause(s.leader(), Faults.FOR_GOOD));

        final Consumer<Scenario> strike;

        Blow(Consumer<Scenario> strike) {
            this.strike = strike;
        }
    }

    private Experiments() {}

    public static void main(String[] arguments) {
        int size = Integer.parseInt(arguments[1]);
        switch (arguments[0]) {
            case "blows" -> blows(size);
            case "schedules" ->
                schedules(
                        size, Integer.parseInt(arguments[2]), List.of(arguments).subList(3, arguments.length));
            case "outages" ->
                outages(size, Integer.parseInt(arguments[2]), List.of(arguments).subList(3, arguments.length));
            case "barrier" -> barrier(size);
            case "whole" -> retriedWhole(size, Integer.parseInt(arguments[2]));
            case "modes" -> modes(size, Integer.parseInt(arguments[2]));
            case "leader" -> leaderCost(manyWorkers(size));
            case "exchange" -> leaderCost(Schedule.NONE.on(size, 1, 3));
            default -> throw new IllegalArgumentException(arguments[0]);
        }
    }

    /** A run of about five seconds on eight workers. */
    static Scenario smallRun(long seed) {
        return new Scenario(
                ClusterModel.of(8, 1, 1),
                PlanBuilder.settlement(8, 0.19, Edge.Mode.KEEP, 0).build(),
                seed);
    }

    private static void blows(int points) {
        for (Blow blow : Blow.values()) {
            var added = new DoubleSummaryStatistics();
            var extra = new DoubleSummaryStatistics();
            var calmSeconds = new DoubleSummaryStatistics();
            for (int point = 0; point < points; point++) {
                Scenario calm = smallRun(point).run();
                Scenario hit = smallRun(point)
                        .at(calm.seconds() * point / points, blow.strike)
                        .run();
                calmSeconds.accept(calm.seconds());
                added.accept(hit.seconds() - calm.seconds());
                extra.accept(100 * hit.redoneShare());
            }
            System.out.printf(
                    "%-18s calm %.2f s, adds %.2f s (worst %.2f), redoes %.1f%% (worst %.1f%%)%n",
                    blow,
                    calmSeconds.getAverage(),
                    added.getAverage(),
                    added.getMax(),
                    extra.getAverage(),
                    extra.getMax());
        }
    }

    private static void schedules(int machines, int copies, List<String> only) {
        Stream.of(Schedule.values())
                .filter(schedule -> only.isEmpty() || only.contains(schedule.name()))
                .parallel()
                .map(schedule -> {
                    Scenario night = schedule.on(machines, 1, copies, Overheads.measured(machines / 4))
                            .run();
                    if (!night.run.isPublished()) {
                        return schedule + " " + night.run.failures;
                    }
                    return "%-40s %.1f s, redone %.2f%%, copies %.2f%%, %d attempts, %.0f task seconds"
                            .formatted(
                                    schedule,
                                    night.seconds(),
                                    100 * night.redoneShare(),
                                    100
                                            * night.figures().speculativeSeconds()
                                            / night.figures().taskSeconds(),
                                    night.figures().attempts(),
                                    night.simulation.workedSeconds);
                })
                .forEachOrdered(System.out::println);
    }

    private static void outages(int machines, int nights, List<String> only) {
        for (Outage outage : Outage.values()) {
            if (only.isEmpty() || only.contains(outage.name())) {
                List<String> cells = IntStream.rangeClosed(1, nights)
                        .parallel()
                        .mapToObj(seed -> {
                            Scenario night = outage.on(machines, seed);
                            int excluded = ExclusionTest.excluded(night).size();
                            return night.run.isPublished()
                                    ? "%.1f s (%.0f%% redone, %d excluded)"
                                            .formatted(night.seconds(), 100 * night.redoneShare(), excluded)
                                    : "failed";
                        })
                        .toList();
                System.out.printf("%-34s %s%n", outage, String.join(", ", cells));
            }
        }
    }

    /** The time of one stage of 60 s a worker over 60 s, with the work cut into so many tasks a worker. */
    static double barrierFactor(int workers, int tasksEach, double slowShare, long seed) {
        var plan = new PlanBuilder();
        plan.stage(workers * tasksEach, 60.0 / tasksEach);
        ClusterModel model = ClusterModel.of(workers, 1, 1).withTasks(1, 0.25, slowShare);
        return new Scenario(model, plan.build(), seed).run().seconds() / 60;
    }

    private static void barrier(int workers) {
        var random = new SplittableRandom(1);
        double normal = IntStream.range(0, 1_000)
                .mapToDouble(_ -> Stream.generate(() -> 1 + 0.25 * random.nextGaussian())
                        .limit(workers)
                        .reduce(0.0, Math::max))
                .average()
                .orElseThrow();
        System.out.printf("slowest of %d normal times, no scheduler: %.2f%n", workers, normal);
        for (double slowShare : new double[] {0, 0.01}) {
            for (int tasksEach : new int[] {1, 3, 10, 20}) {
                DoubleSummaryStatistics factor = IntStream.range(0, 10)
                        .parallel()
                        .mapToDouble(seed -> barrierFactor(workers, tasksEach, slowShare, seed))
                        .summaryStatistics();
                System.out.printf(
                        "%.0f%% slow, %2d tasks a worker: %.2f (worst %.2f)%n",
                        100 * slowShare, tasksEach, factor.getAverage(), factor.getMax());
            }
        }
    }

    /**
     * 5,000 tasks of 0.2 h at 0.001 failures an hour, with an hour shrunk to 10 s. A job that is retried whole succeeds
     * on just the nights without a failure.
     */
    private static void retriedWhole(int workers, int nights) {
        var plan = new PlanBuilder();
        int first = plan.stage(5_000 - workers, 2);
        plan.stage(workers, 2, plan.hash(first, workers, workers * 50_000_000L));
        var question = new Forecast.Question(
                ClusterModel.of(workers, 1, 1).withTasks(1, 0, 0), 0.001 * 360, Double.POSITIVE_INFINITY, nights, 1);
        Forecast forecast = Forecast.of(plan.build(), question);
        System.out.print(forecast.text());
        Map<Integer, Double> worst = new TreeMap<>();
        forecast.nights().forEach(night -> worst.merge(night.failures(), 100 * night.redoneShare(), Math::max));
        worst.forEach((lost, percent) -> System.out.printf("%d machines lost: at most %.2f%% redone%n", lost, percent));
        System.out.printf(
                "mean redone %.2f%%%n",
                100
                        * forecast.nights().stream()
                                .mapToDouble(Forecast.Night::redoneShare)
                                .average()
                                .orElseThrow());
    }

    /** A costly scan that shrinks its rows, then cheap stages that move many: no one mode suits both. */
    static StagePlan longChain(int workers) {
        var plan = new PlanBuilder();
        int width = 2 * workers;
        int stage = plan.stage(4 * workers, 60);
        stage = plan.stage(width, 20, plan.hash(stage, width, workers * 50_000_000L));
        for (int step = 0; step < 4; step++) {
            stage = plan.stage(width, 10, plan.hash(stage, width, workers * 1_000_000_000L));
        }
        return plan.build();
    }

    static StagePlan withModes(StagePlan plan, int workers, double rate, Edge.Mode mode) {
        PlanOptions options = PlanOptions.defaults(new PlanOptions.Cluster(workers, workers, workers, 4L << 30))
                .withFailureRate(rate)
                .withEdges(mode);
        return EdgePrices.apply(plan, EdgePrices.of(plan, options));
    }

    private static void modes(int workers, int nights) {
        Map<String, StagePlan> plans = new TreeMap<>(Map.of(
                "chain", longChain(workers),
                "settlement",
                        PlanBuilder.settlement(workers, 1, Edge.Mode.KEEP, 0).build()));
        plans.forEach((name, plan) -> {
            for (double rate : new double[] {0, 0.001, 0.01, 0.1, 1}) {
                List<String> cells = new ArrayList<>();
                for (Edge.Mode mode : new Edge.Mode[] {Edge.Mode.STREAM, Edge.Mode.KEEP, Edge.Mode.DURABLE, null}) {
                    StagePlan priced = withModes(plan, workers, rate, mode);
                    var question = new Forecast.Question(
                            ClusterModel.of(workers, 1, 1), rate, Double.POSITIVE_INFINITY, nights, 1);
                    Forecast forecast = Forecast.of(priced, question);
                    String modes = priced.edges().stream()
                            .map(edge -> edge.mode().name().substring(0, 1))
                            .reduce("", String::concat);
                    long failed = forecast.nights().stream()
                            .filter(night -> !night.error().isEmpty())
                            .count();
                    cells.add("%s %.1f (worst %.0f%s)"
                            .formatted(
                                    modes,
                                    forecast.meanSeconds(),
                                    forecast.secondsAt(1),
                                    failed > 0 ? ", " + failed + " failed" : ""));
                }
                System.out.println(name + " at " + rate + ": " + String.join(" | ", cells));
            }
        });
    }

    /** Four workers a machine, with ten scan tasks a worker and a narrow exchange, with one machine lost. */
    private static Scenario manyWorkers(int machines) {
        int workers = 4 * machines;
        var plan = new PlanBuilder();
        int small = plan.stage(1, 0.1);
        int scan = plan.scan(10 * workers, 1.5, machines, 3, plan.broadcast(small, 200_000));
        int local = plan.stage(10 * workers, 0.2, plan.forward(scan, workers * 50_000_000L));
        plan.stage(32, 1, plan.hash(local, 32, workers * 100_000L));
        return new Scenario(ClusterModel.of(machines, 4, 1), plan.build(), 1)
                .at(10, s -> s.faults.destroy(s.machine(7), Faults.FOR_GOOD));
    }

    private static void leaderCost(Scenario scenario) {
        Map<String, Integer> kinds = new TreeMap<>();
        LongSupplier cpuNanos = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
        scenario.simulation.stopwatchNanos = cpuNanos;
        long[] messages = new long[2];
        long[] bytes = new long[2];
        long[] codecNanos = {0};
        scenario.simulation.network.tap = (from, to, packet) -> {
            if (from instanceof SimulatedCoordinator || to instanceof SimulatedCoordinator) {
                int direction = from instanceof SimulatedCoordinator ? 0 : 1;
                long start = cpuNanos.getAsLong();
                byte[] encoded = Packing.pack(packet.message());
                long middle = cpuNanos.getAsLong();
                Packing.unpack(encoded);
                codecNanos[0] += direction == 0 ? middle - start : cpuNanos.getAsLong() - middle;
                // What the leader sends passes here in the middle of a call to the scheduler.
                scenario.simulation.schedulerNanos -= direction == 0 ? cpuNanos.getAsLong() - start : 0;
                messages[direction]++;
                bytes[direction] += encoded.length;
            }
            Object body = packet.message() instanceof Message.FromWorker up ? up.report() : packet.message();
            kinds.merge(body.getClass().getSimpleName(), 1, Integer::sum);
            return List.of(packet);
        };
        scenario.simulation.schedulerNanos = 0;
        scenario.run();
        System.out.println(kinds);
        System.out.printf(
                "%d workers, %d tasks, %.1f s: scheduler %.2f s, codec %.2f s, out %d messages (%.1f MB), in %d (%.1f MB)%n",
                scenario.simulation.model.workers(),
                scenario.figures().tasks(),
                scenario.seconds(),
                scenario.simulation.schedulerNanos / 1e9,
                codecNanos[0] / 1e9,
                messages[0],
                bytes[0] / 1e6,
                messages[1],
                bytes[1] / 1e6);
    }
}
