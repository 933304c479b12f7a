package reckon.schedule;

/**
 * One bar of a run's timeline. Times are those given to the scheduler, and -1 for what has not happened.
 *
 * @param storingMillis when it left its slot to store its files
 * @param copy whether it was started beside a slow attempt
 * @param note why it failed, or was lost or moved
 */
public record AttemptView(
        int stage,
        int task,
        String worker,
        long assignedMillis,
        long startedMillis,
        long storingMillis,
        long endedMillis,
        State state,
        boolean copy,
        String note) {
    public enum State {
        /** For its input or a slot. */
        WAITING,
        RUNNING,
        /** Its report is the task's. */
        FINISHED,
        /** It replaced output that was lost. */
        REDONE,
        /** Another attempt was first, or the task was moved. */
        OVERTAKEN,
        FAILED,
        LOST
    }
}
