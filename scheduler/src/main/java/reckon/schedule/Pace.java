package reckon.schedule;

/** Spaces out a chore that looks at many things, so that its share of the leader's time does not grow with them. */
final class Pace {
    private final int thingsAMillisecond;
    private long nextMillis = Long.MIN_VALUE;

    Pace(int thingsAMillisecond) {
        this.thingsAMillisecond = thingsAMillisecond;
    }

    /** Whether to do the chore now. */
    boolean takeTurn(int things, long now) {
        if (now < nextMillis) {
            return false;
        }
        nextMillis = now + things / thingsAMillisecond;
        return true;
    }
}
