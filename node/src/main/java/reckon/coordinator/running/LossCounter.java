package reckon.coordinator.running;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.plan.cost.Loss;
import reckon.plan.cost.Measurements;
import reckon.protocol.WorkerInfo;

/**
 * Counts the worker-hours of runs, and the failures in them. What happens to an idle cluster counts for neither: it may be
 * shrunk or switched off in any way. It has no clock, and is for one thread.
 */
final class LossCounter {
    /** Machines that are lost within so long of the first are one failure. Noticing a silence takes about half of it. */
    private static final long TOGETHER_MILLIS = 2_000;

    /** A worker that is back by then was only slow, and has brought its output back. */
    static final long RETURN_MILLIS = 10_000;

    /** @param cluster the workers that were there before it */
    private record Failure(long atMillis, List<WorkerInfo> cluster, List<WorkerInfo> lost) {}

    private final List<Failure> unconfirmed = new ArrayList<>();
    private List<WorkerInfo> alive = List.of();
    private boolean wasRunning;
    private long lookedMillis;

    /** Of a worker that went during a run, and had not said that it would. */
    void lost(WorkerInfo worker, long nowMillis) {
        if (unconfirmed.isEmpty() || nowMillis - unconfirmed.getLast().atMillis() > TOGETHER_MILLIS) {
            unconfirmed.add(new Failure(nowMillis, alive, new ArrayList<>()));
        }
        unconfirmed.getLast().lost().add(worker);
    }

    /** Returns the hours since the last look, and the losses that are now certain. */
    Measurements look(List<WorkerInfo> aliveNow, boolean isRunning, long nowMillis) {
        double hours = wasRunning ? alive.size() * (double) (nowMillis - lookedMillis) / 3_600_000 : 0;
        alive = aliveNow;
        wasRunning = isRunning;
        lookedMillis = nowMillis;

        // A worker that was started again has another process id, and so is not the one that was lost.
        Set<WorkerInfo> present = Set.copyOf(alive);
        unconfirmed.forEach(failure -> failure.lost().removeIf(present::contains));
        unconfirmed.removeIf(failure -> failure.lost().isEmpty());
        List<Failure> certain = Lists.filter(unconfirmed, failure -> nowMillis - failure.atMillis() >= RETURN_MILLIS);
        unconfirmed.removeAll(certain);
        return new Measurements(List.of(), Lists.map(certain, LossCounter::lossOf), hours);
    }

    private static Loss lossOf(Failure failure) {
        List<WorkerInfo> all = Stream.concat(failure.cluster().stream(), failure.lost().stream())
                .toList();
        int machines = distinct(failure.lost(), WorkerInfo::machine);
        return new Loss(
                failure.atMillis(),
                0,
                machines,
                (double) machines / distinct(all, WorkerInfo::machine),
                distinct(failure.lost(), LossCounter::zoneOf) == 1 && distinct(all, LossCounter::zoneOf) > 1);
    }

    private static String zoneOf(WorkerInfo worker) {
        return String.valueOf(worker.zone());
    }

    private static int distinct(Collection<WorkerInfo> workers, Function<WorkerInfo, String> place) {
        return (int) workers.stream().map(place).distinct().count();
    }
}
