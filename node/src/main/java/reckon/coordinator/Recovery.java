package reckon.coordinator;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.Publication;
import reckon.plan.Receipt;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.WarehouseMark;
import reckon.plan.index.Amendment;
import reckon.warehouse.Contents;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;

/** Fences out every other ledger, and only then learns what they have committed. Its methods block. */
final class Recovery {
    /** A command is limited in size and time. */
    private static final int RECEIPTS_A_COMMAND = 100;

    /** The ledger no longer has their names. Without any, a later recovery would publish the run as an empty one. */
    private static final List<OutputFile> LOST_FILES = List.of(new OutputFile("lost", "lost/lost/lost", 0, 1));

    private final Majority majority;
    private final Warehouse warehouse;
    private final Logbook logbook;
    private final long term;

    Recovery(Services services, long term) {
        majority = services.majority();
        warehouse = services.warehouse();
        logbook = new Logbook(warehouse);
        this.term = term;
    }

    /**
     * Returns how many runs the ledger has learnt.
     *
     * @param acceptLoss also if the warehouse is empty, or an older copy
     */
    int perform(Survey survey, boolean acceptLoss) {
        refuseWrongWarehouse(survey, acceptLoss);
        refuseFalseCommit(survey);
        Logbook.Reading before;
        Optional<Logbook.Entry> taken;
        do {
            before = logbook.read(null);
            Contents contents = warehouse.contents();
            majority.requireTerm(term);
            requireLearnable(before, contents);
            taken = logbook.takeOver(
                    before,
                    majority.read(LedgerView::warehouse).orElse(null),
                    majority.read(LedgerView::ledgerId),
                    seriesWith(contents));
        } while (taken.isEmpty());
        Contents contents = warehouse.contents();
        Logbook.Entry last = enterLost(
                exchangeAmendments(taken.get(), before.amendments()),
                Lists.join(before.receipts(), contents.receipts()));
        List<Receipt> unknown = finishUnknown(before, contents);
        unknown.stream()
                .sorted(Comparator.comparingLong(Receipt::admittedAtMillis)
                        .thenComparing(Receipt::runId)
                        .thenComparing(Receipt::retention))
                .gather(Gatherers.windowFixed(RECEIPTS_A_COMMAND))
                .forEach(receipts -> majority.require(new Command.CatchUp(receipts)));
        if (survey.wasForced() || survey.revived().isPresent()) {
            // One may have been cancelled, or have failed, in an entry that is lost.
            majority.read(LedgerView::undecided)
                    .forEach(run -> majority.apply(new Command.Fail(
                            run.id(), term, "The ledger was recovered while the run was open. Submit it again", "")));
        }
        majority.require(new Command.Bind(last.mark(), last.series()));
        return runIds(unknown).size();
    }

    /**
     * Gives an entry to each published run of which the warehouse has no record, so that a ledger which is rebuilt from
     * there still knows its key and its night. Returns the last entry.
     */
    private Logbook.Entry enterLost(Logbook.Entry takeover, List<Receipt> recorded) {
        Set<String> ids = runIds(recorded);
        Logbook.Entry last = takeover;
        for (Run run : majority.read(LedgerView::runs)) {
            if (run.state() == Run.State.PUBLISHED && run.retention() == Retention.KEPT && !ids.contains(run.id())) {
                last = logbook.append(
                                last, last.series(), new Publication(Retiring.fromLedger(majority, run), LOST_FILES))
                        .orElseThrow(Recovery::overtaken);
            }
        }
        return last;
    }

    /** Gives the ledger and the logbook each other's amendments to the indexes. Returns the last entry. */
    private Logbook.Entry exchangeAmendments(Logbook.Entry last, List<Amendment.Batch> entered) {
        List<Amendment.Batch> lost = Lists.filter(majority.read(LedgerView::amendments), own -> !entered.contains(own));
        if (!entered.isEmpty()) {
            majority.require(new Command.Amend(entered, null));
        }
        return lost.isEmpty() ? last : logbook.amend(last, lost).orElseThrow(Recovery::overtaken);
    }

    private static ReckonException overtaken() {
        return refusal("Another coordinator has written to the warehouse meanwhile. Run " + Survey.RECOVER + " again.");
    }

