package reckon.simulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import reckon.plan.Plural;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;
import reckon.protocol.Result;
import reckon.schedule.RunFigures;

/**
 * How a plan fares over many simulated nights. Task times are the planner's estimates, so every figure is as rough as
 * those are.
 *
 * @param simulated always true, so that the figures carry their label
 * @param outlinedEdges the exchanges that had too many blocks to be simulated one by one
 * @param nights from the quickest to the slowest
 */
public record Forecast(
        boolean simulated, Question question, double shareOnTime, int outlinedEdges, List<Night> nights) {
    private static final double REPLACE_SECONDS = 60;
    /** A night that takes ten minutes and this many times its tasks' time is given up. */
    private static final double PATIENCE = 20;

    private static final long BYTES_A_BLOCK = 300;
    private static final long MOST_BLOCKS_OF_AN_EDGE = 25_000_000;

    /** @param failuresPerWorkerHour a failure destroys the worker's whole machine, and another joins a minute later */
    public record Question(
            ClusterModel cluster, double failuresPerWorkerHour, double deadlineSeconds, int nights, long seed) {}

    /**
     * @param seconds to publication, or until the night was given up
     * @param redoneShare of the time of all tasks
     * @param error empty if it was published
     */
    public record Night(double seconds, int failures, double redoneShare, double speculativeShare, String error) {}

    /** Simulates nights side by side, as far as the cores and the heap allow. */
    public static Forecast of(StagePlan plan, Question question) {
        ClusterModel cluster = question.cluster();
        if (question.nights() < 1 || cluster.workers() < 1 || cluster.slotsPerWorker() < 1) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "A simulation needs at least one night, machine, worker and slot");
        }
        StagePlan outline = Outline.of(plan, cluster, MOST_BLOCKS_OF_AN_EDGE);
        List<Night> nights = new ArrayList<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(nightsAtOnce(outline, cluster.workers()))) {
            IntStream.range(0, question.nights())
                    .mapToObj(night -> CompletableFuture.supplyAsync(
                            () -> night(outline, question, Result.term(night, question.seed())), threads))
                    .toList()
                    .forEach(night -> nights.add(night.join()));
        }
        nights.sort(
                Comparator.comparing((Night night) -> !night.error().isEmpty()).thenComparingDouble(Night::seconds));
        long onTime = nights.stream()
                .filter(night -> night.error().isEmpty() && night.seconds() <= question.deadlineSeconds())
                .count();
        int outlinedEdges = outline.edges().size() - plan.edges().size();
        return new Forecast(true, question, (double) onTime / nights.size(), outlinedEdges, List.copyOf(nights));
    }

    private static Night night(StagePlan plan, Question question, long seed) {
        var simulation = new Simulation(question.cluster(), seed);
        simulation.destroyAtRate(question.failuresPerWorkerHour(), REPLACE_SECONDS);
        Submission run = simulation.submit(plan, false);
        double calmSeconds = plan.stages().stream()
                .mapToDouble(stage -> stage.taskSeconds()
                        * Math.ceilDiv(stage.tasks(), question.cluster().workers()))
                .sum();
        simulation.finish(REPLACE_SECONDS * 10 + PATIENCE * question.cluster().taskFactor() * calmSeconds);
        int failures = (int) simulation.machines.stream()
                .filter(machine -> machine.destroyed)
                .count();
        RunFigures figures = run.figures;
        if (figures == null || !run.isPublished()) {
            String error = run.failures.isEmpty() ? "It was still running" : run.failures.getFirst();
            return new Night(simulation.events.seconds() - run.submittedSeconds, failures, 0, 0, error);
        }
        double work = Math.max(figures.taskSeconds(), 0.001);
        return new Night(
                run.seconds, failures, figures.redoneSeconds() / work, figures.speculativeSeconds() / work, "");
    }

    private static int nightsAtOnce(StagePlan plan, int workers) {
        long blocks = 1
                + plan.edges().stream()
                        .mapToLong(edge -> Outline.blocks(plan, edge, workers))
                        .sum();
        Runtime runtime = Runtime.getRuntime();
        long fitting = runtime.maxMemory() / (blocks * BYTES_A_BLOCK);
        if (fitting == 0) {
            throw new ReckonException(
                    ReckonException.Kind.MEMORY,
                    "Simulating this plan's %d blocks needs a Java heap of about %d MiB, but the limit is %d MiB"
                            .formatted(blocks, ((blocks * BYTES_A_BLOCK) >> 20) + 1, runtime.maxMemory() >> 20));
        }
        return Math.clamp(fitting / 2, 1, runtime.availableProcessors());
    }

    /** @param share 0.5 for the median, 1 for the worst night */
    public double secondsAt(double share) {
        return nights.get(Math.max(0, (int) Math.ceil(share * nights.size()) - 1))
                .seconds();
    }

    public double meanSeconds() {
        return nights.stream().mapToDouble(Night::seconds).average().orElseThrow();
    }

    public String text() {
        List<Night> failed =
                nights.stream().filter(night -> !night.error().isEmpty()).toList();
        String text = String.format(
                Locale.ROOT,
                """
                Simulated, from the planner's estimates of task times: %s on %s (%s),
                with %s failures a worker-hour.
                  best night      %.1f s
                  median          %.1f s
                  9 of 10 within  %.1f s
                  worst night     %.1f s
                  machines lost   %d, on %s; at most %.1f%% of a night's work was redone
                """,
                Plural.of(nights.size(), "night"),
                Plural.of(question.cluster().workers(), "worker"),
                Plural.of(question.cluster().machines(), "machine"),
                question.failuresPerWorkerHour(),
                secondsAt(0),
                secondsAt(0.5),
                secondsAt(0.9),
                secondsAt(1),
                nights.stream().mapToInt(Night::failures).sum(),
                Plural.of(nights.stream().filter(night -> night.failures() > 0).count(), "night"),
                100 * nights.stream().mapToDouble(Night::redoneShare).max().orElseThrow());
        if (outlinedEdges > 0) {
            text += "  only outlined   " + Plural.of(outlinedEdges, "wide exchange")
                    + ", so recovery and stealing come out too cheap\n";
        }
        if (Double.isFinite(question.deadlineSeconds())) {
            text += String.format(
                    Locale.ROOT,
                    "  within %.1f s   %.0f%% of the nights%n",
                    question.deadlineSeconds(),
                    100 * shareOnTime);
        }
        return failed.isEmpty()
                ? text
                : text + "  not published   " + Plural.of(failed.size(), "night") + ", such as: "
                        + failed.getFirst().error() + "\n";
    }
}
