package reckon.coordinator.custody;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.coordinator.Services;
import reckon.coordinator.custody.Custody.Standing;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.Receipt;
import reckon.plan.WarehouseMark;
import reckon.warehouse.Contents;
import reckon.warehouse.Failures;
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
 */
public record Survey(
        Services services,
        @Nullable WarehouseMark known,
        List<Run> runs,
        Logbook.Reading logbook,
        Contents contents,
        List<String> missing,
        Set<String> failures,
        Optional<Run> revived) {
    static final String RECOVER = "`reckon coordinator recover`";
    static final String ACCEPT_LOSS = "`reckon coordinator recover --accept-loss`";
    private static final String WAY_ON = ". Mount or restore the right one. If it is lost for good, run " + ACCEPT_LOSS;

    /** Blocks. */
    static Survey take(Services services, MissingRuns missing) {
        WarehouseMark known = services.majority().read(LedgerView::warehouse).orElse(null);
        List<Run> runs = services.majority().read(LedgerView::runs);
        Logbook.Reading logbook = new Logbook(services.warehouse()).read(known);
        Contents contents = services.warehouse().contents();
        Set<String> failures = new Failures(services.warehouse().records()).runIds();
        return new Survey(
                services,
                known,
                runs,
                logbook,
                contents,
                missing.compare(runs, contents, services.warehouse()),
                failures,
                revivedAmong(failures, services));
    }

    /** An entry outweighs a failure, which a ledger can record in the moment in which a recovery fences it out. */
    private static Optional<Run> revivedAmong(Set<String> failures, Services services) {
        return services.majority().read(LedgerView::runs).stream()
                .filter(run -> failures.contains(run.id()))
                .filter(run -> run.state().isUndecided()
                        || (run.state() == Run.State.COMMITTED
                                && new Logbook(services.warehouse())
                                        .read(null).receipts().stream()
                                                .noneMatch(receipt ->
                                                        receipt.runId().equals(run.id()))))
                .findFirst();
    }

    /** Empty if the two are in step, or the warehouse is free to be taken. */
    Optional<Standing> objection() {
        return unseen().<Standing>map(Standing.Unseen::new)
                .or(() -> behind(contents)
                        .or(() -> Optional.of("the ledger was forced to go on, and may have lost entries; " + RECOVER
                                        + " finishes that")
                                .filter(_ -> wasForced()))
                        .map(problem -> new Standing.Behind(problem, logbook.last(), isOutdated())));
    }

    /** Whether the warehouse shows that the ledger has missed nothing. */
    boolean findsLedgerCurrent() {
        return unseen().isEmpty() && !isOutdated();
    }

    /** Whether the warehouse shows that the ledger has missed something. A run alone may have been copied there by mistake. */
    private boolean isOutdated() {
        return known == null || behind(new Contents(List.of(), List.of())).isPresent();
    }

    private Optional<String> unseen() {
        String address = services.warehouseAddress();
        Logbook.Entry last = logbook.last();
        if (!logbook.damage().isEmpty()) {
            return Optional.of("in the logbook of the warehouse %s, %s. Restore that file, or run %s"
                    .formatted(address, logbook.damage().getFirst(), ACCEPT_LOSS));
        }
        if (known == null) {
            return last == null && contents.receipts().isEmpty() ? unlessNew(address) : Optional.empty();
        }
        if (last != null
                && last.mark().warehouseId().equals(known.warehouseId())
                && last.mark().epoch() >= known.epoch()
                && last.mark().entry() >= known.entry()) {
            return Optional.empty();
        }
        if (last != null && !last.mark().warehouseId().equals(known.warehouseId()) && mayAdopt()) {
            return Optional.empty();
        }
        return Optional.of("the warehouse %s %s%s%s"
                .formatted(
                        address,
                        new Logbook(services.warehouse()).describeAgainst(known),
                        missing.isEmpty() ? "" : ", and lacks run '" + missing.getLast() + "'",
                        WAY_ON));
    }

    /** A warehouse of stored format 1 has no identity, and its owner could delete runs by hand, but not all. */
    private Optional<String> unlessNew(String address) {
        if (!missing.isEmpty()) {
            return Optional.of("the warehouse %s lacks every published run, such as '%s'%s"
                    .formatted(address, missing.getLast(), WAY_ON));
        }
        return services.majority().ledger().isFounder()
                ? Optional.empty()
                : Optional.of("the warehouse %s is empty or not mounted, and this coordinator's folder was lost%s"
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

    private Optional<String> behind(Contents found) {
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
        return services.majority()
                .read(view -> newsIn(found, logbook.receipts(), logbook.series(), view))
                .or(() -> revived.map(run ->
                        "the warehouse has recorded that run '%s' failed or was cancelled, which this ledger does not know; %s catches the ledger up"
                                .formatted(run.key(), RECOVER)));
    }

    /** A forced recovery gives the ledger a new id, which it has not written into the logbook before it has caught up. */
    boolean wasForced() {
        String id = services.majority().read(LedgerView::ledgerId);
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
        Stream<Map<String, Long>> ends =
                Stream.concat(Stream.of(series), unknown.stream().map(Receipt::seriesEnds));
        return run.or(() -> ends.flatMap(all -> all.entrySet().stream())
                        .filter(end -> end.getValue() > own.getOrDefault(end.getKey(), -1L))
                        .map(end -> "numbers that this ledger does not know, of series '" + end.getKey() + "'")
                        .findFirst())
                .map(news ->
                        "the warehouse holds %s; %s catches the ledger up. If a run was copied there by mistake, move it away instead"
                                .formatted(news, RECOVER))
                .or(() -> contents.damageBeyond(keysTaken(view.runs())).map(Survey::unknownDamage));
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
