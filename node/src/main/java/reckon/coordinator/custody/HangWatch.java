package reckon.coordinator.custody;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import reckon.coordinator.Threads;

/**
 * Tells a warehouse that hangs, as a lost mount does, from one that has much to do: while a call takes long, a trivial
 * one is tried beside it.
 */
public final class HangWatch implements AutoCloseable {
    private static final int LOOKS_PER_LIMIT = 15;

    private final ScheduledExecutorService watcher = Threads.single("warehouse-watch");
    private final ScheduledExecutorService prober = Threads.single("warehouse-probe");
    private final Map<Thread, Long> busySinceNanos = new ConcurrentHashMap<>();
    private final Duration limit;
    private final Runnable trivialCall;
    private final Runnable onHang;
    private volatile @Nullable Future<?> probe;
    private long probeNanos;

    /** @param onHang called within about the limit of a hang's start, and again and again while it lasts */
    public HangWatch(Duration limit, Runnable trivialCall, Runnable onHang) {
        this.limit = limit;
        this.trivialCall = trivialCall;
        this.onHang = onHang;
    }

    public void start() {
        var _ = watcher.scheduleWithFixedDelay(this::look, 0, limit.toNanos() / LOOKS_PER_LIMIT, TimeUnit.NANOSECONDS);
    }

    public void watch(Runnable call) {
        busySinceNanos.put(Thread.currentThread(), System.nanoTime());
        try {
            call.run();
        } finally {
            busySinceNanos.remove(Thread.currentThread());
        }
    }

    /** Whether a trivial call has yet to return. */
    public boolean isInDoubt() {
        Future<?> last = probe;
        return last != null && !last.isDone();
    }

    private void look() {
        long now = System.nanoTime();
        if (busySinceNanos.values().stream().noneMatch(since -> now - since > limit.toNanos() / 3)) {
            probeNanos = now;
        } else if (probe == null || probe.isDone()) {
            probeNanos = now;
            probe = prober.submit(trivialCall);
        } else if (now - probeNanos > limit.toNanos() * 2 / 3) {
            probeNanos = now;
            onHang.run();
        }
    }

    @Override
    public void close() {
        watcher.shutdown();
        prober.shutdown();
    }
}
