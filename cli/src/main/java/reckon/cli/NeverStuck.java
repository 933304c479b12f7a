package reckon.cli;

import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A coordinator's log, whose disk or pipe may hang while the threads that write to it must go on. A write returns once it
 * is done, so that a kill loses no line. Behind one that is late, the others are queued, and dropped if they are many.
 */
final class NeverStuck extends OutputStream {
    private static final Duration LONGEST_WRITE = Duration.ofMillis(500);
    private static final int MOST_QUEUED = 4096;

    private final OutputStream target;
    private final ExecutorService writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MOST_QUEUED),
            Thread.ofPlatform().name("log").daemon().factory());
    private Future<?> last = CompletableFuture.completedFuture(null);

    NeverStuck(OutputStream target) {
        this.target = target;
    }

    @Override
    public void write(int one) {
        write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        byte[] own = Arrays.copyOfRange(bytes, offset, offset + length);
        boolean isStuck = !last.isDone();
        try {
            last = writer.submit(() -> {
                target.write(own);
                target.flush();
                return own;
            });
            if (!isStuck) {
                last.get(LONGEST_WRITE.toMillis(), TimeUnit.MILLISECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | RejectedExecutionException | TimeoutException e) {
            // There is nowhere to report it, and the caller must not send these bytes again.
        }
    }
}
