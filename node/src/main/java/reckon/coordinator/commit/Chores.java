package reckon.coordinator.commit;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.coordinator.member.Majority;
import reckon.coordinator.member.Threads;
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

    private final Majority majority;
    private final Publisher publisher;
    private final Chore chore;
    private final Set<String> underWay = ConcurrentHashMap.newKeySet();

    private Chores(Majority majority, Publisher publisher, Chore chore) {
        this.majority = majority;
        this.publisher = publisher;
        this.chore = chore;
    }

    public static void start(String name, Majority majority, Publisher publisher, Chore chore) {
        Threads.keepUp(name, new Chores(majority, publisher, chore)::watch);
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
            var _ = majority.changes()
                    .awaitAtLeisure(
                            RETRY, () -> publisher.isClosed() || !waiting().isEmpty());
        }
    }

    private List<Run> waiting() {
        return !publisher.isInStep()
                ? List.of()
                : majority.read(view -> chore.due(view).stream()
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
            majority.changes().signal();
        }
    }
}
