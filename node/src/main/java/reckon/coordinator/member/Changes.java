package reckon.coordinator.member;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Wakes the threads that wait for a run, the ledger or the leadership to change. */
public final class Changes {
    private static final Duration LEISURE = Duration.ofMillis(100);

    private long count;

    public synchronized void signal() {
        count++;
        notifyAll();
    }

    /** Whether the condition came true in time. It is tested without the lock, since it takes others. */
    public boolean await(Duration limit, BooleanSupplier condition) {
        long endNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(limit);
        for (long seen = count(); !condition.getAsBoolean(); seen = count()) {
            if (!awaitChange(seen, endNanos)) {
                return false;
            }
        }
        return true;
    }

    /** For upkeep, whose condition is costly and can wait a moment. It is tested ten times a second at most. */
    public boolean awaitAtLeisure(Duration limit, BooleanSupplier condition) {
        return await(limit, () -> {
            boolean holds = condition.getAsBoolean();
            LockSupport.parkNanos(holds ? 0 : LEISURE.toNanos());
            return holds;
        });
    }

    private synchronized long count() {
        return count;
    }

    private synchronized boolean awaitChange(long seen, long endNanos) {
        try {
            while (count == seen && endNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
        return endNanos - System.nanoTime() > 0;
    }
}
