package reckon.coordinator.planning;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.coordinator.member.Absence;
import reckon.coordinator.running.SchedulerHost;
import reckon.input.Parallel;
import reckon.input.site.RemoteSite;
import reckon.plan.ReckonException;
import reckon.protocol.WorkerInfo;
import reckon.schedule.WorkerView;
import reckon.site.RemoteSites;

/**
 * The workers as one request sees them. They may have been started with it, so it waits for the first only once it has a file to
 * open, and for the rest only once it is about to be planned. Any thread may call it.
 */
final class LiveWorkers {
    private static final Duration WAIT_FOR_FIRST = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(20);

    /** Workers that were started together seldom join further apart. */
    private static final Duration BETWEEN_ARRIVALS = Duration.ofMillis(750);

    private static final Duration WAIT_FOR_REST = Duration.ofSeconds(3);

    private final SchedulerHost scheduler;
    private final RemoteSites remote;

    /** By address, of all that it has seen. */
    private final Map<String, RemoteSite> sites = new HashMap<>();

    private long arrivalNanos;
    private volatile @Nullable ReckonException absence;

    LiveWorkers(SchedulerHost scheduler, RemoteSites remote) {
        this.scheduler = scheduler;
        this.remote = remote;
        var _ = look();
        arrivalNanos = System.nanoTime() - BETWEEN_ARRIVALS.toNanos();
    }

    private synchronized List<WorkerInfo> look() {
        scheduler.wantWorkers();
        List<WorkerInfo> alive = scheduler.workers().stream()
                .filter(WorkerView::alive)
                .map(WorkerView::worker)
                .toList();
        for (WorkerInfo worker : alive) {
            if (!sites.containsKey(worker.address())) {
                sites.put(worker.address(), remote.at(worker.address(), worker.slots(), scheduler::isAlive));
                arrivalNanos = System.nanoTime();
            }
        }
        return alive;
    }

    /** A worker of each machine that is up now. It blocks until it has seen any. */
    SortedMap<String, RemoteSite> machines() {
        await(this::hasSeenAny);
        return machinesOf(look());
    }

    synchronized SortedMap<String, RemoteSite> machinesOf(List<WorkerInfo> workers) {
        SortedMap<String, RemoteSite> machines = new TreeMap<>();
        workers.forEach(worker -> machines.putIfAbsent(worker.machine(), sites.get(worker.address())));
        return machines;
    }

    private synchronized boolean hasSeenAny() {
        return !sites.isEmpty() || !look().isEmpty();
    }

    /** At least one. It blocks while more are joining, since a plan made for the first few would be slow. */
    List<WorkerInfo> all() {
        return forAll(workers -> workers);
    }

    /** The plan for {@link #all}. It may make several. */
    <T> T forAll(Function<List<WorkerInfo>, T> plan) {
        while (true) {
            await(() -> !look().isEmpty() && scheduler.hasSettled());
            long giveUp = System.nanoTime() + WAIT_FOR_REST.toNanos();
            BooleanSupplier isOver = () -> haveStoppedArriving() || System.nanoTime() - giveUp > 0;
            Optional<T> early = new EarlyPlan<>(this::look, isOver, this::await).of(plan);
            if (early.isPresent()) {
                return early.get();
            }
            List<WorkerInfo> alive = look();
            if (!alive.isEmpty()) {
                return plan.apply(alive);
            }
        }
    }

    private synchronized boolean haveStoppedArriving() {
        var _ = look();
        return System.nanoTime() - arrivalNanos >= BETWEEN_ARRIVALS.toNanos();
    }

    /** The failure of a wait that was in vain. Whatever else went wrong may follow from that. */
    Optional<ReckonException> absence() {
        return Optional.ofNullable(absence);
    }

    private void await(BooleanSupplier condition) {
        long giveUp = System.nanoTime() + WAIT_FOR_FIRST.toNanos();
        while (!condition.getAsBoolean()) {
            if (absence == null && System.nanoTime() - giveUp > 0) {
                absence = noWorker();
            }
            absence().ifPresent(failure -> {
                throw failure;
            });
            try {
                Thread.sleep(POLL);
            } catch (InterruptedException e) {
                throw Parallel.interrupted(e);
            }
        }
    }

    private ReckonException noWorker() {
        return new ReckonException(
                ReckonException.Kind.TRANSIENT,
                "no worker has been reachable for " + WAIT_FOR_FIRST.toSeconds() + " s"
                        + scheduler.keptOut().all().stream()
                                .findFirst()
                                .map(out -> "; %s is kept out, since %s"
                                        .formatted(out.worker().id(), out.cause()))
                                .orElse(""),
                new Absence());
    }
}
