package reckon.protocol;

import java.util.List;
import reckon.plan.Edge;
import reckon.plan.TaskReport;

/**
 * A finished attempt.
 *
 * @param made a digest for each of the stage's outputs
 * @param seen for each of its inputs, the sum of {@link #term} over the blocks that the attempt read
 * @param peaks for each of its outputs that has several partitions, the one that got the most rows
 * @param remoteBytes how much of that came over the network for it
 * @param whole false if its worker forgets blocks once their homes have them, or has a copy of only some edges
 * @param reused stored work stood in for computing, so that {@code millis} is not what the task cost
 */
public record Result(
        long attempt,
        int stage,
        int task,
        long millis,
        TaskReport report,
        long[] made,
        long[] seen,
        List<Peak> peaks,
        long remoteBytes,
        boolean whole,
        boolean reused) {
    public record Peak(int edge, int partition, long rows) {}

    public Result with(TaskReport whole) {
        return new Result(attempt, stage, task, millis, whole, made, seen, peaks, remoteBytes, this.whole, reused);
    }

    /** A stored result as that of an attempt which took no time. */
    public Result byAttempt(long other) {
        return new Result(other, stage, task, 0, report, made, seen, peaks, 0, whole, true);
    }

    /** As it holds for the worker with its durable copy. */
    public Result atReplica(RunShape shape) {
        boolean hasAll = shape.stages().get(stage).outputs().stream()
                .allMatch(edge -> shape.edges().get(edge).mode() == Edge.Mode.DURABLE);
        return new Result(
                attempt, stage, task, millis, report, made, seen, peaks, remoteBytes, whole && hasAll, reused);
    }

    /** One place's share of a sum in which order does not matter, but swapping two places' values does. */
    public static long term(int place, long value) {
        return mix(value + mix(place + 1L));
    }

    private static long mix(long value) {
        return TaskReport.Drawn.digestOf(value);
    }
}
