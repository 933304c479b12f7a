package reckon.commit;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.commit.Later.Done;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.warehouse.Contents;
import reckon.warehouse.Logbook;

/** Fences out every other ledger, and only then learns what they have committed. */
public final class Recovery {
    /** A command is limited in size and time. */
    private static final int RECEIPTS_A_COMMAND = 100;

    /** The ledger no longer has their names. Without any, a later recovery would publish the run as an empty one. */
    private static final List<OutputFile> LOST_FILES = List.of(new OutputFile("lost", "lost/lost/lost", 0, 1));

    /**
     * What the operator has said.
     *
     * @param acceptLoss go on also if the warehouse is empty, or an older copy
     * @param publish the keys of commits that the logbook lacks, and that stand
     * @param discard those of such commits that do not
     */
    public record Choices(Boolean acceptLoss, List<String> publish, List<String> discard) {
        public Choices {
            acceptLoss = Objects.requireNonNullElse(acceptLoss, false);
            publish = Objects.requireNonNullElse(publish, List.of());
            discard = Objects.requireNonNullElse(discard, List.of());
            if (!Collections.disjoint(publish, discard)) {
                throw new ReckonException(ReckonException.Kind.USAGE, "a run cannot be both published and discarded");
            }
        }
    }

    private final Term term;
    private final Survey survey;
    /** What the ledger must learn, in the order of the commits. */
    private final List<Receipt> news = new ArrayList<>();
    /** By id, those of them that never were visible, and cannot become so now. */
    private final Map<String, Publication> waiting = new HashMap<>();

    /** @param before the logbook as the takeover found it */
    private record Takeover(Logbook.Reading before, Logbook.Entry entry) {}

    Recovery(Term term, Survey survey) {
        this.term = term;
        this.survey = survey;
    }

    /** Gives how many runs the ledger has learnt. */
    Later<Integer> perform(Choices choices) {
        Standing objection = term.read(survey::objection).orElse(null);
        // A committed run may be visible in the warehouse that is lost, so its numbers count as seen.
        Function<LedgerView, SortedMap<String, Long>> used =
                objection instanceof Standing.Unseen ? LedgerView::committedSeries : LedgerView::series;
        return term.ask(new Request.Identity())
                .run(identity -> refuseWrongWarehouse(identity, objection, choices.acceptLoss()))
                .then(_ -> Later.onlyIf(
                        objection != null,
                        () -> new UnrecordedCommits(term, survey)
                                .settle(choices, objection instanceof Standing.Unseen)))
                .then(_ -> Later.onlyIf(hasGoneBack(objection), this::takeNewId))
                .then(_ -> Later.until(() -> tryTakeOver(used, choices.acceptLoss())))
                .then(this::finishWarehouse)
                .then(this::teachLedger)
                .map(_ -> runIds(news).size());
    }

    /** A ledger that is new, or was forced, has an id that no other history shares. */
    private boolean hasGoneBack(@Nullable Standing objection) {
        return objection instanceof Standing.Behind behind
                && behind.isOutdated()
                && survey.known() != null
                && !term.read(survey::wasForced);
    }

    /** By that, a member whose folder has the history that was lost learns to set its log aside. */
    private Later<Done> takeNewId() {
        return term.require(new Command.Identify(
                HexFormat.of().toHexDigits(Objects.hash(term.read(LedgerView::ledgerId), term.now.epochMillis()))));
    }

    /** A backup that met a night may have all of it but its manifest, of which the logbook has a copy. */
    private Later<Done> restoreManifests(Logbook.Reading logbook) {
        Map<String, Logbook.Entry> latest = new LinkedHashMap<>();
        for (Logbook.Entry entry : logbook.entries()) {
            Receipt run = entry.run();
            if (run != null
                    && survey.missing().contains(run.key())
                    && !survey.contents().isDamaged(run.key())
                    && term.read(view -> view.runById(run.runId()))
                            .filter(own -> own.hasTables() && own.profile().hasRowsOf(run.profile()))
                            .isPresent()) {
                latest.put(run.key(), entry);
            }
        }
        return Later.each(List.copyOf(latest.values()), entry -> {
            Receipt run = Objects.requireNonNull(entry.run());
            return term.ask(new Request.FilesOf(entry))
                    .then(files -> term.ask(new Request.MissingFiles(run.runId(), files))
                            .then(missing -> Later.onlyIf(
                                    missing.isEmpty(),
                                    () -> term.ask(new Request.Publish(new Publication(run, files))))))
                    .recover(ReckonException.class, e -> {
                        term.effects.warn("Run " + run.key() + " stays missing", e);
                        return Later.done();
                    });
        });
    }

