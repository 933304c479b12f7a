package reckon.coordinator.custody;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import reckon.coordinator.Majority;
import reckon.coordinator.Services;
import reckon.coordinator.commit.RecordedNumbers;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Publication;
import reckon.plan.Receipt;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.warehouse.Contents;
import reckon.warehouse.Failures;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;

/**
 * Whether the warehouse is this ledger's own and as far on as it, for one term, and the writes that depend on that.
 * A leader reads the logbook's end, then makes sure of its term, and writes only behind that end. It acts on a run only
 * after an entry of its own. So the first entry of its successor stops it. The methods that say so never block.
 */
public final class Custody {
    /** What the last survey found. */
    public sealed interface Standing {
        record InStep(Logbook.Entry last) implements Standing {}

        /** This machine's warehouse lacks what the ledger has written. Another coordinator's may have it. */
        record Unseen(String problem) implements Standing {}

        /**
         * The warehouse has what the ledger lacks, or belongs to another ledger.
         *
         * @param isOutdated whether what the ledger knows of its own runs and series may no longer be true
         */
        record Behind(String problem, Logbook.@Nullable Entry last, boolean isOutdated) implements Standing {}
    }

    private final Services services;
    private final Majority majority;
    private final Warehouse warehouse;
    private final Logbook logbook;
    private final MissingRuns missing;
    private final long term;
    /** The files in this leader's entries since its last survey, by run id. */
    private final Map<String, List<OutputFile>> entered = new HashMap<>();

    private final Set<String> recordedFailures = ConcurrentHashMap.newKeySet();

    private volatile @Nullable Standing standing;
    private volatile RecordedNumbers recorded = RecordedNumbers.NONE;
    private volatile boolean isWritable;

    public Custody(Services services, MissingRuns missing, long term) {
        this.services = services;
        majority = services.majority();
        warehouse = services.warehouse();
        logbook = new Logbook(warehouse);
        this.missing = missing;
        this.term = term;
    }

    /** Empty until the first survey has ended. Never blocks. */
    public Optional<Standing> standing() {
        return Optional.ofNullable(standing);
    }

    /** Never blocks. */
    public boolean isInStep() {
        return standing instanceof Standing.InStep;
    }

    /** Never blocks. */
    public Optional<String> problem() {
        return switch (standing) {
            case null -> Optional.empty();
            case Standing.InStep _ -> Optional.empty();
            case Standing.Unseen unseen -> Optional.of(unseen.problem());
            case Standing.Behind behind -> Optional.of(behind.problem());
        };
    }

    /** What a worker has to see. Before a recovery that is the warehouse which the ledger is about to take over. Never blocks. */
    public Optional<WarehouseMark> mark() {
        return majority.read(LedgerView::warehouse)
                .or(() -> standing instanceof Standing.Behind behind
                        ? Optional.ofNullable(behind.last()).map(Logbook.Entry::mark)
                        : Optional.empty());
    }

    /** The numbers that would outlast the loss of the ledger. Never blocks. */
    public RecordedNumbers recorded() {
        return recorded;
    }

    /** Returns whether the two are in step. While they stay so it takes three small requests. */
    public synchronized boolean verify() {
        if (!(standing instanceof Standing.InStep(Logbook.Entry last) && logbook.endsAt(last))) {
            survey();
        }
        return isInStep();
    }

    /** As {@link #verify}, and with one listing more it notices runs that were put there past the logbook. */
    public boolean verifyWithPlaces() {
        if (verify()) {
            Contents others = warehouse.placesBeyond(Survey.keysTaken(majority.read(LedgerView::runs)));
            if (majority.read(view -> Survey.newsIn(others, List.of(), Collections.emptySortedMap(), view))
                    .isPresent()) {
                survey();
            }
        }
        return isInStep();
    }

    /** Reads every manifest, and holds up no publication unless something is wrong. Empty if something is. */
    Optional<Survey> audit() {
        Survey survey = Survey.take(services, missing);
        if (survey.objection().isEmpty()) {
            return Optional.of(survey);
        }
        survey();
        return Optional.empty();
    }

    /** Reads every manifest and looks for every file. */
    void lookForFiles() {
        missing.lookForFiles(majority.read(LedgerView::runs), warehouse);
    }

    /** Apart from the survey, since a full warehouse can still be read, and its runs retired. */
    public void requireWritable() {
        if (!isWritable) {
            warehouse.checkWritable();
            isWritable = true;
        }
    }

