package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.known.ExpectedToFail;
import reckon.client.Endpoint;

/** While writes hang the leadership goes round, and each leader reads a run from its start. */
@Execution(ExecutionMode.CONCURRENT)
class LongOutputTest {
    @Test
    void aSlowReadOfARunOutlastsAHandOver() throws IOException {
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
                    "another leads",
                    () -> output.isDone()
                            || trial.cluster
                                    .currentLeader()
                                    .filter(now -> !now.equals(leader))
                                    .isPresent());
            // The former leader may learn of it later.
            var _ = output.copy().completeOnTimeout(0, 20, TimeUnit.SECONDS).join();
            gateways.calm();
            int status = Wait.resultOf(output);
            assertThat(status).isIn(200, 307, 503);
            ExpectedToFail.because(
                    "the read is given up with the term, so one that takes over 15 s never ends",
                    () -> assertThat(status).isEqualTo(200));
            trial.check();
        }
    }
}
