package reckon.schedule.policy;

/** When one worker was heard, and how it has stalled lately. */
public final class Heartbeats {
    private static final long MEMORY_MILLIS = 30_000;

    /** A worker that comes back later had an outage, which says nothing about the load. */
    private static final long OUTAGE_MILLIS = 15_000;

    private long heardMillis;
    private int paceMillis;
    private long stallMillis;
    private long stalledAtMillis;
    private long silentSinceMillis = -1;
    private long allowedMillis;
    private int comebacks;
    private long cameBackMillis;

    /** The worker was told to speak so often. */
    public void setPace(int millis) {
        paceMillis = millis;
    }

    /** @param alive whether it was expected to speak, so that a gap before it was a stall */
    public void heard(boolean alive, long now) {
        if (alive) {
            remember(overdueMillis(now), now);
        }
        heardMillis = now;
    }

    /** The leader itself was not listening for so long. */
    public void excuse(long millis, long now) {
        heardMillis = Math.min(now, heardMillis + millis);
    }

    public void givenUp(long now) {
        silentSinceMillis = heardMillis;
        allowedMillis = overdueMillis(now);
    }

    /** A stall counts for no more than it was allowed, so that the limit rises step by step. */
    public void joined(long now) {
        if (silentSinceMillis >= 0 && now - silentSinceMillis < OUTAGE_MILLIS + allowedMillis) {
            remember(allowedMillis, now);
            comebacks = comebacks(now) + 1;
            cameBackMillis = now;
        }
        silentSinceMillis = -1;
    }

    private void remember(long millis, long now) {
        if (millis > stallMillis(now)) {
            stallMillis = millis;
            stalledAtMillis = now;
        }
    }

    public long silentMillis(long now) {
        return now - heardMillis;
    }

    int paceMillis() {
        return paceMillis;
    }

    public long overdueMillis(long now) {
        return silentMillis(now) - paceMillis;
    }

    /** Its longest stall, which fades. */
    long stallMillis(long now) {
        return stallMillis * Math.max(0, MEMORY_MILLIS - (now - stalledAtMillis)) / MEMORY_MILLIS;
    }

    /** How often it has lately been given up in error. */
    int comebacks(long now) {
        return now - cameBackMillis < MEMORY_MILLIS ? comebacks : 0;
    }
}
