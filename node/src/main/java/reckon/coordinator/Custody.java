package reckon.coordinator;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Publication;
import reckon.plan.Receipt;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.WarehouseMark;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;

/**
 * Whether the warehouse is this ledger's own and as far on as it, for one term, and the writes that depend on that.
 * The synchronized methods block on the warehouse; the others never block.
 */
final class Custody {
    private static final String RECOVER = "`reckon coordinator recover`";

    /** What the last survey found. */
    sealed interface Standing {
        record InStep(Logbook.Entry last) implements Standing {}

        /** This machine's warehouse lacks what the ledger has written. Another coordinator's may have it. */
        record Unseen(String problem) implements Standing {}

        /** The warehouse has what the ledger lacks, or belongs to another ledger. */
        record Behind(String problem, Logbook.@Nullable Entry last) implements Standing {}
    }

    private final Majority majority;
    private final Warehouse warehouse;
    private final String address;
    private final Logbook logbook;
    private final MissingRuns missing;
    private volatile @Nullable Standing standing;

    Custody(Services services, MissingRuns missing) {
        majority = services.majority();
        warehouse = services.warehouse();
        address = services.warehouseAddress();
        logbook = new Logbook(warehouse);
        this.missing = missing;
    }

    /** Empty until the first survey has ended. */
    Optional<Standing> standing() {
        return Optional.ofNullable(standing);
    }

    boolean isInStep() {
        return standing instanceof Standing.InStep;
    }

    Optional<String> problem() {
        return switch (standing) {
            case null -> Optional.empty();
            case Standing.InStep _ -> Optional.empty();
            case Standing.Unseen unseen -> Optional.of(unseen.problem());
            case Standing.Behind behind -> Optional.of(behind.problem());
        };
    }

    /** What a worker has to see. Before a recovery that is the warehouse which the ledger is about to take over. */
    Optional<WarehouseMark> mark() {
        return majority.read(LedgerView::warehouse)
                .or(() -> standing instanceof Standing.Behind behind
                        ? Optional.ofNullable(behind.last()).map(Logbook.Entry::mark)
                        : Optional.empty());
    }

    /** Returns whether the two are in step. While they stay so it takes two small requests. */
    synchronized boolean verify() {
        if (!(standing instanceof Standing.InStep(Logbook.Entry last) && logbook.endsAt(last.mark()))) {
            standing = survey();
        }
        return isInStep();
    }

    /** The ledger is read before the warehouse for what that must have, and after it for what the ledger must have. */
    private Standing survey() {
        WarehouseMark known = majority.read(LedgerView::warehouse).orElse(null);
        Logbook.Entry last = logbook.last().orElse(null);
        if (last != null && known != null && last.mark().epoch() == known.epoch()) {
            finishVoiding(last);
        }
        List<Receipt> receipts = new ArrayList<>(missing.audit());
        Optional<String> unseen = unlessSeen(known, last, receipts);
        if (unseen.isPresent()) {
            return new Standing.Unseen(unseen.get());
        }
        warehouse.checkWritable();
        if (last != null && known != null && last.mark().epoch() > known.epoch()) {
            return new Standing.Behind(
                    ("the warehouse was taken over by a recovery (epoch %d, and this ledger has %d), so this ledger"
                                    + " publishes nothing more. Use the recovered coordinators and stop these. If"
                                    + " there are no others, run %s")
                            .formatted(last.mark().epoch(), known.epoch(), RECOVER),
                    last);
        }
        Optional.ofNullable(last).map(Logbook.Entry::run).ifPresent(receipts::add);
        Optional<String> news = newsIn(receipts, last);
        if (news.isPresent()) {
            return new Standing.Behind(
                    "the warehouse holds %s; %s catches the ledger up".formatted(news.get(), RECOVER), last);
        }
        return last != null && known != null ? new Standing.InStep(last) : claim(last);
    }

