package reckon.schedule;

import java.time.Duration;

/**
 * How long a run may wait while nothing of it moves, whatever it lacks. Its user's deadline is the host's to enforce, and
 * a run that has one has no other limit.
 */
public final class Standstill {
    public static final Duration LIMIT = Duration.ofHours(1);

    private final boolean hasDeadline;
    private final long begunMillis;
    private long movedMillis;

    public Standstill(boolean hasDeadline, long nowMillis) {
        this.hasDeadline = hasDeadline;
        this.begunMillis = nowMillis;
    }

    void moved(long nowMillis) {
        movedMillis = nowMillis;
    }

    long movedMillis() {
        return movedMillis;
    }

    public boolean isTooLong(long nowMillis) {
        return !hasDeadline && nowMillis - Math.max(begunMillis, movedMillis) > LIMIT.toMillis();
    }

    /** The error of a run that has stood still for too long. */
    public static String gaveUp(String waitingFor) {
        return "The run has no deadline, and gave up after an hour of waiting for " + waitingFor;
    }
}
