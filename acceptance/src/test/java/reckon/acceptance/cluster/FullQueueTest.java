package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.Http.ok;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.acceptance.faults.Wait;
import reckon.local.LocalCluster;

/** A full queue is no fault of the pipeline that meets it. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("FullQueueTest")
class FullQueueTest {
    private static final String ENDLESS = "CREATE TABLE old AS SELECT next_number('INV', 1) AS no, s"
            + " FROM (SELECT bit_xor(hash(range)) AS s FROM range(10000000000000))";
    private static final String OTHER_ENDLESS = ENDLESS.replace("INV", "OTHER").replace(" old ", " other ");
    private static final String NIGHT = "CREATE TABLE bills AS SELECT next_number('INV', 1) AS no";
    private static final String REPORT = "CREATE TABLE report AS SELECT 1 AS i";

    @TempDir
    Path folder;

    @Test
    void itAsksForPatienceAndLetsAHigherRunIn() throws Exception {
        try (var cluster = RunningCluster.withSteadyLeader(
                folder, "--workers", 1, "--slots", 2, "--worker-memory", "800m", "--input-root", folder)) {
            String input = Files.createDirectories(cluster.input()).toString();
            Http client = new Http(
                    cluster.coordinator(false),
                    new LocalCluster(cluster.dir()).credentials().token());
            BiFunction<String, String, HttpResponse<String>> backfill = (key, sql) -> client.post(
                    "/v1/runs", Map.of("key", key, "sql", sql, "input", input, "priority", "low", "again", true));
            ok(backfill.apply("first", ENDLESS));
            IntStream.range(1, 256).parallel().forEach(i -> ok(backfill.apply("old-" + i, NIGHT)));

            HttpResponse<String> full = backfill.apply("one-more", NIGHT);
            assertThat(full.statusCode()).isEqualTo(503);
            assertThat(full.headers().firstValue("Retry-After")).isPresent();
            assertThat(full.body()).contains("the queue is full");
            assertThat(client.get("/v1/runs/one-more").statusCode()).isEqualTo(404);
            ok(backfill.apply("old-1", NIGHT));
            assertThat(cluster.run("late", NIGHT, "--priority", "low", "--deadline", "2s")
                            .expect(1)
                            .json()
                            .path("error")
                            .asString())
                    .contains("The deadline", "the queue is full");

            var waiting = CompletableFuture.supplyAsync(
                    () -> cluster.run("report", REPORT, "--priority", "low"), Thread::startVirtualThread);
            assertThat(cluster.run("tonight", NIGHT)
                            .expect(0)
                            .json()
                            .at("/series/INV/last")
                            .asInt())
                    .isOne();
            assertThat(waiting).isNotDone();
            ok(cancelBy(client, "/v1/runs/old-1/cancel"));
            waiting.join().expect(0);
            assertThat(cluster.status().path("refusals")).isEmpty();

            ok(backfill.apply("old-256", NIGHT));
            checkSubmittersOfOneKey(cluster, client);
            checkCancellations(cluster, client);
        }
    }

    /** One may have given up or may still wait, which nobody can tell. The queue is full before and after. */
    private static void checkSubmittersOfOneKey(RunningCluster cluster, Http operator) throws IOException {
        Http first = submitter(cluster, "first");
        Http second = submitter(cluster, "second");
        String input = cluster.input().toString();
        var waits = Map.of("key", "shared", "sql", REPORT, "input", input, "priority", "low");
        String cancel = "/v1/runs/shared/cancel";
        assertThat(first.post("/v1/runs?ticket=a", waits).body()).contains("queue_full");
        assertThat(cancelBy(second, cancel).statusCode()).isEqualTo(403);

        // Its admission waits a few seconds for the writer of a new file.
        Files.writeString(cluster.input().resolve("new.csv"), "id\n1\n");
        var planned =
                Map.of("key", "shared", "sql", OTHER_ENDLESS + "; CREATE TABLE t AS FROM 'new.csv'", "input", input);
        var admission =
                CompletableFuture.runAsync(() -> second.post("/v1/runs?ticket=c", planned), Thread::startVirtualThread);
        Wait.until(
                "it has come",
                () -> admission.isDone()
                        || second.get("/v1/runs/shared/admission").statusCode() == 200);
        Runnable cancelBesideTheFirst = () -> {
            HttpResponse<String> answer = cancelBy(second, cancel);
            assertThat(answer.statusCode()).isEqualTo(403);
            assertThat(answer.body()).contains("a submission of 'first' can still start it");
            assertThat(ok(second.get("/v1/runs/shared")).path("error").asString())
                    .isEqualTo("Cancelled");
        };
        cancelBesideTheFirst.run();
        admission.join();

        assertThat(second.post("/v1/runs?ticket=a", waits).body()).contains("queue_full");
        cancelBesideTheFirst.run();
        assertThat(second.post("/v1/runs?ticket=a", waits).body()).contains("Cancelled");

        var runs = Map.of("key", "shared", "sql", OTHER_ENDLESS, "input", input);
        String id = ok(second.post("/v1/runs?ticket=b", runs)).path("run_id").asString();
        assertThat(cancelBy(first, cancel).statusCode()).isEqualTo(403);
        for (int time = 0; time < 2; time++) {
            cancelBesideTheFirst.run();
            assertThat(ok(second.get("/v1/runs/shared")).path("run_id").asString())
                    .isEqualTo(id);
        }

        assertThat(first.post("/v1/runs?ticket=a", waits).body()).contains("queue_full");
        assertThat(first.post("/v1/runs?ticket=later", waits).body()).contains("queue_full");
        assertThat(cancelBy(second, cancel).statusCode()).isEqualTo(403);
        ok(cancelBy(operator, cancel));
        assertThat(first.post("/v1/runs?ticket=a", waits).body()).contains("Cancelled");
        assertThat(second.post("/v1/runs?ticket=alone", waits).body()).contains("queue_full");
        assertThat(ok(cancelBy(second, cancel)).path("error").asString()).isEqualTo("Cancelled");
    }

    /** While the warehouse has yet to record a cancellation, the API says to ask again. */
    private static HttpResponse<String> cancelBy(Http client, String path) {
        HttpResponse<String> answer;
        do {
            answer = client.post(path, Map.of());
        } while (answer.statusCode() == 503 && answer.body().contains("final only once the warehouse has recorded it"));
        return answer;
    }

    private static Http submitter(RunningCluster cluster, String name) {
        String token = cluster.call("token", "create", name, "--role", "submitter")
                .expect(0)
                .json()
                .path("token")
                .asString();
        return new Http(cluster.coordinator(false), token);
    }

    /** Of submissions that wait for room, under a new key and under one whose run has failed. */
    private static void checkCancellations(RunningCluster cluster, Http client) {
        List<String> keys = List.of("unwanted", "old-1");
        Function<String, HttpResponse<String>> poll = key -> client.post(
                "/v1/runs?ticket=" + key,
                Map.of("key", key, "sql", REPORT, "input", cluster.input().toString(), "priority", "low"));
        for (String key : keys) {
            assertThat(poll.apply(key).body()).contains("queue_full");
            assertThat(cluster.call("cancel", key)
                            .expect(0)
                            .json()
                            .path("state")
                            .asString())
                    .isEqualTo("failed");
        }
        assertThat(poll.apply("wanted").body()).contains("queue_full");
        cluster.call("cancel", "unknown").expect(1);
        cluster.call("cancel", "old-2").expect(0);
        cluster.call("cancel", "old-3").expect(0);

        for (String key : keys) {
            HttpResponse<String> answer = poll.apply(key);
            assertThat(answer.statusCode()).as(answer.body()).isEqualTo(422);
            assertThat(answer.body()).contains("Cancelled");
        }
        ok(poll.apply("wanted"));
        cluster.run("unwanted", REPORT, "--priority", "low").expect(0);
    }
}