    private Later<Optional<Takeover>> tryTakeOver(
            Function<LedgerView, SortedMap<String, Long>> used, boolean acceptLoss) {
        return term.ask(new Request.ReadLogbook(null))
                .map(before -> acceptLoss ? before : requireWhole(before))
                .then(before -> term.ask(new Request.ReadContents())
                        .then(contents -> term.confirm()
                                .then(_ -> term.ask(term.read(view -> {
                                    requireLearnable(before, contents, view);
                                    return new Request.TakeOver(
                                            before,
                                            view.warehouse().orElse(null),
                                            view.ledgerId(),
                                            Logbook.merged(Survey.endsIfNews(contents, view), used.apply(view)));
                                }))))
                        .map(taken -> taken.map(entry -> new Takeover(before, entry))));
    }

    /** The takeover gives up what its reading lacks, and a restore may have gone on since the survey. */
    private Logbook.Reading requireWhole(Logbook.Reading reading) {
        survey.newLossIn(reading).ifPresent(loss -> {
            throw refusal(loss);
        });
        return reading;
    }

    /** Gives the last entry. */
    private Later<Logbook.Entry> finishWarehouse(Takeover taken) {
        Logbook.Reading before = taken.before();
        return restoreManifests(before)
                .then(_ -> term.ask(new Request.ReadContents()))
                .then(contents -> exchangeAmendments(taken.entry(), before.amendments())
                        .then(last -> enterLost(last, before, contents))
                        .then(last -> finishUnknown(before, contents, last.series())
                                .then(_ -> {
                                    SortedMap<String, Long> ends =
                                            endsOf(Lists.filter(news, this::hasEnded), last.series());
                                    return ends.equals(last.series())
                                            ? Later.of(last)
                                            : write(new Request.Append(last, ends, null));
                                })));
    }

    private Later<Done> teachLedger(Logbook.Entry last) {
        return Later.each(lessons(), term::require)
                .then(_ -> Later.onlyIf(
                        term.read(survey::wasForced) || survey.revived().isPresent(), this::failOpenRuns))
                .then(_ -> term.require(new Command.Bind(last.mark(), last.series())));
    }

    private List<Command> lessons() {
        List<Command> commands = new ArrayList<>();
        for (int next = 0; next < news.size(); ) {
            List<Receipt> ended = news.subList(next, news.size()).stream()
                    .takeWhile(this::hasEnded)
                    .limit(RECEIPTS_A_COMMAND)
                    .toList();
            Publication open = waiting.get(news.get(next).runId());
            commands.add(open == null ? new Command.CatchUp(ended) : new Command.Await(open));
            next += Math.max(1, ended.size());
        }
        return commands;
    }

    private boolean hasEnded(Receipt run) {
        return !waiting.containsKey(run.runId());
    }

    /** One may have been cancelled, or have failed, in an entry that is lost. */
    private Later<Done> failOpenRuns() {
        return Later.each(
                term.read(LedgerView::undecided),
                run -> term.apply(new Command.Fail(
                        run.id(),
                        term.number,
                        "The ledger was recovered while the run was open. Submit it again",
                        "")));
    }

    /**
     * Gives an entry to each published run of which the warehouse has no record, so that a ledger which is rebuilt from
     * there still knows its key and its night. A run beyond the logbook's end gets one too, since that loss is now accepted.
     * Gives the last entry.
     */
    private Later<Logbook.Entry> enterLost(Logbook.Entry takeover, Logbook.Reading before, Contents contents) {
        List<Receipt> beyond = Survey.runsBeyond(before, contents);
        Set<String> ids = new HashSet<>(runIds(Lists.join(before.receipts(), contents.receipts())));
        ids.removeAll(runIds(beyond));
        List<Receipt> lost = term.read(view -> Lists.join(
                view.runs().stream()
                        .filter(run -> run.hasTables() && !ids.contains(run.id()))
                        .map(run -> receiptOf(run, view))
                        .toList(),
                Lists.filter(view.unknownOf(beyond), run -> !Survey.isTakenByAnother(run, view))));
        List<Logbook.Entry> entries = new ArrayList<>(List.of(takeover));
        return Later.each(lost, run -> {
                    var entered = new Publication(run, LOST_FILES);
                    return write(new Request.Append(
                                    entries.getLast(), entries.getLast().series(), entered))
                            .run(entries::add);
                })
                .map(_ -> entries.getLast());
    }

    /** For a run whose manifest is lost or damaged. */
    public static Receipt receiptOf(Run run, LedgerView view) {
        SortedMap<String, Long> ends = new TreeMap<>();
        run.result().drawn().forEach((series, numbers) -> ends.put(series, numbers.last()));
        return run.receipt(view.ledgerId(), view.appliedIndex(), ends);
    }

