package reckon.coordinator.admission;

import reckon.api.PipelineRequest;
import reckon.coordinator.Majority;

/** Asks the ledger's rule for {@code --last-seen} before a request is planned. */
final class LastSeen {
    private LastSeen() {}

    /** Blocks. */
    static void require(PipelineRequest request, Majority majority) {
        if (!request.lastSeen().isEmpty()) {
            majority.readFresh(view -> view.unlessReached(request.lastSeen())).ifPresent(refused -> {
                throw Majority.asMistake(refused);
            });
        }
    }
}
