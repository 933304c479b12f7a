package reckon.coordinator.commit;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reckon.api.NotLeaderException;
import reckon.commit.Committer;
import reckon.commit.Custody;
import reckon.commit.Errands;
import reckon.commit.Later;
import reckon.commit.RecordedNumbers;
import reckon.commit.Recovery;
import reckon.commit.Request;
import reckon.commit.Standing;
import reckon.commit.Status;
import reckon.coordinator.custody.MissingRuns;
import reckon.coordinator.member.Changes;
import reckon.coordinator.member.Majority;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.ledger.Token;
import reckon.plan.ReckonException;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.plan.published.Receipt;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;

/**
 * What a leader's other threads ask of the commit's state machine, and how long they wait for it. It decides nothing. The
 * methods that say so block.
 */
public final class Publisher implements AutoCloseable {
    private static final String MAY_LAND = "the change may take effect, but the warehouse has not confirmed it";
    private static final Duration LONGEST_CHECK = Duration.ofMinutes(1);
    private static final Duration LONGEST_READ = Duration.ofDays(1);
    private static final Duration LONGEST_ENTRY = Duration.ofSeconds(5);
    /** Within the patience of `status`, which must name a store that is down at each new leader. */
    private static final Duration LONGEST_FIRST_LOOK = Duration.ofMillis(1500);

    /** Likewise, for a warehouse that does not take the record of a failure. */
    private static final Duration LONGEST_FAILURE = Duration.ofMillis(1500);

    /** A process that has just started is slow, and the likeliest to have an old disk. */
    private static final Duration LONGEST_COLD_LOOK = Duration.ofSeconds(5);

    /** A client gives a cancellation little more time than this. */
    private static final Duration LONGEST_RECORD = Duration.ofMillis(800);

    private final Majority majority;
    private final Changes changes;
    private final CommitHost host;
    private final FailedPlans failedPlans;
    private final Housekeeping housekeeping;
    private final Map<String, Long> askedAtNanos = new ConcurrentHashMap<>();
    private final long firstLookEndsNanos;

    public Publisher(Majority majority, Warehouse warehouse, CommitHost host) {
        failedPlans = new FailedPlans(majority);
        this.majority = majority;
        changes = majority.changes();
        firstLookEndsNanos =
                System.nanoTime() + (majority.isKnownCurrent() ? LONGEST_FIRST_LOOK : LONGEST_COLD_LOOK).toNanos();
        this.host = host;
        housekeeping = new Housekeeping(majority, warehouse, this);
    }

    public void start() {
        host.start();
        housekeeping.start();
    }

    /** To be called when a run may have been committed, or has failed. */
    public void wake() {
        host.onLedgerChange();
    }

    public Status status() {
        return host.status();
    }

    /** Whether the warehouse is known to be this ledger's, and neither ahead of it nor behind. Else no run may start. */
    public boolean isInStep() {
        return status().isInStep();
    }

    /** Blocks for a moment at most. */
    public void requireInStep() {
        var _ = changes.await(Majority.TIMEOUT, () -> status().hasLooked());
        if (!isInStep()) {
            perform(Errands::requireInStep);
        }
    }

    /** As {@link #requireInStep()}, but it waits as {@link #checkPlaceOf} does, and what lies in that place is named first. */
    public void requireInStep(String key) {
        Standing standing = status().standing();
        if (standing instanceof Standing.Unknown || standing instanceof Standing.Behind) {
            checkPlaceOf(key);
        }
        requireInStep();
    }

    /** Whether the two are in step, by a fresh look. Blocks. */
    public boolean verify() {
        return inCustody(Custody::verify);
    }

    /** Why nothing may be told of runs and series. Blocks for a moment at the start of a term. */
    public Optional<String> whyOutdated() {
        var _ = changes.await(
                Duration.ofNanos(firstLookEndsNanos - System.nanoTime()), () -> status().hasLooked() || isClosed());
        if (isClosed()) {
            throw majority.notLeader();
        }
        Status status = status();
        if (status.isBehind()) {
            return status.problem();
        }
        return majority.isKnownCurrent()
                ? Optional.empty()
                : status.problem().or(() -> Optional.of("the warehouse's logbook has not been read yet"));
    }

    /** Whether the warehouse shows that the ledger has missed something. */
    public boolean isBehind() {
        return status().isBehind();
    }

