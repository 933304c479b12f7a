package reckon.coordinator.admission;

import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reckon.api.PipelineRequest;
import reckon.commit.RecoveryNeeded;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Absence;
import reckon.coordinator.member.Majority;
import reckon.coordinator.running.KnownMachines;
import reckon.coordinator.running.SchedulerHost;
import reckon.input.store.StoreRefusal;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;
import reckon.schedule.Standstill;

/**
 * What keeps a run from being planned and says nothing of it: absent workers, copies of input on absent machines, and a
 * store that throttles or does not answer. The run waits for those until its deadline, as it would once it has started.
 */
public record Holds(Majority majority, String warehouseAddress, Publisher publisher, SchedulerHost scheduler) {
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

    /** Blocks. A repeat does not wait, since its key's run goes on without it. */
    <T> T outlast(Ticket ticket, Supplier<T> planning) {
        Submission submission = ticket.submission;
        for (int tries = 1; ; tries++) {
            try {
                return planning.get();
            } catch (ReckonException e) {
                // The check of the warehouse, which goes on beside the plan, may have outlasted a refusal that both
                // met.
                boolean mayHavePassed = tries == 1 && StoreRefusal.caused(e);
                if (!(mayHavePassed
                                || isHeld(submission.request(), e)
                                || isStoreAway(e, submission.deadlineMillis() != 0))
                        || majority.read(view -> view.unfailedRun(submission.key()))
                                .isPresent()) {
                    throw e;
                }
                ticket.holdFor("another try: " + e.getMessage());
            }
            var _ = majority.changes().await(BETWEEN_TRIES, () -> publisher.isClosed() || ticket.isCancelled());
            if (publisher.isClosed()) {
                throw majority.notLeader();
            }
            ticket.whyUnwanted(Instant.now()).ifPresent(cause -> {
                throw cause;
            });
            if (new Standstill(
                            submission.deadlineMillis() != 0, submission.time().toEpochMilli())
                    .isTooLong(System.currentTimeMillis())) {
                throw new ReckonException(ReckonException.Kind.DATA, Standstill.gaveUp(ticket.waitingFor()));
            }
        }
    }

    /** A run that is in the ledger also waits for a store that cannot be reached, and a warehouse that fails. */
    boolean isHeldAtItsTurn(PipelineRequest request, RuntimeException failure) {
        return isHeld(request, failure)
                || ReckonException.isOutage(failure)
                || publisher.problem().isPresent();
    }

    /**
     * An outage looks like a wrong address, and a folder that is not mounted like a lost one. A deadline says that either
     * is worth waiting for, and the store of a warehouse that the ledger has taken over has the right address.
     */
    private boolean isStoreAway(ReckonException failure, boolean hasDeadline) {
        if (ReckonException.isOutage(failure)) {
            return hasDeadline
                    || (S3Address.matches(warehouseAddress) && publisher.mark().isPresent());
        }
        return hasDeadline
                && failure.kind() != ReckonException.Kind.USAGE
                && !RecoveryNeeded.caused(failure)
                && publisher.problem().isPresent();
    }

    private boolean isHeld(PipelineRequest request, RuntimeException failure) {
        return Absence.willPass(failure)
                || (request.inputOnWorkers()
                        && causesOf(failure).anyMatch(NoSuchFileException.class::isInstance)
                        && new KnownMachines(majority, scheduler).isOneAway());
    }

    static Stream<Throwable> causesOf(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
    }
}
