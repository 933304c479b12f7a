import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** How slow the store is, by the variables that isolated.sh describes. */
final class Link {
    static final int CHUNK_BYTES = 256 << 10;

    interface Body {
        /** Returns how many bytes it has sent. */
        int send(long sentBefore, int most) throws IOException;
    }

    private final long delayNanos = (long) (setting("DELAY_MS", 30) * 1e6);
    private final double bytesPerNano = setting("MB_PER_S", 80) / 1000;
    private final double totalBytesPerNano = setting("TOTAL_MB_PER_S", 400) / 1000;
    private final double throttledShare = setting("THROTTLED_PERCENT", 0) / 100;
    private final double lateShare = setting("LATE_PERCENT", 0) / 100;
    private final long lateNanos = (long) (setting("LATE_MS", 1000) * 1e6);
    private final long nanosPerRequest = (long) (1e9 / setting("REQUESTS_PER_S", 1e9));
    private final AtomicLong freeAtNanos = new AtomicLong(System.nanoTime());
    private long admitsAtNanos = System.nanoTime();

    static double setting(String name, double usual) {
        return Double.parseDouble(System.getenv().getOrDefault(name, Double.toString(usual)));
    }

    /** Waits as long as a request does for its first byte. Returns false if it is throttled. */
    boolean admits() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        boolean isAdmitted = random.nextDouble() >= throttledShare && isWithinRate();
        LockSupport.parkNanos(delayNanos + (random.nextDouble() < lateShare ? lateNanos : 0));
        return isAdmitted;
    }

    /** A tenth of a second's requests may come at once. */
    private synchronized boolean isWithinRate() {
        long now = System.nanoTime();
        if (admitsAtNanos > now + 100_000_000) {
            return false;
        }
        admitsAtNanos = Math.max(admitsAtNanos, now) + nanosPerRequest;
        return true;
    }

    void pace(long length, Body body) throws IOException {
        long start = System.nanoTime();
        for (long sent = 0; sent < length; ) {
            int most = (int) Math.min(CHUNK_BYTES, length - sent);
            long turn = freeAtNanos.updateAndGet(
                    free -> Math.max(free, System.nanoTime()) + (long) (most / totalBytesPerNano));
            LockSupport.parkNanos(Math.max(turn, start + (long) ((sent + most) / bytesPerNano)) - System.nanoTime());
            sent += body.send(sent, most);
        }
    }
}
