package reckon.coordinator.admission;

import static java.util.stream.Collectors.toSet;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.NotLeaderException;
import reckon.api.PipelineRequest;
import reckon.api.QueueFullException;
import reckon.api.RunStandsException;
import reckon.commit.RecoveryNeeded;
import reckon.coordinator.Laps;
import reckon.coordinator.Majority;
import reckon.coordinator.Services;
import reckon.coordinator.checks.RunChecks;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.compare.ComparedRuns;
import reckon.coordinator.index.ClaimBuilder;
import reckon.coordinator.planning.Planning;
import reckon.coordinator.planning.PublishedView;
import reckon.coordinator.running.SchedulerHost;
import reckon.input.Parallel;
import reckon.input.catalog.AdmittedListing;
import reckon.input.catalog.Delivery;
import reckon.input.catalog.InputFiles;
import reckon.input.store.StoreRefusal;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.LedgerView;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Refusal;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.PlanningThread;
import reckon.plan.Priority;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.RunProfile;
import reckon.plan.index.Amendment;
import reckon.schedule.WorkerView;
import tools.jackson.databind.node.ObjectNode;

/** Turns a request into a run in the ledger, or into a refusal there, for one term. Its methods block. */
public final class Admission {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

    /** @param scene sets what its run is shown */
    public record Adoption(String index, Consumer<PublishedView> scene) {}

    /** By their keys, the runs that are building claims for a request. */
    public final Map<String, Adoption> awaitedAdoptions = new ConcurrentHashMap<>();

    public final RunChecks checks;

    private final Services services;
    private final Publisher publisher;
    private final SchedulerHost scheduler;
    private final Queue<Ticket> tickets = new ConcurrentLinkedQueue<>();
    private final Map<String, List<String>> warnings = new ConcurrentHashMap<>();

    /** @param repeats null if it is {@link Unplanned} */
    private record Prepared(Command.Admit admit, @Nullable Repeats repeats) {}

    public Admission(Services services, Publisher publisher, SchedulerHost scheduler) {
        this.services = services;
        this.publisher = publisher;
        this.scheduler = scheduler;
        checks = new RunChecks(services, services.planning().workerReads(scheduler));
    }

    /** @param ticket equal for the repeats of one submission */
    public Run admit(PipelineRequest request, String ticket, String submitter) {
        String key = Submission.keyOf(request, ticket);
        Optional<Reply> known = services.majority().read(view -> view.answerTo(ticket, key));
        if (known.isPresent()) {
            return admitted(known.get()).run();
        }
        Instant now = Instant.now();
        try {
            Ticket own = new Ticket(ticket, Submission.of(key, request, now), submitter);
            return admitOrJoinRival(own);
        } catch (ReckonException e) {
            if (request.dryRun() || RecoveryNeeded.caused(e)) {
                throw e;
            }
            services.majority()
                    .apply(new Command.Refuse(
                            new Refusal(key, now.toEpochMilli(), e.getMessage()),
                            ticket,
                            e.kind() == ReckonException.Kind.USAGE));
            // The refusal is final for this ticket, so its client must not be told to ask again.
            throw ReckonException.isOutage(e) && e.kind() != ReckonException.Kind.USAGE
                    ? new ReckonException(ReckonException.Kind.DATA, e.getMessage())
                    : e;
        }
    }

    public Holds holds() {
        return new Holds(services, publisher, scheduler);
    }

    /** The submissions that have not reached the ledger, oldest first. */
    public List<Ticket> underWay() {
        return List.copyOf(tickets);
    }

    /** Stops planning the submissions that the ledger has cancelled. */
    public void stopCancelled() {
        tickets.stream()
                .filter(ticket -> services.majority().read(view -> view.isCancelled(ticket.id)))
                .forEach(Ticket::cancel);
    }

    /** An equal submission may have taken its place in the queue while this one was bound, and only one of them with a plan. */
    private Run admitOrJoinRival(Ticket ticket) {
        String key = ticket.submission.key();
        boolean wasFree = unfailedRunIdOf(key).isEmpty();
        Optional<Run> unplanned = attachUnplanned(ticket);
        try {
            return unplanned.orElseGet(() -> admit(ticket));
        } catch (RunStandsException e) {
            return wasFree && unfailedRunIdOf(key).isPresent()
                    ? admitOrJoinRival(ticket)
                    : attachUnplanned(ticket).or(() -> attachUnbound(ticket, e)).orElseThrow(() -> e);
        } catch (ReckonException e) {
            if (e.kind() == ReckonException.Kind.USAGE
                    && wasFree
                    && unfailedRunIdOf(key).isPresent()) {
                return admitOrJoinRival(ticket);
            }
            throw e;
        }
    }