    /** Tries a write, also if one has worked before, unless it would land under a mount point whose warehouse has gone. */
    public void tryWrite() {
        if (logbook.identity().isPresent() && isInStep()) {
            try {
                warehouse.checkWritable();
            } catch (ReckonException e) {
                isWritable = false;
                throw e;
            }
        }
    }

    private synchronized void survey() {
        Survey survey = Survey.take(services, missing);
        // A leader that was deposed would take its successor's entries for its own, and its runs for unknown ones.
        majority.requireTerm(term);
        WarehouseMark known = survey.known();
        Logbook.Entry last = survey.logbook().last();
        if (known != null && last != null && last.mark().epoch() == known.epoch()) {
            survey.logbook().entries().forEach(this::finishVoiding);
        }
        entered.clear();
        recordedFailures.addAll(survey.failures());
        recordedFailures.retainAll(survey.failures());
        Optional<Standing> objection = survey.objection();
        if (objection.isEmpty()
                && last != null
                && !majority.read(LedgerView::amendments)
                        .containsAll(survey.logbook().amendments())) {
            majority.require(new Command.Amend(survey.logbook().amendments(), last.mark()));
        }
        // Another ledger may have recorded the very numbers that this one has committed since.
        survey.logbook().entries().stream()
                .filter(entry -> objection.isEmpty() || entry.mark().equals(known) || isOfOwnRun(entry))
                .forEach(entry -> recorded = recorded.and(entry));
        Standing found = objection.orElseGet(
                () -> last != null && known != null ? new Standing.InStep(last) : claim(survey.logbook()));
        if (!(found instanceof Standing.Unseen)) {
            majority.setKnownCurrent(!(found instanceof Standing.Behind behind && behind.isOutdated()));
        }
        standing = found;
        services.changes().signal();
    }

    private boolean isOfOwnRun(Logbook.Entry entry) {
        Receipt run = entry.run();
        return run != null
                && majority.read(view -> view.runById(run.runId()))
                        .filter(own -> own.result().drawn().equals(run.drawn())
                                && own.state().isCommitted())
                        .isPresent();
    }

    /** A ledger without a warehouse takes one that is nobody's, or that an earlier leader of its own took for it. */
    private Standing claim(Logbook.Reading found) {
        String ledgerId = majority.read(LedgerView::ledgerId);
        Logbook.Entry last = found.last();
        if (last != null && !last.ledgerId().equals(ledgerId)) {
            return new Standing.Behind(
                    "the warehouse belongs to another ledger; %s takes it over, and that one publishes nothing more"
                            .formatted(Survey.RECOVER),
                    last,
                    true);
        }
        requireWritable();
        Optional<Logbook.Entry> own = Optional.ofNullable(last)
                .or(() -> logbook.takeOver(found, null, ledgerId, majority.read(LedgerView::series)));
        if (own.isEmpty()) {
            survey();
            return Objects.requireNonNull(standing);
        }
        majority.require(new Command.Bind(own.get().mark(), own.get().series()));
        return endingAt(own.get());
    }

    private Standing endingAt(Logbook.Entry entry) {
        recorded = recorded.and(entry);
        return new Standing.InStep(entry);
    }

    /** A submission that was turned away has no digest, and no log has it open. Never blocks. */
    public boolean owesRecordOf(Run run) {
        return run.state() == Run.State.FAILED && !run.digest().isEmpty() && !recordedFailures.contains(run.id());
    }

    public void recordFailure(Run run) {
        if (verify()) {
            new Failures(warehouse.records()).add(run.id());
            recordedFailures.add(run.id());
        }
    }

    /** Returns how many runs the ledger has learnt. */
    public synchronized int recover(Recovery.Choices choices) {
        var _ = verify();
        int learnt = new Recovery(services, term).perform(Survey.take(services, missing), choices);
        survey();
        return learnt;
    }

    /** Gives a committed run its entry, even if it has to wait for its turn. Returns false if another writer came first. */
    public synchronized boolean enter(Publication run) {
        if (!isEntered(run)
                && isCommitted(run)
                && append(seriesBefore(run.receipt()), run).isPresent()) {
            entered.put(run.receipt().runId(), run.files());
        }
        return isEntered(run);
    }

    /** Without the run's own numbers, unless its commit, by release 0.8.0 or earlier, has moved the series. */
    private SortedMap<String, Long> seriesBefore(Receipt run) {
        SortedMap<String, Long> series = new TreeMap<>(majority.read(LedgerView::series));
        series.keySet().retainAll(run.seriesEnds().keySet());
        series.replaceAll((name, end) -> Math.min(end, run.seriesEnds().getOrDefault(name, end)));
        return series;
    }

