package reckon.coordinator.planning;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import reckon.api.PipelineRequest;
import reckon.coordinator.checks.WorkerReads;
import reckon.coordinator.member.Laps;
import reckon.coordinator.member.Majority;
import reckon.coordinator.running.ClusterShape;
import reckon.coordinator.running.KnownMachines;
import reckon.coordinator.running.SchedulerHost;
import reckon.iceberg.scan.IcebergTables;
import reckon.input.Parallel;
import reckon.input.catalog.AdmittedListing;
import reckon.input.catalog.Catalog;
import reckon.input.catalog.Disputes;
import reckon.input.delivery.Delivery;
import reckon.input.delivery.EarlyVouchers;
import reckon.input.delivery.InputFiles;
import reckon.input.format.Survey;
import reckon.input.site.CountedSite;
import reckon.input.site.InputRoots;
import reckon.input.site.InputSite;
import reckon.input.site.LocalSite;
import reckon.input.site.RemoteSite;
import reckon.input.site.SpreadSite;
import reckon.input.store.InputPlace;
import reckon.input.store.Unreadable;
import reckon.input.stored.StoredFiles;
import reckon.ledger.LedgerView;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.PlanningThread;
import reckon.plan.Priority;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.cost.Conditions;
import reckon.plan.night.InputRecord;
import reckon.planner.PlanOptions;
import reckon.planner.driver.Rewriter;
import reckon.protocol.WorkerInfo;
import reckon.s3.S3Address;
import reckon.schedule.WorkerView;
import reckon.site.RemoteSites;
import reckon.sql.apart.Binders;
import reckon.sql.bind.BindSettings;
import reckon.warehouse.Records;
import reckon.work.Scope;
import reckon.work.Shelf;

/** Plans requests for the workers that are there now. Safe for any thread; it blocks. */
public final class ClusterPlanning {
    /** Stands in while it is not known which workers will come. Nothing is planned for it. */
    private static final PlanOptions.Cluster UNKNOWN = new PlanOptions.Cluster(1, 1, 1, 1);

    private static final Duration WAIT_FOR_TURN = Duration.ofMinutes(10);
    /** One for each core, as far as the heap has room for that many nights of many files. */
    private static final int PLANS_AT_ONCE = (int) Math.max(
            4,
            Math.min(
                    Runtime.getRuntime().availableProcessors(),
                    Runtime.getRuntime().maxMemory() / (512 << 20)));

    private final LocalSite shared;
    private final PlanningTurns turns = new PlanningTurns(PLANS_AT_ONCE, WAIT_FOR_TURN);

    private final FileRoom files = FileRoom.ofHeap(WAIT_FOR_TURN);
    private final Disputes disputes;
    private final RemoteSites sites;
    private final String warehouse;
    private final Records records;
    private final Majority majority;

    public ClusterPlanning(RemoteSites sites, InputRoots roots, String warehouse, Records records, Majority majority) {
        this.records = records;
        this.majority = majority;
        this.shared = new LocalSite(roots.withoutStagingOf(warehouse));
        this.disputes = new Disputes(records);
        this.sites = sites;
        this.warehouse = warehouse;
    }

    public <T> T with(
            PipelineRequest request,
            Instant now,
            PublishedView published,
            Consumer<Catalog> narrowing,
            SchedulerHost scheduler,
            Laps laps,
            Function<Planning, T> work) {
        List<Catalog> used = new ArrayList<>();
        try {
            return once(request, now, published, narrowing.andThen(used::add), scheduler, laps, work);
        } catch (ReckonException refusal) {
            throw used.isEmpty()
                    ? refusal
                    : Exclusions.explain(
                            refusal,
                            request,
                            used.getFirst(),
                            (fewer, onCatalog) -> once(
                                    fewer,
                                    now,
                                    published,
                                    narrowing.andThen(onCatalog),
                                    scheduler,
                                    new Laps(),
                                    _ -> true));
        }
    }