    private Optional<Run> attachUnbound(Ticket ticket, RunStandsException failure) {
        boolean isUnbound = failure.getCause() instanceof ReckonException cause
                && cause.getCause() instanceof ReckonException binding
                && binding.kind() == ReckonException.Kind.USAGE;
        Optional<Run> run =
                isUnbound ? UnboundRepeats.repeatedBy(ticket.submission, failure, services) : Optional.empty();
        run.ifPresent(this::requireWhole);
        return run;
    }

    private Run admit(Ticket ticket) {
        String key = ticket.submission.key();
        if (services.majority().read(view -> view.unfailedRun(key)).isEmpty()) {
            Priority priority = ticket.submission.terms().priority();
            // Clients repeat a submission until there is room, and each would be planned in vain.
            services.majority().read(view -> view.unlessRoomFor(priority)).ifPresent(Admission::admitted);
            scheduler.expect(priority);
        }
        announceBehindFailedRun(ticket);
        tickets.add(ticket);
        try {
            Prepared prepared = sparingItsRun(
                    ticket,
                    () -> holds().outlast(ticket, () -> {
                        ticket.laps.time("warehouse", () -> publisher.requireInStep(key));
                        LastSeen.require(ticket.submission.request(), services.majority());
                        return prepareBesideCheck(ticket);
                    }));
            Command.Admit admit = prepared.admit();
            Optional.ofNullable(prepared.repeats())
                    .ifPresent(repeats -> repeats.refuseOtherFiles(ticket.submission, admit.profile()));
            scheduler.plans().expect(admit.plan());
            Reply.Admitted admitted = ticket.unlessCancelled(() -> record(admit, ticket))
                    .or(() -> committedRun(key).map(_ -> record(admit, ticket)))
                    .orElseThrow(() -> new ReckonException(ReckonException.Kind.DATA, LedgerState.CANCELLED));
            tickets.remove(ticket);
            requireWhole(admitted.run());
            Repeats repeats = prepared.repeats();
            if (admitted.attached() && repeats == null) {
                listingOf(admitted.run())
                        .ifPresent(first -> requireSameFiles(admitted.run(), first, ticket.submission));
            }
            return admitted.attached() && repeats != null
                    ? sparingItsRun(
                            ticket,
                            () -> ticket.laps.time(
                                    "comparing",
                                    () -> repeats.attach(admitted.run(), admit.digest(), publisher::isClosed)))
                    : admitted.run();
        } finally {
            tickets.remove(ticket);
            LOG.info("Admission of {} took {}", key, ticket.laps);
        }
    }

    /** A cancellation at the next leader would otherwise report that run as ended, and leave this submission alive. */
    private void announceBehindFailedRun(Ticket ticket) {
        if (!ticket.submission.request().dryRun()
                && services.majority()
                        .read(view -> !view.knowsSubmission(ticket.id)
                                && view.run(ticket.submission.key())
                                        .filter(run -> run.state() == Run.State.FAILED)
                                        .isPresent())) {
            services.majority().apply(new Command.Announce(ticket.announcement()));
        }
    }

