package reckon.s3;

import java.util.Arrays;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many requests wait for a first byte under the prefix that a store is throttling. S3 does not tell which prefixes
 * share a limit, so that is the longest one which all throttled paths have in common.
 *
 * <p>A refusal lowers the limit by one, and {@link #ANSWERS_A_STEP} answers raise it by one. So it settles where about one request
 * in nine is refused, and rarer refusals slow nothing. Safe for any thread.
 */
final class Throttle {
    private static final int ANSWERS_A_STEP = 8;

    /** So that one request which hangs does not hold up all others. */
    private static final int LEAST = 4;

    /** It is lifted once it exceeds by so many the most requests that were under way. */
    private static final int SLACK = 64;

    interface Turn {
        void end(boolean isThrottled);
    }

    private final ReentrantLock lock = new ReentrantLock(true);
    private final Condition hasRoom = lock.newCondition();
    private @Nullable String prefix;
    private double limit;
    private int most;
    private int all;
    /** Those of them that began under the prefix. */
    private int limited;

    Turn await(String path) throws InterruptedException {
        lock.lock();
        try {
            while (covers(path) && limited >= (int) limit) {
                hasRoom.await();
            }
            boolean isLimited = covers(path);
            all++;
            most = prefix == null ? all : Math.max(most, all);
            limited += isLimited ? 1 : 0;
            return isThrottled -> end(path, isLimited, isThrottled);
        } finally {
            lock.unlock();
        }
    }

    private boolean covers(String path) {
        return prefix != null && path.startsWith(prefix);
    }

    private static String folderOfBoth(String one, String other) {
        int differing = Arrays.mismatch(one.toCharArray(), other.toCharArray());
        return one.substring(0, one.lastIndexOf('/', (differing < 0 ? one.length() : differing) - 1) + 1);
    }

    private void end(String path, boolean wasLimited, boolean isThrottled) {
        lock.lock();
        try {
            if (isThrottled) {
                limit = covers(path) ? Math.max(LEAST, limit - 1) : all + SLACK / 2.0;
                prefix = folderOfBoth(prefix == null ? path : prefix, path);
            } else if (covers(path)) {
                limit += 1.0 / ANSWERS_A_STEP;
            }
            all--;
            limited -= wasLimited ? 1 : 0;
            if (limit > most + SLACK) {
                prefix = null;
                hasRoom.signalAll();
            }
            for (int room = (int) limit - limited; room > 0 && lock.hasWaiters(hasRoom); room--) {
                hasRoom.signal();
            }
        } finally {
            lock.unlock();
        }
    }
}
