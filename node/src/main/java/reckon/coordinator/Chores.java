package reckon.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.coordinator.commit.Publisher;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.ReckonException;

/** Does, for one term, what the ledger shows to be due. What one leader leaves undone, the next finds due. */
public final class Chores {
    private static final Logger LOG = LoggerFactory.getLogger(Chores.class);
    private static final Duration RETRY = Duration.ofSeconds(1);

    public interface Chore {
        List<Run> due(LedgerView view);

        /** Blocks, on a thread of its own. It is called again for as long as the run is due. */
        void perform(Run run);
    }

    private final Services services;
    private final Publisher publisher;
    private final Chore chore;
    private final Set<String> underWay = ConcurrentHashMap.newKeySet();

    private Chores(Services services, Publisher publisher, Chore chore) {
        this.services = services;
        this.publisher = publisher;
        this.chore = chore;
    }

    static void start(String name, Services services, Publisher publisher, Chore chore) {
        Threads.keepUp(name, new Chores(services, publisher, chore)::watch);
    }

    private void watch() {
        while (!publisher.isClosed()) {
            for (Run run : waiting()) {
                underWay.add(run.id());
                try {
                    Thread.ofPlatform().name(run.id()).daemon().start(() -> perform(run));
                } catch (OutOfMemoryError noThread) {
                    underWay.remove(run.id());
                    throw noThread;
                }
            }
            var _ = services.changes()
                    .await(RETRY, () -> publisher.isClosed() || !waiting().isEmpty());
        }
    }

    private List<Run> waiting() {
        return !publisher.isInStep()
                ? List.of()
                : services.majority()
                        .read(view -> chore.due(view).stream()
                                .filter(run -> !underWay.contains(run.id()))
                                .toList());
    }

    private void perform(Run run) {
        try {
            chore.perform(run);
        } catch (RuntimeException | Error e) {
            LOG.warn("Work on run {} will be tried again: {}", run.key(), e.toString());
            if (e instanceof ReckonException) {
                // If it does not, status says so and the leadership is handed over.
                publisher.checkWrites();
            }
            LockSupport.parkNanos(RETRY.toNanos());
        } finally {
            underWay.remove(run.id());
            services.changes().signal();
        }
    }
}
