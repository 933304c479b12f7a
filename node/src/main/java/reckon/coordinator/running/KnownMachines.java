package reckon.coordinator.running;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import reckon.api.NotLeaderException;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.schedule.WorkerView;

/** Keeps the machines in the ledger, so that a leader also misses one that left before its election. Its methods block. */
public record KnownMachines(Majority majority, SchedulerHost scheduler) {
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);
    private static final Duration BETWEEN_NOTES = Duration.ofHours(1);
    private static final Duration REMEMBERED = Duration.ofDays(1);

    /** Returns when the term has ended. */
    public void keepNoted(Publisher publisher) {
        while (!publisher.isClosed()) {
            try {
                if (publisher.isInStep()) {
                    note();
                }
            } catch (NotLeaderException _) {
                // The next look or the next leader notes them.
            }
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
        }
    }

    private void note() {
        long now = System.currentTimeMillis();
        Set<String> up = upAmong(scheduler.workers());
        SortedMap<String, Long> known = recent();
        if (up.stream().anyMatch(machine -> now - known.getOrDefault(machine, 0L) > BETWEEN_NOTES.toMillis())) {
            up.forEach(machine -> known.put(machine, now));
            majority.apply(new Command.NoteMachines(known));
        }
    }

    public boolean isOneAway() {
        return isOneMissingFrom(upAmong(scheduler.workers()));
    }

    public boolean isOneMissingFrom(Set<String> up) {
        List<WorkerView> workers = scheduler.workers();
        return !up.containsAll(recent().keySet())
                || workers.stream().anyMatch(view -> !up.contains(view.worker().machine()));
    }

    private SortedMap<String, Long> recent() {
        SortedMap<String, Long> known = new TreeMap<>(majority.read(LedgerView::machines));
        known.values().removeIf(seenMillis -> System.currentTimeMillis() - seenMillis > REMEMBERED.toMillis());
        return known;
    }

    private static Set<String> upAmong(List<WorkerView> workers) {
        return workers.stream()
                .filter(WorkerView::alive)
                .map(view -> view.worker().machine())
                .collect(toSet());
    }
}
