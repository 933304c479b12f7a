package reckon.coordinator.custody;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.commit.Errands;
import reckon.coordinator.Majority;
import reckon.coordinator.Services;
import reckon.coordinator.Threads;
import reckon.coordinator.commit.CommitHost;
import reckon.ledger.LedgerView;

/**
 * A coordinator tells nothing of runs until it has compared its ledger with the logbook, since every disk may be old. A
 * follower does that here, ahead of time, so that it can answer if it comes to lead while the warehouse is away.
 */
public final class FirstLook implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FirstLook.class);
    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final Duration LONGEST_LOOK = Duration.ofHours(1);

    private final ScheduledExecutorService thread = Threads.single("first-look");

    public FirstLook(Services services, Founding founding) {
        var _ = thread.scheduleWithFixedDelay(
                () -> look(services, founding), 0, PAUSE.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static void look(Services services, Founding founding) {
        Majority majority = services.majority();
        try {
            if (majority.read(LedgerView::warehouse).isEmpty()) {
                return;
            }
            founding.noteUse();
            if (!majority.isKnownCurrent() && majority.otherLeader() != null && findsLedgerCurrent(services)) {

                majority.setKnownCurrent(true);
            }
        } catch (RuntimeException e) {
            LOG.debug("The warehouse is looked at again", e);
        }
    }

    private static boolean findsLedgerCurrent(Services services) {
        try (CommitHost host = new CommitHost(services, 0)) {
            return host.await(LONGEST_LOOK, (machine, now) -> machine.errand(Errands::findsLedgerCurrent, now));
        }
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
