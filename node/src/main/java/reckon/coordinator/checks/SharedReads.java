package reckon.coordinator.checks;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import reckon.input.Parallel;
import reckon.plan.ReckonException;

/**
 * Lets a few runs be read whole at once, each by one read, since each takes many threads and buffers. Those who wait for the same
 * run share one read, which begins after all of them have asked. A read that makes no headway is left behind, since
 * nothing can end one that hangs in a mount.
 */
public final class SharedReads {
    private final Semaphore places;
    private final Duration patience;
    private final Map<String, CompletableFuture<Boolean>> notBegun = new ConcurrentHashMap<>();
    private final Map<String, CompletableFuture<Boolean>> underWay = new ConcurrentHashMap<>();

    public SharedReads(int atOnce, Duration patience) {
        places = new Semaphore(atOnce, true);
        this.patience = patience;
    }

    /**
     * Blocks, and throws what the read throws.
     *
     * @param read is given what to call at each bit of headway, which throws once the read has been left behind
     */
    public void perform(String runId, Consumer<Runnable> read) {
        CompletableFuture<Boolean> own = new CompletableFuture<>();
        CompletableFuture<Boolean> shared = notBegun.putIfAbsent(runId, own);
        if (shared == null) {
            underWay.getOrDefault(runId, CompletableFuture.completedFuture(true))
                    .exceptionally(_ -> false)
                    .join();
            places.acquireUninterruptibly();
            underWay.put(runId, own);
            notBegun.remove(runId);
            try {
                own.complete(whileItMoves(read, own));
            } catch (RuntimeException | Error e) {
                own.completeExceptionally(e);
            } finally {
                underWay.remove(runId, own);
                places.release();
            }
        }
        var _ = Parallel.await(shared == null ? own : shared);
    }

    private boolean whileItMoves(Consumer<Runnable> read, CompletableFuture<Boolean> answer) {
        AtomicLong movedNanos = new AtomicLong(System.nanoTime());
        CompletableFuture<Boolean> reading = Parallel.start("whole-read", () -> {
            read.accept(() -> {
                if (answer.isDone()) {
                    throw stalled();
                }
                movedNanos.set(System.nanoTime());
            });
            return true;
        });
        while (!reading.isDone()) {
            long leftNanos = movedNanos.get() + patience.toNanos() - System.nanoTime();
            if (leftNanos <= 0) {
                throw stalled();
            }
            reading.exceptionally(_ -> false)
                    .completeOnTimeout(false, leftNanos, TimeUnit.NANOSECONDS)
                    .join();
        }
        return Parallel.await(reading);
    }

    private ReckonException stalled() {
        return new ReckonException(
                ReckonException.Kind.TRANSIENT,
                "The warehouse has given nothing of the run's files for " + patience.toSeconds() + " s");
    }
}
