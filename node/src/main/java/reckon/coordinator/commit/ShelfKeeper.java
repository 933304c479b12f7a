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
public record ShelfKeeper(String warehouse, BooleanSupplier hasEnded) implements Runnable {
    private static final Duration PAUSE = Duration.ofMinutes(1);

    @Override
    public void run() {
        for (LockSupport.parkNanos(PAUSE.toNanos()); !hasEnded.getAsBoolean(); LockSupport.parkNanos(PAUSE.toNanos())) {
            try {
                Keeping keeping = Keeping.from(System.getenv());
                Shelf.whole(warehouse).expire(Instant.now().minus(keeping.age()), keeping.mostBytes());
            } catch (ReckonException e) {
                LoggerFactory.getLogger(ShelfKeeper.class)
                        .warn("Could not look through the stored work: {}", e.getMessage());
            }
        }
    }
}
