package reckon.coordinator.commit;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.coordinator.Chores;
import reckon.coordinator.custody.Custody;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.ReckonException;

/** Gives each run that was admitted and has failed its record in the warehouse, where it outlasts the ledger. */
public record RecordingFailures(Custody custody) implements Chores.Chore {
    private static final Logger LOG = LoggerFactory.getLogger(RecordingFailures.class);
    private static final Duration RETRY = Duration.ofSeconds(1);

    /** After an upgrade all of the ledger's are due. */
    private static final int AT_ONCE = 4;

    @Override
    public List<Run> due(LedgerView view) {
        return view.failed().reversed().stream()
                .filter(custody::owesRecordOf)
                .limit(AT_ONCE)
                .toList();
    }

    @Override
    public void perform(Run run) {
        try {
            custody.recordFailure(run);
        } catch (ReckonException e) {
            // The publisher reports a warehouse that fails.
            LOG.debug("The failure of run {} is recorded later", run.key(), e);
            LockSupport.parkNanos(RETRY.toNanos());
        }
    }
}
