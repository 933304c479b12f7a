package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.client.Endpoint;
import tools.jackson.databind.JsonNode;

/** Each leader would read a run from its start, so the leadership must not go round while writes hang for all. */
@Execution(ExecutionMode.CONCURRENT)
class LongOutputTest {
    private static final String OUTPUT = "/v1/runs/night/output";
    private static final String PARQUET = "GET [^?]*\\.parquet.*";
    private static final int BEYOND_A_LEADERS_PATIENCE_MILLIS = 16_000;

    /** Reads are slow for all, and writes hang for the leader alone. */
    @Test
    void aSlowReadOfARunOutlastsAHandOver() throws IOException {
        Map<Node, FaultyGateways> doors = new HashMap<>();
        try (Trial trial = new Trial("handed-output", new Setup(List.of(), "auto", false, Setup.Store.GATEWAYS, 0))) {
            Cluster cluster = trial.cluster;
            for (Node node : cluster.coordinators) {
                FaultyGateways own = new FaultyGateways(
                        cluster.network.host(Network.OWN_MACHINE), cluster.bucket.orElseThrow().endpoint);
                doors.put(node, own);
                node.setVariables(Map.of(Bucket.ENDPOINTS, own.endpoints()));
            }
            trial.start(1);
            var _ = trial.submit(Job.of("night", Pipeline.RECEIPTS)).published();
            JsonNode calm = cluster.client(Wait.LIMIT).get(OUTPUT).orElseThrow();
            Node leader = cluster.leader();
            doors.forEach((node, door) ->
                    door.hold(line -> line.matches(PARQUET) || (node.equals(leader) && line.startsWith("PUT"))));
            FaultyGateways ofWorkers = cluster.gateways.orElseThrow();
            ofWorkers.hold(line -> line.matches(PARQUET));
            CompletableFuture<Integer> request = askOnce(cluster.endpoint(leader));
            CompletableFuture<JsonNode> output = CompletableFuture.supplyAsync(
                    () -> cluster.client(Wait.LIMIT).get(OUTPUT).orElseThrow(), Thread::startVirtualThread);

            Wait.until(
                    "another leads",
                    () -> cluster.currentLeader()
                            .filter(now -> !now.equals(leader))
                            .isPresent());
            Node successor = cluster.leader();
            // The read ends with the term, and the client asks the next leader.
            assertThat(Wait.resultOf(request)).isIn(307, 503);
            Wait.millis(BEYOND_A_LEADERS_PATIENCE_MILLIS);
            assertThat(leader.log).content().contains("the leadership is handed over");
            assertThat(output).isNotDone();
            ofWorkers.calm();
            assertThat(Wait.resultOf(output)).isEqualTo(calm);
            assertThat(cluster.leader()).isEqualTo(successor);
            doors.values().forEach(FaultyGateways::calm);
            trial.check();
        } finally {
            doors.values().forEach(FaultyGateways::close);
        }
    }

    @Test
    void aSlowReadOfARunOutlastsAnOutageThatAllCoordinatorsShare() throws IOException {
        try (Trial trial = new Trial("long-output", new Setup(List.of(), "auto", false, Setup.Store.GATEWAYS, 0))) {
            trial.start(1);
            var _ = trial.submit(Job.of("night", Pipeline.RECEIPTS)).published();
            Node leader = trial.cluster.leader();
            FaultyGateways gateways = trial.cluster.gateways.orElseThrow();
            gateways.hold(line -> line.startsWith("PUT") || line.matches(PARQUET));
            CompletableFuture<Integer> output = askOnce(trial.cluster.endpoint(leader));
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

    private static CompletableFuture<Integer> askOnce(Endpoint endpoint) {
        return CompletableFuture.supplyAsync(
                () -> Uncheck.get(() -> endpoint.call(OUTPUT, null, Wait.LIMIT).status()), Thread::startVirtualThread);
    }
}
