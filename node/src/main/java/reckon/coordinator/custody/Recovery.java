package reckon.coordinator.custody;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import reckon.coordinator.Majority;
import reckon.coordinator.Services;
import reckon.coordinator.commit.Retiring;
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

    /** @param waiting committed runs that never were visible, and cannot become so now */
    private record News(List<Receipt> ended, List<Publication> waiting) {}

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

    /** Returns how many runs the ledger has learnt. */
    int perform(Survey survey, Choices choices) {
        refuseWrongWarehouse(survey, choices.acceptLoss());
        Custody.Standing objection = survey.objection().orElse(null);
        if (objection != null) {
            new UnrecordedCommits(survey).settle(choices);
        }
        // A committed run may be visible in the warehouse that is lost, so its numbers count as seen.
        Function<LedgerView, SortedMap<String, Long>> used =
                objection instanceof Custody.Standing.Unseen ? LedgerView::committedSeries : LedgerView::series;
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
                    endsOf(majority.read(view -> view.unknownOf(contents.receipts())), majority.read(used)));
        } while (taken.isEmpty());
        Contents contents = warehouse.contents();
        Logbook.Entry last = enterLost(
                exchangeAmendments(taken.get(), before.amendments()),
                Lists.join(before.receipts(), contents.receipts()));
        News news = finishUnknown(before, contents, last.series());
        SortedMap<String, Long> ends = endsOf(news.ended(), last.series());
        if (!ends.equals(last.series())) {
            last = logbook.append(last, ends, null).orElseThrow(Recovery::overtaken);
        }
        news.ended().stream()
                .sorted(Comparator.comparingLong(Receipt::admittedAtMillis)
                        .thenComparing(Receipt::runId)
                        .thenComparing(Receipt::retention))
                .gather(Gatherers.windowFixed(RECEIPTS_A_COMMAND))
                .forEach(receipts -> majority.require(new Command.CatchUp(receipts)));
        news.waiting().forEach(run -> majority.require(new Command.Await(run)));
        if (survey.wasForced() || survey.revived().isPresent()) {
            // One may have been cancelled, or have failed, in an entry that is lost.
            majority.read(LedgerView::undecided)
                    .forEach(run -> majority.apply(new Command.Fail(
                            run.id(), term, "The ledger was recovered while the run was open. Submit it again", "")));
        }
        majority.require(new Command.Bind(last.mark(), last.series()));
        return runIds(news.ended()).size() + news.waiting().size();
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
        UnrecordedCommits.refuseOvertaken(majority, entries, contents);
    }

    private static SortedMap<String, Long> endsOf(List<Receipt> runs, SortedMap<String, Long> before) {
        return runs.stream().map(Receipt::seriesEnds).reduce(before, Logbook::merged);
    }

    /** Returns what the ledger must learn. A key goes to the run in its place, or else to the one with the last entry. */
    private News finishUnknown(Logbook.Reading entries, Contents contents, SortedMap<String, Long> shown) {
        List<Receipt> receipts = Lists.join(entries.receipts(), contents.receipts());
        Map<String, String> idsByKey = new HashMap<>();
        receipts.forEach(receipt -> idsByKey.put(receipt.key(), receipt.runId()));
        Set<String> voided = runIds(receipts.stream()
                .filter(receipt -> receipt.retention() == Retention.VOID)
                .toList());
        // A run that was made again has a receipt for each commit, with other claims. Its manifest's comes last.
        Map<String, Receipt> latest = new LinkedHashMap<>();
        receipts.forEach(receipt -> latest.put(receipt.runId() + " " + receipt.retention(), receipt));
        List<Receipt> unknown = majority.read(view -> view.unknownOf(List.copyOf(latest.values())).stream()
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
        List<Publication> waiting = new ArrayList<>();
        for (Logbook.Entry entry : lastEntries.values()) {
            Receipt run = entry.run();
            if (run != null && run.retention() == Retention.VOID) {
                warehouse.retire(run);
            } else if (run != null && !found.contains(run.runId()) && !contents.isDamaged(run.key())) {
                finish(new Publication(run, logbook.filesOf(entry)), shown).ifPresent(waiting::add);
            }
        }
        Set<String> open = runIds(waiting.stream().map(Publication::receipt).toList());
        return new News(
                unknown.stream()
                        .filter(receipt -> !open.contains(receipt.runId()))
                        .toList(),
                waiting);
    }

    /**
     * Returns the run if it has to stay committed. One whose files are gone does so if nobody has seen its numbers, which
     * {@code void} then returns. Otherwise it keeps them, and shows as missing.
     */
    private Optional<Publication> finish(Publication run, SortedMap<String, Long> shown) {
        Receipt receipt = run.receipt();
        if (warehouse.isBarred(receipt)) {
            return Optional.of(run);
        }
        if (warehouse.missing(receipt.runId(), run.files()).isEmpty()) {
            warehouse.publish(run);
            return Optional.empty();
        }
        return Optional.of(run).filter(_ -> !receipt.drawn().isEmpty() && !receipt.isCountedIn(shown));
    }

    private static Set<String> runIds(List<Receipt> receipts) {
        return receipts.stream().map(Receipt::runId).collect(toSet());
    }

    private static ReckonException refusal(String message) {
        return new ReckonException(ReckonException.Kind.DATA, message);
    }
}
