package reckon.coordinator.custody;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.coordinator.Services;
import reckon.coordinator.Threads;
import reckon.coordinator.commit.Retiring;
import reckon.plan.RunFate;

/** Deletes waste and audits the warehouse. Listing a store can take seconds, which no publication should wait for. */
public final class Housekeeping implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Housekeeping.class);
    private static final Duration PAUSE = Duration.ofSeconds(2);

    /** An audit reads every manifest, and may take a hundredth of the time. So may the look for every file. */
    private static final int IDLE_FACTOR = 100;

    private final ScheduledExecutorService thread = Threads.single("housekeeping");
    private final Services services;
    private final Custody custody;
    private final FencedLedgers fenced;
    private long nextAuditNanos = System.nanoTime();
    private long nextLookNanos = System.nanoTime();

    public Housekeeping(Services services, Custody custody) {
        this.services = services;
        this.custody = custody;
        fenced = new FencedLedgers(services, custody);
    }

    public void start(HangWatch hangs) {
        Runnable round = () -> {
            try {
                if (custody.isInStep()) {
                    hangs.watch(this::work);
                }
            } catch (RuntimeException e) {
                LOG.warn("Could not look through the warehouse: {}", e.toString());
            }
        };
        var _ = thread.scheduleWithFixedDelay(round, PAUSE.toMillis(), PAUSE.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void work() {
        nextAuditNanos = ifDue(nextAuditNanos, this::audit);
        collect();
        nextLookNanos = ifDue(nextLookNanos, this::lookForFiles);
    }

    /** Returns when it is due next. */
    private static long ifDue(long dueNanos, Runnable work) {
        long startNanos = System.nanoTime();
        if (startNanos - dueNanos < 0) {
            return dueNanos;
        }
        work.run();
        return startNanos + IDLE_FACTOR * (System.nanoTime() - startNanos);
    }

    /** For any thread. Blocks. */
    public void audit() {
        custody.audit().ifPresent(new Retiring(services.majority(), services.warehouse(), custody)::repeatUndone);
    }

    /** Blocks. */
    public void lookForFiles() {
        custody.lookForFiles();
    }

    /** For any thread. Blocks. */
    public void collect() {
        if (custody.isInStep()) {
            services.warehouse().collect(this::fateOf);
        }
    }

    private RunFate fateOf(String runId) {
        RunFate fate = services.majority().read(view -> view.fateOf(runId));
        return fate == RunFate.OPEN && fenced.haveLeft(runId) ? RunFate.ABANDONED : fate;
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
