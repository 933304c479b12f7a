package reckon.coordinator.commit;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;
import reckon.plan.ReckonException;
import reckon.work.Keeping;
import reckon.work.SharedDisk;
import reckon.work.Shelf;

/** Deletes, for one term, the stored work that is too old, beyond the bound on its bytes, or in the way on its disk. */
public record ShelfKeeper(String warehouse, Keeping keeping, BooleanSupplier hasEnded) implements Runnable {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final int PAUSES_AN_EXPIRY = 60;

    /** It begins at once, since a local cluster may never last a minute. */
    @Override
    public void run() {
        for (long pauses = 0; !hasEnded.getAsBoolean(); pauses++) {
            if (pauses % PAUSES_AN_EXPIRY == 0) {
                expire();
            }
            keepReserve();
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    private void keepReserve() {
        try {
            new SharedDisk(warehouse).keepReserve();
        } catch (ReckonException e) {
            LoggerFactory.getLogger(ShelfKeeper.class).debug("Could not make room on the warehouse's disk", e);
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
