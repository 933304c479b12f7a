package reckon.coordinator.custody;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.Peers;
import reckon.gate.GateMessage;
import reckon.ledger.LedgerView;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;

/**
 * A follower's try at a warehouse that fails its leader. A new leader has to read the whole warehouse first, so handing
 * over only prolongs an outage that all coordinators share. Nothing here blocks its caller.
 */
public final class SecondOpinion {
    private static final Logger LOG = LoggerFactory.getLogger(SecondOpinion.class);
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

    /** A try that took longer has met the outage too, and only seen its end first. */
    private static final Duration LONGEST_TRY = Duration.ofSeconds(3);

    private final AtomicBoolean isTrying = new AtomicBoolean();

    private final Majority majority;
    private final Peers peers;
    private final Warehouse warehouse;

    public SecondOpinion(Peers peers, Warehouse warehouse) {
        majority = peers.majority();
        this.peers = peers;
        this.warehouse = warehouse;
    }

    public void ask() {
        if (peers.coordinators().size() == 1) {
            return;
        }
        String self = peers.transport().address();
        peers.coordinators().stream()
                .filter(other -> !other.equals(self))
                .forEach(other -> peers.transport().send(other, new GateMessage.TryWarehouse(self)));
    }

    public void give(String leader) {
        if (majority.ledger().leadingTerm() != 0 || isTrying.getAndSet(true)) {
            return;
        }
        Thread.ofPlatform().name("second-opinion").daemon().start(() -> {
            try {
                long startNanos = System.nanoTime();
                Logbook logbook = new Logbook(warehouse);
                if (majority.read(LedgerView::warehouse)
                        .map(mark -> logbook.identity().isPresent() && logbook.hasInItsEpoch(mark))
                        .orElse(true)) {
                    warehouse.checkWritable();
                    if (System.nanoTime() - startNanos < LONGEST_TRY.toNanos()) {
                        peers.transport()
                                .send(
                                        leader,
                                        new GateMessage.WarehouseWorks(
                                                peers.transport().address()));
                    }
                }
            } catch (RuntimeException e) {
                LOG.debug("The warehouse fails here too", e);
            }
            LockSupport.parkNanos(BETWEEN_TRIES.toNanos());
            isTrying.set(false);
        });
    }
}
