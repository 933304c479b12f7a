package reckon.acceptance.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.Http.ok;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.local.LocalCluster;

/** Of equal submissions around the first publication of a table that they read, some get a plan and some do not. */
class RivalSubmissionsTest {
    private static final String ENDLESS = "CREATE TABLE t AS SELECT max(hash(range)) AS h FROM range(10000000000000)";

    @Test
    void theyAreOneRunAndAnotherRequestIsRefused(@TempDir Path folder) throws IOException {
        try (var cluster =
                RunningCluster.withSteadyLeader(folder, "--workers", 1, "--slots", 2, "--worker-memory", "800m")) {
            cluster.writeInput("a.parquet", "FROM range(3) t(id)");
            String input = cluster.input().toString();
            Http client = new Http(
                    cluster.coordinator(false),
                    new LocalCluster(cluster.dir()).credentials().token());
            // A run without a plan waits for it, and so stays without one.
            ok(client.post("/v1/runs", Map.of("key", "long", "sql", ENDLESS, "input", input)));
            for (int round = 0; round < 8; round++) {
                String key = "report-" + round;
                String sql = "CREATE TABLE r AS FROM 'published/night-%d/bills/*.parquet' JOIN 'a.parquet' USING (id)"
                        .formatted(round);
                ok(client.post(
                        "/v1/runs",
                        Map.of(
                                "key",
                                "night-" + round,
                                "sql",
                                "CREATE TABLE bills AS FROM 'a.parquet'",
                                "input",
                                input)));
                List<CompletableFuture<String>> ids = IntStream.range(0, 8)
                        .mapToObj(copy -> CompletableFuture.supplyAsync(
                                () -> ok(client.post(
                                                "/v1/runs?ticket=" + copy,
                                                Map.of("key", key, "sql", sql, "input", input)))
                                        .path("run_id")
                                        .asString(),
                                CompletableFuture.delayedExecutor(
                                        copy * 50L, MILLISECONDS, Thread::startVirtualThread)))
                        .toList();

                assertThat(ids.stream().map(CompletableFuture::join).distinct()).hasSize(1);
                assertThat(client.post(
                                        "/v1/runs",
                                        Map.of("key", key, "sql", "CREATE TABLE r AS SELECT 1", "input", input))
                                .statusCode())
                        .isEqualTo(400);
                ok(client.post("/v1/runs/" + key + "/cancel", Map.of()));
            }
        }
    }
}
