package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import reckon.api.PipelineRequest;
import reckon.client.NoMajorityException;
import reckon.plan.ReckonException;
import tools.jackson.databind.JsonNode;

/**
 * Prepares what clients have lately submitted, throughout the faults and while the files are corrected. That is kept out of the
 * history, so its checks hold the runs to a world in which nothing was prepared.
 */
final class Preparers {
    private static final int LATEST = 6;
    private static final int PAUSE_MILLIS = 1000;

    private final Trial trial;
    private final Random random;
    private final CompletableFuture<Void> done;
    private volatile boolean stopped;
    private int files;

    Preparers(Trial trial, Random random) {
        this.trial = trial;
        this.random = random;
        done = Wait.inBackground(this::watch);
    }

    /** Empty if no leader has answered, or the pipeline cannot be bound just now. */
    static Optional<JsonNode> pass(Trial trial, PipelineRequest request) {
        try {
            return Optional.of(trial.cluster.client(Clients.PATIENCE).post("/v1/prepare", request));
        } catch (NoMajorityException | ReckonException unanswered) {
            assertThat(unanswered.getMessage()).doesNotContain("internal error");
            return Optional.empty();
        }
    }

    private void watch() {
        while (!stopped) {
            trial.clients.requireOpen();
            List<PipelineRequest> all = trial.clients.sharedRequests();
            if (!all.isEmpty()) {
                PipelineRequest request = all.get(all.size() - 1 - random.nextInt(Math.min(LATEST, all.size())));
                files += pass(trial, request)
                        .map(found -> found.path("new_files").asInt())
                        .orElse(0);
            }
            Wait.millis(PAUSE_MILLIS);
        }
    }

    /** Returns how many files it was told to have stored. */
    int finish() {
        stopped = true;
        Wait.resultOf(done);
        return files;
    }
}
