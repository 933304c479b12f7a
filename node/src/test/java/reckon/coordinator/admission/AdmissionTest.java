package reckon.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.api.ApiJson;
import reckon.coordinator.CoordinatorConfig;
import reckon.coordinator.CoordinatorNode;
import reckon.coordinator.EarlierRelease;
import reckon.coordinator.Keeper;
import reckon.coordinator.member.Ports;
import reckon.input.format.Survey;
import reckon.input.site.InputRoots;
import reckon.net.Address;
import reckon.net.Certificates;
import reckon.net.Credentials;
import reckon.plan.ReckonException.Kind;
import reckon.site.SiteMessage;
import reckon.site.SiteService;
import reckon.worker.WorkerNode;
import tools.jackson.databind.JsonNode;

/** One coordinator and its workers in this process, asked over HTTP. */
class AdmissionTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final String ENDLESS = numbering("range(1000000000000000) t(id) WHERE hash(id) = 1");
    private static final String UNBILLED = numbering("""
            range(3) t(id) WHERE id NOT IN (
                SELECT id FROM read_parquet('published/*/lines/*.parquet', columns = {id: 'BIGINT'}))""");

    @TempDir
    Path folder;

    @Test
    void runThatWaitsForEarlierRunsHoldsUpNoRepeatedKeyDeadlineOrCancellation() throws Exception {
        CoordinatorConfig config = initialized();
        try (var _ = new CoordinatorNode(config, folder.resolve("warehouse").toString());
                var _ = worker(config, "worker", new SiteService(InputRoots.anywhere())::handle);
                HttpClient http = HttpClient.newHttpClient()) {
            Api api = new Api(http, config);
            JsonNode first = api.answer("runs", run("first", ENDLESS, null));
            assertThat(first.path("state").asString("")).as("%s", first).isEqualTo("running");
            Map<String, Object> second = run("second", UNBILLED, null);
            assertThat(api.answer("runs", second).path("state").asString("")).isEqualTo("queued");

            assertThat(api.answer("runs", run("first", ENDLESS, null)).path("run_id"))
                    .isEqualTo(first.path("run_id"));
            assertThat(api.error(run("first", UNBILLED, null))).contains("already has a run with other SQL");
            Instant deadline = Instant.now().truncatedTo(ChronoUnit.SECONDS);
            api.answer("runs", run("third", UNBILLED.replace("range(3)", "range(4)"), deadline));
            assertThat(api.answer("runs/third?wait=20", null).path("error").asString(""))
                    .contains("The deadline " + deadline);

            assertThat(api.answer("runs/second/cancel", Map.of()).path("error").asString(""))
                    .isEqualTo("Cancelled");
            assertThat(api.error(second)).contains("Cancelled", "?ticket=");
            assertThat(api.answer("runs?ticket=new", second).path("state").asString(""))
                    .isEqualTo("queued");

            api.answer("runs/first/cancel", Map.of());
            assertThat(api.answer("runs/second?wait=20", null).path("series"))
                    .hasToString("{\"INV\":{\"first\":1,\"last\":3,\"new\":true}}");
        }
    }

    @Test
    void planningEndsAtTheDeadlineOrWhenCancelled() throws Exception {
        String slowToPlan =
                "CREATE TABLE t AS FROM read_csv((SELECT max(hash(range))::VARCHAR FROM range(1000000000000000)))";
        CoordinatorConfig config = initialized();
        try (var _ = new CoordinatorNode(config, folder.resolve("warehouse").toString());
                var _ = worker(config, "worker", new SiteService(InputRoots.anywhere())::handle);
                HttpClient http = HttpClient.newHttpClient()) {
            Api api = new Api(http, config);
            assertThat(api.error(run("late", slowToPlan, Instant.now().plusSeconds(1))))
                    .contains("The deadline", "while the run was planned");

            FutureTask<String> unwanted = new FutureTask<>(() -> api.error(run("unwanted", slowToPlan, null)));
            Thread.startVirtualThread(unwanted);
            while (!api.answer("status", null).toString().contains("unwanted")) {
                Thread.sleep(20);
            }
            api.answer("runs/unwanted/cancel", Map.of());
            assertThat(unwanted.get(20, TimeUnit.SECONDS)).contains("Cancelled");
            for (Thread thread : Thread.getAllStackTraces().keySet()) {
                assertThat(!thread.getName().equals("planning") || thread.join(Duration.ofSeconds(20)))
                        .isTrue();
            }
        }
    }

    @Test
    void aCancellationIsNotAnsweredWithAnEarlierOne() throws Exception {
        CoordinatorConfig config = initialized();
        try (var _ = new CoordinatorNode(config, folder.resolve("warehouse").toString());
                var _ = worker(config, "worker", new SiteService(InputRoots.anywhere())::handle);
                HttpClient http = HttpClient.newHttpClient()) {
            Api api = new Api(http, config);
            api.answer("runs", run("night", ENDLESS, null));
            api.send("runs/night/cancel?wait=0", Map.of());
            assertThat(api.answer("runs/night?wait=20", null).path("error").asString(""))
                    .isEqualTo("Cancelled");

            JsonNode again = api.answer("runs?ticket=new", run("night", ENDLESS, null));
            assertThat(api.answer("runs/night/cancel", Map.of()).path("run_id")).isEqualTo(again.path("run_id"));
            assertThat(api.answer("runs/night", null).path("state").asString(""))
                    .isEqualTo("failed");
        }
    }

    @Test
    void whatAClientWasToldOutlastsTheLeaderAndTheWarehouse() throws Exception {
        CoordinatorConfig config = initialized();
        Path warehouse = folder.resolve("warehouse");
        Map<String, Object> night = run("night", ENDLESS, null);
        Map<String, Object> billed = run("billed", numbering("range(3) t(id)").replace("INV", "x".repeat(200)), null);
        try (var _ = worker(config, "worker", new SiteService(InputRoots.anywhere())::handle);
                HttpClient http = HttpClient.newHttpClient()) {
            Api api = new Api(http, config);
            String id;
            try (var _ = new CoordinatorNode(config, warehouse.toString())) {
                id = api.answer("runs?ticket=first", night).path("run_id").asString();
                api.answer("runs/night/cancel", Map.of());
                api.answer("runs", billed);
                assertThat(api.answer("runs/billed?wait=20", null).path("series"))
                        .hasSize(1);
            }
            try (var _ = new CoordinatorNode(config, warehouse.toString())) {
                assertThat(api.answer("runs?ticket=first", night).path("error").asString(""))
                        .isEqualTo("Cancelled");
                assertThat(api.answer("runs?ticket=second", night).path("state").asString(""))
                        .isEqualTo("running");
                assertThat(api.answer("runs/night?id=" + id, null).path("error").asString(""))
                        .isEqualTo("Cancelled");
                assertThat(api.send("runs/billed?id=" + id, null).statusCode()).isEqualTo(404);
                assertThat(api.send("runs", Map.of("key", "k", "sql", ENDLESS, "input", "/a\0"))
                                .statusCode())
                        .isEqualTo(400);

                Files.move(warehouse, folder.resolve("away"));
                HttpResponse<String> repeat = api.send("runs", billed);
                assertThat(repeat.statusCode()).isEqualTo(409);
                assertThat(repeat.body()).contains("which is published");
            }
        }
    }

    @Test
    void readerOfATableThatAnOpenRunIsTheFirstToWriteWaitsForIt() throws Exception {
        String total = "CREATE TABLE total AS SELECT count(*) FROM read_parquet('published/%s/lines/*.parquet')";
        CoordinatorConfig config = initialized();
        try (var _ = new CoordinatorNode(config, folder.resolve("warehouse").toString());
                var _ = worker(config, "worker", new SiteService(InputRoots.anywhere())::handle);
                HttpClient http = HttpClient.newHttpClient()) {
            Api api = new Api(http, config);
            api.answer("runs", run("backfill", ENDLESS, null));
            api.answer("runs", run("night-1", numbering("range(3) t(id)"), null));
            Map<String, Object> month = run("month", total.formatted("night-*"), null);
            JsonNode queued = api.answer("runs", month);
            assertThat(queued.path("state").asString("")).as("%s", queued).isEqualTo("queued");
            assertThat(api.answer("runs", month).path("run_id")).isEqualTo(queued.path("run_id"));
            assertThat(api.error(run("month", total.formatted("night-1"), null)))
                    .contains("other SQL");
            assertThat(api.error(run("misspelt", total.formatted("nigth-*"), null)))
                    .contains("No published run");
            api.answer("runs", run("orphan", total.formatted("backfill"), null));
            long giveUp = System.nanoTime() + PATIENCE.toNanos();
            while (!api.answer("runs/backfill", null).has("expected_finish") && System.nanoTime() - giveUp < 0) {
                Thread.sleep(20);
            }
            assertThat(api.answer("runs/night-1", null).has("expected_finish")).isTrue();

            api.answer("runs/backfill/cancel", Map.of());
            assertThat(api.answer("runs/month?wait=20", null).path("covers")).hasToString("[\"night-1\"]");
            assertThat(api.answer("runs", month).path("run_id")).isEqualTo(queued.path("run_id"));
            JsonNode orphan = api.answer("runs/orphan?wait=20", null);
            assertThat(orphan.path("refused").asBoolean()).as("%s", orphan).isTrue();
        }
    }

    @Test
    void aLiveMachineIsHeardOutThoughTheOthersHaveAllFiles() throws Exception {
        CoordinatorConfig config = initialized();
        Path input = Files.createDirectory(folder.resolve("input"));
        Files.writeString(input.resolve("a.csv"), "a\n1\n");
        WorkerNode.Handler slow = (transport, from, question) -> CompletableFuture.delayedExecutor(8, TimeUnit.SECONDS)
                .execute(() -> transport.send(
                        from,
                        new SiteMessage.Failed(((SiteMessage) question).id(), Kind.DATA, "a.csv is damaged", false)));
        try (var _ = new CoordinatorNode(config, folder.resolve("warehouse").toString());
                var _ = worker(config, "quick", new SiteService(InputRoots.anywhere())::handle);
                var _ = worker(config, "slow", slow);
                HttpClient http = HttpClient.newHttpClient()) {
            Api api = new Api(http, config);
            api.awaitWorkers(2);
            Map<String, Object> request = run("night", "CREATE TABLE t AS FROM read_csv('a.csv')", null);
            request.putAll(Map.of("input", input.toString(), "input_on_workers", true, "expect_files", 1));
            assertThat(api.error(request)).contains("On slow: a.csv is damaged");
        }
    }

    @Test
    void anUnchangedRepeatIsNeverCalledABadPipeline() throws Exception {
        Path input = Files.createDirectory(folder.resolve("input"));
        Files.writeString(input.resolve("a.csv"), "id\n1\n");
        Map<String, Object> night = run("night-1", numbering("read_csv('*.csv')"), null);
        night.put("input", input.toString());
        Map<String, Object> edited = new TreeMap<>(night);
        edited.put("sql", numbering("read_csv('*.tsv')"));
        String total = "CREATE TABLE total AS SELECT count(*) FROM read_parquet('published/night-*/lines/*.parquet')";
        CoordinatorConfig config = initialized();
        try (var _ = new CoordinatorNode(config, folder.resolve("warehouse").toString());
                var _ = worker(config, "worker", new SiteService(InputRoots.anywhere())::handle);
                HttpClient http = HttpClient.newHttpClient()) {
            Api api = new Api(http, config);
            api.answer("runs", run("backfill", ENDLESS, null));
            api.answer("runs", night);
            for (int month = 0; month < 4; month++) {
                Map<String, Object> rollUp = run("month-" + month, total, null);
                List<FutureTask<Integer>> racing = List.of(
                        new FutureTask<>(() -> api.send("runs?ticket=a", rollUp).statusCode()),
                        new FutureTask<>(() -> api.send("runs?ticket=b", rollUp).statusCode()));
                for (FutureTask<Integer> submission : racing) {
                    Thread.startVirtualThread(submission);
                    Thread.sleep(10L * month);
                }
                for (FutureTask<Integer> submission : racing) {
                    assertThat(submission.get()).isEqualTo(200);
                }
            }
            Map<String, Object> onACopy = run("month-0", total, null);
            onACopy.put("input", input.toString());
            assertThat(api.send("runs", onACopy).statusCode()).isEqualTo(409);

            for (String state : List.of("queued", "published")) {
                Files.move(input.resolve("a.csv"), folder.resolve("away"));
                assertThat(api.error(night)).contains("which is " + state, "cannot be compared with it now");
                assertThat(api.send("runs", edited).statusCode()).isEqualTo(400);
                Files.move(folder.resolve("away"), input.resolve("a.csv"));
                api.answer("runs/backfill/cancel", Map.of());
                assertThat(api.answer("runs/night-1?wait=20", null)
                                .path("state")
                                .asString(""))
                        .isEqualTo("published");
            }
        }
    }

    @Test
    void repeatAfterALateFileNamesItAndAdvisesANewKeyThatBillsOnlyThatFile() throws Exception {
        Path input = Files.createDirectory(folder.resolve("input"));
        Files.setLastModifiedTime(Files.writeString(input.resolve("north.csv"), "id\n1\n"), FileTime.fromMillis(0));
        String unclaimed =
                numbering("read_csv('input/*.csv', types = {id: 'BIGINT'}) ANTI JOIN claimed('orders') USING (id)")
                        + "; CREATE UNIQUE INDEX orders ON lines (id)";
        CoordinatorConfig config = initialized();
        try (var _ = new CoordinatorNode(config, folder.resolve("warehouse").toString());
                var _ = worker(config, "worker", new SiteService(InputRoots.anywhere())::handle);
                HttpClient http = HttpClient.newHttpClient()) {
            Api api = new Api(http, config);
            api.answer("runs", run("monday", unclaimed, null));
            api.answer("runs/monday?wait=25", null);
            Files.setLastModifiedTime(Files.writeString(input.resolve("south.csv"), "id\n2\n"), FileTime.fromMillis(0));

            assertThat(api.error(run("monday", unclaimed, null)))
                    .containsSubsequence("input/south.csv is new.", "a new key alone", "--replaces 'monday'")
                    .doesNotContain("north.csv");
            api.answer("runs", run("monday-late", unclaimed, null));
            assertThat(api.answer("runs/monday-late?wait=25", null).at("/series/INV"))
                    .hasToString("{\"first\":2,\"last\":2,\"new\":false}");

            Files.delete(input.resolve("north.csv"));
            assertThat(api.error(run("monday", unclaimed, null)))
                    .contains("input/south.csv is new, input/north.csv is gone.");
        }
    }

    @Test
    void aNightThatIsPlannedAgainWaitsForAMachineWithItsFiles() throws Exception {
        Path input = Files.createDirectory(folder.resolve("input"));
        Files.setLastModifiedTime(Files.writeString(input.resolve("a.csv"), "id\n7\n"), FileTime.fromMillis(0));
        Map<String, Object> night = run("night", UNBILLED.replace("range(3) t(id)", "read_csv('*.csv')"), null);
        night.putAll(Map.of("input", input.toString(), "input_on_workers", true, "expect_files", 1));
        WorkerNode.Handler withFiles = new SiteService(InputRoots.anywhere())::handle;
        WorkerNode.Handler withoutFiles = (transport, from, message) -> {
            if (message instanceof SiteMessage.AskSurvey ask) {
                transport.send(
                        from,
                        new SiteMessage.Surveyed(
                                ask.id(),
                                Collections.nCopies(ask.requests().size(), new Survey(List.of(), List.of()))));
            }
        };
        CoordinatorConfig config = initialized();
        try (var _ = new CoordinatorNode(config, folder.resolve("warehouse").toString());
                var _ = worker(config, "empty", withoutFiles);
                HttpClient http = HttpClient.newHttpClient()) {
            Api api = new Api(http, config);
            try (var _ = worker(config, "holder", withFiles)) {
                api.awaitWorkers(2);
                api.answer("runs", run("backfill", ENDLESS, null));
                api.answer("runs", run("earlier", numbering("range(3) t(id)"), null));
                JsonNode queued = api.answer("runs", night);
                assertThat(queued.path("state").asString("")).as("%s", queued).isEqualTo("queued");
            }
            api.answer("runs/backfill/cancel", Map.of());
            assertThat(api.answer("runs/earlier?wait=20", null).path("state").asString(""))
                    .isEqualTo("published");
            JsonNode waiting = api.answer("runs/night?wait=2", null);
            assertThat(waiting.path("state").asString("")).as("%s", waiting).isEqualTo("queued");

            try (var _ = worker(config, "holder", withFiles)) {
                JsonNode ended = api.answer("runs/night?wait=25", null);
                assertThat(ended.path("state").asString("")).as("%s", ended).isEqualTo("published");
            }
        }
    }

    @Test
    void anOpenRunDoesNotGoOnWithThePlanOfAnotherRelease() throws Exception {
        CoordinatorConfig config = initialized();
        String warehouse = folder.resolve("warehouse").toString();
        try (var _ = worker(config, "worker", new SiteService(InputRoots.anywhere())::handle);
                HttpClient http = HttpClient.newHttpClient()) {
            Api api = new Api(http, config);
            try (var _ = new CoordinatorNode(config, warehouse)) {
                api.answer("runs", run("endless", ENDLESS, null));
            }
            EarlierRelease.queueLike(config, "endless", "monday");
            try (var _ = new CoordinatorNode(config, warehouse)) {
                assertThat(api.answer("runs/endless", null).path("state").asString(""))
                        .isEqualTo("running");
                api.answer("runs/endless/cancel", Map.of());
                assertThat(api.answer("runs/monday?wait=25", null).path("error").asString(""))
                        .contains("submit it again");
                api.answer("runs", run("monday", UNBILLED, null));
                api.awaitStatus("\"published\"");
            }
        }
    }

    @Test
    void committedRunThatLostItsFilesIsMadeAgainThoughAnEarlierReleasePlannedIt() throws Exception {
        CoordinatorConfig config = initialized();
        Path warehouse = folder.resolve("warehouse");
        Path input = Files.createDirectory(folder.resolve("in"));
        Path file = Files.writeString(input.resolve("a.csv"), "id\n2\n3\n4\n");
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        Map<String, Object> monday =
                run("monday", UNBILLED.replace("range(3) t(id)", "read_csv('in/*.csv', types = {id: 'BIGINT'})"), null);
        try (var _ = worker(config, "worker", new SiteService(InputRoots.anywhere())::handle);
                HttpClient http = HttpClient.newHttpClient()) {
            Api api = new Api(http, config);
            try (var _ = new CoordinatorNode(config, warehouse.toString())) {
                api.answer("runs", run("sunday", UNBILLED, null));
                api.awaitStatus("\"published\"");
                api.answer("runs", run("endless", ENDLESS, null));
                api.answer("runs", monday);
                Files.createFile(warehouse.resolve("monday"));
                api.answer("runs/endless/cancel", Map.of());
                api.awaitStatus("\"committed\"");
            }
            Files.move(folder.resolve("warehouse.staging"), folder.resolve("lost"));
            Files.delete(warehouse.resolve("monday"));
            EarlierRelease.plan(config, "monday");
            Files.writeString(input.resolve("late.csv"), "id\n9\n");
            Files.writeString(file, "id\n2\n3\n5\n");
            try (var _ = new CoordinatorNode(config, warehouse.toString())) {
                assertThat(api.awaitStatus("reckon void monday")).contains("in/a.csv has changed since the commit");
                assertThat(api.error(monday)).contains("already has a run");
                Files.writeString(file, "id\n2\n3\n4\n");
                api.answer("runs/monday?wait=25", null);
                assertThat(api.answer("runs/monday", null).path("state").asString(""))
                        .isEqualTo("published");
                api.answer("runs", run("check", """
                        CREATE TABLE t AS SELECT next_number('FIT', row_number() OVER (ORDER BY id)) AS fit
                        FROM 'published/*/lines/*.parquet' WHERE n = id + 1""", null));
                assertThat(api.answer("runs/check?wait=25", null).at("/series/FIT/last"))
                        .hasToString("5");
            }
        }
    }

    private CoordinatorConfig initialized() throws IOException {
        Credentials credentials = Certificates.create(folder.resolve("credentials"), List.of());
        var config = new CoordinatorConfig(
                "alone",
                folder.resolve("coordinator"),
                new TreeMap<>(Map.of("alone", freeAddress())),
                credentials,
                InputRoots.anywhere());
        CoordinatorNode.initialize(config);
        return config;
    }

    private static String numbering(String rows) {
        return "CREATE TABLE lines AS SELECT id, next_number('INV', row_number() OVER (ORDER BY id)) AS n FROM " + rows;
    }

    private Map<String, Object> run(String key, String sql, Instant deadline) {
        Map<String, Object> request =
                new TreeMap<>(Map.of("key", key, "sql", sql, "input", folder.toString(), "again", true));
        if (deadline != null) {
            request.put("deadline", deadline.toString());
        }
        return request;
    }

    private WorkerNode worker(CoordinatorConfig coordinator, String id, WorkerNode.Handler handler) throws IOException {
        var settings = new WorkerNode.Settings(
                id,
                id,
                new Address("127.0.0.1", 0),
                List.of(Ports.forWorkers(coordinator.address()).toString()),
                folder.resolve(id),
                1,
                600 << 20,
                Long.MAX_VALUE,
                InputRoots.anywhere());
        return new WorkerNode(settings, coordinator.credentials(), List.of(SiteMessage.class), handler);
    }

    private static Address freeAddress() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        for (int attempt = 0; attempt < 100; attempt++) {
            int port = Keeper.NEXT_PORT.getAndAdd(3);
            try (var _ = new ServerSocket(port, 1, loopback);
                    var _ = new ServerSocket(port + 1, 1, loopback);
                    var _ = new ServerSocket(port + 2, 1, loopback)) {
                return new Address("127.0.0.1", port);
            } catch (IOException taken) {
                // Try others.
            }
        }
        throw new IOException("found no free ports");
    }

    private record Api(HttpClient http, CoordinatorConfig config) {
        void awaitWorkers(int count) throws Exception {
            long giveUp = System.nanoTime() + PATIENCE.toNanos();
            while (answer("status", null).path("workers").size() < count && System.nanoTime() - giveUp < 0) {
                Thread.sleep(50);
            }
        }

        String awaitStatus(String text) throws Exception {
            long giveUp = System.nanoTime() + PATIENCE.toNanos();
            String status = "";
            while (!status.contains(text) && System.nanoTime() - giveUp < 0) {
                Thread.sleep(50);
                status = answer("status", null).toString();
            }
            assertThat(status).contains(text);
            return status;
        }

        String error(Map<String, Object> run) throws Exception {
            return answer("runs", run).path("error").asString("");
        }

        /** Asks again while the coordinator does not lead yet. */
        JsonNode answer(String path, Map<String, Object> body) throws Exception {
            long giveUp = System.nanoTime() + PATIENCE.toNanos();
            HttpResponse<String> response = send(path, body);
            while (response.statusCode() == 503 && System.nanoTime() - giveUp < 0) {
                Thread.sleep(50);
                response = send(path, body);
            }
            return ApiJson.MAPPER.readTree(response.body());
        }

        /** A POST when there is a body, else a GET. */
        HttpResponse<String> send(String path, Map<String, Object> body) throws Exception {
            HttpRequest.Builder request = HttpRequest.newBuilder(
                            URI.create("http://" + config.address() + "/v1/" + path))
                    .header("Authorization", "Bearer " + config.credentials().token())
                    .timeout(PATIENCE);
            if (body != null) {
                request.POST(HttpRequest.BodyPublishers.ofString(ApiJson.MAPPER.writeValueAsString(body)));
            }
            return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
