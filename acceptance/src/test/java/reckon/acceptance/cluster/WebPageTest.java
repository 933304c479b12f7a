package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.acceptance.faults.Wait;
import reckon.api.ApiServer;
import reckon.api.Route;
import reckon.client.Client;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import reckon.net.Address;
import reckon.net.Certificates;
import reckon.net.Credentials;
import reckon.testing.Tool;
import reckon.web.WebPage;
import tools.jackson.databind.JsonNode;

/** The page in headless Chromium, and the metrics. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("WebPageTest")
class WebPageTest {
    private static final String KEY = "<b>night & day";
    private static final String SLOW = """
            CREATE TABLE t AS
            SELECT next_number('S"1', row_number() OVER ()) AS no, h FROM (SELECT max(md5(range::VARCHAR)) AS h FROM range(30000000));
            """;

    @TempDir
    Path folder;

    @Test
    void explainsARunThatLostAWorker() throws Exception {
        try (RunningCluster cluster =
                RunningCluster.withSteadyLeader(folder, "--workers", 2, "--slots", 1, "--worker-memory", "600m")) {
            LocalCluster local = new LocalCluster(cluster.dir());
            Client client = local.client(Duration.ofSeconds(30));
            var run = CompletableFuture.supplyAsync(() -> cluster.run(KEY, SLOW), Thread::startVirtualThread);
            Optional<String> busy = Optional.empty();
            while (busy.isEmpty() && !run.isDone()) {
                Thread.sleep(20);
                busy = client.get(Client.runPath(KEY) + "/detail").stream()
                        .flatMap(detail -> detail.path("attempts").valueStream())
                        .filter(attempt -> attempt.path(6).asString().equals("running"))
                        .map(attempt -> attempt.path(2).asString())
                        .findFirst();
            }
            String victim = busy.orElseThrow();
            local.workers().stream()
                    .filter(worker -> worker.id().equals(victim))
                    .forEach(worker -> worker.process().orElseThrow().destroyForcibly());
            run.join().expect(0);

            JsonNode leader = cluster.status()
                    .path("nodes")
                    .valueStream()
                    .filter(node -> node.path("leader").asBoolean())
                    .findFirst()
                    .orElseThrow();
            String address = leader.path("address").asString();
            String token = local.credentials().token();
            assertThat(get(address, "/", "wrong").statusCode()).isEqualTo(401);
            assertThat(get(address, "/metrics", token).body())
                    .contains(
                            "reckon_leader 1",
                            "reckon_workers_alive 1",
                            "reckon_slots_wanted 0",
                            "reckon_series_last{series=\"S\\\"1\"} 1",
                            "reckon_runs{state=\"published\"} 1");
            assertThat(render(address, token, "run/" + Client.encode(KEY)))
                    .contains(
                            "&lt;b&gt;night &amp; day",
                            "What happened",
                            "worker " + victim,
                            "attempts on 2 workers",
                            "Consensus rounds: (1) publish")
                    .doesNotContain("<b>", "cannot speak");
            cluster.run(KEY, "CREATE TABLE other AS SELECT 1").expect(2);
            String input = folder.toString();
            Files.writeString(folder.resolve("bad.csv"), "n\n1\n<i>\n");
            String summed = "CREATE TABLE p AS SELECT sum(n) AS n FROM read_csv('bad.csv', types = {n: 'INTEGER'})";
            client.post("/v1/prepare", Map.of("file", "p.sql", "input", input, "sql", summed));
            assertThat(get(address, "/metrics", token).body())
                    .contains("reckon_prepare_problems{input=\"" + input + "\",pipeline=\"p.sql\"} 1");
            String endless = "CREATE TABLE w AS SELECT max(hash(range)) FROM range(1000000000000000)";
            client.post("/v1/runs", Map.of("key", "writer", "input", input, "sql", endless));
            String reader = "CREATE TABLE w AS FROM read_parquet('published/*/w/*.parquet', columns = {h: 'UBIGINT'})";
            client.post("/v1/runs", Map.of("key", "reader", "input", input, "sql", reader));
            assertThat(render(address, token, "runs"))
                    .contains(
                            "Prepared",
                            "0 of 1",
                            "&lt;i&gt;",
                            "Refused submissions",
                            "already has a run",
                            "run 'writer', whose tables it reads");
            assertThat(render(address, token, "workers")).containsPattern(victim + "</td><td><span class=\"lost\">");
        }
    }

    @Test
    void showsChecksDifferencesRecordsAndTokens() throws Exception {
        var _ = Tool.CHROMIUM.require();
        try (var cluster =
                RunningCluster.withSteadyLeader(folder, "--workers", 1, "--slots", 1, "--worker-memory", "600m")) {
            String sql = "CREATE TABLE t AS SELECT '%s' AS name, next_number('INV', 1) AS no;\n";
            String address = cluster.coordinator(false);
            String reader = cluster.call("token", "create", "auditor", "--role", "reader")
                    .expect(0)
                    .json()
                    .path("token")
                    .asString();
            String failed = cluster.run("checked", sql.formatted("x") + "FROM t;\nCREATE CHECK three AS FROM range(3);")
                    .expect(1)
                    .json()
                    .path("run_id")
                    .asString();
            cluster.run(KEY, sql.formatted("old"), "--priority", "high").expect(0);
            String trial = cluster.run(KEY, sql.formatted("<b>new"), "--dry-run", "--replaces", KEY)
                    .expect(0)
                    .json()
                    .path("key")
                    .asString();
            cluster.call("diff", trial).expect(1);

            assertThat(render(address, reader, "runs"))
                    .contains("high priority", "Trial: its numbers are not real", "Comparison", "2 checks found rows");
            assertThat(render(address, reader, "run/checked"))
                    .contains(
                            "Failing checks",
                            "<td>2</td><td>1</td>",
                            "<td>three</td><td>3</td><td>3</td>",
                            "#run/findings-");
            assertThat(render(address, reader, "run/" + trial))
                    .contains(
                            "differs from", "<td>+1</td><td>&lt;b&gt;new</td>", "<td>-1</td><td>old</td>", "without no")
                    .contains(
                            "class=\"late\">This is a trial",
                            "Numbers, which are not real",
                            "<dd>cluster</dd>",
                            "CREATE TABLE t")
                    .doesNotContain("<b>", "cannot speak");
            cluster.call("project", "create", "acme", "--input-root", cluster.input())
                    .expect(0);
            String night = cluster.run("acme/night", "CREATE CHECK held WARN AS FROM range(2)")
                    .expect(0)
                    .json()
                    .path("run_id")
                    .asString();
            String tenant = cluster.call("token", "create", "tenant", "--role", "reader", "--project", "acme")
                    .expect(0)
                    .json()
                    .path("token")
                    .asString();
            assertThat(render(address, tenant, "runs"))
                    .contains("acme/night", "held: 2 rows")
                    .doesNotContain("checked", "cannot speak");
            assertThat(get(cluster.coordinator(true), "/metrics", tenant).body())
                    .contains(
                            "reckon_run_warnings{key=\"acme/night\"} 1",
                            "reckon_run_warning_rows{check=\"held\",key=\"acme/night\"} 2");
            String analysis =
                    cluster.call("explain", "--analyze", "acme/night").expect(0).out();

            Path timeline = cluster.warehouse().resolve(".reckon/timeline-" + night + ".bin");
            Wait.until("the timeline is stored", () -> Files.exists(timeline));
            cluster.close();
            cluster.start();
            cluster.run("checked", "CREATE TABLE mended AS SELECT 1").expect(0);
            assertThat(get(address, "/v1/runs/checked/detail?id=" + failed, reader)
                            .body())
                    .contains("three")
                    .doesNotContain("mended");
            assertThat(cluster.call("explain", "--analyze", "acme/night")
                            .expect(0)
                            .out())
                    .isEqualTo(analysis);
            assertThat(render(address, tenant, "run/acme%2Fnight"))
                    .contains("The check held found 2 rows", "Stages", "on 1 worker")
                    .doesNotContain("No timeline");
            assertThat(render(address, reader, "tokens")).contains("needs the role operator");
            assertThat(render(
                            address,
                            new LocalCluster(cluster.dir()).credentials().token(),
                            "tokens"))
                    .contains("<td>auditor</td><td>reader</td>");
        }
    }

    @Test
    void drawsFourThousandWorkers() throws Exception {
        var workers = IntStream.range(0, 4000)
                .mapToObj(i -> Map.of(
                        "id",
                        "w" + i,
                        "machine",
                        "m" + i / 4,
                        "address",
                        "",
                        "slots",
                        1,
                        "memory_bytes",
                        1e9,
                        "alive",
                        i != 3210,
                        "attempts",
                        1))
                .toList();
        Map<String, Object> run =
                new HashMap<>(Map.of("key", "big", "state", "running", "progress", 0.5, "waiting_for", "the scan"));
        Stream.of(
                        "seconds",
                        "rounds",
                        "input_files",
                        "input_rows",
                        "shuffled_bytes",
                        "tasks",
                        "attempts",
                        "task_seconds",
                        "redone_seconds",
                        "speculative_seconds")
                .forEach(figure -> run.put(figure, 1));
        var attempts = IntStream.range(0, 40_000)
                .mapToObj(i -> List.of(
                        0,
                        i,
                        "w" + i % 4000,
                        0,
                        i / 4000 * 900,
                        i / 4000 * 900 + 800,
                        i == 3210 ? "lost" : "finished",
                        false,
                        "w3210 went silent"))
                .toList();
        var plan = Map.of("stages", List.of(), "edges", List.of(), "agreements", List.of(), "operators", List.of());
        List<Route> routes = new ArrayList<>(WebPage.routes());
        routes.add(Route.get(
                "/v1/status",
                _ -> Optional.of(Map.of(
                        "coordinators", List.of(), "workers", workers, "runs", List.of(run), "series", Map.of()))));
        routes.add(Route.get(
                "/v1/runs/big/detail",
                _ -> Optional.of(Map.of("plan", plan, "now_millis", 9000, "stages", List.of(), "attempts", attempts))));
        Credentials credentials = Certificates.create(folder.resolve("credentials"), List.of());
        String address =
                Layout.onFreePorts(Layout.Size.forThisMachine()).coordinators().getFirst();
        try (var _ = new ApiServer(Address.parse(address), credentials, routes)) {
            assertThat(render(address, credentials.token(), "run/big"))
                    .contains("40,000 attempts on 4,000 workers", "w3210 went silent")
                    .hasSizeLessThan(10_000);
            assertThat(render(address, credentials.token(), "workers"))
                    .contains("3,999 of 4,000 workers up", "w3210", "The first 200 of 4000");
        }
    }

    private static HttpResponse<String> get(String address, String path, String token) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + address + path))
                    .header("Authorization", "Bearer " + token)
                    .build();
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    private String render(String address, String token, String view) throws Exception {
        List<String> command = new ArrayList<>(
                List.of(("--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking"
                                + " --disable-component-update --disable-sync --virtual-time-budget=1500 --dump-dom")
                        .split(" ")));
        command.addFirst(Tool.CHROMIUM.require().toString());
        if (System.getProperty("user.name").equals("root")) {
            command.add("--no-sandbox");
        }
        command.add("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        command.add("--user-data-dir=" + Files.createTempDirectory(folder, "profile"));
        command.add("http://operator:" + token + "@" + address + "/#" + view);
        Path page = folder.resolve("page.html");
        Process browser = new ProcessBuilder(command)
                .redirectOutput(page.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(browser.waitFor(2, TimeUnit.MINUTES)).isTrue();
            return Files.readString(page);
        } finally {
            browser.destroyForcibly();
        }
    }
}
