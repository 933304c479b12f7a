package reckon.coordinator;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import reckon.input.Parallel;

/**
 * Lets a few runs be read whole at once, each by one read, since each takes many threads and buffers. Those who wait for the same
 * run share one read, which begins after all of them have asked.
 */
final class SharedReads {
    private final Semaphore places;
    private final Map<String, CompletableFuture<Boolean>> notBegun = new ConcurrentHashMap<>();
    private final Map<String, CompletableFuture<Boolean>> underWay = new ConcurrentHashMap<>();

    SharedReads(int atOnce) {
        places = new Semaphore(atOnce, true);
    }

    /** Blocks, and throws what the read throws. */
    void perform(String runId, Runnable read) {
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
                read.run();
                own.complete(true);
            } catch (RuntimeException | Error e) {
                own.completeExceptionally(e);
            } finally {
                underWay.remove(runId, own);
                places.release();
            }
        }
        var _ = Parallel.await(shared == null ? own : shared);
    }
}
