package reckon.audit;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * How long a shard waits.
 *
 * @param inAll for the other shards, from its own start
 * @param forStart for a store that is not ready, and for a shard that has not joined
 * @param forRerun for a shard that has failed to be started again
 */
public record Patience(Duration inAll, Duration forStart, Duration forRerun) {
    static boolean hasPassed(Duration time, long sinceNanos) {
        return System.nanoTime() - sinceNanos >= time.toNanos();
    }

    /** For half of the time to all of it, so that shards that started together do not ask together. */
    static void pause(long millis) throws InterruptedIOException {
        try {
            Thread.sleep(ThreadLocalRandom.current().nextLong(millis / 2, millis));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting");
        }
    }
}
