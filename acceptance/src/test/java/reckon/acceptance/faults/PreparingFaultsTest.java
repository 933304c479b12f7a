package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.api.PipelineRequest;
import tools.jackson.databind.JsonNode;

@Execution(ExecutionMode.CONCURRENT)
class PreparingFaultsTest {
    @Test
    void whatWasPreparedOutlastsItsWorkersAndItsLeader() throws IOException {
        try (Trial trial = new Trial("preparing")) {
            trial.start(1, 2);
            Job night = Job.of("night", Pipeline.SETTLEMENT);
            PipelineRequest request = trial.clients.request(night, trial.input);
            CompletableFuture<Void> preparing = Wait.inBackground(() -> prepareAll(trial, request));
            Wait.until(
                    "files have been dealt out",
                    () -> !trial.cluster.status().path("prepared").isEmpty());
            trial.faults.kill(List.of(trial.cluster.workers.getFirst(), trial.cluster.leader()));
            Wait.resultOf(preparing);

            trial.faults.kill(List.of(trial.cluster.workers.getLast()));
            trial.faults.calm();
            JsonNode again = prepareAll(trial, request);
            assertThat(again.path("new_files").asInt()).isZero();
            assertThat(again.path("problems")).isEmpty();
            int prepared = again.path("prepared_files").asInt();
            assertThat(prepared).isPositive();
            assertThat(trial.submit(night).published().path("reused_files").asInt())
                    .isEqualTo(prepared);
            trial.check();
        }
    }

    private static JsonNode prepareAll(Trial trial, PipelineRequest request) {
        JsonNode[] last = new JsonNode[1];
        Wait.until("no file is pending", () -> {
            last[0] = Preparers.pass(trial, request).orElse(null);
            return last[0] != null && last[0].path("pending_files").asInt() == 0;
        });
        return last[0];
    }
}