    /** Gives the ledger and the logbook each other's amendments to the indexes. Gives the last entry. */
    private Later<Logbook.Entry> exchangeAmendments(Logbook.Entry last, List<Amendment.Batch> entered) {
        List<Amendment.Batch> lost = Lists.filter(term.read(LedgerView::amendments), own -> !entered.contains(own));
        return Later.onlyIf(!entered.isEmpty(), () -> term.require(new Command.Amend(entered, null)))
                .then(_ -> lost.isEmpty() ? Later.of(last) : write(new Request.Amend(last, lost)));
    }

    private Later<Logbook.Entry> write(Request.Write next) {
        return term.ask(next).map(entry -> entry.orElseThrow(Recovery::overtaken));
    }

    private static ReckonException overtaken() {
        return refusal("Another coordinator has written to the warehouse meanwhile. Run " + Survey.RECOVER + " again.");
    }

    private void refuseWrongWarehouse(Optional<String> identity, @Nullable Standing objection, boolean acceptLoss) {
        String address = survey.address();
        WarehouseMark known = survey.known();
        if (known != null && !identity.orElse(known.warehouseId()).equals(known.warehouseId()) && !survey.mayAdopt()) {
            throw refusal(address + " is another cluster's warehouse. Give this one its own. To go on from that one"
                    + " and give up this ledger's runs, start the coordinators with empty folders and recover them.");
        }
        if (acceptLoss) {
            return;
        }
        if (objection instanceof Standing.Unseen unseen) {
            throw refusal(unseen.problem());
        }
        Logbook.Entry last = survey.logbook().last();
        survey.withoutItsRecords().ifPresent(lack -> {
            throw refusal(lack);
        });
        term.read(survey::runBeyondTheLogbook).ifPresent(run -> {
            throw refusal(
                    "the logbook of the warehouse %s ends before run '%s', so its copy or restore is not complete. Complete it, or run %s"
                            .formatted(address, run.key(), Survey.ACCEPT_LOSS));
        });
        if (isEmptyAndFoundedByThisLedger(last) && survey.contents().receipts().isEmpty()) {
            throw refusal(
                    "the warehouse %s was empty when this ledger met it, so there is nothing to recover from. Mount or restore the right one. If it is lost for good, run %s"
                            .formatted(address, Survey.ACCEPT_LOSS));
        }
    }

    private boolean isEmptyAndFoundedByThisLedger(Logbook.@Nullable Entry last) {
        return last != null
                && last.mark().entry() == 1
                && last.series().isEmpty()
                && last.ledgerId().equals(term.read(LedgerView::ledgerId));
    }

    private static void requireLearnable(Logbook.Reading entries, Contents contents, LedgerView view) {
        List<Receipt> receipts = Lists.join(entries.receipts(), contents.receipts());
        List<String> keys = new ArrayList<>(Survey.keysTaken(view.runs()));
        receipts.forEach(receipt -> keys.add(receipt.key()));
        contents.damageBeyond(keys).ifPresent(cause -> {
            throw refusal(Survey.unknownDamage(cause));
        });
        List<Receipt> entered = entries.receipts();
        for (Receipt found : view.unknownOf(contents.receipts())) {
            requireAsEntered(found, entered);
            requireRetiredAsEntered(found, entered);
        }
        UnrecordedCommits.refuseOvertaken(view, entries, contents);
    }

    /** Earlier releases wrote no checksums, so nothing tells which is right. A run that was made again has several entries. */
    private static void requireAsEntered(Receipt found, List<Receipt> entered) {
        List<Receipt> ofCommit = Lists.filter(
                entered,
                run -> run.logIndex() == found.logIndex()
                        && run.admittedAtMillis() == found.admittedAtMillis()
                        && run.retention() == Retention.KEPT
                        && run.ledgerId().equals(found.ledgerId()));
        if (found.retention() == Retention.KEPT && !ofCommit.isEmpty() && !ofCommit.contains(found)) {
            throw refusal(
                    ("the manifest of run '%s' differs from the logbook's entry of the same commit, so one of them is damaged."
                                    + " Restore both from a backup and run %s. To go by the entry, move the run's _run.json away first")
                            .formatted(ofCommit.getFirst().key(), Survey.RECOVER));
        }
    }

    /** Such a record may have been made from the ledger, and then has another position and other ends than the entry. */
    private static void requireRetiredAsEntered(Receipt found, List<Receipt> entered) {
        List<Receipt> ofRun = Lists.filter(
                entered,
                run -> run.runId().equals(found.runId())
                        || (run.key().equals(found.key()) && run.admittedAtMillis() == found.admittedAtMillis()));
        if (found.retention() == Retention.RETIRED
                && !ofRun.isEmpty()
                && ofRun.stream().noneMatch(found::billsAs)) {
            throw refusal(
                    ("the record of the retired run '%s' differs from its entry in the logbook, so one of them is damaged. Restore"
                                    + " both from a backup and run %s. To go by the entry, move its .reckon/retired-*.json away first, and retire it again")
                            .formatted(ofRun.getFirst().key(), Survey.RECOVER));
        }
    }

