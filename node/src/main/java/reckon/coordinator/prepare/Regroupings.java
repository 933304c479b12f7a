package reckon.coordinator.prepare;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.api.PipelineRequest;
import reckon.coordinator.planning.Arrived;
import reckon.coordinator.running.ClusterShape;
import reckon.input.stored.Lots;
import reckon.input.stored.Regrouping;
import reckon.input.stored.Slicing;
import reckon.input.stored.StoredFiles;
import reckon.plan.Lists;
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

    private static final int MOST_THREADS = 8;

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
     * As {@link LotDealing#deal}.
     *
     * @param slots the first of each worker, then the second
     */
    private static boolean deal(List<Regrouping.Lot> lots, List<LotDealing.Slot> slots, int workers) {
        // Lots are few, and each takes long on one core. So only each worker's first slots get any, and use the others'
        // cores.
        int leastThreads = lots.stream().mapToInt(Regrouping.Lot::threads).max().orElse(1);
        int leading = Math.max(workers, slots.size() / leastThreads);
        int threads = Math.clamp(Math.ceilDiv(slots.size(), Math.clamp(lots.size(), 1, leading)), 1, MOST_THREADS);
        return new LotDealing(
                        Lists.map(lots, lot -> lot.withThreads(threads)), slots.subList(0, leading), System::nanoTime)
                .deal();
    }
}