    private Optional<String> unlessSeen(
            @Nullable WarehouseMark known, Logbook.@Nullable Entry last, List<Receipt> receipts) {
        String wayOn = ". Mount or restore the right one. If it is lost for good, run `reckon coordinator recover"
                + " --accept-loss`";
        if (known == null) {
            // A warehouse of stored format 1 has no identity, and its owner could delete runs by hand, but not all.
            return last == null && !missing.keys().isEmpty() && receipts.isEmpty()
                    ? Optional.of("the warehouse %s lacks every published run, such as '%s'%s"
                            .formatted(address, missing.keys().getLast(), wayOn))
                    : Optional.empty();
        }
        if (last != null
                && last.mark().warehouseId().equals(known.warehouseId())
                && last.mark().epoch() >= known.epoch()
                && last.mark().entry() >= known.entry()) {
            return Optional.empty();
        }
        String lacks = missing.keys().isEmpty()
                ? ""
                : ", and lacks run '" + missing.keys().getLast() + "'";
        return Optional.of("the warehouse %s %s%s%s".formatted(address, logbook.describeAgainst(known), lacks, wayOn));
    }

    private Optional<String> newsIn(List<Receipt> receipts, Logbook.@Nullable Entry last) {
        SortedMap<String, Long> series = majority.read(LedgerView::series);
        return majority.read(view -> view.unknownOf(receipts)).stream()
                .map(receipt -> "runs that this ledger does not know, such as '" + receipt.key() + "'")
                .findFirst()
                .or(() -> Optional.ofNullable(last).stream()
                        .flatMap(entry -> entry.series().entrySet().stream())
                        .filter(end -> end.getValue() > series.getOrDefault(end.getKey(), -1L))
                        .map(end -> "numbers that this ledger does not know, of series '" + end.getKey() + "'")
                        .findFirst());
    }

    /** A ledger without a warehouse takes one that is nobody's, or that an earlier leader of its own took for it. */
    private Standing claim(Logbook.@Nullable Entry last) {
        String ledgerId = majority.readFresh(LedgerView::ledgerId);
        if (last != null && !last.ledgerId().equals(ledgerId)) {
            return new Standing.Behind(
                    "the warehouse belongs to another ledger; %s takes it over, and that one publishes nothing more"
                            .formatted(RECOVER),
                    last);
        }
        return Optional.ofNullable(last)
                .or(() -> logbook.takeOver(null, null, ledgerId, majority.read(LedgerView::series)))
                .<Standing>map(this::bind)
                .orElseGet(this::survey);
    }

    private Standing.InStep bind(Logbook.Entry entry) {
        majority.require(new Command.Bind(entry.mark(), entry.series()));
        return new Standing.InStep(entry);
    }

    /**
     * Fences out every other ledger, and only then learns what they have published. Returns how many runs that were.
     *
     * @param acceptLoss also if the warehouse is empty, or an older copy
     */
    synchronized int recover(boolean acceptLoss) {
        if (!verify() && standing instanceof Standing.Unseen unseen && !acceptLoss) {
            throw new ReckonException(ReckonException.Kind.DATA, unseen.problem());
        }
        WarehouseMark known = majority.readFresh(LedgerView::warehouse).orElse(null);
        if (known != null && !logbook.identity().orElse(known.warehouseId()).equals(known.warehouseId())) {
            throw new ReckonException(
                    ReckonException.Kind.DATA, address + " is another cluster's warehouse. Give this one its own.");
        }
        var _ = receiptsToLearn(logbook.last().orElse(null));
        Optional<Logbook.Entry> taken = Optional.empty();
        while (taken.isEmpty()) {
            taken = logbook.takeOver(
                    logbook.last().orElse(null),
                    known,
                    majority.readFresh(LedgerView::ledgerId),
                    majority.read(LedgerView::series));
        }
        List<Receipt> unknown = receiptsToLearn(taken.get());
        majority.require(new Command.CatchUp(unknown));
        standing = bind(taken.get());
        var _ = missing.audit();
        return unknown.stream().map(Receipt::runId).collect(toSet()).size();
    }

