package reckon.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;
import reckon.plan.Lists;
import reckon.plan.Project;
import reckon.plan.Retention;
import reckon.plan.RunFate;
import reckon.plan.WarehouseMark;
import reckon.plan.cost.Measurements;
import reckon.plan.index.Amendment;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;

/**
 * The ledger's contents. {@link LedgerState} holds the rules by which they change. The rules call the mutators on the
 * leader's copy, and every member then stores the {@link Change}s that these have noted.
 */
final class Book implements LedgerView {
    /** The contents as a stored format. Lists keep the orders that decisions depend on. */
    record Stored(
            List<String> ledgerIds,
            long appliedIndex,
            SortedMap<String, Long> series,
            List<Run> runs,
            SortedMap<String, Execution> executions,
            List<Publication> unpublished,
            List<Refusal> refusals,
            SortedMap<String, Remake> remakes,
            @Nullable WarehouseMark warehouse,
            List<Run> superseded,
            List<TicketRecord> tickets,
            List<Amendment.Batch> amendments,
            List<RunCheck> checks,
            Measurements measurements,
            List<Token> tokens,
            List<Change.Remembered> remembered,
            List<String> unconfirmedFailures,
            SortedMap<String, Long> machines,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Project> projects,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) Integer era) {
        Stored {
            era = Objects.requireNonNullElse(era, 0);
            projects = Objects.requireNonNullElse(projects, List.of());
            machines = Objects.requireNonNullElse(machines, Collections.emptySortedMap());
            unconfirmedFailures = Objects.requireNonNullElse(unconfirmedFailures, List.of());
            remembered = Objects.requireNonNullElse(remembered, List.of());
            tokens = Objects.requireNonNullElse(tokens, List.of());
            checks = Objects.requireNonNullElse(checks, List.of());
            measurements = Objects.requireNonNullElse(measurements, Measurements.NONE);
            amendments = Objects.requireNonNullElse(amendments, List.of());
            superseded = Objects.requireNonNullElse(superseded, List.of());
            tickets = Objects.requireNonNullElse(tickets, List.of());
            remakes = Objects.requireNonNullElse(remakes, Collections.emptySortedMap());
            refusals = Objects.requireNonNullElse(refusals, List.of());
        }
    }

    private static final int REFUSALS_KEPT = 100;
    private static final int SUPERSEDED_KEPT = 256;
    private static final int TICKETS_KEPT = 1024;

    private final List<String> ledgerIds = new ArrayList<>();
    private PSortedMap<String, Long> series = TreePMap.empty();
    private RunTable runs = RunTable.EMPTY;
    private PMap<String, Long> placesById = HashTreePMap.empty();
    private long nextPlace;
    private final Map<String, Execution> executions = new LinkedHashMap<>();
    private final Map<String, Publication> unpublished = new LinkedHashMap<>();
    private final Map<String, Run> trials = new LinkedHashMap<>();
    private Latest<Refusal> refusals = new Latest<>(REFUSALS_KEPT);
    private final SortedMap<String, Remake> remakes = new TreeMap<>();
    /** The latest failed runs whose keys have run again, by id. */
    private Latest<Run> superseded = new Latest<>(SUPERSEDED_KEPT);

    /** Those of a project's tokens begin with its prefix. */
    private Latest<TicketRecord> tickets = new Latest<>(TICKETS_KEPT);

    private Latest<Change.Remembered> remembered = new Latest<>(TICKETS_KEPT);
    private final Set<String> unconfirmedFailures = new LinkedHashSet<>();
    /** Oldest first. */
    private List<Amendment.Batch> amendments = List.of();

    /** By the run's id. No rule reads them, so a copy has none. */
    private final SortedMap<String, RunCheck> checks = new TreeMap<>();

    private PSortedMap<String, Token> tokens = TreePMap.empty();
    private PSortedMap<String, Project> projects = TreePMap.empty();

    private Measurements measurements = Measurements.NONE;
    private SortedMap<String, Long> machines = Collections.emptySortedMap();
    private @Nullable WarehouseMark warehouse;
    private long appliedIndex = -1;
    private int era;
    private final List<Change> changes = new ArrayList<>();
    private final Turns turns = new Turns(this);

    /** By project. Each is made from the runs when it is next needed. */
    private final Map<String, PublishedRuns> published = new ConcurrentHashMap<>();

    /** Likewise, without the runs that are only committed. */
    private final Map<String, PublishedRuns> visible = new ConcurrentHashMap<>();

    private @Nullable List<Run> failed;

    Book() {}

    Book(Stored stored) {
        this(List.of(), stored);
    }

    /** @param older the runs that {@link #storedFrom} has left out */
    Book(List<Run> older, Stored stored) {
        load(older, stored);
    }

    /** It shares all that grows with the history or with the projects. */
    Book copy() {
        Book copy = new Book();
        copy.ledgerIds.addAll(ledgerIds);
        copy.appliedIndex = appliedIndex;
        copy.era = era;
        copy.series = series;
        copy.projects = projects;
        copy.tokens = tokens;
        copy.refusals = refusals;
        copy.superseded = superseded;
        copy.tickets = tickets;
        copy.remembered = remembered;
        copy.unpublished.putAll(unpublished);
        copy.remakes.putAll(remakes);
        copy.unconfirmedFailures.addAll(unconfirmedFailures);
        copy.warehouse = warehouse;
        copy.measurements = measurements;
        copy.machines = machines;
        copy.amendments = amendments;
        copy.runs = runs;
        copy.placesById = placesById;
        copy.nextPlace = nextPlace;
        copy.executions.putAll(executions);
        copy.trials.putAll(trials);
        copy.published.putAll(published);
        return copy;
    }

    private void load(List<Run> older, Stored stored) {
        ledgerIds.clear();
        failed = null;
        forgetPublished();
        ledgerIds.addAll(stored.ledgerIds());
        appliedIndex = stored.appliedIndex();
        era = stored.era();
        series = series.plusAll(stored.series());
        stored.projects().forEach(this::store);
        for (Run run : Lists.join(older, stored.runs())) {
            store(run);
            Execution execution = stored.executions().get(run.id());
            if (execution != null) {
                executions.put(run.id(), execution);
            }
        }
        stored.unpublished().forEach(publication -> store(new Change.Awaited(publication)));
        stored.refusals().forEach(refusal -> store(new Change.TurnedAway(refusal)));
        remakes.putAll(stored.remakes());
        warehouse = stored.warehouse();
        measurements = stored.measurements();
        machines = stored.machines();
        stored.tokens().forEach(token -> store(new Change.TokenChanged(token)));
        amendments = List.copyOf(stored.amendments());
        stored.checks().forEach(check -> checks.put(check.runId(), check));
        stored.superseded().forEach(this::supersede);
        stored.tickets().forEach(ticket -> store(new Change.Ticketed(ticket)));
        stored.remembered().forEach(this::store);
        unconfirmedFailures.addAll(stored.unconfirmedFailures());
    }

    Stored stored() {
        return storedFrom(0);
    }

    /** Without so many of the oldest runs. */
    Stored storedFrom(int firstRun) {
        List<Run> runs = runs();
        return new Stored(
                List.copyOf(ledgerIds),
                appliedIndex,
                series(),
                runs.subList(firstRun, runs.size()),
                new TreeMap<>(executions),
                unpublished(),
                refusals(),
                new TreeMap<>(remakes),
                warehouse,
                superseded.all(),
                tickets.all(),
                amendments,
                List.copyOf(checks.values()),
                measurements,
                tokens(),
                remembered.all(),
                unconfirmedFailures(),
                machines,
                projects(),
                era);
    }

    /** Begins a decision. */
    void advanceTo(long number) {
        appliedIndex = number;
        changes.clear();
    }

    /** Those of the current decision. */
    List<Change> changes() {
        return List.copyOf(changes);
    }

    void identify(String ledgerId) {
        make(new Change.Identified(ledgerId));
    }

    void beginEra(int number) {
        make(new Change.EraBegun(number));
    }

    @Override
    public int era() {
        return era;
    }

    /** Ids tell the ledger and the decision. The time keeps them new even if every disk is rolled back. */
    String newRunId(long admittedAtMillis) {
        return ledgerId() + "-" + appliedIndex + "-" + Long.toUnsignedString(admittedAtMillis, Character.MAX_RADIX);
    }

    /** Records a run in place of its key's earlier one, and drops what its state no longer needs. */
    Run put(Run run) {

        make(new Change.Recorded(run));
        return run;
    }

    /** The failure is unconfirmed at first, if the warehouse must have a record of it. */
    Run fail(Run run, Run.Result result) {
        Run failed = put(run.in(Run.State.FAILED, result));
        if (failed.needsRecordOfFailure()) {
            make(new Change.Doubted(run.id(), true));
        }
        return failed;
    }

    void confirmFailure(String runId) {
        if (unconfirmedFailures.contains(runId)) {
            make(new Change.Doubted(runId, false));
        }
    }

    @Override
    public List<String> unconfirmedFailures() {
        return List.copyOf(unconfirmedFailures);
    }

    void drop(Run trial) {
        make(new Change.Dropped(trial.id()));
    }

    /** Gives a queued run its plan. */
    void plan(String runId, byte[] plan, List<String> seen) {
        make(new Change.Planned(runId, plan, seen));
    }

    void begin(String runId, int execution, SortedMap<String, Long> seriesSeen) {
        make(new Change.Begun(runId, execution, seriesSeen));
    }

    void agree(String runId, List<Item> accepted, List<String> lost) {
        make(new Change.Agreed(runId, accepted, lost));
    }

    void awaitPublication(Publication publication) {
        make(new Change.Awaited(publication));
    }

    void noteRemake(String runId, @Nullable Remake remake) {
        make(new Change.Remaking(runId, remake));
    }

    void bind(WarehouseMark mark) {
        make(new Change.Bound(mark));
    }

    /** One that is known changes nothing. */
    void amend(Amendment.Batch batch) {
        if (!amendments.contains(batch)) {
            make(new Change.Amended(batch));
        }
    }

    /** Ends an undecided run as refused. */
    Run turnAway(Run run, String error, String summary) {
        Run.Result result = Run.Result.refusal(error, summary);
        if (!run.isTrial()) {
            note(new Refusal(run.key(), run.admittedAtMillis(), result.error()));
        }
        return fail(run, result);
    }

    void note(Refusal refusal) {
        make(new Change.TurnedAway(refusal));
    }

    void note(Measurements all) {
        make(new Change.Measured(all));
    }

    void noteMachines(SortedMap<String, Long> all) {
        make(new Change.MachinesNoted(all));
    }

    void noteStandstill(String runId, long sinceMillis) {
        make(new Change.StoodStill(runId, sinceMillis));
    }

    void note(RunCheck check) {
        make(new Change.Checked(check));
    }

    void note(Token token) {
        make(new Change.TokenChanged(token));
    }

    void note(Project project) {
        make(new Change.ProjectChanged(project));
    }

    void note(TicketRecord ticket) {
        make(new Change.Ticketed(ticket));
    }

    /** A series never moves back. */
    void advanceSeries(String name, long last) {
        make(new Change.Advanced(name, last));
    }

    private void make(Change change) {
        store(change);
        changes.add(change);
    }

    /** Logs are replayed by this, so what it does with a change must stay as it is. */
    void store(Change change) {
        switch (change) {
            case Change.Baseline baseline -> load(List.of(), baseline.book());
            case Change.Identified identified -> ledgerIds.add(identified.ledgerId());
            case Change.EraBegun begun -> era = begun.era();
            case Change.Recorded recorded -> store(recorded.run());
            case Change.Dropped(String runId) -> forget(runId);
            case Change.Planned planned ->
                executions.put(planned.runId(), Execution.queued(planned.plan(), planned.seen()));
            case Change.Begun begun ->
                executions.computeIfPresent(begun.runId(), (_, last) -> last.begun(begun.execution(), begun.series()));
            case Change.Agreed agreed ->
                executions.computeIfPresent(agreed.runId(), (_, last) -> last.with(agreed.accepted(), agreed.lost()));
            case Change.Awaited(Publication publication) ->
                unpublished.put(publication.receipt().runId(), publication);
            case Change.Remaking remaking -> remakes.compute(remaking.runId(), (_, _) -> remaking.remake());
            case Change.Amended(Amendment.Batch batch) -> {
                amendments = Stream.concat(amendments.stream(), Stream.of(batch))
                        .sorted(Amendment.Batch.OLDEST_FIRST)
                        .toList();
                forgetPublished();
            }
            case Change.StoodStill still ->
                executions.computeIfPresent(still.runId(), (_, execution) -> execution.stillSince(still.sinceMillis()));
            case Change.MachinesNoted noted -> machines = noted.machines();
            case Change.Measured measured -> measurements = measured.measurements();
            case Change.Checked(RunCheck check) -> checks.put(check.runId(), check);
            case Change.TokenChanged(Token token) -> tokens = tokens.plus(token.name(), token);
            case Change.ProjectChanged(Project project) -> store(project);
            case Change.Bound bound -> warehouse = bound.mark();
            case Change.TurnedAway(Refusal refusal) -> refusals = refusals.with(ownerOf(refusal.key()), refusal);
            case Change.Ticketed(TicketRecord ticket) ->
                tickets = tickets.with(ownerOf(ticket.ticket()), ticket.ticket(), ticket);
            case Change.Remembered text -> remembered = remembered.with(ownerOf(text.ticket()), text.ticket(), text);
            case Change.Doubted doubted when doubted.inDoubt() -> unconfirmedFailures.add(doubted.runId());
            case Change.Doubted doubted -> unconfirmedFailures.remove(doubted.runId());
            case Change.Advanced(String name, long last) ->
                series = series.plus(name, Math.max(last, series.getOrDefault(name, last)));
        }
    }

    private void store(Project project) {
        Project known = projects.get(project.name());
        if (known == null || project.revision() > known.revision()) {
            projects = projects.plus(project.name(), project);
        }
        if (known == null) {
            forgetPublished();
            refusals = refusals.regrouped(refusal -> ownerOf(refusal.key()));
            superseded = superseded.regrouped(run -> ownerOf(run.key()));
        }
    }

    private void supersede(Run failed) {
        superseded = superseded.with(ownerOf(failed.key()), failed.id(), failed);
    }

    /** {@link #copy} must copy whatever this derives. */
    private void store(Run run) {
        if (!isPlace(run.profile().project())) {
            // A recovery has gone on without its declaration. Its keys must not fall outside projects.
            store(new Project(run.profile().project(), List.of(), 0));
        }
        Run former = runs.get(run.key());
        if (former != null && !former.id().equals(run.id())) {
            String earlier = former.id();
            placesById = placesById.minus(earlier);
            failed = null;
            if (isInPublished(former)) {
                forgetPublished();
            }
            if (former.state() == Run.State.FAILED) {
                supersede(former);
            }
            executions.remove(earlier);
            trials.remove(earlier);
            unpublished.remove(earlier);
            remakes.remove(earlier);
        }
        Run before = runById(run.id()).orElse(null);
        if (before == null) {
            placesById = placesById.plus(run.id(), nextPlace++);
        }
        runs = runs.with(run, placeOf(run));
        if (run.isTrial()) {
            trials.put(run.id(), run);
        }
        if (run.state() == Run.State.FAILED || (before != null && before.state() == Run.State.FAILED)) {
            failed = null;
        }
        if (isInPublished(run) || (before != null && before.state().isCommitted())) {
            republish(run);
        }
        if (!run.state().isUndecided() && run.state() != Run.State.COMMITTED) {
            executions.remove(run.id());
            unpublished.remove(run.id());
            remakes.remove(run.id());
        }
    }

    private static boolean isInPublished(Run run) {
        return run.state().isCommitted() || run.state() == Run.State.VOID;
    }

    private long placeOf(Run run) {
        return Objects.requireNonNull(placesById.get(run.id()));
    }

    /** The usual change takes no pass over the other runs. */
    private void republish(Run run) {
        BiFunction<String, PublishedRuns, @Nullable PublishedRuns> next =
                (_, earlier) -> earlier.with(run, placeOf(run)).orElse(null);
        published.computeIfPresent(run.profile().project(), next);
        visible.computeIfPresent(
                run.profile().project(),
                (project, earlier) -> run.state() == Run.State.COMMITTED
                                && earlier.find(run.key()).isEmpty()
                        ? earlier
                        : run.state() == Run.State.PUBLISHED ? next.apply(project, earlier) : null);
    }

    private void forgetPublished() {
        published.clear();
        visible.clear();
    }

    private void forget(String runId) {
        failed = null;
        runById(runId).ifPresent(run -> runs = runs.without(run.key()));
        placesById = placesById.minus(runId);
        trials.remove(runId);
    }

    void remember(String ticket, String text) {
        if (remembered.get(ticket).isEmpty()) {
            make(new Change.Remembered(ticket, text));
        }
    }

    @Override
    public Optional<String> remembered(String ticket) {
        return remembered.get(ticket).map(Change.Remembered::text);
    }

    @Override
    public boolean knowsSubmission(String ticket) {
        return tickets.get(ticket).isPresent();
    }

    @Override
    public boolean isCancelled(String ticket) {
        return ticket(ticket)
                .filter(known -> LedgerState.CANCELLED.equals(known.error()))
                .isPresent();
    }

    @Override
    public List<Announcement> announced(String key) {
        return tickets.all().stream()
                .flatMap(known -> Stream.ofNullable(known.announced()))
                .filter(submission -> submission.key().equals(key))
                .toList();
    }

    Optional<TicketRecord> ticket(String ticket) {
        return tickets.get(ticket);
    }

    @Override
    public Optional<Reply> answerTo(String ticket, String key) {
        return new Tickets(this).answerTo(ticket, key);
    }

    @Override
    public Optional<Run> runEver(String runId) {
        return runById(runId).or(() -> superseded.get(runId));
    }

    @Override
    public String ledgerId() {
        return ledgerIds.isEmpty() ? "" : ledgerIds.getLast();
    }

    @Override
    public List<String> ledgerIds() {
        return List.copyOf(ledgerIds);
    }

    @Override
    public long appliedIndex() {
        return appliedIndex;
    }

    @Override
    public Optional<Run> run(String key) {
        return Optional.ofNullable(runs.get(key));
    }

    @Override
    public Optional<Run> runById(String runId) {
        return Optional.ofNullable(placesById.get(runId)).map(runs::at);
    }

    @Override
    public List<Run> runs() {
        return runs.all();
    }

    @Override
    public List<Run> failed() {
        if (failed == null) {
            failed = Stream.concat(superseded.all().stream(), runs().stream())
                    .filter(run -> run.state() == Run.State.FAILED)
                    .toList();
        }
        return failed;
    }

    @Override
    public List<Run> trials() {
        return List.copyOf(trials.values());
    }

    @Override
    public List<Run> undecided() {
        return executions.keySet().stream()
                .map(id -> runById(id).orElseThrow())
                .filter(run -> run.state().isUndecided())
                .toList();
    }

    @Override
    public Optional<Remake> remake(String runId) {
        return Optional.ofNullable(remakes.get(runId));
    }

    @Override
    public List<Run> remaking() {
        return remakes.keySet().stream()
                .filter(id -> Remake.UNDER_WAY.equals(remakes.get(id)))
                .map(id -> runById(id).orElseThrow())
                .toList();
    }

    @Override
    public Optional<WarehouseMark> warehouse() {
        return Optional.ofNullable(warehouse);
    }

    @Override
    public Optional<String> obstacleOf(Run queued) {
        return turns.obstacleOf(queued).map(Turns.Obstacle::text);
    }

    @Override
    public Optional<Run> runBefore(Run queued) {
        return turns.obstacleOf(queued).map(Turns.Obstacle::run);
    }

    @Override
    public Optional<Run> commitBefore(String runId) {
        return runById(runId).filter(run -> run.state() == Run.State.COMMITTED).flatMap(turns::commitBefore);
    }

    @Override
    public PublishedRuns published(String project) {
        return among(published, project, Book::isInPublished);
    }

    @Override
    public PublishedRuns visible(String project) {
        return among(visible, project, run -> isInPublished(run) && run.state() != Run.State.COMMITTED);
    }

    private PublishedRuns among(Map<String, PublishedRuns> known, String project, Predicate<Run> counts) {
        if (!isPlace(project)) {
            return new PublishedRuns(project, List.of(), this::placeOf, List.of());
        }
        return known.computeIfAbsent(
                project,
                _ -> new PublishedRuns(
                        project,
                        Lists.filter(
                                runs(),
                                run -> counts.test(run)
                                        && run.profile().project().equals(project)),
                        this::placeOf,
                        new ProjectRules(this).amendmentsIn(project)));
    }

    @Override
    public List<Project> projects() {
        return List.copyOf(projects.values());
    }

    @Override
    public Optional<Project> project(String name) {
        return Optional.ofNullable(projects.get(name));
    }

    @Override
    public List<Amendment.Batch> amendments() {
        return amendments;
    }

    @Override
    public Optional<RunCheck> checkOf(String runId) {
        return Optional.ofNullable(checks.get(runId));
    }

    @Override
    public SortedMap<String, Long> machines() {
        return Collections.unmodifiableSortedMap(machines);
    }

    @Override
    public Measurements measurements() {
        return measurements;
    }

    @Override
    public List<Token> tokens() {
        return List.copyOf(tokens.values());
    }

    @Override
    public List<Refusal> refusals() {
        return refusals.all();
    }

    @Override
    public Optional<Execution> execution(String runId) {
        return Optional.ofNullable(executions.get(runId));
    }

    @Override
    public List<Publication> unpublished() {
        return List.copyOf(unpublished.values());
    }

    @Override
    public SortedMap<String, Long> series() {
        return series;
    }

    /** Comparing log indexes would not do: a ledger that was rolled back soon passes the lost index again. */
    @Override
    public List<Receipt> unknownOf(List<Receipt> receipts) {
        return receipts.stream()
                .filter(receipt -> runById(receipt.runId())
                        .filter(run -> knows(run, receipt))
                        .isEmpty())
                .toList();
    }

    private static boolean knows(Run run, Receipt receipt) {
        return run.state() == Run.State.VOID
                || switch (receipt.retention()) {
                    case KEPT -> run.state().isCommitted();
                    case RETIRING, RETIRED -> run.state().isCommitted() && run.retention() != Retention.KEPT;
                    case VOID -> false;
                };
    }

    @Override
    public RunFate fateOf(String runId) {
        Run run = runById(runId).orElse(null);
        if (run == null) {
            return wasAdmitted(runId) ? RunFate.FAILED : RunFate.OPEN;
        }
        return switch (run.state()) {
            case QUEUED, RUNNING, COMMITTED, TRIED -> RunFate.OPEN;
            case PUBLISHED -> RunFate.PUBLISHED;
            case FAILED, VOID -> RunFate.FAILED;
        };
    }

    /** A failed run's record gives way to its key's next run, but its id still shows that it came before. */
    private boolean wasAdmitted(String runId) {
        String[] parts = runId.split("-");
        return parts.length == 3
                && ledgerIds.contains(parts[0])
                && parts[1].matches("[0-9]{1,18}")
                && Long.parseLong(parts[1]) <= appliedIndex;
    }
}
