package reckon.coordinator;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.api.ApiJson;
import reckon.api.Caller;
import reckon.api.PipelineRequest;
import reckon.api.QueueFullException;
import reckon.api.Request;
import reckon.api.Route;
import reckon.api.RunStatus;
import reckon.coordinator.admission.Ticket;
import reckon.coordinator.checks.RunChecks;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.RecordedAnswers;
import reckon.coordinator.project.Border;
import reckon.coordinator.project.GuestRoots;
import reckon.coordinator.project.SeriesStarts;
import reckon.coordinator.query.Audience;
import reckon.ledger.Announcement;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.LedgerView;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.net.Sha256;
import reckon.plan.Partitioning;
import reckon.plan.Priority;
import reckon.plan.Project;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.TaskReport;
import reckon.plan.TokenRole;
import reckon.plan.Trials;
import reckon.warehouse.TrialOutput;
import reckon.warehouse.Warehouse;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/**
 * The routes of docs/api.md that concern runs and series.
 *
 * @param leadership throws unless this coordinator leads
 */
record CoordinatorApi(
        Majority majority,
        Warehouse warehouse,
        String warehouseAddress,
        GuestRoots guests,
        Supplier<Leadership> leadership) {

    /** A client then asks again. */
    private static final Duration LONGEST_RETIREMENT = Duration.ofMinutes(30);

    private static final Duration LONGEST_PUBLICATION = Duration.ofSeconds(3);

    private record Output(
            String key,
            String output,
            SortedMap<String, List<String>> tables,
            List<OutputPart> files,
            @Nullable String notice,
            Handover handover) {
        static Output of(
                String key,
                String output,
                List<TaskReport.OutputFile> files,
                @Nullable String notice,
                Handover handover) {
            return new Output(
                    key,
                    output,
                    files.stream()
                            .collect(Collectors.groupingBy(
                                    TaskReport.OutputFile::table,
                                    TreeMap::new,
                                    Collectors.mapping(TaskReport.OutputFile::location, Collectors.toList()))),
                    files.stream()
                            .map(file -> new OutputPart(
                                    file.table(), file.location(), file.rows(), file.checksum(), file.partition()))
                            .toList(),
                    notice,
                    handover);
        }
    }

    /** By which a client checks its own reading of a file. */
    private record OutputPart(
            String table,
            String location,
            long rows,
            @Nullable Integer crc32c,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Partitioning.Value> partition) {}

    private record SeriesStart(@Nullable Long last) {}

    private record Retirement(boolean forget) {}

    /** All that is read of a submission which may be too large to be parsed yet. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Heading(@Nullable String key, @Nullable Boolean dryRun) {}

    List<Route> routes() {
        RecordedAnswers answers = new RecordedAnswers(majority);
        Stream<Route> withPipelines = Stream.of(
                Route.post(
                        "/v1/explain",
                        request -> Optional.of(
                                leadership.get().planner().requests().explain(pipelineOf(request)))),
                Route.post("/v1/runs", request -> Optional.of(submit(leadership.get(), request)))
                        .announcedBy(this::announce));
        Route prepare = Route.post(
                        "/v1/prepare",
                        request -> Optional.of(leadership
                                .get()
                                .preparations()
                                .prepare(pipelineOf(request), request.query().getOrDefault("ticket", ""))))
                .announcedBy(request -> Optional.ofNullable(request.query().get("ticket"))
                        .ifPresent(leadership.get().preparations()::notePoll))
                .openTo(TokenRole.SUBMITTER);
        Stream<Route> byName = Stream.of(
                Route.get("/v1/runs/*", request -> run(leadership.get(), request)),
                Route.get(
                        "/v1/runs/*/detail",
                        request -> majority.read(runIn(request))
                                .filter(run -> Audience.has(run, request.caller()))
                                .flatMap(leadership.get().views()::detail)),
                Route.get(
                        "/v1/runs/*/analysis",
                        request -> majority.read(runIn(request))
                                .filter(run -> Audience.has(run, request.caller()))
                                .flatMap(leadership.get().views()::analysis)),
                Route.get("/v1/runs/*/admission", request -> admission(leadership.get(), request.argument())),
                Route.slowGet("/v1/runs/*/output", request -> output(request.argument(), request.caller())),
                Route.postAnew("/v1/runs/*/cancel", request -> cancel(leadership.get(), request))
                        .openTo(TokenRole.ANALYST),
                Route.slowGet(
                        "/v1/runs/*/record", request -> record(leadership.get(), request.argument(), request.caller())),
                answers.once(Route.post("/v1/runs/*/retire", request -> retire(leadership.get(), request))),
                answers.once(Route.post(
                        "/v1/series/*",
                        request -> Optional.of(moveSeries(leadership.get(), request, Command.StartSeries::new)))),
                answers.once(Route.post(
                        "/v1/series/*/advance",
                        request -> Optional.of(moveSeries(leadership.get(), request, Command.AdvanceSeries::new)))));
        return Stream.concat(
                        Stream.concat(withPipelines.map(route -> route.openTo(TokenRole.ANALYST)), Stream.of(prepare))
                                .map(route -> route.inProjects(Route.Reach.OWN_PART)),
                        byName.map(route -> route.inProjects(Route.Reach.OWN_NAMES)))
                .toList();
    }

    private PipelineRequest pipelineOf(Request request) {
        return guests.pass(
                new Border(majority).pass(request.bodyAs(PipelineRequest.class), request.caller()), request.caller());
    }

    private Optional<ObjectNode> record(Leadership leader, String key, Caller caller) {
        leader.publisher().requireInStep();
        return majority.readFresh(view -> view.run(key))
                .map(run -> ShownRun.of(
                        run,
                        leader.views().status(run, caller),
                        majority,
                        warehouse,
                        warehouseAddress,
                        leader.publisher().failedPlans()));
    }

    /** The key's latest run, or the one that {@code ?id=} names. */
    private static Function<LedgerView, Optional<Run>> runIn(Request request) {
        String id = request.query().get("id");
        return view -> id == null
                ? view.run(request.argument())
                : view.runEver(id).filter(run -> run.key().equals(request.argument()));
    }

    private RunStatus submit(Leadership leader, Request request) {
        String ticket = request.query().get("ticket");
        PipelineRequest pipeline = pipelineOf(request);
        Caller caller = request.caller();
        caller.requireRightTo(Priority.parse(pipeline.priority()));
        if (!pipeline.dryRun()) {
            caller.require(TokenRole.SUBMITTER, "A run that is no trial (--dry-run)");
            pipeline.overrides().forEach(field -> caller.require(TokenRole.OPERATOR, "A run with `" + field + "`"));
        }
        try {
            return leader.views()
                    .status(
                            leader.admission()
                                    .admit(
                                            pipeline,
                                            submissionIdOf(request),
                                            caller.name(),
                                            request.query().get("compared_with")),
                            caller);
        } catch (QueueFullException e) {
            announce(request);
            throw e;
        } catch (ReckonException e) {
            if (ticket == null && e.getCause() instanceof Ticket.Ended) {
                throw new ReckonException(
                        e.kind(),
                        "%s. To start key '%s' again, add ?ticket=ID with a new ID, or use `reckon run`."
                                .formatted(LedgerState.CANCELLED, pipeline.key()),
                        e);
            }
            throw e;
        }
    }

    private static String submissionIdOf(Request request) {
        String ticket = request.query().get("ticket");
        // Tickets of earlier releases all came with the cluster's token.
        String scope =
                request.caller().equals(Caller.CLUSTER) ? "" : request.caller().name() + "\n";
        return Project.fullName(
                request.caller().project(),
                ticket == null
                        ? Command.Submit.NO_TICKET + UUID.randomUUID()
                        : Sha256.of(scope + ticket + " " + request.body()));
    }

    /** Its client is about to be told to ask again, so from now on a cancellation at any leader must end it. */
    private void announce(Request request) {
        String id = submissionIdOf(request);
        if (request.caller().role().includes(TokenRole.SUBMITTER)
                && request.query().containsKey("ticket")
                && !majority.read(view -> view.knowsSubmission(id))) {
            keyOfRealRun(request)
                    .filter(request.caller()::sees)
                    .ifPresent(key ->
                            announce(new Announcement(id, key, request.caller().name(), System.currentTimeMillis())));
        }
    }

    private void announce(Announcement submission) {
        majority.apply(new Command.Announce(submission));
    }

    /** Empty also for a wrong request, which its own work reports. */
    private static Optional<String> keyOfRealRun(Request request) {
        try {
            Optional<String> key = Optional.ofNullable(ApiJson.MAPPER.readValue(request.body(), Heading.class))
                    .filter(heading -> !Boolean.TRUE.equals(heading.dryRun()))
                    .map(Heading::key);
            key.ifPresent(Warehouse::checkKey);
            return key.filter(StandardCharsets.UTF_8.newEncoder()::canEncode);
        } catch (JacksonException | ReckonException e) {
            return Optional.empty();
        }
    }

    private static Optional<RunStatus> admission(Leadership leader, String key) {
        return leader.admission().underWay().stream()
                .filter(ticket -> ticket.submission.key().equals(key))
                .findFirst()
                .map(RunViews::beingPlanned);
    }

    private Optional<RunStatus> run(Leadership leader, Request request) {
        leader.publisher().requireUpToDate();
        String id = request.query().get("id");
        Function<LedgerView, Optional<Run>> find = runIn(request);
        // What becomes of one id is final, so a stale view can only be late. A key can pass to another run.
        if (id == null || majority.read(find).isEmpty()) {
            majority.apply(new Command.NoOp());
        }
        Optional<Run> run = awaitEnd(leader, find, request.waitOr(Duration.ZERO));
        leader.publisher().requireUpToDate();
        // Its client would wait for a run that does nothing more.
        run.filter(leader.publisher()::withholdsFailureOf).ifPresent(leader.publisher()::requireRecordOf);
        if (run.filter(found -> found.isTrial() && !found.state().isUndecided()).isPresent()) {
            // The warehouse has no record of its end.
            majority.secure();
        }
        return run.map(found -> leader.views().status(found, request.caller()));
    }

    private Optional<Run> awaitEnd(Leadership leader, Function<LedgerView, Optional<Run>> find, Duration limit) {
        var _ = majority.changes()
                .await(
                        limit,
                        () -> leader.publisher().isClosed()
                                || majority.read(find)
                                        .map(Run::state)
                                        .filter(state -> state.isUndecided() || state == Run.State.COMMITTED)
                                        .isEmpty());
        if (leader.publisher().isClosed()) {
            throw majority.notLeader();
        }
        return majority.read(find);
    }

    /** The caller may have seen the manifest a moment before the ledger calls the run published. */
    private void awaitPublication(Leadership leader, String key) {
        var _ = awaitEnd(
                leader, view -> view.run(key).filter(run -> run.state() == Run.State.COMMITTED), LONGEST_PUBLICATION);
    }

    private Optional<Output> output(String key, Caller caller) {
        // A ledger that is behind its warehouse would deny runs that are published.
        Leadership leader = leadership.get();
        leader.publisher().requireInStep();
        awaitPublication(leader, key);
        RunChecks checks = leader.checks();
        return leader.publisher().reading(() -> checkedOutput(key, caller, checks));
    }

    private Optional<Output> checkedOutput(String key, Caller caller, RunChecks checks) {
        Optional<Run> latest = majority.readFresh(view -> view.run(key));
        latest.ifPresent(run -> Audience.requireCaller(run, caller));
        if (latest.isPresent() && latest.get().state() == Run.State.TRIED) {
            return TrialOutput.of(warehouseAddress, latest.get().id()).find().map(found -> {
                checks.requireUnchanged(latest.get(), found);
                return Output.of(key, found.location(), found.files(), Trials.NOTICE, handoverOf(latest.get()));
            });
        }
        latest.ifPresent(checks::requireUnchanged);
        return latest.filter(Run::hasTables)
                .flatMap(run -> warehouse.find(run.key()))
                .map(published -> Output.of(
                        key, published.location(), published.files(), null, handoverOf(latest.orElseThrow())));
    }

    /** Read after the bytes are checked, which may take long. */
    private Handover handoverOf(Run run) {
        return majority.read(view -> Handover.of(run, view.publishedBeside(run)));
    }

    private Optional<RunStatus> cancel(Leadership leader, Request request) {
        String key = request.argument();
        Caller caller = request.caller();
        leader.publisher().requireUpToDate();

        List<Ticket> waiting = leader.admission().underWay().stream()
                .filter(ticket -> ticket.submission.key().equals(key))
                .toList();
        if (waiting.stream().noneMatch(ticket -> ticket.submission.request().dryRun())
                && majority.read(view -> view.run(key)).filter(Run::isTrial).isEmpty()) {
            caller.require(TokenRole.SUBMITTER, "To cancel a run that is no trial");
        }
        List<Announcement> announced = majority.read(view -> view.announced(key));
        waiting.stream()
                .filter(ticket -> !ticket.submission.request().dryRun()
                        && !majority.read(view -> view.knowsSubmission(ticket.id)))
                .forEach(ticket -> announce(ticket.announcement()));
        if (waiting.stream().anyMatch(ticket -> !ticket.submitter.equals(caller.name()))
                || majority.read(view -> hasAnothersRun(key, caller.name(), view))) {
            caller.require(TokenRole.OPERATOR, "To cancel another's run");
        }
        List<String> spared = caller.role().includes(TokenRole.OPERATOR)
                ? List.of()
                : new RecordedAnswers(majority)
                        .chosenOnce(
                                "spared",
                                request,
                                () -> announced.stream()
                                        .map(Announcement::submitter)
                                        .filter(name -> !name.equals(caller.name()))
                                        .distinct()
                                        .toList());
        Reply reply = majority.apply(new Command.Cancel(
                key,
                waiting.stream().map(ticket -> ticket.id).toList(),
                RecordedAnswers.ticketOf("cancel", request).orElse(null),
                caller.role().includes(TokenRole.OPERATOR) ? null : caller.name()));
        leader.admission().stopCancelled();
        Optional<Run> run = majority.read(view -> outcomeOfCancel(reply, key, view));
        run.ifPresent(leader.publisher()::requireRecordOf);
        run.ifPresent(leader.views()::requireCommitRecorded);
        if (!spared.isEmpty()
                && run.filter(found -> found.state().isCommitted()).isEmpty()) {
            // Nobody can tell a client that has given up from one that will ask again.
            majority.secure();
            caller.require(
                    TokenRole.OPERATOR,
                    "Nothing of this token's is open under key '%s' any more, but a submission of '%s' can still start it. To cancel that too"
                            .formatted(key, String.join("', '", spared)));
        }
        return run.map(found -> leader.views().status(found, caller))
                .or(() -> waiting.stream()
                        .filter(ticket -> majority.read(view -> view.isCancelled(ticket.id)))
                        .findFirst()
                        .map(ticket -> RunViews.cancelled(ticket.submission)))
                .or(() -> announced.stream()
                        .filter(submission -> majority.read(view -> view.isCancelled(submission.ticket())))
                        .findFirst()
                        .map(RunViews::cancelled));
    }

    private static boolean hasAnothersRun(String key, String submitter, LedgerView view) {
        return view.run(key)
                .filter(run -> run.state().isUndecided()
                        && !submitter.equals(run.terms().submitter()))
                .isPresent();
    }

    /** A refusal does not carry its run. One that was admitted since is not ended, and so is no answer. */
    static Optional<Run> outcomeOfCancel(Reply reply, String key, LedgerView now) {
        return reply instanceof Reply.Changed changed
                ? Optional.of(changed.run())
                : now.unfailedRun(key).filter(found -> !found.state().isUndecided());
    }

    /** Answers when the files are gone, and the warehouse has the record. */
    private Optional<RunStatus> retire(Leadership leader, Request request) {
        boolean forget =
                !request.body().isBlank() && request.bodyAs(Retirement.class).forget();
        leader.publisher().requireInStep();
        awaitPublication(leader, request.argument());

        if (majority.require(new Command.Retire(request.argument(), forget)) instanceof Reply.Changed(Run before)
                && before.retention() == Retention.RETIRED) {
            // A backup may have brought its files back.
            leader.publisher().audit();
        }
        Supplier<Optional<Run>> retired = () -> majority.read(view -> view.run(request.argument()))
                .filter(run -> run.retention() != Retention.RETIRING);
        var _ = majority.changes()
                .await(
                        LONGEST_RETIREMENT,
                        () -> leader.publisher().isClosed() || retired.get().isPresent());
        return Optional.of(leader.views().status(retired.get().orElseThrow(majority::notLeader), request.caller()));
    }

    private Map<String, Long> moveSeries(Leadership leader, Request request, BiFunction<String, Long, Command> move) {
        long last = Optional.ofNullable(request.bodyAs(SeriesStart.class).last())
                .orElseThrow(() -> new ReckonException(ReckonException.Kind.USAGE, "the request needs `last`"));
        leader.publisher().requireInStep();
        String name = request.argument();
        Command command = move.apply(name, last);
        SeriesStarts starts = new SeriesStarts(majority);
        starts.requireRightToMove(request.caller(), name, last);
        if (command instanceof Command.StartSeries) {
            starts.requireNoMoveBetweenProjects(request.caller(), name, last);
        }
        Reply reply = majority.apply(command);
        Long standing = majority.read(LedgerView::series).get(name);
        // Either answer tells where the series stands.
        if (standing != null) {
            leader.publisher().recordNewSeries();
            if (leader.publisher().shownSeries().getOrDefault(name, -1L) < standing) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE,
                        "Series '%s' already exists, with numbers that the warehouse has not recorded yet"
                                .formatted(name));
            }
        }
        if (reply instanceof Reply.Refused refused) {
            throw Majority.asMistake(refused);
        }
        return Map.of(name, last);
    }
}