    /** Fails if this ledger has committed a run whose numbers another may have given out since. */
    private List<Receipt> receiptsToLearn(Logbook.@Nullable Entry last) {
        List<Receipt> receipts = new ArrayList<>(logbook.receipts());
        receipts.addAll(warehouse.receipts());
        Set<String> recorded = receipts.stream().map(Receipt::runId).collect(toSet());
        Optional<Receipt> stranded = majority.read(LedgerView::unpublished).stream()
                .map(Publication::receipt)
                .filter(receipt -> !recorded.contains(receipt.runId()))
                .findFirst();
        if (stranded.isPresent() && newsIn(receipts, last).isPresent()) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    ("This ledger has committed run '%s', and another has used the warehouse since, perhaps with the same"
                                    + " numbers. Stop these coordinators, and recover those others or new ones.")
                            .formatted(stranded.get().key()));
        }
        return majority.read(view -> view.unknownOf(receipts)).stream()
                .distinct()
                .toList();
    }

    /** Makes a run visible. Empty if another writer came first. */
    synchronized Optional<WarehouseMark> record(Publication run) {
        // It may have been made void since the caller read it.
        if (majority.read(view -> view.runById(run.receipt().runId()))
                .filter(now -> now.state().isCommitted())
                .isEmpty()) {
            return Optional.empty();
        }
        Optional<Logbook.Entry> entry = append(run.receipt().seriesEnds(), run);
        entry.ifPresent(own -> logbook.finish(own, run));
        return entry.map(Logbook.Entry::mark);
    }

    /** Writes down the series that were started and that no run has followed. Returns whether all are there. */
    synchronized boolean recordNewSeries() {
        if (!(standing instanceof Standing.InStep(Logbook.Entry last))) {
            return false;
        }
        SortedMap<String, Long> started = majority.read(view -> {
            SortedMap<String, Long> all = new TreeMap<>(view.series());
            view.unpublished()
                    .forEach(run -> all.keySet().removeAll(run.receipt().drawn().keySet()));
            return all;
        });
        started.keySet().removeAll(last.series().keySet());
        return started.isEmpty() || append(started, null).isPresent();
    }

    private Optional<Logbook.Entry> append(SortedMap<String, Long> series, @Nullable Publication run) {
        if (!(standing instanceof Standing.InStep(Logbook.Entry last))) {
            return Optional.empty();
        }
        Optional<Logbook.Entry> entry = logbook.append(last, series, run);
        // An earlier leader of this ledger may have come first, and then the ledger still owns the warehouse.
        standing = entry.<Standing>map(Standing.InStep::new).orElseGet(this::survey);
        return entry;
    }

    /** The warehouse has it first, so a leader can die before the ledger does. */
    private void finishVoiding(Logbook.Entry last) {
        Receipt run = last.run();
        if (run != null
                && run.retention() == Retention.VOID
                && majority.read(view -> view.runById(run.runId()))
                        .filter(own -> own.state() == Run.State.COMMITTED)
                        .isPresent()) {
            logbook.finish(last, new Publication(run, List.of()));
            majority.require(new Command.MarkVoid(run.runId(), last.mark()));
        }
    }

    /** Gives up the first of the committed runs, unless it is visible. */
    synchronized void makeVoid(Receipt receipt) {
        if (warehouse
                .find(receipt.key())
                .filter(run -> run.receipt().runId().equals(receipt.runId()))
                .isPresent()) {
            throw new ReckonException(ReckonException.Kind.USAGE, "Run '" + receipt.key() + "' is visible, and stays.");
        }
        try {
            append(receipt.seriesEnds(), new Publication(receipt.with(Retention.VOID), List.of()))
                    .ifPresent(this::finishVoiding);
        } catch (RuntimeException e) {
            // The entry may be there. The next survey looks, before anything else is published.
            standing = null;
            throw e;
        }
    }
}
