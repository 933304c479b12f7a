package reckon.commit;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reckon.commit.Later.Done;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.warehouse.Contents;
import reckon.warehouse.Logbook;

/**
 * Whether the warehouse is this ledger's own and as far on as it, for one term, and the writes that depend on that.
 * A leader reads the logbook's end, then makes sure of its term, and writes only behind that end. It acts on a run only
 * after an entry of its own. So the first entry of its successor stops it.
 *
 * <p>Whatever may change the {@link Standing} takes its turn, and the private methods are called within one.
 */
public final class Custody {
    private final Term term;
    private final OneAtATime turns = new OneAtATime();
    /** The files in this leader's entries since its last survey, by run id. */
    private final Map<String, List<OutputFile>> entered = new HashMap<>();

    private Standing standing = new Standing.Unknown();
    private RecordedNumbers recorded = RecordedNumbers.NONE;
    private Set<String> recordedFailures = Set.of();
    private boolean isWritable;
    /** A look that waits for its turn, and so can serve all who ask until then. */
    private @Nullable Later<Boolean> nextLook;

    Custody(Term term) {
        this.term = term;
    }

    Standing standing() {
        return standing;
    }

    boolean isInStep() {
        return standing instanceof Standing.InStep;
    }

    RecordedNumbers recorded() {
        return recorded;
    }

    Set<String> recordedFailures() {
        return recordedFailures;
    }

    /** Gives whether the two are in step. While they stay so it takes three small requests. */
    public Later<Boolean> verify() {
        if (nextLook != null) {
            return nextLook;
        }
        Later<Boolean> shared = new Later<>();
        nextLook = shared;
        turns.run(() -> {
                    nextLook = null;
                    return look();
                })
                .passTo(shared);
        return shared;
    }

    /** As {@link #verify}, and with a listing beside that it notices runs that were put into a short history past the logbook. */
    public Later<Boolean> verifyWithPlaces() {
        if (term.read(Survey::hasLongHistory)) {
            return verify();
        }
        Later<Contents> others = term.ask(new Request.PlacesBeyond(Survey.keysTaken(term.read(LedgerView::runs))));
        return verify().then(isInStep -> Later.onlyIf(isInStep, () -> others.then(this::surveyIfNews)))
                .map(_ -> isInStep());
    }

    private Later<Done> surveyIfNews(Contents others) {
        return Later.onlyIf(
                term.read(view -> Survey.newsIn(others, List.of(), Collections.emptySortedMap(), view))
                        .isPresent(),
                () -> turns.run(this::survey));
    }

    /** Reads every manifest, and holds up no publication unless something is wrong. Empty if something is. */
    public Later<Optional<Survey>> audit() {
        return Survey.take(term)
                .then(survey -> term.read(survey::objection).isEmpty()
                        ? Later.of(Optional.of(survey))
                        : turns.run(this::survey).map(_ -> Optional.empty()));
    }

    /** Apart from the survey, since a full warehouse can still be read, and its runs retired. */
    public Later<Done> requireWritable() {
        return Later.onlyIf(
                !isWritable, () -> term.ask(new Request.CheckWritable()).run(_ -> isWritable = true));
    }

    void noteUnwritable() {
        isWritable = false;
    }

    private Later<Boolean> look() {
        Later<Boolean> isAsItWas = standing instanceof Standing.InStep(Logbook.Entry last)
                ? term.ask(new Request.EndsAt(last))
                : Later.of(false);
        return isAsItWas
                .then(same -> Later.onlyIf(!same, this::surveyAfterChange))
                .map(_ -> isInStep());
    }

    /** Only a whole survey may raise an objection, or lift one. */
    private Later<Done> surveyAfterChange() {
        if (!(isInStep() || standing instanceof Standing.Unknown) || !term.read(Survey::hasLongHistory)) {
            return survey();
        }
        return Survey.takeQuickly(term)
                .then(quick -> term.read(quick::objection).isEmpty() ? follow(Later.of(quick)) : survey());
    }

    private Later<Done> survey() {
        return follow(Survey.take(term).then(this::retakeIfOvertaken));
    }

