package reckon.coordinator.commit;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Set;
import reckon.coordinator.member.Majority;
import reckon.ledger.LedgerView;
import reckon.plan.WarehouseMark;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;

/** The other ledgers, and the lost histories of this one, that have had this warehouse. Its methods block. */
final class FencedLedgers {
    private final Majority majority;
    private final Warehouse warehouse;
    private final Publisher publisher;
    private long epoch;
    private Set<String> inLogbook = Set.of();

    FencedLedgers(Majority majority, Warehouse warehouse, Publisher publisher) {
        this.majority = majority;
        this.warehouse = warehouse;
        this.publisher = publisher;
    }

    /** @param runId of files that were listed before this call, and so not those of a ledger that takes over after it */
    synchronized boolean haveLeft(String runId) {
        String ledgerId = runId.substring(0, Math.max(0, runId.indexOf('-')));

        long now =
                majority.read(LedgerView::warehouse).map(WarehouseMark::epoch).orElse(0L);
        if (now <= 1
                || majority.read(LedgerView::ledgerId).equals(ledgerId)
                || majority.read(view -> view.runById(runId)).isPresent()) {
            return false;
        }
        if (now != epoch) {
            inLogbook = new Logbook(warehouse)
                    .read(null).entries().stream().map(Logbook.Entry::ledgerId).collect(toUnmodifiableSet());
            epoch = now;
        }
        return inLogbook.contains(ledgerId) && publisher.verify();
    }
}