    private <T> T once(
            PipelineRequest request,
            Instant now,
            PublishedView published,
            Consumer<Catalog> narrowing,
            SchedulerHost scheduler,
            Laps laps,
            Function<Planning, T> work) {
        if (request.inputOnWorkers()
                && request.expectFiles() == null
                && request.expect().isEmpty()) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "input on the workers' disks needs --expect or --expect-files, so that a dead machine's files are never left out");
        }
        checkPlaces(request);
        LiveWorkers live = new LiveWorkers(scheduler, sites);
        List<WorkerInfo> holders = request.inputOnWorkers() ? laps.time("workers", live::all) : List.of();
        SortedMap<String, RemoteSite> machines = live.machinesOf(holders);
        PlanningTurns.Turn turn =
                laps.time("turn", () -> turns.take(request.project(), Priority.parse(request.priority())));
        try (FileRoom.Share room = files.enter(Priority.parse(request.priority()))) {
            InputSite spread = new SpreadSite(shared, live::machines)
                    .remembering(shelfOf(request))
                    .within(room::take);
            Catalog catalog = catalogOf(request, machines, spread);
            published.rebuilt().ifPresent(run -> recall(catalog, () -> EarlierInput.ifKept(records, run)));
            narrowing.accept(catalog);
            InputFiles input = new InputFiles(request.root(), spread, machines);
            Instant time = EarlierInput.timeOf(majority, request.usedKey()).orElse(now);
            return PlanningThread.callWithinBudget(() -> Planning.with(
                    request,
                    time,
                    catalog,
                    input,
                    published,
                    UNKNOWN,
                    laps,
                    bound -> withStoredRows(bound, request),
                    planning -> {
                        Function<List<WorkerInfo>, T> plan = workers -> {
                            TableRoom.check(planning.pipeline().sources(), workers);
                            return work.apply(measured(vouched(planning, input, scheduler), workers, now));
                        };
                        return holders.isEmpty()
                                ? laps.time(
                                        "workers",
                                        () -> live.forAll(workers -> laps.time("planning", () -> plan.apply(workers))))
                                : plan.apply(holders);
                    }));
        } catch (ReckonException e) {
            throw live.absence().orElse(e);
        } finally {
            turn.release();
        }
    }

    /**
     * @param unreadable gets the files that are left out, since they cannot be opened
     * @param onFirstPart if many files are new, is given a quicker look, which pins only some of them. It must not block.
     */
    Arrived arrived(
            PipelineRequest request,
            Instant now,
            Supplier<PublishedView> published,
            SchedulerHost scheduler,
            SortedMap<String, Unreadable> unreadable,
            Consumer<Supplier<Arrived>> onFirstPart) {
        if (request.inputOnWorkers()) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "only input in a shared folder or on S3 can be prepared");
        }
        checkPlaces(request);
        SortedMap<String, RemoteSite> machines = awaitMachines(scheduler);
        PlanningTurns.Turn turn = turns.take(request.project(), Priority.LOW);
        FileRoom.Share room = files.enter(Priority.LOW);
        try {
            Supplier<SpreadSite> spread = () -> new SpreadSite(shared, machines)
                    .remembering(shelfOf(request))
                    .within(room::take);
            Map<InputSite.SurveyRequest, Future<Survey>> parts = new ConcurrentHashMap<>();
            AtomicBoolean hasPart = new AtomicBoolean();
            InputSite whole = spread.get().promisingFirstParts((asked, part) -> {
                parts.put(asked, part);
                if (!hasPart.getAndSet(true)) {
                    onFirstPart.accept(() -> arrivedAt(
                            new ArrivingInput(spread.get(), new ConcurrentSkipListMap<>(), parts),
                            request,
                            now,
                            published.get(),
                            machines));
                }
            });
            Arrived arrived =
                    arrivedAt(new ArrivingInput(whole, unreadable, Map.of()), request, now, published.get(), machines);
            room.keepHalf();
            return arrived.holding(room);
        } catch (RuntimeException | Error e) {
            room.close();
            throw e;
        } finally {
            turn.release();
        }
    }

    private Arrived arrivedAt(
            ArrivingInput site,
            PipelineRequest request,
            Instant now,
            PublishedView published,
            SortedMap<String, RemoteSite> machines) {
        Catalog catalog = catalogOf(request, machines, site);
        InputFiles input = new InputFiles(request.root(), site.site(), new TreeMap<>());
        return PlanningThread.callWithinBudget(() -> Planning.arrived(request, now, catalog, input, published));
    }

    private static void checkPlaces(PipelineRequest request) {
        if (!request.input().startsWith("/") && !S3Address.matches(request.input())) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "the input must be an absolute path or an s3:// address");
        }
        InputPlace.check(request.input());
        request.mounts().values().forEach(InputPlace::check);
    }

    /** The input of a request that {@link #with} has failed to bind, as it is now. */
    public AdmittedListing list(PipelineRequest request, Instant now, SchedulerHost scheduler) {
        SortedMap<String, RemoteSite> machines = awaitMachines(scheduler);
        PlanningTurns.Turn turn = turns.take(request.project(), Priority.parse(request.priority()));
        try (FileRoom.Share room = files.enter(Priority.parse(request.priority()));
                Catalog catalog = catalogOf(
                        request,
                        machines,
                        new SpreadSite(shared, machines)
                                .remembering(shelfOf(request))
                                .within(room::take))) {
            List<SourceSpec> specs = Binders.SHARED.sourcesOf(
                    request.file(), request.sql(), new BindSettings(request.variables(), now, request.timeZone()));
            // A marker that came only later would vouch for a short listing.
            Delivery delivery = new Delivery(inputOf(request, scheduler), request.expect());
            delivery.requireListedFiles();
            AdmittedListing listing = catalog.list(specs);
            catalog.input().requireExclusionsToName(delivery);
            // What is missing now would be missing at its turn. Only a plan tells how many files a table adds.
            if (listing.tables().isEmpty()
                    && listing.files().size() < Objects.requireNonNullElse(request.expectFiles(), 0)) {
                Planning.requireCount(request, listing.files().size());
            }
            return listing;
        } finally {
            turn.release();
        }
    }

    /** The stored work that a request may use. */
    public Shelf shelfOf(PipelineRequest request) {
        return request.reuses() ? Shelf.of(warehouse, Scope.of(request.project(), request.timeZone())) : Shelf.none();
    }

    private Catalog catalogOf(PipelineRequest request, SortedMap<String, RemoteSite> machines, InputSite spread) {
        Catalog catalog = request.inputOnWorkers()
                ? Catalog.onMachines(
                        machines,
                        Objects.requireNonNullElse(
                                request.expectFiles(), request.expect().size()),
                        new CountedSite(shared, spread::makeRoom),
                        request.root(),
                        warehouse)
                : Catalog.shared(spread, request.root(), warehouse);
        recall(catalog, () -> EarlierInput.recordOf(majority, records, request.usedKey()));
        catalog.input().remember(disputes);
        return catalog;
    }

    private static void recall(Catalog catalog, Supplier<Optional<InputRecord>> earlier) {
        catalog.input()
                .recall(() -> earlier.get()
                        .map(record -> Lists.map(record.files(), InputRecord.File::path))
                        .orElse(List.of()));
        catalog.readTablesWith(new IcebergTables(earlier));
    }

    /** A machine may have been away before the survey, or have gone during it. */
    private Planning vouched(Planning planning, InputFiles input, SchedulerHost scheduler) {
        KnownMachines known = new KnownMachines(majority, scheduler);
        if (input.machines().isEmpty()
                || !(known.isOneMissingFrom(input.machines().keySet()) || known.isOneAway())) {
            return planning;
        }
        return new Planning(EarlyVouchers.addTo(planning.pipeline(), input), planning.statistics(), planning.options());
    }

    private Pipeline withStoredRows(Pipeline bound, PipelineRequest request) {
        Shelf shelf = shelfOf(request);
        Pipeline pipeline = Rewriter.withStableScans(bound);
        List<Source> sources = Parallel.map(
                pipeline.sources(),
                PLANS_AT_ONCE,
                source -> source.stable() == null
                        ? source
                        : source.withHints(
                                StoredFiles.find(shelf, request.root(), source).hints()));
        return pipeline.withSources(sources);
    }

    private Planning measured(Planning planning, List<WorkerInfo> workers, Instant now) {
        PlanOptions options = planning.options().withCluster(ClusterShape.of(workers));
        Conditions conditions = options.conditions().with(majority.read(LedgerView::measurements), now.toEpochMilli());
        return new Planning(planning.pipeline(), planning.statistics(), options.withConditions(conditions));
    }

    public RemoteSites sites() {
        return sites;
    }

    public WorkerReads workerReads(SchedulerHost scheduler) {
        return new WorkerReads(
                () -> new LiveWorkers(scheduler, sites).all(),
                () -> scheduler.workers().stream().anyMatch(WorkerView::alive),
                sites::sum);
    }

    /** Input on the workers' disks is that of the machines which are up now. */
    public InputFiles inputOf(PipelineRequest request, SchedulerHost scheduler) {
        return new InputFiles(
                request.root(),
                new SpreadSite(shared, new LiveWorkers(scheduler, sites)::machines),
                request.inputOnWorkers() ? awaitMachines(scheduler) : new TreeMap<>());
    }

    private SortedMap<String, RemoteSite> awaitMachines(SchedulerHost scheduler) {
        LiveWorkers live = new LiveWorkers(scheduler, sites);
        return live.machinesOf(live.all());
    }
}