    /** Its client asks again, as without a majority, since what became of a run is unknown until the recovery. */
    public void requireUpToDate() {
        whyOutdated().ifPresent(problem -> {
            throw new NotLeaderException("the ledger is not known to be current: " + problem, null);
        });
    }

    /** A failure that only the ledger has could be lost with it, so its client asks again. Blocks for a moment. */
    public void requireRecordOf(Run failed) {
        requireRecord(
                "run '%s' is stopped (%s)"
                        .formatted(failed.key(), failed.result().error()),
                _ -> isUnconfirmed(failed));
    }

    /** Whether the run has failed, and an older disk could still bring it back. Blocks for a moment. */
    public boolean withholdsFailureOf(Run run) {
        if (!isUnconfirmed(run)) {
            return false;
        }
        // All share one wait, or a status with several would outlast its client's patience.
        long waitedNanos = majority.read(LedgerView::unconfirmedFailures).stream()
                .mapToLong(this::nanosSinceAskedFor)
                .min()
                .orElse(0);
        var _ = changes.await(LONGEST_FAILURE.minusNanos(waitedNanos), () -> !isUnconfirmed(run) || isClosed());
        return isUnconfirmed(run) && majority.readFresh(view -> isUnconfirmed(run, view));
    }

    private long nanosSinceAskedFor(String name) {
        return System.nanoTime() - askedAtNanos.computeIfAbsent(name, _ -> System.nanoTime());
    }

    private boolean isUnconfirmed(Run run) {
        return run.state() == Run.State.FAILED && majority.read(view -> isUnconfirmed(run, view));
    }

    /** A later failure tells that its key's earlier run has failed too. */
    private static boolean isUnconfirmed(Run failed, LedgerView view) {
        boolean isLatest = view.runById(failed.id()).isPresent();
        return view.unconfirmedFailures().stream()
                .flatMap(id -> view.runEver(id).stream())
                .anyMatch(owed ->
                        owed.id().equals(failed.id()) || (isLatest && owed.key().equals(failed.key())));
    }

    /** Likewise. */
    public void requireRecordOf(Token revoked) {
        requireRecord("the token '" + revoked.name() + "' is revoked", status -> status.owesRecordOf(revoked));
    }

    private void requireRecord(String outcome, Predicate<Status> isOwed) {
        var _ = changes.await(LONGEST_RECORD, () -> !isOwed.test(status()) || isClosed());
        if (isOwed.test(status())) {
            throw new NotLeaderException(
                    outcome + ", but that is final only once the warehouse has recorded it"
                            + problem().map(": "::concat).orElse(""),
                    null);
        }
    }

    /** Blocks. */
    public void checkPlaceOf(String key) {
        perform(errands -> errands.checkPlaceOf(key));
    }

    /** Returns how many runs the ledger has learnt. Blocks. */
    public int recover(Recovery.Choices choices) {
        int learnt = inCustody(custody -> custody.recover(choices));
        // A backup lacks the records of runs that were retired since, and only this ledger knows their nights.
        housekeeping.audit();
        housekeeping.collect();
        return learnt;
    }

    /** Blocks. */
    public void audit() {
        housekeeping.audit();
    }

    /** Whether the warehouse has recorded what it must of the run. Blocks for a moment. */
    public boolean awaitNumbersOf(Run run) {
        return awaitNumbers(List.of(run), Set.of()).has(run);
    }

    /** What may be shown of the numbers of these runs and series. Blocks for a moment. */
    public RecordedNumbers awaitNumbers(List<Run> runs, Set<String> series) {
        RecordedNumbers settled = RecordedNumbers.ofSettled(runs);
        Supplier<RecordedNumbers> recorded = () -> status().recorded().and(settled.ends());
        Supplier<List<String>> lacking = () -> {
            RecordedNumbers now = recorded.get();
            return Stream.concat(
                            runs.stream().filter(run -> !now.has(run)).map(Run::id),
                            series.stream().filter(name -> !now.ends().containsKey(name)))
                    .toList();
        };
        lacking.get().stream().mapToLong(this::nanosSinceAskedFor).min().ifPresent(waitedNanos -> {
            var _ = changes.await(
                    LONGEST_ENTRY.minusNanos(waitedNanos),
                    () -> lacking.get().isEmpty() || isClosed() || problem().isPresent());
        });
        if (isClosed() && !lacking.get().isEmpty()) {
            throw majority.notLeader();
        }
        return recorded.get();
    }

