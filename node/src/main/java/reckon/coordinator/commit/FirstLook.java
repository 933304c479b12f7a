package reckon.coordinator.commit;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.commit.Errands;
import reckon.coordinator.custody.Founding;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.Threads;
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

    /** @param hosts makes one of no term */
    public FirstLook(Majority majority, Founding founding, Supplier<CommitHost> hosts) {
        var _ = thread.scheduleWithFixedDelay(
                () -> look(majority, founding, hosts), 0, PAUSE.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static void look(Majority majority, Founding founding, Supplier<CommitHost> hosts) {

        try {
            if (majority.read(LedgerView::warehouse).isEmpty()) {
                return;
            }
            founding.noteUse();
            if (!majority.isKnownCurrent() && majority.otherLeader() != null && findsLedgerCurrent(hosts)) {

                majority.setKnownCurrent(true);
            }
        } catch (RuntimeException e) {
            LOG.debug("The warehouse is looked at again", e);
        }
    }

    private static boolean findsLedgerCurrent(Supplier<CommitHost> hosts) {
        try (CommitHost host = hosts.get()) {
            return host.await(LONGEST_LOOK, (machine, now) -> machine.errand(Errands::findsLedgerCurrent, now));
        }
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
