package reckon.schedule.policy;

import java.util.OptionalLong;
import java.util.SplittableRandom;
import reckon.plan.ReckonException.Kind;

/** Whether and when a task that has failed runs again. */
public final class Retries {
    private static final int MOST_FAILURES = 5;
    /** A task shares its worker's heap with others, and another worker may have more. */
    private static final int MOST_SHORTAGES = 2;

    private static final long FIRST_PAUSE_MILLIS = 100;

    private static final long FIRST_THROTTLED_PAUSE_MILLIS = 1_000;
    private static final int MOST_DOUBLINGS = 4;

    private Retries() {}

    /** An outage never fails a task. The pause doubles, and differs by attempt, so that not all come back at once. */
    public static long throttledPauseMillis(int throttles, long attempt) {
        long millis = FIRST_THROTTLED_PAUSE_MILLIS << Math.min(throttles - 1, MOST_DOUBLINGS);
        return new SplittableRandom(attempt).nextLong(millis / 2, millis);
    }

    /** Such a failure says nothing of the task, the first time that it happens on a worker. */
    public static boolean isOfTheMachine(Kind kind) {
        return kind == Kind.DISK_FULL || kind == Kind.UNREADABLE;
    }

    /** Whether a task gets no new attempt, after so many have lacked memory. */
    public static boolean isTooLarge(int shortages) {
        return shortages >= MOST_SHORTAGES;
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
            case USAGE, DATA, FINDINGS -> OptionalLong.empty();
            case DISK_FULL, MEMORY -> OptionalLong.of(0);
            case TRANSIENT, STORED_WORK_GONE, THROTTLED, UNREACHABLE, UNREADABLE ->
                OptionalLong.of(failures <= 1 ? 0 : FIRST_PAUSE_MILLIS << (2 * (failures - 2)));
        };
    }
}