    /**
     * The logbook is read first, so what a deposed leader has written meanwhile can show without its entry. A ledger without a
     * warehouse keeps its survey, since the next might not meet the other's again.
     */
    private Later<Survey> retakeIfOvertaken(Survey survey) {
        Logbook.Entry last = survey.logbook().last();
        return survey.known() != null
                        && last != null
                        && term.read(survey::objection).orElse(null) instanceof Standing.Behind
                ? term.ask(new Request.EndsAt(last)).then(same -> same ? Later.of(survey) : Survey.take(term))
                : Later.of(survey);
    }

    private Later<Done> follow(Later<Survey> taken) {
        // A leader that was deposed would take its successor's entries for its own, and its runs for unknown ones.
        return taken.then(survey -> term.confirm()
                        .then(_ -> Later.each(survey.entriesOfThisEpoch(), this::finishVoiding))
                        .then(_ -> Later.each(
                                term.read(survey::revivedTokens),
                                token -> term.require(new Command.Revoke(token.name()))))
                        .then(_ -> Later.onlyIf(
                                term.read(survey::meetsAnothersWarehouse),
                                () -> term.require(new Command.Remember(Survey.MET_A_WAREHOUSE, ""))))
                        .then(_ -> learnFrom(survey)))
                .run(found -> {
                    if (!(found instanceof Standing.Unseen)) {
                        term.effects.foundCurrent(!(found instanceof Standing.Behind behind && behind.isOutdated()));
                    }
                    standing = found;
                });
    }

    private Later<Standing> learnFrom(Survey survey) {
        entered.clear();
        recordedFailures = survey.failures();
        Optional<Standing> objection = term.read(survey::objection);
        Logbook.Reading logbook = survey.logbook();
        Logbook.Entry last = logbook.last();
        Later<Done> amended = objection.isEmpty()
                        && last != null
                        && !term.read(LedgerView::amendments).containsAll(logbook.amendments())
                ? term.require(new Command.Amend(logbook.amendments(), last.mark()))
                : Later.done();
        return amended.then(_ -> {
            // Another ledger may have recorded the very numbers that this one has committed since.
            logbook.entries().stream()
                    .filter(entry -> objection.isEmpty() || entry.mark().equals(survey.known()) || isOfOwnRun(entry))
                    .forEach(entry -> recorded = recorded.and(entry));
            if (objection.isPresent()) {
                return Later.of(objection.get());
            }
            recorded = recorded.and(logbook.series());
            return last != null && survey.known() != null ? Later.of(new Standing.InStep(last)) : claim(logbook);
        });
    }

    private boolean isOfOwnRun(Logbook.Entry entry) {
        Receipt run = entry.run();
        return run != null
                && ownRun(run)
                        .filter(own -> own.result().drawn().equals(run.drawn())
                                && own.state().isCommitted())
                        .isPresent();
    }

    /** A ledger without a warehouse takes one that is nobody's, or that an earlier leader of its own took for it. */
    private Later<Standing> claim(Logbook.Reading found) {
        String ledgerId = term.read(LedgerView::ledgerId);
        Logbook.Entry last = found.last();
        if (last != null && !last.ledgerId().equals(ledgerId)) {
            return Later.of(new Standing.Behind(
                    "the warehouse belongs to another ledger; %s takes it over, and that one publishes nothing more"
                            .formatted(Survey.RECOVER),
                    last,
                    true));
        }
        return requireWritable()
                .then(_ -> last != null
                        ? Later.of(Optional.of(last))
                        : term.ask(new Request.TakeOver(found, null, ledgerId, term.read(LedgerView::series))))
                .then(own -> own.isEmpty()
                        ? survey().map(_ -> standing)
                        : term.require(new Command.Bind(
                                        own.get().mark(), own.get().series()))
                                .map(_ -> endingAt(own.get())));
    }

    private Standing endingAt(Logbook.Entry entry) {
        recorded = recorded.and(entry);
        return new Standing.InStep(entry);
    }

