package reckon.schedule;

import java.time.Duration;

/**
 * How long a run may wait while nothing of it moves, whatever it lacks. Its user's deadline is the director's to enforce, and
 * a run that has one has no other limit.
 */
public final class Standstill {
    public static final Duration LIMIT = Duration.ofHours(1);

    private final boolean hasDeadline;
    private long movedMillis;

    /** From when the hour counts. */
    private long sinceMillis;

    public Standstill(boolean hasDeadline, long nowMillis) {
        this.hasDeadline = hasDeadline;
        this.sinceMillis = nowMillis;
    }

    void moved(long nowMillis) {
        movedMillis = nowMillis;
        sinceMillis = nowMillis;
    }

    /** The hour stops while other runs have the slots. It does not begin again, or they could keep a doomed run for ever. */
    void waitedForSlots(long millis, long nowMillis) {
        movedMillis = nowMillis;
        sinceMillis = Math.min(nowMillis, sinceMillis + millis);
    }

    long movedMillis() {
        return movedMillis;
    }

    public boolean isTooLong(long nowMillis) {
        return !hasDeadline && nowMillis - sinceMillis > LIMIT.toMillis();
    }

    /** The error of a run that has stood still for too long. */
    public static String gaveUp(String waitingFor) {
        return "The run has no deadline, and gave up after an hour of waiting for " + waitingFor;
    }
}
