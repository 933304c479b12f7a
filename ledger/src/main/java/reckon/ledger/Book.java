package reckon.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.Publication;
import reckon.plan.Receipt;
import reckon.plan.Retention;
import reckon.plan.RunFate;
import reckon.plan.WarehouseMark;
import reckon.plan.cost.Measurements;
import reckon.plan.index.Amendment;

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
            Measurements measurements) {
        Stored {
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
    private final SortedMap<String, Long> series = new TreeMap<>();
    private final Map<String, Run> runsById = new LinkedHashMap<>();
    private final Map<String, String> idsByKey = new HashMap<>();
    private final Map<String, Execution> executions = new LinkedHashMap<>();
    private final Map<String, Publication> unpublished = new LinkedHashMap<>();
    private final List<Refusal> refusals = new ArrayList<>();
    private final SortedMap<String, Remake> remakes = new TreeMap<>();
    /** The latest failed runs whose keys have run again, by id. */
    private final SequencedMap<String, Run> superseded = new LinkedHashMap<>();

    private final SequencedMap<String, TicketRecord> tickets = new LinkedHashMap<>();
    /** Oldest first. */
    private List<Amendment.Batch> amendments = List.of();

    private Measurements measurements = Measurements.NONE;
    private @Nullable WarehouseMark warehouse;
    private long appliedIndex = -1;
    private final List<Change> changes = new ArrayList<>();

    /** Made from the runs when it is next needed. */
    private @Nullable PublishedRuns published;

    Book() {}

    Book(Stored stored) {
        load(stored);
    }

    Book copy() {
        Book copy = new Book(stored());
        copy.published = published;
        return copy;
    }

    private void load(Stored stored) {
        ledgerIds.clear();
        published = null;
        ledgerIds.addAll(stored.ledgerIds());
        appliedIndex = stored.appliedIndex();
        series.putAll(stored.series());
        for (Run run : stored.runs()) {
            store(run);
            Execution execution = stored.executions().get(run.id());
            if (execution != null) {
                executions.put(run.id(), execution);
            }
        }
        stored.unpublished().forEach(publication -> store(new Change.Awaited(publication)));
        refusals.addAll(stored.refusals());
        remakes.putAll(stored.remakes());
        warehouse = stored.warehouse();
        measurements = stored.measurements();
        amendments = List.copyOf(stored.amendments());
        stored.superseded().forEach(run -> superseded.put(run.id(), run));
        stored.tickets().forEach(ticket -> tickets.put(ticket.ticket(), ticket));
    }

    Stored stored() {
        return new Stored(
                List.copyOf(ledgerIds),
                appliedIndex,
                series(),
                runs(),
                new TreeMap<>(executions),
                unpublished(),
                refusals(),
                new TreeMap<>(remakes),
                warehouse,
                List.copyOf(superseded.values()),
                List.copyOf(tickets.values()),
                amendments,
                measurements);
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

    /** Ids tell the ledger and the decision. The time keeps them new even if every disk is rolled back. */
    String newRunId(long admittedAtMillis) {
        return ledgerId() + "-" + appliedIndex + "-" + Long.toUnsignedString(admittedAtMillis, Character.MAX_RADIX);
    }

    /** Records a run in place of its key's earlier one, and drops what its state no longer needs. */
    Run put(Run run) {
        make(new Change.Recorded(run));
        return run;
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
        note(new Refusal(run.key(), run.admittedAtMillis(), result.error()));
        return put(run.in(Run.State.FAILED, result));
    }

    void note(Refusal refusal) {
        make(new Change.TurnedAway(refusal));
    }

    void note(Measurements all) {
        make(new Change.Measured(all));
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
            case Change.Baseline baseline -> load(baseline.book());
            case Change.Identified identified -> ledgerIds.add(identified.ledgerId());
            case Change.Recorded recorded -> store(recorded.run());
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
                published = null;
            }
            case Change.Measured measured -> measurements = measured.measurements();
            case Change.Bound bound -> warehouse = bound.mark();
            case Change.TurnedAway(Refusal refusal) -> {
                refusals.add(refusal);
                if (refusals.size() > REFUSALS_KEPT) {
                    refusals.removeFirst();
                }
            }
            case Change.Ticketed(TicketRecord ticket) -> keepLatest(tickets, ticket.ticket(), ticket, TICKETS_KEPT);
            case Change.Advanced advanced -> series.merge(advanced.series(), advanced.last(), Math::max);
        }
    }

    private void store(Run run) {
        String earlier = idsByKey.put(run.key(), run.id());
        if (earlier != null && !earlier.equals(run.id())) {
            Run former = Objects.requireNonNull(runsById.remove(earlier));
            if (former.state() == Run.State.FAILED) {
                keepLatest(superseded, earlier, former, SUPERSEDED_KEPT);
            }
            executions.remove(earlier);
            unpublished.remove(earlier);
            remakes.remove(earlier);
        }
        Run before = runsById.put(run.id(), run);
        if (run.state().isCommitted()
                || run.state() == Run.State.VOID
                || (before != null && before.state().isCommitted())) {
            published = null;
        }
        if (!run.state().isUndecided() && run.state() != Run.State.COMMITTED) {
            executions.remove(run.id());
            unpublished.remove(run.id());
            remakes.remove(run.id());
        }
    }

    private static <T> void keepLatest(SequencedMap<String, T> kept, String name, T value, int most) {
        kept.putLast(name, value);
        if (kept.size() > most) {
            kept.pollFirstEntry();
        }
    }

    Optional<TicketRecord> ticket(String ticket) {
        return Optional.ofNullable(tickets.get(ticket));
    }

    @Override
    public Optional<Reply> answerTo(String ticket, String key) {
        return new Tickets(this).answerTo(ticket, key);
    }

    @Override
    public Optional<Run> runEver(String runId) {
        return runById(runId).or(() -> Optional.ofNullable(superseded.get(runId)));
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
        return Optional.ofNullable(idsByKey.get(key)).map(runsById::get);
    }

    @Override
    public Optional<Run> runById(String runId) {
        return Optional.ofNullable(runsById.get(runId));
    }

    @Override
    public List<Run> runs() {
        return List.copyOf(runsById.values());
    }

    @Override
    public List<Run> failed() {
        return Stream.concat(superseded.values().stream(), runsById.values().stream())
                .filter(run -> run.state() == Run.State.FAILED)
                .toList();
    }

    @Override
    public List<Run> undecided() {
        return executions.keySet().stream()
                .map(id -> Objects.requireNonNull(runsById.get(id)))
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
                .map(id -> Objects.requireNonNull(runsById.get(id)))
                .toList();
    }

    @Override
    public Optional<WarehouseMark> warehouse() {
        return Optional.ofNullable(warehouse);
    }

    @Override
    public Optional<String> obstacleOf(Run queued) {
        return new Turns(this).obstacleOf(queued).map(Turns.Obstacle::text);
    }

    @Override
    public Optional<Run> runBefore(Run queued) {
        return new Turns(this).obstacleOf(queued).map(Turns.Obstacle::run);
    }

    @Override
    public PublishedRuns published() {
        if (published == null) {
            published = new PublishedRuns(
                    runsById.values().stream()
                            .filter(run -> run.state().isCommitted() || run.state() == Run.State.VOID)
                            .toList(),
                    amendments);
        }
        return published;
    }

    @Override
    public List<Amendment.Batch> amendments() {
        return amendments;
    }

    @Override
    public Measurements measurements() {
        return measurements;
    }

    @Override
    public List<Refusal> refusals() {
        return List.copyOf(refusals);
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
        return Collections.unmodifiableSortedMap(new TreeMap<>(series));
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
        Run run = runsById.get(runId);
        if (run == null) {
            return wasAdmitted(runId) ? RunFate.FAILED : RunFate.OPEN;
        }
        return switch (run.state()) {
            case QUEUED, RUNNING, COMMITTED -> RunFate.OPEN;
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
