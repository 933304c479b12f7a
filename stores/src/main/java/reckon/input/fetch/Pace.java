package reckon.input.fetch;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * How many bytes one scan has under way. More are allowed while requests stay nearly as fast as the fastest. Once they
 * slow each other down, the link is full: with more it would deliver all blocks late and together, and be idle while they
 * are decoded. Safe for any thread.
 */
final class Pace {
    /** A smaller request counts as so much. */
    private static final int PERMIT_BYTES = 2 << 20;

    /** With answers after 25 ms and 80 MB/s a connection, these bring about 0.4 and 1 GB/s. */
    private static final int LEAST_PERMITS = 24;

    private static final int MOST_PERMITS = 64;

    /** The time of a smaller request is mostly the wait for its first byte. */
    private static final int LEAST_TIMED_BYTES = 4 << 20;

    private static final double NEARLY = 0.75;
    private static final double FADING = 0.995;

    /** What the scans of a process have learnt of its store, for the next one to start from. */
    static final class Link {
        private int permits = LEAST_PERMITS;
        private double bestBytesPerNano;

        synchronized int permits() {
            return permits;
        }

        synchronized void record(long bytes, long nanos) {
            if (bytes >= LEAST_TIMED_BYTES) {
                double rate = (double) bytes / Math.max(1, nanos);
                bestBytesPerNano = Math.max(rate, bestBytesPerNano * FADING);
                permits = Math.clamp(
                        permits + (rate >= NEARLY * bestBytesPerNano ? 1L : -1L), LEAST_PERMITS, MOST_PERMITS);
            }
        }
    }

    private static final Link LINK = new Link();

    private int issued = LINK.permits();
    private final Semaphore free = new Semaphore(issued, true);

    /** Waits for its turn. */
    <T> T send(long bytes, Supplier<T> request) throws InterruptedException {
        int permits = (int) Math.ceilDiv(bytes, PERMIT_BYTES);
        free.acquire(permits);
        try {
            long startNanos = System.nanoTime();
            T answer = request.get();
            LINK.record(bytes, System.nanoTime() - startNanos);
            return answer;
        } finally {
            giveBack(permits);
        }
    }

    private synchronized void giveBack(int permits) {
        int change = Math.max(LINK.permits() - issued, -permits);
        issued += change;
        free.release(permits + change);
    }
}
