package reckon.schedule.policy;

import java.util.OptionalLong;
import reckon.plan.ReckonException.Kind;

/** Whether and when a task that has failed runs again. */
public final class Retries {
    private static final int MOST_FAILURES = 5;
    private static final long FIRST_PAUSE_MILLIS = 100;

    private Retries() {}

    /**
     * The first retry is at once. Later ones wait four times as long each, since what failed twice is likely to be shared,
     * and to need time.
     *
     * @param failures the task's, with this one
     * @return empty if the run fails
     */
    public static OptionalLong pauseMillis(Kind kind, int failures) {
        if (failures >= MOST_FAILURES) {
            return OptionalLong.empty();
        }
        return switch (kind) {
            case USAGE, DATA, MEMORY -> OptionalLong.empty();
            case DISK_FULL -> OptionalLong.of(0);
            case TRANSIENT -> OptionalLong.of(failures == 1 ? 0 : FIRST_PAUSE_MILLIS << (2 * (failures - 2)));
        };
    }
}
