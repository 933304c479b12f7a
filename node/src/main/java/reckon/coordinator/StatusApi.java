package reckon.coordinator;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.api.Caller;
import reckon.api.ClusterStatus;
import reckon.api.NotLeaderException;
import reckon.api.Request;
import reckon.api.Route;
import reckon.api.RunStatus;
import reckon.commit.RecordedNumbers;
import reckon.coordinator.admission.Ticket;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.Ports;
import reckon.coordinator.query.Audience;
import reckon.coordinator.running.SchedulerHost;
import reckon.ledger.ContinuedSeries;
import reckon.ledger.LedgerView;
import reckon.ledger.Refusal;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.WarehouseMark;
import reckon.protocol.WorkerInfo;
import reckon.raft.Standing;
import reckon.schedule.WorkerView;
import reckon.web.Metrics;

/**
 * The routes of docs/api.md that tell how this node and the cluster stand.
 *
 * @param leadership throws unless this coordinator leads
 */
record StatusApi(
        CoordinatorConfig config,
        Majority majority,
        String warehouseAddress,
        Supplier<Leadership> leadership,
        BooleanSupplier warmingUp) {
    private static final int LISTED_RUNS = 1000;

    private static final int SHOWN_REFUSALS = 100;

    List<Route> routes() {
        return List.of(
                Route.get("/healthz", _ -> Optional.of(health())).openTo(null),
                Route.get("/v1/node", _ -> Optional.of(self())).inProjects(Route.Reach.OWN_PART),
                Route.get("/v1/status", request -> Optional.of(status(leadership.get(), request.caller())))
                        .inProjects(Route.Reach.OWN_PART),
                Route.get("/v1/series", request -> Optional.of(series(leadership.get(), request)))
                        .inProjects(Route.Reach.OWN_PART),
                Route.get("/metrics", request -> Optional.of(metrics(request.caller())))
                        .inProjects(Route.Reach.OWN_PART));
    }

    /** Whether a request to this coordinator can be answered: it votes, and knows a leader. */
    private Route.Answer health() {
        boolean ready = majority.ledger().standing().phase() == Standing.Phase.VOTING
                && majority.ledger().leaderId().isPresent();
        return new Route.Answer(ready ? 200 : 503, Map.of("ready", ready));
    }

    private ClusterStatus.Self self() {
        Standing standing = majority.ledger().standing();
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
                majority.otherLeader());
    }

    private ClusterStatus status(Leadership leader, Caller caller) {
        record Read(List<Run> runs, List<Refusal> refusals, SortedMap<String, Long> series) {}
        Optional<String> outdated = leader.publisher().whyOutdated();
        List<Ticket> underWay = outdated.isPresent()
                ? List.of()
                : Lists.filter(leader.admission().underWay(), ticket -> caller.sees(ticket.submission.key()));
        Read read = majority.readFresh(view -> outdated.isPresent()
                ? new Read(List.of(), view.refusals(), new TreeMap<>())
                : new Read(
                        Lists.filter(view.runs(), run -> caller.sees(run.key())),
                        view.refusals(),
                        seenBy(caller, view.series())));
        RecordedNumbers recorded =
                leader.publisher().awaitNumbers(read.runs(), read.series().keySet());
        List<Refusal> refusals = Lists.filter(read.refusals(), refusal -> caller.sees(refusal.key()));
        return new ClusterStatus(
                majority.ledger().members().stream()
                        .map(member -> new ClusterStatus.Coordinator(
                                member.id(),
                                Ports.addressOf(member).toString(),
                                member.id().equals(config.id())))
                        .toList(),
                workers(leader.scheduler()),
                listed(leader, read.runs(), underWay, recorded, caller),
                refusals.stream()
                        .skip(Math.max(0, refusals.size() - SHOWN_REFUSALS))
                        .map(refusal -> new ClusterStatus.Refusal(
                                refusal.key(),
                                Instant.ofEpochMilli(refusal.submittedAtMillis())
                                        .toString(),
                                Audience.errorOf(refusal, caller)))
                        .toList(),
                leader.preparations().latest(caller),
                leader.publisher().asFarAsRecorded(recorded.shown(read.series(), read.runs())),
                Lists.filter(leader.catalog().lastKnown(), namespace -> caller.sees(namespace.pattern())),
                warehouse(leader.publisher(), caller),
                outdated.map(_ -> whyNothingIsTold(leader)).orElse(null));
    }

    private static SortedMap<String, Long> seenBy(Caller caller, SortedMap<String, Long> series) {
        SortedMap<String, Long> seen = new TreeMap<>(series);
        seen.keySet().removeIf(name -> !caller.sees(name));
        return seen;
    }

    /**
     * @param warehouseId null until the ledger has a warehouse
     * @param project the caller's, or else that of the key which it has asked about
     * @param confined whether the caller sees only that project's series
     * @param continued for such a caller, the series outside that those continue
     * @param lineage for a submission's {@code compared_with}; null, like all else, while the ledger may be behind
     */
    private record Series(
            @Nullable String warehouseId,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String project,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean confined,
            SortedMap<String, Long> series,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<String, Long> continued,
            @Nullable String lineage,
            @Nullable String outdated) {}

    /** It answers also if it can tell nothing, since it is the submission that decides whether to wait for the warehouse. */
    private Series series(Leadership leader, Request request) {
        Optional<String> outdated = leader.publisher().whyOutdated();
        if (outdated.isPresent()) {
            return new Series(
                    null, Project.NONE, false, new TreeMap<>(), new TreeMap<>(), null, whyNothingIsTold(leader));
        }
        Caller caller = request.caller();
        return majority.read(view -> {
            String project = caller.isConfined()
                    ? caller.project()
                    : view.ownerOf(request.query().getOrDefault("key", ""));
            return new Series(
                    view.warehouse().map(WarehouseMark::warehouseId).orElse(null),
                    project,
                    caller.isConfined(),
                    leader.publisher().asFarAsRecorded(seenBy(caller, view.series())),
                    caller.isConfined()
                            ? leader.publisher().asFarAsRecorded(new ContinuedSeries(view).continuedBy(project))
                            : new TreeMap<>(),
                    view.lineage(project),
                    null);
        });
    }

    private static String whyNothingIsTold(Leadership leader) {
        return leader.publisher().isBehind()
                ? "the ledger is behind its warehouse"
                : "the ledger has not been compared with its warehouse since the start";
    }

    private ClusterStatus.Warehouse warehouse(Publisher publisher, Caller caller) {
        Optional<String> problem = publisher
                .problem()
                .or(() -> publisher.obstacle().filter(_ -> !caller.isConfined()).map("waiting for "::concat));
        Optional<WarehouseMark> mark = majority.read(LedgerView::warehouse);
        return new ClusterStatus.Warehouse(
                warehouseAddress,
                mark.map(WarehouseMark::warehouseId).orElse(null),
                mark.map(WarehouseMark::epoch).orElse(0L),
                problem.orElse(null),
                publisher.isInStep());
    }

    /** One for each key. A submission that is being planned takes the place of its key's failed run. */
    private static List<RunStatus> listed(
            Leadership leader, List<Run> runs, List<Ticket> underWay, RecordedNumbers recorded, Caller caller) {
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
                    listed.add(leader.views().status(run, recorded.has(run), caller));
                }
            }
        }
        planning.values().forEach(ticket -> listed.add(RunViews.beingPlanned(ticket)));
        return listed;
    }

    private Route.Page metrics(Caller caller) {
        try {
            Leadership leader = leadership.get();
            // A submission cannot be planned without a worker.
            int slotsWanted = leader.scheduler().slotsWanted()
                    + leader.admission().underWay().size();
            return Metrics.of(self(), Optional.of(status(leader, caller)), slotsWanted);
        } catch (NotLeaderException e) {
            return Metrics.of(self(), Optional.empty(), 0);
        }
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
}
