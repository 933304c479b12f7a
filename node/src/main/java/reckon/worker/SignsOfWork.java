package reckon.worker;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Tells the leader again and again that a long piece of work goes on. One step of it, such as an upload on a full link, can take
 * minutes. Only when a step seems to hang does it fall silent, so that the leader gives the work to another.
 */
final class SignsOfWork implements AutoCloseable {
    private static final Duration BETWEEN_SIGNS = Duration.ofSeconds(2);
    private static final Duration LONGEST_STEP = Duration.ofMinutes(5);

    private volatile long stepNanos = System.nanoTime();
    private volatile boolean isClosed;

    SignsOfWork(Runnable sign) {
        Thread.ofVirtual().name("signs").start(() -> {
            for (pause(); !isClosed; pause()) {
                if (System.nanoTime() - stepNanos < LONGEST_STEP.toNanos()) {
                    sign.run();
                }
            }
        });
    }

    private static void pause() {
        LockSupport.parkNanos(BETWEEN_SIGNS.toNanos());
    }

    void noteStep() {
        stepNanos = System.nanoTime();
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