    private static SortedMap<String, Long> endsOf(List<Receipt> runs, SortedMap<String, Long> before) {
        return runs.stream().map(Receipt::seriesEnds).reduce(before, Logbook::merged);
    }

    /** Notes what the ledger must learn. A key goes to the run in its place, or else to the one with the last entry. */
    private Later<Done> finishUnknown(Logbook.Reading entries, Contents contents, SortedMap<String, Long> shown) {
        List<Receipt> receipts = Lists.join(entries.receipts(), contents.receipts());
        Map<String, String> idsByKey = new HashMap<>();
        receipts.forEach(receipt -> idsByKey.put(receipt.key(), receipt.runId()));
        Set<String> voided = runIds(receipts.stream()
                .filter(receipt -> receipt.retention() == Retention.VOID)
                .toList());
        // A run that was made again has a receipt for each commit, with other claims. Its manifest's comes last.
        Map<String, Receipt> latest = new LinkedHashMap<>();
        receipts.forEach(receipt -> latest.put(receipt.runId() + " " + receipt.retention(), receipt));
        List<Receipt> unknown = term.read(view -> view.unknownOf(List.copyOf(latest.values())).stream()
                // The entry of a void run's commit has numbers that it has returned since.
                .filter(receipt -> receipt.retention() == Retention.VOID || !voided.contains(receipt.runId()))
                .filter(receipt -> receipt.runId().equals(idsByKey.get(receipt.key())))
                .filter(receipt -> !Survey.isTakenByAnother(receipt, view))
                .toList());
        Set<String> unfinished = runIds(unknown);
        Set<String> found = runIds(contents.receipts());
        Map<String, Logbook.Entry> lastEntries = new LinkedHashMap<>();
        for (Logbook.Entry entry : entries.entries()) {
            Receipt run = entry.run();
            if (run != null && unfinished.contains(run.runId())) {
                lastEntries.put(run.runId(), entry);
            }
        }
        news.addAll(unknown);
        news.sort(orderOf(entries.receipts()));
        return Later.each(List.copyOf(lastEntries.values()), entry -> {
            Receipt run = Objects.requireNonNull(entry.run());
            if (run.retention() == Retention.VOID) {
                return term.ask(new Request.Retire(run));
            }
            return Later.onlyIf(
                    !found.contains(run.runId()) && !contents.isDamaged(run.key()),
                    () -> term.ask(new Request.FilesOf(entry))
                            .then(files -> finish(new Publication(run, files), shown)));
        });
    }

    /**
     * A run whose files are gone stays committed if nobody has seen its numbers, which {@code void} then returns. Otherwise
     * it keeps them, and shows as missing.
     */
    private Later<Done> finish(Publication run, SortedMap<String, Long> shown) {
        Receipt receipt = run.receipt();
        return term.ask(new Request.IsBarred(receipt))
                .then(isBarred -> isBarred
                        ? Later.of(true)
                        : term.ask(new Request.MissingFiles(receipt.runId(), run.files()))
                                .then(missing -> missing.isEmpty()
                                        ? term.ask(new Request.Publish(run))
                                                .run(visible -> Collections.replaceAll(news, receipt, visible))
                                                .map(_ -> false)
                                        : Later.of(!receipt.drawn().isEmpty() && !receipt.isCountedIn(shown))))
                .run(staysCommitted -> {
                    if (staysCommitted) {
                        waiting.put(receipt.runId(), run);
                    }
                });
    }

    /** That of the logbook. Only a run without an entry, as one of release 0.1.0, is placed by the time of its admission. */
    private static Comparator<Receipt> orderOf(List<Receipt> entered) {
        Map<String, Double> places = new HashMap<>();
        for (int place = 0; place < entered.size(); place++) {
            places.putIfAbsent(entered.get(place).runId(), (double) place);
        }
        return Comparator.<Receipt>comparingDouble(run -> places.computeIfAbsent(
                        run.runId(),
                        _ -> entered.stream()
                                        .filter(other -> other.admittedAtMillis() < run.admittedAtMillis())
                                        .count()
                                - 0.5))
                .thenComparingLong(Receipt::admittedAtMillis)
                .thenComparing(Receipt::runId)
                .thenComparing(Receipt::retention);
    }

    private static Set<String> runIds(List<Receipt> receipts) {
        return receipts.stream().map(Receipt::runId).collect(toSet());
    }

    private static ReckonException refusal(String message) {
        return new ReckonException(ReckonException.Kind.DATA, message);
    }
}