    /** Empty unless the key's run has no plan yet. */
    private Optional<Run> attachUnplanned(Ticket ticket) {
        Supplier<Optional<Run>> unplanned = () -> services.majority()
                .read(view -> view.run(ticket.submission.key()))
                .filter(Unplanned::is);
        try {
            return unplanned.get().map(run -> attachTo(run, ticket));
        } catch (ReckonException e) {
            if (unplanned.get().isPresent()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private Run attachTo(Run unplanned, Ticket ticket) {
        AdmittedListing listing = listingOf(unplanned).orElse(null);
        Command.Admit admit =
                Unplanned.command(ticket.submission, unplanned.profile().reads(), listing);
        if (!admit.digest().equals(unplanned.digest()) && SameRequest.repeatsItsRun(services, ticket.submission)) {
            throw notComparable(
                    unplanned,
                    new ReckonException(
                            ReckonException.Kind.DATA,
                            "it names another input, and that run has not read its own yet"));
        }
        if (listing != null && admit.digest().equals(unplanned.digest())) {
            requireSameFiles(unplanned, listing, ticket.submission);
        }
        return record(admit, ticket).run();
    }

    private Optional<AdmittedListing> listingOf(Run run) {
        return services.majority()
                .read(view -> view.run(run.key()).filter(Unplanned::is).flatMap(_ -> view.execution(run.id())))
                .map(execution -> Unplanned.decode(execution.plan()).listing());
    }

    /** Without a plan, nothing tells whether the run would read a file in which the two differ. */
    private void requireSameFiles(Run unplanned, AdmittedListing first, Submission repeat) {
        try {
            first.differenceFrom(list(repeat)).ifPresent(path -> {
                throw new ReckonException(
                        ReckonException.Kind.DATA,
                        path + " has come, changed or gone since that run was admitted, and it has no plan yet");
            });
        } catch (ReckonException e) {
            throw notComparable(unplanned, e);
        }
    }

    private AdmittedListing list(Submission submission) {
        return services.planning().list(submission.request(), submission.time(), scheduler);
    }

    private static RunStandsException notComparable(Run run, ReckonException cause) {
        return new RunStandsException(
                "Key '%s' has a run, which is %s. This request cannot be compared with it now: %s"
                        .formatted(run.key(), run.state().name().toLowerCase(Locale.ROOT), cause.getMessage()),
                cause);
    }

    /** What keeps a repeat from being compared with its key's run is no failure of that run. */
    private <T> T sparingItsRun(Ticket ticket, Supplier<T> work) {
        try {
            return work.get();
        } catch (ReckonException e) {
            Run run = services.majority()
                    .read(view -> view.unfailedRun(ticket.submission.key()))
                    .filter(found -> found.state() != Run.State.VOID)
                    .orElse(null);
            if (run == null || e.kind() == ReckonException.Kind.USAGE || ticket.isCancelled()) {
                throw e;
            }
            throw notComparable(run, e);
        }
    }

    /** A file that is gone or damaged is the answer. A store that is away, or refuses, is no news of the run. */
    private void requireWhole(Run run) {
        if (run.state() != Run.State.PUBLISHED) {
            return;
        }
        try {
            var _ = publisher.reading(() -> {
                checks.requireUnchanged(run);
                return run;
            });
        } catch (ReckonException e) {
            throw e.kind().isTransient() || StoreRefusal.caused(e) ? notComparable(run, e) : e;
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
            return PlanningThread.call(() -> prepareFirst(ticket), () -> {
                if (place.isDone()) {
                    var _ = Parallel.await(place);
                }
                requireWanted(ticket);
            });
        } finally {
            var _ = Parallel.await(place);
        }
    }

    /** SQL that was admitted once is no bad pipeline, even if what it reads is gone now. */
    private Prepared prepareFirst(Ticket ticket) {
        try {
            return prepare(ticket, null, !ticket.submission.request().dryRun());
        } catch (ReckonException e) {
            if (e.kind() == ReckonException.Kind.USAGE && SameRequest.repeatsItsRun(services, ticket.submission)) {
                throw new ReckonException(ReckonException.Kind.DATA, e.getMessage(), e);
            }
            throw e;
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

    private Optional<String> unfailedRunIdOf(String key) {
        return services.majority().read(view -> view.unfailedRun(key)).map(Run::id);
    }

    private Optional<Run> committedRun(String key) {
        return services.majority()
                .read(view -> view.run(key))
                .filter(run -> run.state().isCommitted());
    }

    private Reply.Admitted record(Command.Admit admit, Ticket ticket) {
        if (publisher.isClosed()) {
            throw services.majority().notLeader();
        }
        return admitted(ticket.laps.time(
                "ledger",
                () -> services.majority()
                        .apply(new Command.Submit(
                                ticket.id,
                                admit.on(ticket.submission.terms().by(ticket.submitter)),
                                ticket.repeatedRunId))));
    }

    private static Reply.Admitted admitted(Reply reply) {
        if (reply instanceof Reply.Refused refused) {
            throw switch (refused.reason()) {
                case ENDED -> new ReckonException(ReckonException.Kind.DATA, refused.message());
                case STALE_EXECUTION -> new NotLeaderException(refused.message(), null);
                case TOO_MANY_RUNS -> new QueueFullException(refused.message());
                default -> Majority.asMistake(refused);
            };
        }
        return (Reply.Admitted) reply;
    }

    /**
     * Plans a queued run for what is visible now.
     *
     * @param pinned its input, unless an earlier release has admitted it without one
     */
    public Command.Admit planAgain(Submission submission, @Nullable PinnedInput pinned) {
        try {
            return prepare(new Ticket("", submission, ""), pinned, false).admit();
        } catch (ReckonException e) {
            if (pinned != null) {
                pinned.requireHoldersAmong(scheduler.workers().stream()
                        .filter(WorkerView::alive)
                        .map(view -> view.worker().machine())
                        .collect(toSet()));
            }
            throw e;
        }
    }

    public ObjectNode explain(PipelineRequest request) {
        LastSeen.require(request, services.majority());
        return services.planning()
                .with(request, Instant.now(), viewOf(request), _ -> {}, scheduler, new Laps(), Planning::explain);
    }

    public <T> T planWithoutClaims(
            PipelineRequest request, Instant now, UnaryOperator<PublishedView> scene, Function<Planning, T> work) {
        return services.planning()
                .with(request, now, scene.apply(viewOf(request).withoutClaims()), _ -> {}, scheduler, new Laps(), work);
    }

    private PublishedView viewOf(PipelineRequest request) {
        return new PublishedView(visibleRuns(), services.warehouse(), request.key(), request.replaces());
    }

    /** Retiring a run or forgetting its claims can take files away under the plan, which is no fault of the request. */
    private Prepared prepare(Ticket ticket, @Nullable PinnedInput pinned, boolean mayWait) {
        Submission submission = ticket.submission;
        while (true) {
            List<Amendment.Batch> amendments = services.majority().read(LedgerView::amendments);
            PublishedRuns published = visibleRuns();
            PublishedView view = new PublishedView(
                    published,
                    services.warehouse(),
                    submission.keyAmong(published),
                    submission.request().replaces());
            Optional.ofNullable(awaitedAdoptions.get(submission.key())).ifPresent(own -> own.scene.accept(view));
            if (submission.isComparison()) {
                view.compare(new ComparedRuns(services));
            }
            try {
                Optional<String> earlier = unfailedRunIdOf(submission.key());
                Prepared prepared = prepare(ticket, pinned, published, view);
                // If the run that it repeats has failed meanwhile, this is a new one, with its own time and snapshots.
                if (earlier.isEmpty() || earlier.equals(unfailedRunIdOf(submission.key()))) {
                    ticket.repeatedRunId = earlier.orElse(null);
                    return prepared;
                }
            } catch (ReckonException e) {
                List<Run> open = mayWait && e.kind() == ReckonException.Kind.USAGE
                        ? openBeside(published, submission.key())
                        : List.of();
                if (!view.awaitedFrom(open).isEmpty()
                        || Unplanned.onlyReadsOneOf(view.indexesAwaitedFrom(open), submission.request())
                        || new AwaitedColumns(services.majority(), view, e.getMessage()).mayComeFrom(open)) {
                    return new Prepared(
                            Unplanned.command(submission, Unplanned.publishedPathsOf(submission), list(submission)),
                            null);
                }
                if (retired(visibleRuns()) == retired(published)
                        && amendments.equals(services.majority().read(LedgerView::amendments))) {
                    throw e;
                }
            }
        }
    }

    /** The runs that a new one of this key would come after, and that its plan has not seen. */
    private List<Run> openBeside(PublishedRuns seen, String key) {
        Set<String> ids = seen.all().stream().map(Run::id).collect(toSet());
        return services.majority()
                .read(view -> view.unfailedRun(key).isPresent()
                        ? List.of()
                        : view.runs().stream()
                                .filter(run ->
                                        run.state().isUndecided() || run.state().isCommitted())
                                .filter(run -> !ids.contains(run.id()) && !run.isTrial())
                                .toList());
    }

    private static long retired(PublishedRuns published) {
        return published.all().stream()
                .filter(run -> run.retention() != Retention.KEPT)
                .count();
    }

    private Prepared prepare(Ticket ticket, @Nullable PinnedInput pinned, PublishedRuns published, PublishedView view) {
        Submission submission = ticket.submission;
        Laps laps = ticket.laps;
        PipelineRequest request = submission.request();
        Billing billing = services.planning()
                .with(
                        request,
                        submission.time(),
                        view,
                        pinned == null ? _ -> {} : pinned::narrow,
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
        RunProfile asked = repeats.profileOf(submission);
        RunProfile profile = buildsClaims(submission.key()) ? asked.buildingClaims() : asked;
        if (request.dryRun()) {
            Optional.of(TrialWarnings.of(profile, published))
                    .filter(found -> !found.isEmpty())
                    .ifPresent(found -> warnings.put(submission.key(), found));
        }
        return new Prepared(
                laps.time("encoding", () -> submission.command(billing, profile, published, view.opened())), repeats);
    }

    public ClaimBuilder claimBuilder() {
        return new ClaimBuilder(services, publisher, scheduler, this);
    }

    /** The ledger knows of a run that an earlier leader has submitted. */
    private boolean buildsClaims(String key) {
        return awaitedAdoptions.containsKey(key)
                || services.majority()
                        .read(view -> view.unfailedRun(key))
                        .filter(Run::buildsClaims)
                        .isPresent();
    }

    /** What this leader has found while it admitted the key. */
    public List<String> warningsOf(String key) {
        return warnings.getOrDefault(key, List.of());
    }

    public PublishedRuns visibleRuns() {
        publisher.awaitFirstPass();
        return services.majority()
                .read(LedgerView::published)
                .only(run -> run.state() == Run.State.PUBLISHED
                        || publisher.visibleAtMillis(run.id()).isPresent());
    }
}
