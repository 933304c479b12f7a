package reckon.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import reckon.plan.Lists;
import reckon.plan.ScratchUse;
import reckon.plan.revise.Made;
import reckon.protocol.Result;

/** The rows that the accepted attempts have sent on each edge. */
final class Flows {
    /** A shorter task may only have been among the first of its process. */
    private static final double TELLING_SECONDS = 1;

    private record Partition(int edge, int partition) {}

    private final long[] rows;
    private final long[] heaviestRows;
    private final Map<Partition, Long> peaks = new HashMap<>();

    /** What a worker has written stays counted when it is lost. */
    private final Map<Member, ScratchUse> scratch = new HashMap<>();

    Flows(int edges) {
        rows = new long[edges];
        heaviestRows = new long[edges];
    }

    void add(Result result) {
        result.report().sent().forEach(sent -> rows[sent.edge()] += sent.rows());
        for (Result.Peak peak : result.peaks()) {
            long sum = peaks.merge(new Partition(peak.edge(), peak.partition()), peak.rows(), Long::sum);
            heaviestRows[peak.edge()] = Math.max(heaviestRows[peak.edge()], sum);
        }
    }

    void noteScratch(Member member, ScratchUse use) {
        scratch.put(member, use);
    }

    /** For a choice that is drawn again. */
    void remove(Result result) {
        result.report().sent().forEach(sent -> rows[sent.edge()] -= sent.rows());
        for (Result.Peak peak : result.peaks()) {
            peaks.merge(new Partition(peak.edge(), peak.partition()), -peak.rows(), Long::sum);
            heaviestRows[peak.edge()] = 0;
        }
    }

    Made made(Run run, IntPredicate isReleased) {
        return new Made(
                Lists.map(run.stages, stage -> stage.finished),
                Lists.map(
                        run.stages,
                        stage -> stage.tasks.stream().limit(Made.FIRST_TASKS).allMatch(task -> task.result != null)),
                Lists.map(run.stages, stage -> stage.spilledBytes),
                IntStream.range(0, rows.length)
                        .mapToObj(edge -> new Made.Flow(
                                rows[edge],
                                run.edgeBytes[edge],
                                heaviestRows[edge],
                                !isReleased.test(edge) && !run.edge(edge).forgets()))
                        .toList(),
                run.shortOfMemory == null ? null : run.shortOfMemory.id,
                Lists.map(
                        Lists.filter(run.stages, stage -> stage.multiplies && !stage.isComplete()), stage -> stage.id),
                scratch.values().stream().reduce(ScratchUse.NONE, ScratchUse::plus),
                slowness(run));
    }

    /** A task that is still running has taken at least so long. */
    private static double slowness(Run run) {
        double[] runningSeconds = new double[run.stages.size()];
        int[] running = new int[run.stages.size()];
        for (Attempt attempt : run.live) {
            if (!attempt.restores && attempt.startedMillis >= 0) {
                runningSeconds[attempt.task.stage.id] += (double) attempt.workedMillis(run.now) / 1000;
                running[attempt.task.stage.id]++;
            }
        }
        double planned = 0;
        double taken = 0;
        for (StageState stage : run.stages) {
            double estimate = Math.max(stage.stage.taskSeconds(), 0.001);
            double seconds = stage.finished > 0
                    ? stage.times.usualSeconds()
                    : runningSeconds[stage.id] / Math.max(1, running[stage.id]);
            int tasks = stage.finished + running[stage.id];
            planned += tasks * estimate;
            taken += tasks * (seconds < TELLING_SECONDS ? estimate : Math.max(estimate, seconds));
        }
        return planned == 0 ? 1 : taken / planned;
    }
}
