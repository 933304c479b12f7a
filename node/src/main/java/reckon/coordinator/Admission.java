package reckon.coordinator;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.PipelineRequest;
import reckon.input.Delivery;
import reckon.input.InputFiles;
import reckon.input.Parallel;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Refusal;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.PlanningThread;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.StagePlan;
import reckon.plan.night.Night;
import tools.jackson.databind.node.ObjectNode;

/** Turns a request into a run in the ledger, or into a refusal there, for one term. Its methods block. */
final class Admission {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

    private final Services services;
    private final Publisher publisher;
    private final SchedulerHost scheduler;
    private final Queue<Ticket> tickets = new ConcurrentLinkedQueue<>();

    private record Prepared(Command.Admit admit, Repeats repeats) {}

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
    List<Ticket> underWay() {
        return List.copyOf(tickets);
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
            ticket.laps.time("warehouse", publisher::requireInStep);
            Prepared prepared = prepareBesideCheck(ticket);
            Command.Admit admit = prepared.admit();
            Reply.Admitted admitted = ticket.unlessCancelled(() -> record(admit, ticket.laps))
                    .or(() -> committedRun(key).map(_ -> record(admit, ticket.laps)))
                    .orElseThrow(() -> new ReckonException(ReckonException.Kind.DATA, LedgerState.CANCELLED));
            tickets.remove(ticket);
            PublishedView.requireWhole(services, admitted.run());
            return admitted.attached()
                    ? ticket.laps.time(
                            "comparing",
                            () -> prepared.repeats().attach(admitted.run(), admit.digest(), publisher::isClosed))
                    : admitted.run();
        } finally {
            tickets.remove(ticket);
            LOG.info("Admission of {} took {}", key, ticket.laps);
        }
    }

    /** The warehouse is checked while the plan is made, and what is wrong with it comes before all else. */
    private Prepared prepareBesideCheck(Ticket ticket) {
        String key = ticket.submission.key();
        CompletableFuture<String> place = Parallel.start("place-check", () -> {
            publisher.checkPlaceOf(key);
            return key;
        });
        try {
            // Its input may be long gone, and that should not be the answer.
            if (committedRun(key)
                    .filter(run -> run.retention() != Retention.KEPT)
                    .isPresent()) {
                throw Majority.asMistake(Reply.Refused.retired(key));
            }
            return PlanningThread.call(() -> prepare(ticket, null), () -> {
                if (place.isDone()) {
                    var _ = Parallel.await(place);
                }
                requireWanted(ticket);
            });
        } finally {
            var _ = Parallel.await(place);
        }
    }

    /** A submission whose key has a run gets that run for its answer, however late. */
    private void requireWanted(Ticket ticket) {
        ticket.whyUnwanted(Instant.now())
                .filter(_ -> services.majority()
                        .read(view -> view.unfailedRun(ticket.submission.key()))
                        .isEmpty())
                .ifPresent(cause -> {
                    throw new ReckonException(ReckonException.Kind.DATA, cause);
                });
    }

    private Optional<Run> committedRun(String key) {
        return services.majority()
                .read(view -> view.run(key))
                .filter(run -> run.state().isCommitted());
    }

    private Reply.Admitted record(Command.Admit admit, Laps laps) {
        if (publisher.isClosed()) {
            throw services.majority().notLeader();
        }
        return (Reply.Admitted) laps.time("ledger", () -> services.majority().require(admit));
    }

    /** Plans for what is visible now, over the input that the first plan pinned. */
    Command.Admit planAgain(Submission submission, StagePlan first) {
        return prepare(new Ticket(submission), new PinnedInput(first.sources())).admit();
    }

    ObjectNode explain(PipelineRequest request) {
        PublishedView view = new PublishedView(visibleRuns(), services.warehouse(), request.key(), request.replaces());
        return services.planning()
                .with(request, Instant.now(), view, _ -> true, scheduler, new Laps(), Planning::explain);
    }

    /** A run that is retired meanwhile can take its files away under the plan, which is no fault of the request. */
    private Prepared prepare(Ticket ticket, @Nullable PinnedInput pinned) {
        while (true) {
            PublishedRuns published = visibleRuns();
            try {
                return prepare(ticket, pinned, published);
            } catch (ReckonException e) {
                if (retired(visibleRuns()) == retired(published)) {
                    throw e;
                }
            }
        }
    }

    private static long retired(PublishedRuns published) {
        return published.all().stream()
                .filter(run -> run.retention() != Retention.KEPT)
                .count();
    }

    private Prepared prepare(Ticket ticket, @Nullable PinnedInput pinned, PublishedRuns published) {
        Submission submission = ticket.submission;
        Laps laps = ticket.laps;
        PipelineRequest request = submission.request();
        PublishedView view = new PublishedView(published, services.warehouse(), submission.key(), request.replaces());
        Billing billing = services.planning()
                .with(
                        request,
                        submission.time(),
                        view,
                        path -> pinned == null || pinned.has(path),
                        scheduler,
                        laps,
                        planning -> new Billing(request, planning));
        if (pinned != null) {
            pinned.requireUnchangedIn(billing.stages().sources());
        }
        InputFiles input = services.planning().inputOf(request, scheduler);
        laps.time(
                "writers",
                () -> new Delivery(input, request.expect())
                        .awaitWriters(billing.stages().sources(), ticket::waitFor));
        Repeats repeats =
                new Repeats(services, new InputVersions(services.warehouse().records(), input), billing);
        Night night = laps.time("twins", () -> repeats.nightOf(submission));
        return new Prepared(laps.time("encoding", () -> submission.command(billing, night, published)), repeats);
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
