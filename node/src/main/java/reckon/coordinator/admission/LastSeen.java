package reckon.coordinator.admission;

import java.util.SortedMap;
import reckon.api.PipelineRequest;
import reckon.coordinator.Majority;
import reckon.ledger.LedgerView;
import reckon.plan.ReckonException;

/** If ledger and warehouse have both gone back in time, only a caller still knows of the numbers that were given since. */
final class LastSeen {
    private LastSeen() {}

    /** Blocks. The caller may have read its number from a run that is visible, and not yet called published. */
    static void require(PipelineRequest request, Majority majority) {
        if (request.lastSeen().isEmpty()) {
            return;
        }
        SortedMap<String, Long> ends = majority.readFresh(LedgerView::committedSeries);
        request.lastSeen().forEach((name, seen) -> {
            if (ends.getOrDefault(name, 0L) < seen) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE,
                        ("Series '%s' has not reached %d, which --last-seen names, so numbers would repeat. If this cluster"
                                        + " was restored from an older backup, restore a later one, or pass over those"
                                        + " numbers with `reckon series advance %1$s %2$d`.")
                                .formatted(name, seen));
            }
        });
    }
}
