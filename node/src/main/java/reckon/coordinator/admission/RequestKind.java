package reckon.coordinator.admission;

import java.util.Optional;
import reckon.ledger.Run;

/** What a submission is, by the latest run of its key. Each kind has one class that admits it. */
sealed interface RequestKind {
    /** The key is free: {@link NewRun}. */
    record New() implements RequestKind {}

    /** The key has a run with a plan, in whatever state: {@link RepeatedRun}. */
    record Repeated(String runId) implements RequestKind {}

    /** The key has a run that waits for its first plan: {@link WaitingRun}. */
    record Waiting(String runId) implements RequestKind {}

    static RequestKind of(Optional<Run> latest) {
        return latest.filter(run -> run.state() != Run.State.FAILED)
                .<RequestKind>map(run -> run.isUnplanned() ? new Waiting(run.id()) : new Repeated(run.id()))
                .orElseGet(New::new);
    }
}
