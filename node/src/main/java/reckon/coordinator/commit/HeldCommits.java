package reckon.coordinator.commit;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import reckon.coordinator.member.Absence;
import reckon.plan.ReckonException;
import reckon.schedule.Standstill;

/** The finished runs whose commits wait for an absent machine or for the store, for as long as their tasks would. */
final class HeldCommits {
    private record Hold(String waitingFor, Standstill standstill) {}

    private final Map<String, Hold> byRun = new ConcurrentHashMap<>();
    private final LongSupplier clockMillis;
    private final Duration betweenTries;

    HeldCommits(LongSupplier clockMillis, Duration betweenTries) {
        this.clockMillis = clockMillis;
        this.betweenTries = betweenTries;
    }

    /** One step of a commit, which blocks. A failure that is worth waiting for comes out as throttling. */
    <T> T attempt(String runId, boolean hasDeadline, Supplier<T> step) {
        try {
            T result = step.get();
            forget(runId);
            return result;
        } catch (ReckonException e) {
            if (!e.kind().isTransient() || !(Absence.willPass(e) || ReckonException.isOutage(e))) {
                throw e;
            }
            long now = clockMillis.getAsLong();
            Hold hold = byRun.merge(
                    runId,
                    new Hold("another try: " + e.getMessage(), new Standstill(hasDeadline, now)),
                    (first, latest) -> new Hold(latest.waitingFor(), first.standstill()));
            if (hold.standstill().isTooLong(now)) {
                throw new ReckonException(ReckonException.Kind.DATA, Standstill.gaveUp(hold.waitingFor()));
            }
            LockSupport.parkNanos(betweenTries.toNanos());
            throw new ReckonException(ReckonException.Kind.THROTTLED, e.getMessage(), e);
        }
    }

    Optional<String> waitingFor(String runId) {
        return Optional.ofNullable(byRun.get(runId)).map(Hold::waitingFor);
    }

    void forget(String runId) {
        byRun.remove(runId);
    }
}
