package reckon.coordinator.commit;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.NotLeaderException;
import reckon.commit.Custody;
import reckon.commit.Survey;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.Threads;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.RunFate;
import reckon.warehouse.Warehouse;

/** Deletes waste and audits the warehouse. Listing a store can take seconds, which no publication should wait for. */
public final class Housekeeping implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Housekeeping.class);
    private static final Duration PAUSE = Duration.ofSeconds(2);

    /** An audit reads every manifest, and may take a hundredth of the time. So may the look for every file, and in a long history that for all waste. */
    private static final int IDLE_FACTOR = 100;

    private static final Duration AUDIT_OF_A_RUN = Duration.ofMillis(2);

    /** Their waste is looked for in every round. */
    private static final int LATEST_RUNS = 32;

    private final ScheduledExecutorService thread = Threads.single("housekeeping");
    private final Majority majority;
    private final Warehouse warehouse;
    private final Publisher publisher;
    private final FencedLedgers fenced;
    private long nextAuditNanos = System.nanoTime();
    private long nextCollectionNanos = System.nanoTime();
    private boolean hasWorked;
    private long nextLookNanos = System.nanoTime();

    public Housekeeping(Majority majority, Warehouse warehouse, Publisher publisher) {
        this.majority = majority;
        this.warehouse = warehouse;
        this.publisher = publisher;
        fenced = new FencedLedgers(majority, warehouse, publisher);
    }

    public void start() {
        Runnable round = () -> {
            try {
                if (publisher.isInStep()) {
                    var _ = publisher.reading(this::work);
                }
            } catch (NotLeaderException e) {
                LOG.debug("The next leader looks through the warehouse", e);
            } catch (RuntimeException | Error e) {
                LOG.warn("Could not look through the warehouse: {}", e.toString());
            }
        };
        var _ = thread.scheduleWithFixedDelay(round, PAUSE.toMillis(), PAUSE.toMillis(), TimeUnit.MILLISECONDS);
    }

    private boolean work() {
        boolean isLong = majority.read(Survey::hasLongHistory);
        if (isLong && !hasWorked) {
            // A new leader takes its predecessor to have just done these, or each failover would read the whole
            // history.
            long runs = majority.read(view -> view.committedAnywhere().size());
            nextAuditNanos = System.nanoTime() + IDLE_FACTOR * runs * AUDIT_OF_A_RUN.toNanos();
            nextCollectionNanos = nextAuditNanos;
            nextLookNanos = nextAuditNanos;
        }
        hasWorked = true;
        nextAuditNanos = ifDue(nextAuditNanos, this::audit);
        if (isLong) {
            publisher.missingRuns().lookAgain(majority.read(LedgerView::committedAnywhere), warehouse);
            warehouse.collectAfter(majority.read(Housekeeping::latestRuns), this::fateOf);
            nextCollectionNanos = ifDue(nextCollectionNanos, this::collect);
        } else {
            collect();
        }
        nextLookNanos = ifDue(nextLookNanos, this::lookForFiles);
        return true;
    }

    private static Map<String, String> latestRuns(LedgerView view) {
        return view.runs().reversed().stream().limit(LATEST_RUNS).collect(toMap(Run::id, Run::key));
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
        publisher.inCustody(Custody::audit).ifPresent(new Retiring(majority, warehouse, publisher)::repeatUndone);
    }

    /** Blocks. */
    public void lookForFiles() {
        publisher.missingRuns().lookForFiles(majority.read(LedgerView::runs), warehouse);
    }

    /** For any thread. Blocks. */
    public void collect() {
        if (publisher.isInStep()) {
            warehouse.collect(this::fateOf);
        }
    }

    private RunFate fateOf(String runId) {
        RunFate fate = majority.read(view -> view.fateOf(runId));
        if (fate == RunFate.FAILED) {
            majority.secure();
        }
        return fate == RunFate.OPEN && fenced.haveLeft(runId) ? RunFate.ABANDONED : fate;
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
