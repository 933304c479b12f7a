package reckon.coordinator.commit;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;
import reckon.plan.ReckonException;
import reckon.work.Keeping;
import reckon.work.Shelf;

/** Deletes, for one term, the stored work that is too old or beyond the bound on its bytes. */
public record ShelfKeeper(String warehouse, Keeping keeping, BooleanSupplier hasEnded) implements Runnable {
    private static final Duration PAUSE = Duration.ofMinutes(1);

    /** It begins at once, since a local cluster may never last a minute. */
    @Override
    public void run() {
        while (!hasEnded.getAsBoolean()) {
            expire();
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    void expire() {
        try {
            Shelf.whole(warehouse).expire(Instant.now().minus(keeping.age()), keeping.mostBytes());
        } catch (ReckonException e) {
            LoggerFactory.getLogger(ShelfKeeper.class)
                    .warn("Could not look through the stored work: {}", e.getMessage());
        }
    }
}
