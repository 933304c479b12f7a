package reckon.coordinator.custody;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Set;
import reckon.coordinator.Services;
import reckon.coordinator.commit.Publisher;
import reckon.ledger.LedgerView;
import reckon.plan.WarehouseMark;
import reckon.warehouse.Logbook;

/** The other ledgers, and the lost histories of this one, that have had this warehouse. Its methods block. */
final class FencedLedgers {
    private final Services services;
    private final Publisher publisher;
    private long epoch;
    private Set<String> inLogbook = Set.of();

    FencedLedgers(Services services, Publisher publisher) {
        this.services = services;
        this.publisher = publisher;
    }

    /** @param runId of files that were listed before this call, and so not those of a ledger that takes over after it */
    synchronized boolean haveLeft(String runId) {
        String ledgerId = runId.substring(0, Math.max(0, runId.indexOf('-')));

        long now = services.majority()
                .read(LedgerView::warehouse)
                .map(WarehouseMark::epoch)
                .orElse(0L);
        if (now <= 1
                || services.majority().read(LedgerView::ledgerId).equals(ledgerId)
                || services.majority().read(view -> view.runById(runId)).isPresent()) {
            return false;
        }
        if (now != epoch) {
            inLogbook = new Logbook(services.warehouse())
                    .read(null).entries().stream().map(Logbook.Entry::ledgerId).collect(toUnmodifiableSet());
            epoch = now;
        }
        return inLogbook.contains(ledgerId) && publisher.verify();
    }
}
