package reckon.exchange;

import reckon.protocol.Report;

/** When a worker that was asked to stop may go. */
final class Departure {
    /** Longer than an election takes. */
    private static final long WITHOUT_LEADER_MILLIS = 5_000;

    /** A reader that was sent here just before may not have asked yet. */
    private static final long QUIET_MILLIS = 200;

    private final Session session;
    private final long latestMillis;
    private boolean dismissed;
    private long neededMillis;

    Departure(Session session, long noticeMillis) {
        this.session = session;
        this.latestMillis = session.now() + noticeMillis;
        this.neededMillis = session.now();
    }

    Report.Draining report() {
        return new Report.Draining(latestMillis - session.now());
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
                || session.now() >= latestMillis
                || session.unledMillis() >= WITHOUT_LEADER_MILLIS;
    }
}