    /** A commit that never reached a majority has moved this ledger's series, which cannot move back. */
    private static void refuseFalseCommit(Survey survey) {
        survey.revived().filter(run -> run.state().isCommitted()).ifPresent(run -> {
            throw refusal(
                    ("This ledger is that of a leader which was cut off as it committed run '%s', and that run has"
                                    + " failed or was cancelled since. Stop all coordinators, start them with empty"
                                    + " folders, and run %s again. That loses no published run.")
                            .formatted(run.key(), Survey.RECOVER));
        });
    }

    private void refuseWrongWarehouse(Survey survey, boolean acceptLoss) {
        String address = survey.services().warehouseAddress();
        WarehouseMark known = survey.known();
        if (known != null
                && !logbook.identity().orElse(known.warehouseId()).equals(known.warehouseId())
                && !survey.mayAdopt()) {
            throw refusal(address + " is another cluster's warehouse. Give this one its own. To go on from that one"
                    + " and give up this ledger's runs, start the coordinators with empty folders and recover them.");
        }
        if (acceptLoss) {
            return;
        }
        if (survey.objection().orElse(null) instanceof Custody.Standing.Unseen unseen) {
            throw refusal(unseen.problem());
        }
        Logbook.Entry last = survey.logbook().last();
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
                && last.ledgerId().equals(majority.read(LedgerView::ledgerId));
    }

    private void requireLearnable(Logbook.Reading entries, Contents contents) {
        List<Receipt> receipts = Lists.join(entries.receipts(), contents.receipts());
        List<String> keys = new ArrayList<>(Survey.keysTaken(majority.read(LedgerView::runs)));
        receipts.forEach(receipt -> keys.add(receipt.key()));
        contents.damageBeyond(keys).ifPresent(cause -> {
            throw refusal(Survey.unknownDamage(cause));
        });
        Set<String> recorded = runIds(receipts);
        Optional<Receipt> stranded = majority.read(LedgerView::unpublished).stream()
                .map(Publication::receipt)
                .filter(receipt -> !recorded.contains(receipt.runId()))
                .findFirst();
        if (stranded.isPresent()
                && majority.read(view -> !view.unknownOf(receipts).isEmpty()
                        || Survey.newsIn(contents, List.of(), entries.series(), view)
                                .isPresent())) {
            throw refusal(
                    ("This ledger has committed run '%s', and another has used the warehouse since, perhaps with the"
                                    + " same numbers. Stop these coordinators, and recover those others or new ones.")
                            .formatted(stranded.get().key()));
        }
    }

    /** Also the numbers of runs that have no entry, or cannot be learnt since their key is taken. */
    private SortedMap<String, Long> seriesWith(Contents contents) {
        SortedMap<String, Long> series = new TreeMap<>(majority.read(LedgerView::series));
        majority.read(view -> view.unknownOf(contents.receipts()))
                .forEach(receipt -> receipt.seriesEnds().forEach((name, end) -> series.merge(name, end, Math::max)));
        return series;
    }

    /** Returns what the ledger must learn. A key goes to the run in its place, or else to the one with the last entry. */
    private List<Receipt> finishUnknown(Logbook.Reading entries, Contents contents) {
        List<Receipt> receipts = Lists.join(entries.receipts(), contents.receipts());
        Map<String, String> idsByKey = new HashMap<>();
        receipts.forEach(receipt -> idsByKey.put(receipt.key(), receipt.runId()));
        List<Receipt> unknown = majority.read(view -> view.unknownOf(receipts).stream()
                .filter(receipt -> receipt.runId().equals(idsByKey.get(receipt.key())))
                .filter(receipt -> !Survey.isTakenByAnother(receipt, view))
                .distinct()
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
        for (Logbook.Entry entry : lastEntries.values()) {
            Receipt run = entry.run();
            if (run != null && run.retention() == Retention.VOID) {
                warehouse.retire(run);
            } else if (run != null && !found.contains(run.runId()) && !contents.isDamaged(run.key())) {
                publishIfWhole(run, logbook.filesOf(entry));
            }
        }
        return unknown;
    }

    /** A run whose files are gone keeps its numbers, and shows as missing. */
    private void publishIfWhole(Receipt run, List<OutputFile> files) {
        if (warehouse.missing(run.runId(), files).isEmpty()) {
            warehouse.publish(new Publication(run, files));
        }
    }

    private static Set<String> runIds(List<Receipt> receipts) {
        return receipts.stream().map(Receipt::runId).collect(toSet());
    }

    private static ReckonException refusal(String message) {
        return new ReckonException(ReckonException.Kind.DATA, message);
    }
}
