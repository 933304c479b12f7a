package reckon.coordinator.admission;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.PipelineRequest;
import reckon.api.RunStandsException;
import reckon.commit.RecoveryNeeded;
import reckon.coordinator.checks.RunChecks;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.AgreedTime;
import reckon.coordinator.member.Majority;
import reckon.coordinator.running.SchedulerHost;
import reckon.ledger.Command;
import reckon.ledger.Refusal;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.warehouse.Warehouse;

/**
 * Turns a request into a run in the ledger, or into a refusal there, for one term. It finds the request's kind, and hands it
 * to that kind's class. Its methods block.
 */
public final class Admission {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

    private final Majority majority;
    private final AgreedTime time;
    private final Intake intake;
    private final NewRun newRun;
    private final RepeatedRun repeatedRun;
    private final WaitingRun waitingRun;

    public Admission(
            Majority majority,
            Warehouse warehouse,
            Publisher publisher,
            SchedulerHost scheduler,
            RunPlanner planner,
            RunChecks checks,
            Holds holds) {
        this.majority = majority;
        time = new AgreedTime(majority);
        intake = new Intake(majority, publisher);
        Preflight preflight = new Preflight(majority, publisher);
        SameRequest same = new SameRequest(majority, warehouse.records());
        newRun = new NewRun(majority, scheduler, intake, holds, preflight, planner);
        repeatedRun = new RepeatedRun(majority, publisher, intake, preflight, planner, same, checks);
        waitingRun = new WaitingRun(majority, intake, planner.requests(), same);
    }

    /** For the leader's own runs. */
    public Run admit(PipelineRequest request, String ticket, String submitter) {
        return admit(request, ticket, submitter, null);
    }

    /**
     * @param ticket equal for the repeats of one submission
     * @param comparedWith as in {@link Command.Submit}
     */
    public Run admit(PipelineRequest request, String ticket, String submitter, @Nullable String comparedWith) {
        String key = Submission.keyOf(request, ticket);
        Optional<Reply> known = majority.read(view -> view.answerTo(ticket, key));
        if (known.isPresent()) {
            return Intake.admitted(known.get()).run();
        }
        Instant now = time.now();
        try {
            return admit(new Ticket(ticket, Submission.of(key, request, now), submitter, comparedWith));
        } catch (ReckonException e) {
            throw request.dryRun() || RecoveryNeeded.caused(e) ? e : refuse(key, now, ticket, e);
        }
    }

    /** The submissions that have not reached the ledger, oldest first. */
    public List<Ticket> underWay() {
        return intake.underWay();
    }

    /** Stops planning the submissions that the ledger has cancelled. */
    public void stopCancelled() {
        intake.stopCancelled();
    }

    /**
     * Planning takes time, in which a rival may take the key, and the key's run may get its plan or fail. Then neither the
     * plan nor its failure is about what the request has become, and it starts over as that.
     */
    private Run admit(Ticket ticket) {
        try {
            Optional<Run> run = Optional.empty();
            while (run.isEmpty()) {
                run = attempt(ticket, kindOf(ticket));
            }
            return run.get();
        } finally {
            intake.leave(ticket);
            if (!ticket.laps.isEmpty()) {
                LOG.info("Admission of {} took {}", ticket.submission.key(), ticket.laps);
            }
        }
    }

    /** Empty if the request is no longer of that kind. */
    private Optional<Run> attempt(Ticket ticket, RequestKind kind) {
        try {
            return switch (kind) {
                case RequestKind.New _ -> newRun.admit(ticket);
                case RequestKind.Repeated(String runId) -> repeatedRun.admit(ticket, runId);
                case RequestKind.Waiting(String runId) -> waitingRun.admit(ticket, runId);
            };
        } catch (ReckonException | RunStandsException e) {
            if (ticket.isCancelled() || kind.equals(kindOf(ticket))) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private RequestKind kindOf(Ticket ticket) {
        return RequestKind.of(majority.read(view -> view.run(ticket.submission.key())));
    }

    /** The refusal is final for this ticket, so its client must not be told to ask again. */
    private ReckonException refuse(String key, Instant now, String ticket, ReckonException cause) {
        boolean isMistake = cause.kind() == ReckonException.Kind.USAGE;
        majority.apply(new Command.Refuse(new Refusal(key, now.toEpochMilli(), cause.getMessage()), ticket, isMistake));
        return ReckonException.isOutage(cause) && !isMistake
                ? new ReckonException(ReckonException.Kind.DATA, cause.getMessage())
                : cause;
    }
}