    /** The ends of the series, as far as they may be shown. Blocks for a moment. */
    public SortedMap<String, Long> shownSeries() {
        record Read(List<Run> runs, SortedMap<String, Long> series) {}
        Read read = majority.read(view -> new Read(view.runs(), view.series()));
        return asFarAsRecorded(awaitNumbers(read.runs(), read.series().keySet()).shown(read.series(), read.runs()));
    }

    /** Without an operator's moves that the logbook is known to lack. */
    public SortedMap<String, Long> asFarAsRecorded(SortedMap<String, Long> series) {
        SortedMap<String, Long> recorded = new TreeMap<>(series);
        if (status().standing() instanceof Standing.InStep(Logbook.Entry last)) {
            recorded.replaceAll((name, end) -> Math.min(end, last.series().getOrDefault(name, end)));
        }
        return recorded;
    }

    /** Has a write tried. */
    public void checkWrites() {
        host.post((machine, now) -> machine.errand(Errands::takesWrites, now));
    }

    /** Blocks until the warehouse has every series that the ledger was told to start. */
    public void recordNewSeries() {
        record(
                "a series has been set, which is final only once the warehouse has recorded it",
                Errands::recordNewSeries);
    }

    /** Blocks. */
    public void makeVoid(Receipt run) {
        perform(errands -> errands.makeVoid(run));
    }

    /** Blocks until the logbook and the ledger have these amendments to the indexes. */
    public void amend(List<Amendment> amendments) {
        if (!amendments.isEmpty()) {
            record(MAY_LAND, errands -> errands.amend(amendments));
        }
    }

    /** Blocks. Afterwards no write of an earlier entry can land, and every earlier copy of the warehouse is known as one. */
    public void writeEmptyEntry() {
        record(MAY_LAND, errands -> errands.amend(List.of()));
    }

    /** A write that has failed can still land. So its command has not failed, and its client asks again. */
    private void record(String outcome, Function<Errands, Later<Later.Done>> write) {
        try {
            perform(write);
        } catch (ReckonException e) {
            throw new NotLeaderException(outcome + ": " + e.getMessage(), null);
        }
    }

    /** Blocks for as long as a read of the warehouse takes, but not past the end of this term. */
    public <T> T reading(Supplier<T> read) {
        return host.await(
                LONGEST_READ,
                (machine, now) -> machine.errand(errands -> errands.watch(new Request.Errand<>(read)), now));
    }

    /** Blocks, but not past the end of this term. */
    public <T> T inCustody(Function<Custody, Later<T>> steps) {
        return host.await(LONGEST_READ, (machine, now) -> machine.inCustody(steps, now));
    }

    private void perform(Function<Errands, Later<Later.Done>> errand) {
        var _ = host.await(LONGEST_CHECK, (machine, now) -> machine.errand(errand, now));
    }

    /** What is wrong with the warehouse as a whole. */
    public Optional<String> problem() {
        return status().problem();
    }

    /** Why some committed run does not become visible. */
    public Optional<String> obstacle() {
        return majority.read(status()::obstacle);
    }

    public Optional<String> obstacleOf(Run run) {
        return majority.read(view -> status().obstacleOf(run, view));
    }

    /** What a worker has to see. Before a recovery that is the warehouse which the ledger is about to take over. */
    public Optional<WarehouseMark> mark() {
        return majority.read(LedgerView::warehouse)
                .or(() -> status().standing() instanceof Standing.Behind behind
                        ? Optional.ofNullable(behind.last()).map(Logbook.Entry::mark)
                        : Optional.empty());
    }

    public MissingRuns missingRuns() {
        return host.missingRuns();
    }

    /** An earlier leader may have called a run published, and this one must not call it committed again. Blocks. */
    public void awaitFirstPass() {
        var _ = changes.await(Majority.TIMEOUT, () -> status().hasWorked() || isClosed());
    }

    /** Present if this leader has seen the run become visible. */
    public Optional<Long> visibleAtMillis(String runId) {
        return Optional.ofNullable(status().visibleAtMillis().get(runId));
    }

    /** Another coordinator has just used the warehouse. */
    public void worksElsewhere() {
        host.post(Committer::worksElsewhere);
    }

    CommitHost host() {
        return host;
    }

    public boolean isClosed() {
        return host.isClosed();
    }

    @Override
    public void close() {
        host.close();
        housekeeping.close();
    }

    public FailedPlans failedPlans() {
        return failedPlans;
    }
}
