package reckon.coordinator;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reckon.api.ClusterStatus;
import reckon.api.NotLeaderException;
import reckon.api.PipelineRequest;
import reckon.api.Request;
import reckon.api.Route;
import reckon.api.RunStatus;
import reckon.coordinator.admission.Cancellation;
import reckon.coordinator.admission.Ticket;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.commit.RecordedNumbers;
import reckon.coordinator.planning.PublishedView;
import reckon.coordinator.running.SchedulerHost;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.LedgerView;
import reckon.ledger.Refusal;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.net.Sha256;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.TaskReport;
import reckon.plan.WarehouseMark;
import reckon.protocol.WorkerInfo;
import reckon.raft.Standing;
import reckon.schedule.WorkerView;
import reckon.web.Metrics;

/**
 * The routes of docs/api.md that concern runs, series and status.
 *
 * @param leadership throws unless this coordinator leads
 */
record CoordinatorApi(
        CoordinatorConfig config, Services services, Supplier<Leadership> leadership, BooleanSupplier warmingUp) {
    private static final int LISTED_RUNS = 1000;

    /** A client then asks again. */
    private static final Duration LONGEST_RETIREMENT = Duration.ofMinutes(30);

    private record Output(String key, String output, SortedMap<String, List<String>> tables) {}

    private record SeriesStart(@Nullable Long last) {}

    private record Retirement(boolean forget) {}

    List<Route> routes() {
        return List.of(
                Route.get("/v1/node", _ -> Optional.of(self())),
                Route.get("/v1/status", _ -> Optional.of(status(leadership.get()))),
                Route.post(
                        "/v1/explain",
                        request -> Optional.of(
                                leadership.get().admission().explain(request.bodyAs(PipelineRequest.class)))),
                Route.post("/v1/runs", request -> Optional.of(submit(leadership.get(), request))),
                Route.get("/v1/runs/*", request -> run(leadership.get(), request)),
                Route.get("/metrics", _ -> Optional.of(metrics())),
                Route.get("/v1/runs/*/detail", request -> detail(leadership.get(), request.argument())),
                Route.get("/v1/runs/*/admission", request -> admission(leadership.get(), request.argument())),
                Route.slowGet("/v1/runs/*/output", request -> output(request.argument())),
                Route.postAnew("/v1/runs/*/cancel", request -> cancel(leadership.get(), request.argument())),
                Route.post("/v1/runs/*/retire", request -> retire(leadership.get(), request)),
                Route.post(
                        "/v1/series/*",
                        request -> Optional.of(moveSeries(leadership.get(), request, Command.StartSeries::new))),
                Route.post(
                        "/v1/series/*/advance",
                        request -> Optional.of(moveSeries(leadership.get(), request, Command.AdvanceSeries::new))));
    }

    private ClusterStatus.Self self() {
        Standing standing = services.majority().ledger().standing();
        return new ClusterStatus.Self(
                config.id(),
                config.address().toString(),
                ProcessHandle.current().pid(),
                ProcessHandle.current()
                                .info()
                                .totalCpuDuration()
                                .orElse(Duration.ZERO)
                                .toMillis()
                        / 1000.0,
                config.folder().toString(),
                standing.phase() != Standing.Phase.VOTING
                        ? standing.detail()
                        : warmingUp.getAsBoolean() ? "warming up" : null,
                standing.phase() == Standing.Phase.BLOCKED,
                services.majority().otherLeader());
    }

    private ClusterStatus status(Leadership leader) {
        record Read(List<Run> runs, List<Refusal> refusals, SortedMap<String, Long> series) {}
        Optional<String> outdated = leader.publisher().whyOutdated();
        List<Ticket> underWay =
                outdated.isPresent() ? List.of() : leader.admission().underWay();
        Read read = services.majority()
                .readFresh(view -> outdated.isPresent()
                        ? new Read(List.of(), view.refusals(), new TreeMap<>())
                        : new Read(view.runs(), view.refusals(), view.series()));
        RecordedNumbers recorded =
                leader.publisher().awaitNumbers(read.runs(), read.series().keySet());
        return new ClusterStatus(
                services.majority().ledger().members().stream()
                        .map(member -> new ClusterStatus.Coordinator(
                                member.id(),
                                CoordinatorConfig.addressOf(member).toString(),
                                member.id().equals(config.id())))
                        .toList(),
                workers(leader.scheduler()),
                listed(leader, read.runs(), underWay, recorded),
                read.refusals().stream()
                        .map(refusal -> new ClusterStatus.Refusal(
                                refusal.key(),
                                Instant.ofEpochMilli(refusal.submittedAtMillis())
                                        .toString(),
                                refusal.error()))
                        .toList(),
                recorded.shown(read.series(), read.runs()),
                leader.catalog().lastKnown(),
                warehouse(leader.publisher()
                        .problem()
                        .or(() -> leader.publisher().obstacle().map("waiting for "::concat))),
                outdated.map(_ -> leader.publisher().isBehind()
                                ? "the ledger is behind its warehouse"
                                : "the ledger has not been compared with its warehouse since the start")
                        .orElse(null));
    }

    private ClusterStatus.Warehouse warehouse(Optional<String> problem) {
        Optional<WarehouseMark> mark = services.majority().read(LedgerView::warehouse);
        return new ClusterStatus.Warehouse(
                services.warehouseAddress(),
                mark.map(WarehouseMark::warehouseId).orElse(null),
                mark.map(WarehouseMark::epoch).orElse(0L),
                problem.orElse(null));
    }

    /** One for each key. A submission that is being planned takes the place of its key's failed run. */
    private static List<RunStatus> listed(
            Leadership leader, List<Run> runs, List<Ticket> underWay, RecordedNumbers recorded) {
        Map<String, Ticket> planning = new LinkedHashMap<>();
        underWay.forEach(ticket -> planning.putIfAbsent(ticket.submission.key(), ticket));
        List<RunStatus> listed = new ArrayList<>();
        for (int i = 0; i < runs.size(); i++) {
            Run run = runs.get(i);
            Ticket again = planning.get(run.key());
            if (run.state() != Run.State.FAILED
                    || again == null
                    || again.submission.time().toEpochMilli() <= run.admittedAtMillis()) {
                planning.remove(run.key());
                if (i >= runs.size() - LISTED_RUNS || run.state().isUndecided()) {
                    listed.add(leader.views().status(run, recorded.has(run)));
                }
            }
        }
        planning.values().forEach(ticket -> listed.add(RunViews.beingPlanned(ticket)));
        return listed;
    }

    private Route.Page metrics() {

        try {
            return Metrics.of(self(), Optional.of(status(leadership.get())));
        } catch (NotLeaderException e) {
            return Metrics.of(self(), Optional.empty());
        }
    }

    private Optional<Route.Page> detail(Leadership leader, String key) {
        return services.majority().read(view -> view.run(key)).flatMap(leader.views()::detail);
    }

    private static List<ClusterStatus.Worker> workers(SchedulerHost scheduler) {
        List<ClusterStatus.Worker> workers = new ArrayList<>();
        scheduler.workers().forEach(view -> workers.add(worker(view, view.sitsOut())));
        scheduler.keptOut().all().forEach(out -> {
            workers.removeIf(worker -> worker.id().equals(out.worker().id()) && !worker.alive());
            if (workers.stream()
                    .noneMatch(worker -> worker.id().equals(out.worker().id()))) {
                workers.add(worker(new WorkerView(out.worker(), false, 0), "kept out, since " + out.cause()));
            }
        });
        return workers;
    }

    private static ClusterStatus.Worker worker(WorkerView view, @Nullable String waitingFor) {
        WorkerInfo info = view.worker();
        return new ClusterStatus.Worker(
                info.id(),
                info.machine(),
                info.zone(),
                info.address(),
                info.slots(),
                info.memoryBytes(),
                info.pid(),
                info.dir(),
                view.alive(),
                view.attempts(),
                waitingFor);
    }

    private static RunStatus submit(Leadership leader, Request request) {
        String ticket = request.query().get("ticket");
        PipelineRequest pipeline = request.bodyAs(PipelineRequest.class);
        String id = ticket == null
                ? Command.Submit.NO_TICKET + UUID.randomUUID()
                : Sha256.of(ticket + " " + request.body());
        try {
            return leader.views().status(leader.admission().admit(pipeline, id));
        } catch (ReckonException e) {
            if (ticket == null && LedgerState.CANCELLED.equals(e.getMessage())) {
                throw new ReckonException(
                        e.kind(),
                        "%s. To start key '%s' again, add ?ticket=ID with a new ID, or use `reckon run`."
                                .formatted(LedgerState.CANCELLED, pipeline.key()),
                        e);
            }
            throw e;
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
        Function<LedgerView, Optional<Run>> find = view -> id == null
                ? view.run(request.argument())
                : view.runEver(id).filter(run -> run.key().equals(request.argument()));
        // What becomes of one id is final, so a stale view can only be late. A key can pass to another run.
        if (id == null || services.majority().read(find).isEmpty()) {
            services.majority().apply(new Command.NoOp());
        }
        Optional<Run> run = awaitEnd(leader, find, request.waitOr(Duration.ZERO));
        leader.publisher().requireUpToDate();
        return run.map(leader.views()::status);
    }

    private Optional<Run> awaitEnd(Leadership leader, Function<LedgerView, Optional<Run>> find, Duration limit) {
        var _ = services.changes()
                .await(
                        limit,
                        () -> leader.publisher().isClosed()
                                || services.majority()
                                        .read(find)
                                        .map(Run::state)
                                        .filter(state -> state.isUndecided() || state == Run.State.COMMITTED)
                                        .isEmpty());
        if (leader.publisher().isClosed()) {
            throw services.majority().notLeader();
        }
        return services.majority().read(find);
    }

    private Optional<Output> output(String key) {
        // A ledger that is behind its warehouse would deny runs that are published.
        Publisher publisher = leadership.get().publisher();
        publisher.requireInStep();
        return publisher.reading(() -> checkedOutput(key));
    }

    private Optional<Output> checkedOutput(String key) {
        Optional<Run> run = services.majority()
                .readFresh(view -> view.run(key))
                .filter(found -> found.state().isCommitted() && found.retention() == Retention.KEPT);
        run.ifPresent(found -> PublishedView.requireWhole(services, found));
        return run.flatMap(_ -> services.warehouse().find(key))
                .map(published -> new Output(
                        key,
                        published.location(),
                        published.files().stream()
                                .collect(Collectors.groupingBy(
                                        TaskReport.OutputFile::table,
                                        TreeMap::new,
                                        Collectors.mapping(TaskReport.OutputFile::location, Collectors.toList())))));
    }

    private Optional<RunStatus> cancel(Leadership leader, String key) {
        leader.publisher().requireUpToDate();
        List<Ticket> waiting = leader.admission().cancel(key);
        Majority majority = services.majority();
        Optional<Run> run = Cancellation.of(
                new Command.Cancel(
                        key, waiting.stream().map(ticket -> ticket.id).toList()),
                majority::apply,
                () -> majority.read(view -> waiting.isEmpty() ? view.run(key) : view.unfailedRun(key)));
        // No ticket would tell the next leader of these, and their own threads may not get to record them.
        waiting.stream()
                .filter(ticket -> ticket.id.startsWith(Command.Submit.NO_TICKET))
                .forEach(ticket -> majority.apply(new Command.Refuse(
                        new Refusal(key, ticket.submission.time().toEpochMilli(), LedgerState.CANCELLED),
                        ticket.id,
                        false)));
        run.ifPresent(leader.publisher()::awaitRecordOf);
        return run.map(leader.views()::status)
                .or(() -> waiting.stream().findFirst().map(ticket -> RunViews.cancelled(ticket.submission)));
    }

    /** Answers when the files are gone, and the warehouse has the record. */
    private Optional<RunStatus> retire(Leadership leader, Request request) {
        boolean forget =
                !request.body().isBlank() && request.bodyAs(Retirement.class).forget();
        leader.publisher().requireInStep();
        Majority majority = services.majority();
        if (majority.require(new Command.Retire(request.argument(), forget)) instanceof Reply.Changed(Run before)
                && before.retention() == Retention.RETIRED) {
            // A backup may have brought its files back.
            leader.publisher().audit();
        }
        Supplier<Optional<Run>> retired = () -> majority.read(view -> view.run(request.argument()))
                .filter(run -> run.retention() != Retention.RETIRING);
        var _ = services.changes()
                .await(
                        LONGEST_RETIREMENT,
                        () -> leader.publisher().isClosed() || retired.get().isPresent());
        return Optional.of(leader.views().status(retired.get().orElseThrow(majority::notLeader)));
    }

    private Map<String, Long> moveSeries(Leadership leader, Request request, BiFunction<String, Long, Command> move) {
        long last = Optional.ofNullable(request.bodyAs(SeriesStart.class).last())
                .orElseThrow(() -> new ReckonException(ReckonException.Kind.USAGE, "the request needs `last`"));
        leader.publisher().requireInStep();
        String name = request.argument();
        Reply reply = services.majority().apply(move.apply(name, last));
        Long standing = services.majority().read(LedgerView::series).get(name);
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
