package reckon.commit;

import java.util.OptionalLong;

/**
 * When a leader whose warehouse fails should hand over: once that has lasted, and another coordinator has been able to use
 * it for a third of that time. At the end of an outage that all share, another may well be the first to notice.
 */
final class HandOverClock {
    private final long patienceMillis;
    private long workedHereMillis;
    private long dueMillis;
    private OptionalLong worksElsewhereSinceMillis = OptionalLong.empty();

    HandOverClock(long patienceMillis, long nowMillis) {
        this.patienceMillis = patienceMillis;
        worksHere(nowMillis);
    }

    void worksHere(long nowMillis) {
        workedHereMillis = nowMillis;
        restart(nowMillis);
    }

    void worksElsewhere(long nowMillis) {
        if (worksElsewhereSinceMillis.isEmpty()) {
            worksElsewhereSinceMillis = OptionalLong.of(nowMillis);
        }
    }

    long workedHereMillis() {
        return workedHereMillis;
    }

    /** After a true answer the time starts again, in case the handover fails. */
    boolean takeIfDue(long nowMillis) {
        boolean isDue =
                nowMillis >= dueMillis && nowMillis - worksElsewhereSinceMillis.orElse(nowMillis) >= patienceMillis / 3;
        if (isDue) {
            restart(nowMillis);
        }
        return isDue;
    }

    private void restart(long nowMillis) {
        dueMillis = nowMillis + patienceMillis;
        worksElsewhereSinceMillis = OptionalLong.empty();
    }
}
