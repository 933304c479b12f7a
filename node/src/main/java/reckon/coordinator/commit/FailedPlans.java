package reckon.coordinator.commit;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import reckon.coordinator.member.Majority;
import reckon.ledger.Execution;

/** The plans of the last runs that failed under this leader. The ledger drops them, but an error names lines of their SQL. */
public final class FailedPlans {
    private static final int KEPT = 20;

    private final Majority majority;
    private final SequencedMap<String, byte[]> byId = new LinkedHashMap<>();

    FailedPlans(Majority majority) {
        this.majority = majority;
    }

    /** Before the run fails. */
    void note(String runId) {
        majority.read(view -> view.execution(runId)).map(Execution::plan).ifPresent(plan -> keep(runId, plan));
    }

    private synchronized void keep(String runId, byte[] plan) {
        byId.put(runId, plan);
        if (byId.size() > KEPT) {
            byId.pollFirstEntry();
        }
    }

    public synchronized Optional<byte[]> of(String runId) {
        return Optional.ofNullable(byId.get(runId));
    }
}
