package reckon.coordinator;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.PipelineRequest;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Refusal;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.planner.Planned;

/** Turns a request into a run in the ledger, or into a refusal there, for one term. Its methods block. */
final class Admission {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

    private final Services services;
    private final Publisher publisher;
    private final SchedulerHost scheduler;
    private final Queue<Ticket> tickets = new ConcurrentLinkedQueue<>();

    Admission(Services services, Publisher publisher, SchedulerHost scheduler) {
        this.services = services;
        this.publisher = publisher;
        this.scheduler = scheduler;
    }

    Run admit(PipelineRequest request) {
        String key = Submission.keyOf(request);
        Instant now = Instant.now();
        try {
            return admit(new Ticket(Submission.of(request, now)));
        } catch (ReckonException e) {
            services.majority().apply(new Command.Refuse(new Refusal(key, now.toEpochMilli(), e.getMessage())));
            throw e;
        }
    }

    /** The submissions that have not reached the ledger, oldest first. */
    List<Submission> underWay() {
        return tickets.stream().map(ticket -> ticket.submission).toList();
    }

    /** Ends the key's submissions that have not reached the ledger, and returns the first. */
    Optional<Submission> cancel(String key) {
        List<Ticket> own = tickets.stream()
                .filter(ticket -> ticket.submission.key().equals(key))
                .toList();
        own.forEach(Ticket::cancel);
        return own.stream().map(ticket -> ticket.submission).findFirst();
    }

    private Run admit(Ticket ticket) {
        String key = ticket.submission.key();
        tickets.add(ticket);
        try {
            ticket.laps.time("warehouse", () -> {
                publisher.requireInStep();
                publisher.checkPlaceOf(key);
            });
            // Its input may be long gone, and that should not be the answer.
            if (committedRun(key)
                    .filter(run -> run.retention() != Retention.KEPT)
                    .isPresent()) {
                throw Majority.asMistake(Reply.Refused.retired(key));
            }
            Command.Admit admit = plan(ticket.submission, ticket.laps);
            return ticket.unlessCancelled(() -> record(admit, ticket.laps))
                    .or(() -> committedRun(key).map(_ -> record(admit, ticket.laps)))
                    .orElseThrow(() -> new ReckonException(ReckonException.Kind.DATA, LedgerState.CANCELLED));
        } finally {
            tickets.remove(ticket);
            LOG.info("Admission of {} took {}", key, ticket.laps);
        }
    }

    private Optional<Run> committedRun(String key) {
        return services.majority()
                .read(view -> view.run(key))
                .filter(run -> run.state().isCommitted());
    }

    private Run record(Command.Admit admit, Laps laps) {
        if (publisher.isClosed()) {
            throw services.majority().notLeader();
        }
        return ((Reply.Admitted) laps.time("ledger", () -> services.majority().require(admit))).run();
    }

    /** Plans for what is visible now. The ledger starts the run only if that is still so at its turn. */
    Command.Admit plan(Submission submission, Laps laps) {
        PublishedRuns published = visibleRuns();
        Planned planned =
                services.planning().with(submission.request(), submission.time(), scheduler, laps, Planning::plan);
        return laps.time("encoding", () -> submission.command(planned, published));
    }

    private PublishedRuns visibleRuns() {
        publisher.awaitFirstPass();
        return new PublishedRuns(
                services.majority().read(view -> view.published().all()).stream()
                        .filter(run -> run.state() == Run.State.PUBLISHED
                                || publisher.visibleAtMillis(run.id()).isPresent())
                        .toList());
    }
}
