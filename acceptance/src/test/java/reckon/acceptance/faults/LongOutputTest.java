package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.client.Endpoint;

/** Each leader would read a run from its start, so the leadership must not go round while writes hang for all. */
@Execution(ExecutionMode.CONCURRENT)
class LongOutputTest {
    @Test
    void aSlowReadOfARunOutlastsAnOutageThatAllCoordinatorsShare() throws IOException {
        try (Trial trial = new Trial("long-output", new Setup(List.of(), "auto", false, Setup.Store.GATEWAYS, 0))) {
            trial.start(1);
            var _ = trial.submit(Job.of("night", Pipeline.RECEIPTS)).published();
            Node leader = trial.cluster.leader();
            Endpoint endpoint = trial.cluster.endpoint(leader);
            FaultyGateways gateways = trial.cluster.gateways.orElseThrow();
            gateways.hold(line -> line.startsWith("PUT") || line.matches("GET [^?]*\\.parquet.*"));
            CompletableFuture<Integer> output = CompletableFuture.supplyAsync(
                    () -> Uncheck.get(() -> endpoint.call("/v1/runs/night/output", null, Wait.LIMIT)
                            .status()),
                    Thread::startVirtualThread);
            Wait.until(
                    "the leader has noticed",
                    () -> trial.cluster
                            .status()
                            .path("warehouse")
                            .path("problem")
                            .asString("")
                            .contains("does not answer"));
            // Time for a handover, if one had begun.
            Wait.millis(4_000);
            gateways.calm();
            assertThat(Wait.resultOf(output)).isEqualTo(200);
            assertThat(trial.cluster.leader()).isEqualTo(leader);
            trial.check();
        }
    }
}
