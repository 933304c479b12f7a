package reckon.coordinator.commit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.NotLeaderException;
import reckon.coordinator.Changes;
import reckon.coordinator.Majority;
import reckon.coordinator.Services;
import reckon.coordinator.Threads;
import reckon.coordinator.admission.Holds;
import reckon.coordinator.custody.Custody;
import reckon.coordinator.custody.HandOverClock;
import reckon.coordinator.custody.HangWatch;
import reckon.coordinator.custody.Housekeeping;
import reckon.coordinator.custody.MissingRuns;
import reckon.coordinator.custody.Recovery;
import reckon.coordinator.custody.SecondOpinion;
import reckon.input.store.StoreRefusal;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Publication;
import reckon.plan.Receipt;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.raft.Outcome;
import reckon.warehouse.Warehouse;

/** The leader's dealings with the warehouse, on a thread of their own: committed runs become visible in log order. */
public final class Publisher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Publisher.class);
    private static final Duration RETRY = Duration.ofMillis(250);
    /** Another coordinator may reach a warehouse that this one cannot. */
    private static final Duration HAND_OVER_AFTER = Duration.ofSeconds(15);

    /** By then a coordinator that does better has taken over. */
    private static final Duration LONGEST_HOLD = HAND_OVER_AFTER.plus(Majority.TIMEOUT);

    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    private static final Duration LONGEST_CHECK = Duration.ofMinutes(1);
    /** A refusal of some requests alone leads to no handover, and must not hold a run for ever. */
    private static final Duration LONGEST_REFUSAL = Duration.ofSeconds(90);

    private static final Duration LONGEST_READ = Duration.ofDays(1);
    private static final Duration LONGEST_ENTRY = Duration.ofSeconds(5);
    /** Within the patience of `status`, which must name a store that is down at each new leader. */
    private static final Duration LONGEST_FIRST_LOOK = Duration.ofMillis(1500);

    /** A process that has just started is slow, and the likeliest to have an old disk. */
    private static final Duration LONGEST_COLD_LOOK = Duration.ofSeconds(5);

    /** A client gives a cancellation little more time than this. */
    private static final Duration LONGEST_RECORD = Duration.ofMillis(800);

    private static final String NO_ANSWER = "the warehouse does not answer";

    private final Services services;
    private final Majority majority;
    private final Warehouse warehouse;
    private final Changes changes;
    private final ScheduledExecutorService thread = Threads.single("publisher");
    private final Housekeeping housekeeping;
    private final HangWatch hangs;
    private final Map<String, Long> visibleAtMillis = new ConcurrentHashMap<>();
    private final Map<String, Long> askedAtNanos = new ConcurrentHashMap<>();
    private final Confirmations confirmations = new Confirmations(System::nanoTime);
    private final HandOverClock handOver = new HandOverClock(HAND_OVER_AFTER, System::nanoTime);
    private final MissingRuns missingRuns;
    private final Custody custody;
    private final long term;
    private final long firstLookEndsNanos;
    private volatile @Nullable LostFiles lostFiles;
    private volatile @Nullable String trouble;
    private volatile boolean hasWorked;
    private volatile boolean hasComeRound;

    private long nextLookNanos = System.nanoTime();

    public Publisher(Services services, long term) {
        majority = services.majority();
        warehouse = services.warehouse();
        changes = services.changes();
        this.term = term;
        firstLookEndsNanos =
                System.nanoTime() + (majority.isKnownCurrent() ? LONGEST_FIRST_LOOK : LONGEST_COLD_LOOK).toNanos();
        this.services = services;
        hasComeRound = majority.hasJustHandedOver();
        missingRuns = new MissingRuns();
        custody = new Custody(services, missingRuns, term);
        housekeeping = new Housekeeping(services, custody);
        hangs = new HangWatch(HAND_OVER_AFTER, this::probe, this::onHang);
    }

    public void start() {
        hangs.start();
        var _ = thread.scheduleWithFixedDelay(this::work, 0, RETRY.toMillis(), TimeUnit.MILLISECONDS);
        housekeeping.start(hangs);
    }

    /** To be called when a run may have been committed. */
    public void wake() {
        thread.execute(this::work);
    }

    /** Whether the warehouse is known to be this ledger's, and neither ahead of it nor behind. Else no run may start. */
    public boolean isInStep() {
        return custody.isInStep();
    }

    /** Blocks for a moment at most. */
    public void requireInStep() {
        var _ = changes.await(Majority.TIMEOUT, () -> custody.standing().isPresent() || trouble != null);
        if (!isInStep()) {
            // A leader that was deposed meanwhile would take its successor's runs for unknown ones.
            majority.apply(new Command.NoOp());
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "the ledger is not known to be current: " + problem().orElse(NO_ANSWER));
        }
    }

    /** Why nothing may be told of runs and series. Blocks for a moment at the start of a term. */
    public Optional<String> whyOutdated() {
        var _ = changes.await(
                Duration.ofNanos(firstLookEndsNanos - System.nanoTime()),
                () -> custody.standing().isPresent() || trouble != null || isClosed());
        if (isClosed()) {
            throw majority.notLeader();
        }
        if (isBehind()) {
            return problem();
        }
        return majority.isKnownCurrent()
                ? Optional.empty()
                : problem().or(() -> Optional.of("the warehouse's logbook has not been read yet"));
    }

    /** Whether the warehouse shows that the ledger has missed something. */
    public boolean isBehind() {
        return custody.standing().orElse(null) instanceof Custody.Standing.Behind behind && behind.isOutdated();
    }

    /** Its client asks again, as without a majority, since what became of a run is unknown until the recovery. */
    public void requireUpToDate() {
        whyOutdated().ifPresent(problem -> {
            throw new NotLeaderException("the ledger is not known to be current: " + problem, null);
        });
    }

    /** Blocks for a moment at most, since a run can be cancelled while the warehouse is away. */
    public void awaitRecordOf(Run cancelled) {
        var _ = changes.await(
                LONGEST_RECORD,
                () -> !custody.owesRecordOf(cancelled) || problem().isPresent() || isClosed());
    }

    /** As {@link #requireInStep()}, but it waits as {@link #checkPlaceOf} does, and what lies in that place is named first. */
    public void requireInStep(String key) {
        if (custody.standing().isEmpty() || custody.standing().orElse(null) instanceof Custody.Standing.Behind) {
            checkPlaceOf(key);
        }
        requireInStep();
    }

    /**
     * Blocks. It also looks whether the warehouse is still this ledger's, and takes writes. If it fails, the
     * submission waits for a leader that may do better.
     */
    public void checkPlaceOf(String key) {
        long giveUp = System.nanoTime()
                + LONGEST_HOLD.minus(handOver.sinceItWorkedHere()).toNanos();
        withinTerm(() -> {
            if (!untilHandedOver(
                    giveUp, e -> e.kind().isTransient() || StoreRefusal.caused(e), () -> lookAtPlaceOf(key))) {
                requireInStep();
            }
            var _ = untilHandedOver(giveUp, e -> e.kind() != ReckonException.Kind.DISK_FULL, () -> {
                custody.requireWritable();
                return true;
            });
        });
    }

    private boolean lookAtPlaceOf(String key) {
        boolean isInStep = custody.verifyWithPlaces();
        if (!(custody.standing().orElse(null) instanceof Custody.Standing.Unseen)) {
            warehouse.checkPlaceOf(key);
        }
        return isInStep;
    }

    private boolean untilHandedOver(long giveUpNanos, Predicate<ReckonException> mayPass, BooleanSupplier check) {
        while (true) {
            try {
                return check.getAsBoolean();
            } catch (ReckonException e) {
                if (!mayPass.test(e) || System.nanoTime() - giveUpNanos > 0) {
                    throw e;
                }
            }
            var _ = changes.await(BETWEEN_LOOKS, this::isClosed);
            if (isClosed()) {
                throw majority.notLeader();
            }
        }
    }

    /** Returns how many runs the ledger has learnt. Blocks. */
    public int recover(Recovery.Choices choices) {
        int learnt = custody.recover(choices);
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
        Supplier<RecordedNumbers> recorded = () -> custody.recorded().and(settled.ends());
        Supplier<List<String>> lacking = () -> {
            RecordedNumbers now = recorded.get();
            return Stream.concat(
                            runs.stream().filter(run -> !now.has(run)).map(Run::id),
                            series.stream().filter(name -> !now.ends().containsKey(name)))
                    .toList();
        };
        lacking.get().stream()
                .mapToLong(name -> System.nanoTime() - askedAtNanos.computeIfAbsent(name, _ -> System.nanoTime()))
                .min()
                .ifPresent(waitedNanos -> {
                    var _ = changes.await(
                            LONGEST_ENTRY.minusNanos(waitedNanos),
                            () -> lacking.get().isEmpty() || isClosed());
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
        return awaitNumbers(read.runs(), read.series().keySet()).shown(read.series(), read.runs());
    }

    /**
     * Those of a finished run's files that are not really there. Blocks until the warehouse has answered and is this
     * ledger's, however long that takes, and is empty if the term or the run ends first.
     */
    Optional<List<OutputFile>> confirm(String runId, List<OutputFile> files) {
        AtomicReference<List<OutputFile>> missing = new AtomicReference<>();
        long giveUp = System.nanoTime() + LONGEST_REFUSAL.toNanos();
        while (missing.get() == null
                && !isClosed()
                && majority.read(view -> view.execution(runId)).isPresent()) {
            try {
                hangs.watch(() -> {
                    if (custody.verifyWithPlaces()) {
                        missing.set(warehouse.missing(runId, files));
                    }
                });
            } catch (ReckonException e) {
                if (e.kind() == ReckonException.Kind.DATA
                        && (!StoreRefusal.caused(e) || (System.nanoTime() - giveUp > 0 && takesWrites()))) {
                    throw e;
                }
                onFailure(e);
            } catch (NotLeaderException e) {
                LOG.debug("The warehouse is looked at again if the term goes on", e);
            }
            var _ = changes.await(BETWEEN_LOOKS, () -> missing.get() != null || isClosed());
        }
        if (List.of().equals(missing.get())) {
            confirmations.add(runId, files);
        }
        return Optional.ofNullable(missing.get());
    }

    /**
     * Does a part of a commit that writes to the warehouse. If that hangs, or turns this machine away, the failure
     * is a passing one, since the leadership goes to a coordinator that may do better.
     */
    <T extends @Nullable Object> T writing(Supplier<T> work) {
        List<T> result = new ArrayList<>();
        hangs.watch(() -> {
            try {
                result.add(work.get());
            } catch (ReckonException e) {
                if (e.kind() != ReckonException.Kind.DISK_FULL && (!takesWrites() || StoreRefusal.caused(e))) {
                    throw new ReckonException(ReckonException.Kind.TRANSIENT, e.getMessage(), e);
                }
                throw e;
            }
        });
        return result.getFirst();
    }

    /** Blocks. */
    public boolean takesWrites() {
        try {
            custody.tryWrite();
            return true;
        } catch (ReckonException e) {
            onFailure(e);
            return false;
        }
    }

    /** Whether all of the run's files were found a moment ago. */
    boolean isFresh(String runId) {
        return confirmations.has(runId);
    }

    /** Blocks until the warehouse has every series that the ledger was told to start. */
    public void recordNewSeries() {
        withinTerm(() -> {
            do {
                verify();
            } while (!custody.recordNewSeries());
        });
    }

    /** Blocks. */
    public void makeVoid(Receipt first) {
        withinTerm(() -> {
            verify();
            custody.makeVoid(first);
        });
    }

    /** Blocks until the logbook and the ledger have these amendments to the indexes. */
    public void amend(List<Amendment> amendments) {
        if (amendments.isEmpty()) {
            return;
        }
        withinTerm(() -> {
            do {
                verify();
            } while (!custody.amend(amendments));
        });
    }

    private void verify() {
        if (!custody.verify()) {
            requireInStep();
        }
    }

    /** Blocks for as long as a read of the warehouse takes, but not past the end of this term. */
    public <T> T reading(Supplier<T> read) {
        AtomicReference<T> result = new AtomicReference<>();
        withinTerm(LONGEST_READ, () -> result.set(read.get()));
        return Objects.requireNonNull(result.get());
    }

    private void withinTerm(Runnable call) {
        withinTerm(LONGEST_CHECK, call);
    }

    /** Not past the end of this term, so that a client of a hanging warehouse is sent to the next leader. */
    private void withinTerm(Duration limit, Runnable call) {
        CompletableFuture<Void> check = CompletableFuture.runAsync(
                () -> hangs.watch(call),
                Thread.ofPlatform().name("warehouse-check").daemon()::start);
        var _ = check.whenComplete((_, _) -> changes.signal());
        var _ = changes.await(limit, () -> check.isDone() || isClosed());
        if (!check.isDone()) {
            throw isClosed()
                    ? majority.notLeader()
                    : new ReckonException(ReckonException.Kind.TRANSIENT, NO_ANSWER, new Holds.Absence());
        }
        if (check.isCompletedExceptionally()) {
            throw check.exceptionNow() instanceof RuntimeException cause
                    ? cause
                    : new CompletionException(check.exceptionNow());
        }
    }

    /** What is wrong with the warehouse as a whole. */
    public Optional<String> problem() {
        return custody.problem().or(() -> Optional.ofNullable(trouble));
    }

    /** Why committed runs do not become visible. */
    public Optional<String> obstacle() {
        return problem().or(() -> Optional.ofNullable(lostFiles).flatMap(LostFiles::obstacle));
    }

    public Custody custody() {
        return custody;
    }

    public MissingRuns missingRuns() {
        return missingRuns;
    }

    /** An earlier leader may have called a run published, and this one must not call it committed again. Blocks. */
    public void awaitFirstPass() {
        var _ = changes.await(Majority.TIMEOUT, () -> hasWorked || isClosed());
    }

    /** Present if this leader has seen the run become visible. */
    public Optional<Long> visibleAtMillis(String runId) {
        return Optional.ofNullable(visibleAtMillis.get(runId));
    }

    public boolean isClosed() {
        return thread.isShutdown();
    }

    @Override
    public void close() {
        thread.shutdown();
        housekeeping.close();
        hangs.close();
    }

    private void work() {
        boolean wasInStep = isInStep();
        try {
            hangs.watch(this::publishAll);
        } catch (RuntimeException e) {
            onFailure(e);
        }
        if (custody.standing().orElse(null) instanceof Custody.Standing.Unseen) {
            majority.handOverAtMostEvery(HAND_OVER_AFTER.multipliedBy(2));
        }
        if (!hasWorked || wasInStep != isInStep()) {
            problem().ifPresent(problem -> LOG.warn("Nothing is published: {}", problem));
            hasWorked = true;
            changes.signal();
        }
    }

    private void publishAll() {
        List<Publication> waiting = majority.read(LedgerView::unpublished).stream()
                .filter(run -> !visibleAtMillis.containsKey(run.receipt().runId()))
                .toList();
        // A run that was just confirmed does not wait for the routine look. Its entry is a look of its own.
        boolean isDue = System.nanoTime() - nextLookNanos >= 0
                && waiting.stream()
                        .noneMatch(run -> confirmations.has(run.receipt().runId()));
        boolean looks = trouble != null || custody.standing().isEmpty() || isDue;
        if (looks) {
            long startNanos = System.nanoTime();
            var _ = custody.verify();
            nextLookNanos = System.nanoTime()
                    + Math.max(BETWEEN_LOOKS.toNanos(), isInStep() ? 0 : System.nanoTime() - startNanos);
        }
        boolean allVisible = isInStep()
                && waiting.stream().allMatch(custody::enter)
                && waiting.stream().allMatch(this::publish);
        if (allVisible) {
            lostFiles = null;
        }
        if (looks) {
            var _ = custody.recordNewSeries();
            if (isInStep()) {
                custody.requireWritable();
            }
            // Reads can go on while writes hang.
            if (!hangs.isInDoubt()) {
                trouble = null;
                hasComeRound = false;
                handOver.worksHere();
            }
        }
    }

    /** Returns whether the run is visible. */
    private boolean publish(Publication publication) {
        Receipt receipt = publication.receipt();
        long startMillis = System.currentTimeMillis();
        boolean isFresh = confirmations.take(receipt.runId(), publication.files());
        LostFiles lost = Optional.ofNullable(lostFiles)
                .filter(known -> known.concerns(receipt))
                .orElse(null);
        if (!isFresh && lost != null && !lost.isWorthALook()) {
            return false;
        }
        if (!isFresh) {
            if (warehouse.isBarred(receipt)) {
                // A leader got no further than this with an operator's wish.
                custody.makeVoid(receipt);
                return false;
            }
            boolean isShown = warehouse.shows(receipt);
            List<OutputFile> missing = isShown ? List.of() : warehouse.missing(receipt.runId(), publication.files());
            if (!custody.verify() || (isShown && learnOtherClaims(receipt))) {
                return false;
            }
            if (!missing.isEmpty()) {
                lost = lost == null ? new LostFiles(majority, term, receipt) : lost;
                lostFiles = lost;
                lost.found(missing);
                return false;
            }
        }
        Optional<WarehouseMark> mark = custody.publish(publication);
        if (mark.isPresent()) {
            visibleAtMillis.put(receipt.runId(), System.currentTimeMillis());
            changes.signal();
            LOG.info(
                    "Run {} ({}) is published, with {} files, in {} ms",
                    receipt.key(),
                    receipt.runId(),
                    publication.files().size(),
                    System.currentTimeMillis() - startMillis);
            markPublished(new Command.MarkPublished(receipt.runId(), mark.get()));
        }
        return mark.isPresent();
    }

    /** A run that was made again has two sets of claims, and those of the visible rows count. Returns whether they are news. */
    private boolean learnOtherClaims(Receipt known) {
        Optional<Warehouse.Published> other = warehouse
                .find(known.key())
                .filter(shown -> !shown.receipt()
                        .profile()
                        .use()
                        .claims()
                        .equals(known.profile().use().claims()));
        other.ifPresent(shown -> majority.require(new Command.Await(new Publication(shown.receipt(), shown.files()))));
        return other.isPresent();
    }

    private void markPublished(Command.MarkPublished note) {
        var _ = majority.submit(note).thenAccept(outcome -> {
            if (!(outcome instanceof Outcome.Applied)) {
                var _ = thread.schedule(() -> markPublished(note), RETRY.toMillis(), TimeUnit.MILLISECONDS);
            }
        });
    }

    private void onFailure(RuntimeException failure) {
        if (failure instanceof NotLeaderException) {
            return;
        }
        if (trouble == null) {
            LOG.warn("The warehouse fails", failure);
        }
        trouble = "the warehouse fails: " + failure.getMessage();
        changes.signal();
        handOverIfThatHelps();
    }

    private void probe() {
        SecondOpinion.ask(services);
        custody.tryWrite();
    }

    private void onHang() {
        LOG.warn("The warehouse does not answer");
        trouble = NO_ANSWER;
        changes.signal();
        handOverIfThatHelps();
    }

    private void handOverIfThatHelps() {
        if (handOver.takeIfDue() && !(hasComeRound && isNoWorseThanOthers())) {
            LOG.warn("Another coordinator can use the warehouse, so the leadership is handed over");
            majority.handOverForItsWarehouse();
        } else {
            SecondOpinion.ask(services);
        }
    }

    /** As when something lies in one run's way, on which the others' trivial tries throw no light. */
    private boolean isNoWorseThanOthers() {
        if (hangs.isInDoubt()) {
            return false;
        }
        try {
            custody.tryWrite();
            return true;
        } catch (ReckonException e) {
            return false;
        }
    }

    /** Another coordinator has just used the warehouse. */
    public void worksElsewhere() {
        handOver.worksElsewhere();
    }
}
