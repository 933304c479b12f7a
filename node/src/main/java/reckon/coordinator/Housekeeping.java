package reckon.coordinator;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes waste and looks for missing runs. Listing a store can take seconds, which no publication should wait for. */
final class Housekeeping implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Housekeeping.class);
    private static final Duration PAUSE = Duration.ofSeconds(2);

    /** Looking for missing runs reads every manifest, and may take a hundredth of the time. */
    private static final int IDLE_FACTOR = 100;

    private final ScheduledExecutorService thread = Threads.single("housekeeping");
    private final Services services;
    private final MissingRuns missing;
    private long nextAuditNanos = System.nanoTime();

    Housekeeping(Services services, MissingRuns missing) {
        this.services = services;
        this.missing = missing;
    }

    void start(HangWatch hangs, BooleanSupplier isInStep) {
        Runnable round = () -> {
            try {
                if (isInStep.getAsBoolean()) {
                    hangs.watch(this::work);
                }
            } catch (RuntimeException e) {
                LOG.warn("Could not look through the warehouse: {}", e.toString());
            }
        };
        var _ = thread.scheduleWithFixedDelay(round, PAUSE.toMillis(), PAUSE.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void work() {
        services.warehouse().collect(runId -> services.majority().read(view -> view.fateOf(runId)));
        long startNanos = System.nanoTime();
        if (startNanos - nextAuditNanos >= 0) {
            var _ = missing.audit();
            nextAuditNanos = startNanos + IDLE_FACTOR * (System.nanoTime() - startNanos);
        }
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
