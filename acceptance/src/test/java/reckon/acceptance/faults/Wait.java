package reckon.acceptance.faults;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Bounded waits. */
public final class Wait {
    /** Long enough for a crowded machine of two cores: it tells a hang from a delay, and measures nothing. */
    static final Duration LIMIT = Duration.ofMinutes(4);

    private Wait() {}

    public static void until(String what, BooleanSupplier condition) {
        long giveUp = System.nanoTime() + LIMIT.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - giveUp > 0) {
                throw new AssertionError("waited in vain until " + what);
            }
            millis(5);
        }
    }

    static <T> T resultOf(CompletableFuture<T> work) {
        until("a client has its answer", work::isDone);
        return work.join();
    }

    static CompletableFuture<Void> inBackground(Runnable work) {
        return CompletableFuture.runAsync(
                work, task -> Thread.ofPlatform().daemon().start(task));
    }

    static void millis(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