    /**
     * Makes a run visible, and then records its numbers as used, since its manifest alone could be deleted. Empty unless
     * both are done.
     */
    public synchronized Optional<WarehouseMark> publish(Publication run) {
        if (!(standing instanceof Standing.InStep(Logbook.Entry last) && isEntered(run) && isCommitted(run))) {
            return Optional.empty();
        }
        warehouse.publish(run);
        entered.remove(run.receipt().runId());
        SortedMap<String, Long> ends =
                Logbook.merged(last.series(), run.receipt().seriesEnds());
        return ends.equals(last.series())
                ? Optional.of(last.mark())
                : append(ends, null).map(Logbook.Entry::mark);
    }

    private boolean isEntered(Publication run) {
        return run.files().equals(entered.get(run.receipt().runId()));
    }

    /** It may have been made void since the caller read it. */
    private boolean isCommitted(Publication run) {
        return majority.read(view -> view.runById(run.receipt().runId()))
                .filter(now -> now.state().isCommitted())
                .isPresent();
    }

    /** Writes down the series that an operator has set and that no run has followed. Returns whether all are there. */
    public synchronized boolean recordNewSeries() {
        if (!(standing instanceof Standing.InStep(Logbook.Entry last))) {
            return false;
        }
        SortedMap<String, Long> started = majority.read(view -> {
            SortedMap<String, Long> all = new TreeMap<>(view.series());
            view.unpublished()
                    .forEach(run -> all.keySet().removeAll(run.receipt().drawn().keySet()));
            return all;
        });
        return Logbook.merged(last.series(), started).equals(last.series())
                || append(started, null).isPresent();
    }

    private Optional<Logbook.Entry> append(SortedMap<String, Long> series, @Nullable Publication run) {
        if (!(standing instanceof Standing.InStep(Logbook.Entry last))) {
            return Optional.empty();
        }
        Optional<Logbook.Entry> entry = logbook.append(last, series, run);
        if (entry.isPresent()) {
            standing = endingAt(entry.get());
            services.changes().signal();
        } else {
            // An earlier leader of this ledger may have come first, and then the ledger still owns the warehouse.
            survey();
        }
        return entry;
    }

    private boolean isWaiting(Receipt run) {
        return majority.read(view -> view.runById(run.runId()))
                .filter(own -> own.state() == Run.State.COMMITTED)
                .isPresent();
    }

    /** The warehouse has it first, so a leader can die before the ledger does. */
    private void finishVoiding(Logbook.Entry entry) {
        Receipt run = entry.run();
        if (run != null && run.retention() == Retention.VOID && isWaiting(run)) {
            warehouse.retire(run);
            majority.require(
                    new Command.MarkVoid(run.runId(), entry.mark(), !run.drawn().isEmpty()));
        }
    }

    /**
     * Gives up the first of the committed runs, unless it is visible. Its place takes either its manifest or a marker, so
     * that write decides, whoever has been paused. Its numbers are returned if neither a manifest nor an entry has had them.
     */
    public synchronized void makeVoid(Receipt receipt) {
        if (!verify() || !(standing instanceof Standing.InStep(Logbook.Entry last)) || !isWaiting(receipt)) {
            return;
        }
        boolean isBarred = warehouse.bar(receipt);
        if (!isBarred && warehouse.shows(receipt)) {
            throw new ReckonException(ReckonException.Kind.USAGE, "Run '" + receipt.key() + "' is visible, and stays.");
        }
        Receipt given =
                isBarred && !receipt.isCountedIn(Logbook.merged(last.series(), majority.read(LedgerView::series)))
                        ? receipt.withoutNumbers()
                        : receipt.with(Retention.VOID);
        try {
            append(given.seriesEnds(), new Publication(given, List.of())).ifPresent(this::finishVoiding);
        } catch (RuntimeException e) {
            // The entry may be there. The next survey looks, before anything else is published.
            standing = null;
            throw e;
        }
    }

    /** The logbook has them first, and a survey finishes what is cut short. Returns false if another writer came first. */
    public synchronized boolean amend(List<Amendment> amendments) {
        if (!(standing instanceof Standing.InStep(Logbook.Entry last))) {
            return false;
        }
        var batch = new Amendment.Batch(last.mark().epoch(), last.mark().entry() + 1, amendments);
        Optional<Logbook.Entry> entry = logbook.amend(last, List.of(batch));
        if (entry.isPresent()) {
            majority.require(new Command.Amend(List.of(batch), entry.get().mark()));
            standing = endingAt(entry.get());
        }
        return entry.isPresent();
    }
}
