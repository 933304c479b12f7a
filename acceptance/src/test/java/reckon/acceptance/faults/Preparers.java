package reckon.acceptance.faults;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import reckon.api.PipelineRequest;
import tools.jackson.databind.JsonNode;

/**
 * Prepares what clients have lately submitted, throughout the faults and while the files are corrected. That is kept out of the
 * history, so its checks hold the runs to a world in which nothing was prepared.
 */
final class Preparers {
    private static final int LATEST = 6;
    private static final int PAUSE_MILLIS = 1000;

    private Preparers() {}

    /** The rounds count the files that they were told to have stored. */
    static Rounds begin(Trial trial, Random random) {
        return new Rounds(trial, () -> prepareOne(trial, random), () -> PAUSE_MILLIS);
    }

    /** Empty if no leader has answered, or the pipeline cannot be bound just now. */
    static Optional<JsonNode> pass(Trial trial, PipelineRequest request) {
        return trial.clients.tryPost("/v1/prepare", request);
    }

    private static int prepareOne(Trial trial, Random random) {
        List<PipelineRequest> all = trial.clients.sharedRequests();
        if (all.isEmpty()) {
            return 0;
        }
        return pass(trial, all.get(all.size() - 1 - random.nextInt(Math.min(LATEST, all.size()))))
                .map(found -> found.path("new_files").asInt())
                .orElse(0);
    }
}
