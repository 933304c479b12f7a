package reckon.worker;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import reckon.plan.ReckonException;

/** The moment at which a job gets its slot. One that has begun early waits for it, and may never get it. */
final class Turn {
    private final CompletableFuture<Boolean> given = new CompletableFuture<>();
    private volatile long givenNanos;

    static Turn now() {
        Turn turn = new Turn();
        turn.give();
        return turn;
    }

    void give() {
        givenNanos = System.nanoTime();
        given.complete(true);
    }

    void refuse() {
        given.complete(false);
    }

    boolean isAwaited() {
        return !given.isDone();
    }

    /** Waits until that is known. */
    boolean comes() {
        return given.join();
    }

    void await() {
        if (!comes()) {
            throw new ReckonException(ReckonException.Kind.TRANSIENT, "The attempt was cancelled");
        }
    }

    /** Since it came. */
    long millis() {
        await();
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - givenNanos);
    }
}