    public Later<Done> recordFailure(String runId) {
        return term.secure()
                .then(_ -> verify())
                .then(isInStep -> Later.onlyIf(
                        isInStep,
                        () -> term.ask(new Request.RecordFailure(runId)).run(_ -> {
                            Set<String> all = new HashSet<>(recordedFailures);
                            all.add(runId);
                            recordedFailures = Collections.unmodifiableSet(all);
                        })));
    }

    /** Gives how many runs the ledger has learnt. */
    public Later<Integer> recover(Recovery.Choices choices) {
        return turns.run(() -> look().then(_ -> Survey.take(term))
                .then(survey -> new Recovery(term, survey).perform(choices))
                .then(learnt -> survey().map(_ -> learnt)));
    }

    /** Gives committed runs their entries, even if they have to wait for their turns. Gives false if another writer came first. */
    public Later<Boolean> enter(List<Publication> runs) {
        return Later.onlyIf(!runs.stream().allMatch(this::isEntered), term::secure)
                .then(_ -> Later.allMatch(runs, this::enterSecured));
    }

    private Later<Boolean> enterSecured(Publication run) {
        return turns.run(() -> Later.onlyIf(
                        !isEntered(run) && isCommitted(run),
                        () -> append(seriesBefore(run.receipt()), run)
                                .run(entry -> entry.ifPresent(
                                        _ -> entered.put(run.receipt().runId(), run.files()))))
                .map(_ -> isEntered(run)));
    }

    /** Without the run's own numbers, unless its commit, by release 0.8.0 or earlier, has moved the series. */
    private SortedMap<String, Long> seriesBefore(Receipt run) {
        SortedMap<String, Long> series = new TreeMap<>(term.read(LedgerView::series));
        series.keySet().retainAll(run.seriesEnds().keySet());
        series.replaceAll((name, end) -> Math.min(end, run.seriesEnds().getOrDefault(name, end)));
        return series;
    }

    /**
     * Makes a run visible, and then records its numbers as used, since its manifest alone could be deleted. Empty unless
     * both are done, and so if an earlier leader has shown another execution's rows, which the ledger must learn first.
     */
    public Later<Optional<WarehouseMark>> publish(Publication run) {
        return turns.run(() -> {
            if (!(standing instanceof Standing.InStep(Logbook.Entry last) && isEntered(run) && isCommitted(run))) {
                return Later.of(Optional.empty());
            }
            return term.ask(new Request.Publish(run)).then(shown -> {
                if (!shown.profile().hasRowsOf(run.receipt().profile())) {
                    return Later.of(Optional.empty());
                }
                entered.remove(run.receipt().runId());
                SortedMap<String, Long> ends =
                        Logbook.merged(last.series(), run.receipt().seriesEnds());
                return ends.equals(last.series())
                        ? Later.of(Optional.of(last.mark()))
                        : append(ends, null).map(entry -> entry.map(Logbook.Entry::mark));
            });
        });
    }

    private boolean isEntered(Publication run) {
        return run.files().equals(entered.get(run.receipt().runId()));
    }

    /** It may have been made void since the caller read it. */
    private boolean isCommitted(Publication run) {
        return ownRun(run.receipt()).filter(now -> now.state().isCommitted()).isPresent();
    }

    private boolean isWaiting(Receipt run) {
        return ownRun(run).filter(own -> own.state() == Run.State.COMMITTED).isPresent();
    }

    private Optional<Run> ownRun(Receipt run) {
        return term.read(view -> view.runById(run.runId()));
    }

    /** Writes down the series that an operator has set and that no run has followed. Gives whether all are there. */
    Later<Boolean> recordNewSeries() {
        return turns.run(() -> {
            if (!(standing instanceof Standing.InStep(Logbook.Entry last))) {
                return Later.of(false);
            }
            SortedMap<String, Long> started = term.read(view -> {
                SortedMap<String, Long> all = new TreeMap<>(view.series());
                view.unpublished()
                        .forEach(run ->
                                all.keySet().removeAll(run.receipt().drawn().keySet()));
                return all;
            });
            return Logbook.merged(last.series(), started).equals(last.series())
                    ? Later.of(true)
                    : term.secure().then(_ -> append(started, null)).map(Optional::isPresent);
        });
    }

