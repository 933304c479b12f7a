package reckon.s3;

import java.time.Duration;

/** How long requests of one kind have taken of late, and so when one is late. Safe for any thread. */
final class UsualTime {
    /** In a store that is slow for all, a request is late only at so many times the usual. */
    private static final int TIMES = 3;

    /** The usual time follows about so many of the last requests. */
    private static final int REMEMBERED = 8;

    /** The first ones also pay for new connections and cold code, and vary too much. */
    private static final int UNSETTLED = 200;

    private final Duration leastAtFirst;
    private final Duration least;
    private long usualNanos;
    private long count;

    UsualTime(Duration leastAtFirst, Duration least) {
        this.leastAtFirst = leastAtFirst;
        this.least = least;
    }

    synchronized long patienceNanos() {
        return Math.max((count < UNSETTLED ? leastAtFirst : least).toNanos(), TIMES * usualNanos);
    }

    synchronized void add(long nanos) {
        usualNanos += (Math.min(nanos, patienceNanos()) - usualNanos) / REMEMBERED;
        count++;
    }
}
