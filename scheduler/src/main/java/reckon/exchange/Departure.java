package reckon.exchange;

/** When a worker that was asked to stop may go. */
final class Departure {
    /** Spot machines give about 30 s of notice. */
    private static final long LONGEST_MILLIS = 25_000;

    /** Longer than an election takes. */
    private static final long WITHOUT_LEADER_MILLIS = 5_000;

    /** A reader that was sent here just before may not have asked yet. */
    private static final long QUIET_MILLIS = 200;

    private final Session session;
    private final long askedMillis;
    private boolean dismissed;
    private long neededMillis;

    Departure(Session session) {
        this.session = session;
        this.askedMillis = session.now();
        this.neededMillis = askedMillis;
    }

    void dismiss() {
        dismissed = true;
    }

    /** To be asked at every tick. */
    boolean isDue(boolean hasRuns, boolean isSending) {
        if (!dismissed || isSending) {
            neededMillis = session.now();
        }
        return !hasRuns
                || session.now() - neededMillis >= QUIET_MILLIS
                || session.now() - askedMillis >= LONGEST_MILLIS
                || session.unledMillis() >= WITHOUT_LEADER_MILLIS;
    }
}