    private Later<Optional<Logbook.Entry>> append(SortedMap<String, Long> series, @Nullable Publication run) {
        if (!(standing instanceof Standing.InStep(Logbook.Entry last))) {
            return Later.of(Optional.empty());
        }
        return term.ask(new Request.Append(last, series, run)).then(entry -> {
            entry.ifPresent(own -> standing = endingAt(own));
            // An earlier leader of this ledger may have come first, and then the ledger still owns the warehouse.
            return Later.onlyIf(entry.isEmpty(), this::survey).map(_ -> entry);
        });
    }

    /** The warehouse has it first, so a leader can die before the ledger does. */
    private Later<Done> finishVoiding(Logbook.Entry entry) {
        Receipt run = entry.run();
        if (run == null || run.retention() != Retention.VOID || !isWaiting(run)) {
            return Later.done();
        }
        return term.ask(new Request.Retire(run))
                .then(_ -> term.require(new Command.MarkVoid(
                        run.runId(), entry.mark(), !run.drawn().isEmpty())));
    }

    /**
     * Gives up a committed run that waits for no other, unless it is visible. Its place takes either its manifest or a marker, so
     * that write decides, whoever has been paused. Its numbers are returned if neither a manifest nor an entry has had them.
     */
    public Later<Done> makeVoid(Receipt run) {
        return turns.run(() -> term.secure()
                .then(_ -> look())
                .then(_ -> standing instanceof Standing.InStep(Logbook.Entry last) && isWaiting(run)
                        ? bar(run).then(isBarred -> enterAsVoid(run, isBarred, last))
                        : Later.done()));
    }

    private Later<Boolean> bar(Receipt run) {
        return term.ask(new Request.Bar(run))
                .then(isBarred -> isBarred
                        ? Later.of(true)
                        : term.ask(new Request.Shows(run)).map(isShown -> {
                            if (isShown) {
                                throw new ReckonException(
                                        ReckonException.Kind.USAGE, "Run '" + run.key() + "' is visible, and stays.");
                            }
                            return false;
                        }));
    }

    /** So it was void before, by an entry that a backup lacks, and another run has moved the series. */
    private boolean hasPassedOnItsNumbers(Receipt run) {
        return term.read(LedgerView::runs).stream()
                .anyMatch(other -> other.state() == Run.State.PUBLISHED
                        && run.sharesANumberWith(other.result().drawn()));
    }

    private Later<Done> enterAsVoid(Receipt run, boolean isBarred, Logbook.Entry last) {
        boolean holdsNumbers = run.isCountedIn(Logbook.merged(last.series(), term.read(LedgerView::series)))
                && !hasPassedOnItsNumbers(run);
        Receipt given = isBarred && !holdsNumbers ? run.withoutNumbers() : run.with(Retention.VOID);
        return append(given.seriesEnds(), new Publication(given, List.of()))
                .then(entry -> entry.map(this::finishVoiding).orElseGet(Later::done))
                .recover(RuntimeException.class, e -> {
                    // The entry may be there. The next survey looks, before anything else is published.
                    standing = new Standing.Unknown();
                    throw e;
                });
    }

    /**
     * The logbook has them first, and a survey finishes what is cut short. Without any, both only move on by an entry. Gives
     * false if another writer came first.
     */
    public Later<Boolean> amend(List<Amendment> amendments) {
        return turns.run(() -> {
            if (!(standing instanceof Standing.InStep(Logbook.Entry last))) {
                return Later.of(false);
            }
            List<Amendment.Batch> batches = amendments.isEmpty()
                    ? List.of()
                    : List.of(
                            new Amendment.Batch(last.mark().epoch(), last.mark().entry() + 1, amendments));
            return term.ask(new Request.Amend(last, batches))
                    .then(entry -> entry.isEmpty()
                            ? Later.of(false)
                            : term.require(new Command.Amend(
                                            batches, entry.get().mark()))
                                    .map(_ -> {
                                        standing = endingAt(entry.get());
                                        return true;
                                    }));
        });
    }
}
