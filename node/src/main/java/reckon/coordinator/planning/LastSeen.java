package reckon.coordinator.planning;

import reckon.api.PipelineRequest;
import reckon.coordinator.member.Majority;

/** Asks the ledger's rule for {@code --last-seen} before a request is planned. */
public final class LastSeen {
    private LastSeen() {}

    /** Blocks. */
    public static void require(PipelineRequest request, Majority majority) {
        if (!request.lastSeen().isEmpty()) {
            majority.readFresh(view -> view.unlessReached(request.lastSeen())).ifPresent(refused -> {
                throw Majority.asMistake(refused);
            });
        }
    }
}
