package reckon.commit;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.ledger.LedgerView;
import reckon.ledger.PublishedRuns;
import reckon.ledger.Run;
import reckon.ledger.Token;
import reckon.plan.Lists;
import reckon.plan.Retention;
import reckon.plan.WarehouseMark;
import reckon.plan.published.Receipt;
import reckon.s3.S3Address;
import reckon.warehouse.Contents;
import reckon.warehouse.Logbook;

/**
 * One comparison of the ledger with its warehouse. The ledger is read before the warehouse for what that must have, and
 * after it for what the ledger must have.
 *
 * @param known the ledger's latest entry before the look
 * @param runs the ledger's before the look
 * @param missing the keys of the published ones that were not found, oldest first
 * @param failures the ids of the runs whose failure the warehouse has recorded
 * @param revived one of those that the ledger has open, or has committed without an entry
 * @param lacking how the place differs, if it lacks the ledger's latest entry; else empty
 * @param hasTraces whether runs have left files in a place where this ledger would otherwise found a warehouse
 */
public record Survey(
        String address,
        boolean isFounder,
        @Nullable WarehouseMark known,
        List<Run> runs,
        Logbook.Reading logbook,
        Contents contents,
        List<String> missing,
        Set<String> failures,
        Optional<Run> revived,
        String lacking,
        boolean hasTraces) {
    static final String RECOVER = "`reckon coordinator recover`";
    static final String ACCEPT_LOSS = "`reckon coordinator recover --accept-loss`";
    /** The note of a ledger that has found another's warehouse before it had its own, and so is not the first. */
    static final String MET_A_WAREHOUSE = "met a warehouse";

    private static final String WAY_ON = ". Mount or restore the right one. If it is lost for good, run " + ACCEPT_LOSS;

    private static final int SHORT_HISTORY_RUNS = 64;

    private record Found(Logbook.Reading logbook, Contents contents, Set<String> failures) {}

    static Later<Survey> take(Term term) {
        return take(term, true);
    }

    /** Of a long history it reads no manifest of a run that the ledger knows, and so finds none missing. */
    static Later<Survey> takeQuickly(Term term) {
        return take(term, !term.read(Survey::hasLongHistory));
    }

    /** Then whatever takes a request for each run, or a listing of them all, is left to the audits. */
    public static boolean hasLongHistory(LedgerView view) {
        return view.warehouse().isPresent()
                && view.publishedAnywhere().mapToInt(PublishedRuns::size).sum() > SHORT_HISTORY_RUNS;
    }

    private static Later<Survey> take(Term term, boolean isWhole) {
        WarehouseMark known = term.read(LedgerView::warehouse).orElse(null);
        List<Run> runs = term.read(LedgerView::runs);

        return term.ask(new Request.ReadLogbook(known))
                .then(logbook -> (isWhole ? term.ask(new Request.ReadContents()) : contentsBeyond(runs, term))
                        .then(contents -> term.ask(new Request.ReadFailures())
                                .map(failures -> new Found(logbook, contents, failures))))
                .then(found -> complete(term, known, runs, isWhole, found));
    }

    /** A retirement has no entry in the logbook, so only its record shows that the ledger has lost it. */
    private static Later<Contents> contentsBeyond(List<Run> runs, Term term) {
        List<String> retired = keysTaken(Lists.filter(runs, run -> run.retention() != Retention.KEPT));
        return term.ask(new Request.PlacesBeyond(keysTaken(runs)))
                .then(places -> term.ask(new Request.RetiredBeyond(retired)).map(places::plus));
    }

    private static Later<Survey> complete(
            Term term, @Nullable WarehouseMark known, List<Run> runs, boolean isWhole, Found found) {
        Later<List<String>> missing =
                !isWhole ? Later.of(List.of()) : term.ask(new Request.MissingRuns(runs, found.contents()));
        Later<Optional<Run>> revived = revivedAmong(found.failures(), term);
        Later<String> lacking = known == null || reaches(found.logbook().last(), known)
                ? Later.of("")
                : term.ask(new Request.DescribeAgainst(known));
        boolean isFounder = known == null
                && term.read(view -> view.remembered(MET_A_WAREHOUSE)).isEmpty()
                && term.effects.isFounder();
        // A ledger of release 0.1.0 has runs before it has a logbook. A refused submission has no digest, and leaves
        // nothing.
        Later<Boolean> traces = isFounder
                        && found.logbook().last() == null
                        && runs.stream().allMatch(run -> run.digest().isEmpty())
                ? term.ask(new Request.HasTraces())
                : Later.of(false);
        return missing.then(keys -> revived.then(run -> lacking.then(how -> traces.map(hasTraces -> new Survey(
                term.warehouseAddress,
                isFounder,
                known,
                runs,
                found.logbook(),
                found.contents(),
                keys,
                found.failures(),
                run,
                how,
                hasTraces)))));
    }

    private static boolean reaches(Logbook.@Nullable Entry last, WarehouseMark known) {
        return last != null
                && last.mark().warehouseId().equals(known.warehouseId())
                && last.mark().epoch() >= known.epoch()
                && last.mark().entry() >= known.entry();
    }

    /** An entry outweighs a failure, which a ledger can record in the moment in which a recovery fences it out. */
    private static Later<Optional<Run>> revivedAmong(Set<String> failures, Term term) {
        List<Run> open = Lists.filter(
                term.read(LedgerView::runs),
                run -> failures.contains(run.id())
                        && (run.state().isUndecided() || run.state() == Run.State.COMMITTED));
        Later<List<Receipt>> entered = open.stream().allMatch(run -> run.state().isUndecided())
                ? Later.of(List.of())
                : term.ask(new Request.ReadLogbook(null)).map(Logbook.Reading::receipts);
        return entered.map(receipts -> open.stream()
                .filter(run -> run.state().isUndecided()
                        || receipts.stream()
                                .noneMatch(receipt -> receipt.runId().equals(run.id())))
                .findFirst());
    }

    boolean meetsAnothersWarehouse(LedgerView view) {
        return isFounder
                && (!contents.receipts().isEmpty()
                        || hasTraces
                        || logbook.entries().stream()
                                .anyMatch(entry -> !entry.ledgerId().equals(view.ledgerId())));
    }

    /** One that the ledger does not know. */
    Optional<Receipt> runBeyondTheLogbook(LedgerView view) {
        return view.unknownOf(runsBeyond(logbook, contents)).stream().findFirst();
    }

    /**
     * A run gets its entry before its manifest, so one that was committed after all entered ones shows that the end is lost.
     * Each project counts its own turns.
     */
    static List<Receipt> runsBeyond(Logbook.Reading logbook, Contents contents) {
        Comparator<Receipt> inTurns = Comparator.<Receipt>comparingLong(
                        run -> run.profile().use().turn())
                .thenComparingLong(Receipt::admittedAtMillis);
        Map<String, Receipt> entered = new HashMap<>();
        logbook.receipts().forEach(run -> entered.put(run.runId(), run));
        // A void run's turn is given out again.
        Map<String, Receipt> lastByProject = new HashMap<>();
        entered.values().stream()
                .filter(run -> run.retention() != Retention.VOID)
                .forEach(run -> lastByProject.merge(run.profile().project(), run, BinaryOperator.maxBy(inTurns)));
        return contents.receipts().stream()
                .filter(run -> run.profile().recorded())
                .filter(run -> run.retention() == Retention.KEPT || run.retention() == Retention.RETIRING)
                .filter(run -> !entered.containsKey(run.runId()))
                .filter(run -> {
                    Receipt last = lastByProject.get(run.profile().project());
                    return last == null || inTurns.compare(run, last) > 0;
                })
                .sorted(inTurns)
                .toList();
    }

    /** None if another ledger has taken the warehouse over. */
    List<Logbook.Entry> entriesOfThisEpoch() {
        Logbook.Entry last = logbook.last();
        return known != null && last != null && last.mark().epoch() == known.epoch() ? logbook.entries() : List.of();
    }

    /** Empty if the two are in step, or the warehouse is free to be taken. */
    Optional<Standing> objection(LedgerView view) {
        return unseen().<Standing>map(Standing.Unseen::new)
                .or(() -> behind(contents, view)
                        .or(() -> Optional.of("the ledger was forced to go on, and may have lost entries; " + RECOVER
                                        + " finishes that")
                                .filter(_ -> wasForced(view)))
                        .map(problem -> new Standing.Behind(problem, logbook.last(), isOutdated(view))));
    }

    /** Whether the warehouse shows that the ledger has missed nothing. */
    boolean findsLedgerCurrent(LedgerView view) {
        return unseen().isEmpty() && !isOutdated(view) && revivedTokens(view).isEmpty();
    }

    /** Those whose revocation the warehouse has, and the ledger has lost. */
    List<Token> revivedTokens(LedgerView view) {
        return Lists.filter(view.tokens(), token -> !token.revoked() && failures.contains(token.recordId()));
    }

    /** Whether the warehouse shows that the ledger has missed something. A run alone may have been copied there by mistake. */
    private boolean isOutdated(LedgerView view) {
        return known == null || behind(new Contents(List.of(), List.of()), view).isPresent();
    }

    /** What a later reading of the whole logbook lacks, from the ledger's latest entry on. */
    Optional<String> newLossIn(Logbook.Reading whole) {
        Logbook.Entry last = whole.last();
        boolean isSound = whole.holesSince(known).isEmpty()
                && whole.length() == (last == null ? 0 : last.mark().entry());
        return isSound ? Optional.empty() : lossIn(whole);
    }

    private Optional<String> lossIn(Logbook.Reading reading) {
        if (!reading.damage().isEmpty()) {
            return Optional.of("in the logbook of the warehouse %s, %s. Restore that file, or run %s"
                    .formatted(address, reading.damage().getFirst(), ACCEPT_LOSS));
        }
        return reading.holesSince(known).stream()
                .findFirst()
                .map(hole ->
                        "the logbook of the warehouse %s lacks entry %d, so its copy or restore is not complete. Complete it, or run %s"
                                .formatted(address, hole, ACCEPT_LOSS));
    }

    private Optional<String> unseen() {
        return lossIn(logbook).or(this::unlessOwn);
    }

    private Optional<String> unlessOwn() {
        Logbook.Entry last = logbook.last();
        if (known == null) {
            return last == null && contents.receipts().isEmpty() ? unlessNew() : Optional.empty();
        }
        if (reaches(last, known)) {
            return Optional.empty();
        }
        if (last != null && !last.mark().warehouseId().equals(known.warehouseId()) && mayAdopt()) {
            return Optional.empty();
        }
        return withoutItsRecords()
                .or(() -> Optional.of("the warehouse %s %s%s%s"
                        .formatted(
                                address,
                                lacking,
                                missing.isEmpty() ? "" : ", and lacks run '" + missing.getLast() + "'",
                                WAY_ON)));
    }

    /** The refusal of a copy that has manifests and no logbook. */
    Optional<String> withoutItsRecords() {
        if (logbook.last() != null
                || contents.receipts().stream().noneMatch(run -> run.profile().recorded())) {
            return Optional.empty();
        }
        String lost = !logbook.entries().isEmpty()
                ? "its .reckon/identity.json"
                : S3Address.matches(address)
                        ? address.replaceAll("/+$", "")
                                + ".data/, which holds their tables and the folder .reckon with their claims"
                        : "its folder .reckon, which alone knows their claims, the retired runs and the series that were started";
        return Optional.of("the warehouse %s has runs but not %s. Restore that too. If it is lost for good, run %s"
                .formatted(address, lost, ACCEPT_LOSS));
    }

    /** A warehouse of stored format 1 has no identity, and its owner could delete runs by hand, but not all. */
    private Optional<String> unlessNew() {
        if (!missing.isEmpty()) {
            return Optional.of("the warehouse %s lacks every published run, such as '%s'%s"
                    .formatted(address, missing.getLast(), WAY_ON));
        }
        return isFounder && !hasTraces
                ? Optional.empty()
                : Optional.of(
                        "the warehouse %s is empty, not mounted or only partly restored, and this ledger may not be its first%s"
                                .formatted(address, WAY_ON));
    }

    /**
     * Whether a recovery may go on in a warehouse of another identity: if the ledger has no run to lose, or a backup was
     * copied over its own.
     */
    boolean mayAdopt() {
        return keysTaken(runs).isEmpty()
                || logbook.entries().stream().anyMatch(entry -> entry.mark().equals(known));
    }

    private Optional<String> behind(Contents found, LedgerView view) {
        Logbook.Entry last = logbook.last();
        if (last != null && known != null && !last.mark().warehouseId().equals(known.warehouseId())) {
            return Optional.of("another cluster's warehouse, or its backup, has taken the place of this one's; "
                    + RECOVER + " takes it over, and that cluster publishes nothing more");
        }
        if (last != null && known != null && last.mark().epoch() > known.epoch()) {
            return Optional.of(("the warehouse was taken over by a recovery (epoch %d, and this ledger has %d), so this"
                            + " ledger publishes nothing more. Use the recovered coordinators and stop these. If"
                            + " there are no others, run %s")
                    .formatted(last.mark().epoch(), known.epoch(), RECOVER));
        }
        return newsIn(found, logbook.receipts(), logbook.series(), view)
                .or(() -> revived.map(run ->
                        "the warehouse has recorded that run '%s' failed or was cancelled, which this ledger does not know; %s catches the ledger up"
                                .formatted(run.key(), RECOVER)));
    }

    /** A forced recovery gives the ledger a new id, which it has not written into the logbook before it has caught up. */
    boolean wasForced(LedgerView view) {
        String id = view.ledgerId();
        return logbook.entries().stream()
                .anyMatch(
                        entry -> entry.mark().equals(known) && !entry.ledgerId().equals(id));
    }

    /** What the warehouse holds and the ledger must learn before it goes on, with the way on. */
    static Optional<String> newsIn(
            Contents contents, List<Receipt> entered, SortedMap<String, Long> series, LedgerView view) {
        List<Receipt> receipts = Lists.join(contents.receipts(), entered);
        List<Receipt> unknown = view.unknownOf(receipts);
        SortedMap<String, Long> own = view.committedSeries();
        Optional<String> run = unknown.stream()
                .filter(receipt -> !isTakenByAnother(receipt, view))
                .map(receipt -> "runs that this ledger does not know, such as '" + receipt.key() + "'")
                .findFirst();
        Stream<Map<String, Long>> ends = Stream.concat(
                Stream.of(series, endsIfNews(contents, view)), unknown.stream().map(Receipt::seriesEnds));
        return run.or(() -> ends.flatMap(all -> all.entrySet().stream())
                        .filter(end -> end.getValue() > own.getOrDefault(end.getKey(), -1L))
                        .map(end -> "numbers that this ledger does not know, of series '" + end.getKey() + "'")
                        .findFirst())
                .map(news ->
                        "the warehouse holds %s; %s catches the ledger up. If a run was copied there by mistake, move it away instead"
                                .formatted(news, RECOVER))
                .or(() -> contents.damageBeyond(keysTaken(view.runs())).map(Survey::unknownDamage));
    }

    /** Where the manifests say that the series stand, if the ledger lacks any of their runs. */
    static SortedMap<String, Long> endsIfNews(Contents contents, LedgerView view) {
        return view.unknownOf(contents.receipts()).isEmpty() ? Collections.emptySortedMap() : contents.series();
    }

    static String unknownDamage(String cause) {
        return "%s. The ledger does not know that run. Restore the file and run %s, or move it away"
                .formatted(cause, RECOVER);
    }

    /** A run that clients have seen committed keeps its key, whatever lies in its place. */
    static boolean isTakenByAnother(Receipt receipt, LedgerView view) {
        return view.run(receipt.key())
                .filter(run -> keepsKey(run) && !run.id().equals(receipt.runId()))
                .isPresent();
    }

    static List<String> keysTaken(List<Run> runs) {
        return runs.stream().filter(Survey::keepsKey).map(Run::key).toList();
    }

    private static boolean keepsKey(Run run) {
        return run.state().isCommitted() || run.state() == Run.State.VOID;
    }
}
