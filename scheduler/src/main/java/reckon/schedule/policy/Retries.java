package reckon.schedule.policy;

import java.util.OptionalLong;
import reckon.plan.ReckonException.Kind;

/** Whether and when a task that has failed runs again. */
public final class Retries {
    private static final int MOST_FAILURES = 5;
    private static final long FIRST_PAUSE_MILLIS = 100;

    private Retries() {}

    /** Such a failure says nothing of the task, the first time that it happens on a worker. */
    public static boolean isOfTheMachine(Kind kind) {
        return kind == Kind.DISK_FULL || kind == Kind.UNREADABLE;
    }

    /**
     * The first retry is at once. Later ones wait four times as long each, since what failed twice is likely to be shared,
     * and to need time.
     *
     * @param failures those that count against the task, with this one
     * @return empty if the run fails
     */
    public static OptionalLong pauseMillis(Kind kind, int failures) {
        if (failures >= MOST_FAILURES) {
            return OptionalLong.empty();
        }
        return switch (kind) {
            case USAGE, DATA, MEMORY -> OptionalLong.empty();
            case DISK_FULL -> OptionalLong.of(0);
            case TRANSIENT, UNREADABLE ->
                OptionalLong.of(failures <= 1 ? 0 : FIRST_PAUSE_MILLIS << (2 * (failures - 2)));
        };
    }
}
