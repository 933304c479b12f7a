package reckon.protocol;

import reckon.plan.TaskReport;

/**
 * A finished attempt.
 *
 * @param made a digest for each of the stage's outputs
 * @param seen for each of its inputs, the sum of {@link #term} over the blocks that the attempt read
 * @param remoteBytes how much of that came over the network for it
 * @param whole false if its worker forgets blocks once their homes have them
 */
public record Result(
        long attempt,
        int stage,
        int task,
        long millis,
        TaskReport report,
        long[] made,
        long[] seen,
        long remoteBytes,
        boolean whole) {
    public Result with(TaskReport whole) {
        return new Result(attempt, stage, task, millis, whole, made, seen, remoteBytes, this.whole);
    }

    /** One place's share of a sum in which order does not matter, but swapping two places' values does. */
    public static long term(int place, long value) {
        return mix(value + mix(place + 1L));
    }

    private static long mix(long value) {
        return TaskReport.Drawn.digestOf(value);
    }
}
