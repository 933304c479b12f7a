package reckon.coordinator.prepare;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.PipelineRequest;
import reckon.coordinator.planning.Arrived;
import reckon.coordinator.running.ClusterShape;
import reckon.input.Parallel;
import reckon.input.stored.Lots;
import reckon.input.stored.Regrouping;
import reckon.input.stored.Slicing;
import reckon.input.stored.StoredFiles;
import reckon.plan.ReckonException;
import reckon.protocol.WorkerInfo;
import reckon.work.Shelf;

/**
 * Has the workers regroup a source's stored rows, once a pass has stored them all. A close is only quicker for it, so nothing
 * here fails a pass. For one pass at a time.
 */
final class Regroupings {
    private static final Logger LOG = LoggerFactory.getLogger(Regroupings.class);
    private static final int MOST_REMEMBERED = 100;

    /** What is left then waits for the next pass. */
    private static final int MOST_TRIES = 4;

    private static final int MOST_THREADS = 8;

    private static final Duration WHILE_BUSY = Duration.ofMillis(500);

    /** One slot of a worker. */
    interface Slot {
        /** Blocks. It returns false if a run has needed the worker, and nothing if that is gone. */
        Optional<Boolean> regroup(Regrouping.Lot lot);
    }

    /**
     * A source whose slicing is known. It is worked out again when the rows have doubled, since they may then get another plan.
     *
     * @param request equal for the passes of one pipeline and input
     */
    private record Known(List<Object> request, int source, int magnitude) {}

    private final SequencedMap<Known, Optional<Slicing>> slicings = new LinkedHashMap<>();

    /** @param files of one of the sources, none of which is pending */
    void regroup(PipelineRequest request, Arrived arrived, SourceFiles files, Shelf shelf, WorkerSlots slots) {
        List<WorkerInfo> workers = slots.workers();
        if (files.storedBytes() < Lots.LEAST_BYTES || workers.isEmpty()) {
            return;
        }
        int source = arrived.sources().indexOf(files.source);
        Known known = new Known(
                List.of(request.project(), request.sql(), request.variables(), request.root(), request.timeZone()),
                source,
                Long.numberOfLeadingZeros(files.storedBytes()));
        try {
            slicings.computeIfAbsent(
                            known, _ -> Slicing.ofSource(arrived.plan().apply(ClusterShape.of(workers)), source))
                    .map(slicing -> new Lots(StoredFiles.find(shelf, request.root(), files.source), Lots.LEAST_BYTES)
                            .due(shelf, slicing))
                    .filter(lots -> !deal(lots, slots.forLots(workers), workers.size()))
                    .ifPresent(_ -> slicings.put(known, Optional.empty()));
        } catch (ReckonException e) {
            LOG.info("Stored rows are not regrouped, since no run could be planned yet: {}", e.getMessage());
        }
        if (slicings.size() > MOST_REMEMBERED) {
            slicings.pollFirstEntry();
        }
    }

    /**
     * Returns false if there were failures and no success, so that every later pass would probably fare alike.
     *
     * @param slots the first of each worker, then the second
     */
    static boolean deal(List<Regrouping.Lot> lots, List<? extends Slot> slots, int workers) {
        AtomicInteger done = new AtomicInteger();
        AtomicInteger failed = new AtomicInteger();
        // Lots are few, and each takes long on one core. So only each worker's first slots get any, and use the others'
        // cores.
        int leastThreads = lots.stream().mapToInt(Regrouping.Lot::threads).max().orElse(1);
        int leading = Math.max(workers, slots.size() / leastThreads);
        Queue<Slot> free = new ConcurrentLinkedQueue<>(slots.subList(0, leading));
        int threads = Math.clamp(Math.ceilDiv(slots.size(), Math.clamp(lots.size(), 1, leading)), 1, MOST_THREADS);
        // Slots are taken in turn, so a lot that one worker gives back goes to another.
        var _ = Parallel.map(lots, leading, lot -> {
            for (int tries = 0; tries < MOST_TRIES; tries++) {
                Slot slot = free.poll();
                if (slot == null) {
                    break;
                }
                try {
                    Optional<Boolean> isStored = slot.regroup(lot.withThreads(threads));
                    isStored.ifPresent(_ -> free.add(slot));
                    if (isStored.orElse(false)) {
                        return done.incrementAndGet();
                    }
                } catch (ReckonException e) {
                    LOG.info("Stored rows were not regrouped: {}", e.getMessage());
                    failed.incrementAndGet();
                    free.add(slot);
                }
                LockSupport.parkNanos(WHILE_BUSY.toNanos());
            }
            return 0;
        });
        return done.get() > 0 || failed.get() == 0;
    }
}
