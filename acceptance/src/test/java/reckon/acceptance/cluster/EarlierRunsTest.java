package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.acceptance.faults.LiveFiles;
import reckon.acceptance.known.ExpectedToFail;
import reckon.client.Client;
import reckon.local.LocalCluster;
import reckon.local.NodeProcess;
import tools.jackson.databind.JsonNode;

/** What {@code published/} shows, on real processes. Each test has keys, tables and series of its own. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("EarlierRunsTest")
class EarlierRunsTest {
    private static final String NEVER = "(SELECT max(hash(a.range, b.range)) FROM range(1000000) a, range(1000000) b)";

    @TempDir
    static Path folder;

    static RunningCluster cluster;
    static Client client;

    @BeforeAll
    static void start() throws IOException {
        cluster = new RunningCluster(folder, "--workers", 2, "--slots", 2, "--worker-memory", "800m");
        Files.createDirectories(cluster.input());
        client = newClient();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void overlappingNightsThatDrawNoNumbersRunAsIfOneAfterTheOtherAcrossAFailover() {
        submit("race-0", "CREATE TABLE race AS SELECT " + NEVER + "::BIGINT AS id");
        for (int night = 1; night <= 3; night++) {
            JsonNode run = submit("race-" + night, unbilled("race", "*/race/*.parquet", 10 * night));
            assertThat(run.path("waiting_for").asString()).isEqualTo("run 'race-0', whose tables it reads");
        }
        long leader = leader().path("pid").asLong();
        ProcessHandle.of(leader).orElseThrow().destroyForcibly();
        client.post("/v1/runs/race-0/cancel", Map.of());

        for (int night = 1; night <= 3; night++) {
            assertThat(table(ended("race-" + night), "race")).isEqualTo(ids(10 * night - 10, 10 * night));
        }
        cluster.start();
    }

    @Test
    void keysAndTablesAreMatchedByTheirRealNames() {
        publish("f:2027/01", unbilled("e e", "f:*/e e/*.parquet", 2));
        assertThat(table(publish("f:ü", unbilled("e e", "f:*/e e/*.parquet", 3)), "e%20e"))
                .containsExactly("2");
        assertThat(table(publish("f:3", unbilled("e e", "*/e e/*.parquet", 4)), "e%20e"))
                .containsExactly("3");
    }

    @Test
    void aMisspeltKeyTableOrFileIsRefusedOnTheFirstNightAndLater() {
        for (int night = 1; night <= 2; night++) {
            String key = "night-" + night;
            for (String path : List.of("nigth-*/spelt/*.parquet", "*/spelt/*.parqet", "*/splet/*.parquet", "*/spelt")) {
                assertRefused(key, unbilled("spelt", path, 5), path);
            }
            assertRefused(
                    key,
                    "CREATE TABLE spelt AS FROM read_parquet(['published/*/spelt/*.parquet',"
                            + " 'published/x*/spelt/*.parquet'], columns = {id: 'BIGINT'})",
                    "x*/spelt");
            assertThat(table(publish(key, unbilled("spelt", "night-*/spelt/*.parquet", night)), "spelt"))
                    .isEqualTo(ids(night - 1, night));
        }
        assertRefused("nigth-3", unbilled("spelt", "night-*/spelt/*.parquet", 5), "'nigth-3' does not match");
        assertRefused("night-3", unbilled("Spelt", "*/Spelt/*.parquet", 5), "night-2", "case");
    }

    @Test
    void aLostOrChangedFileOrRunIsRefusedByName() throws IOException {
        String first = unbilled("lost", "*/lost/*.parquet", 2);
        String second = unbilled("lost", "*/lost/*.parquet", 3);
        Path run = Path.of(publish("lost-1", first).path("output").asString());
        Path file = run.resolve("lost/part-00000.parquet");
        Path saved = Files.move(file, folder.resolve("saved"));
        assertFails("lost-2", second, file.toString(), "missing");
        assertRefused("lost-1", first, file.toString(), "missing");
        assertThatThrownBy(() -> client.get("/v1/runs/lost-1/output")).hasMessageContaining(file.toString());

        Files.write(Files.copy(saved, file), new byte[1], StandardOpenOption.APPEND);
        assertFails("lost-2", second, file.toString(), "bytes instead of");

        byte[] sameSize = Files.readAllBytes(saved);
        sameSize[30] ^= 1;
        Files.write(file, sameSize);
        assertFails("lost-2", second, file.toString(), "has changed");

        PathUtils.deleteDirectory(run);
        assertRefused("lost-2", second, "'lost-1'", "missing", "retire lost-1 --forget");
        client.post("/v1/runs/lost-1/retire", Map.of("forget", true));
        assertThat(table(publish("lost-2", second), "lost")).isEqualTo(ids(0, 3));
    }

    @Test
    void aCopyOfARunOrOfAFileInTheWarehouseIsIgnored() throws IOException {
        Path run = Path.of(publish("m-2", "CREATE TABLE m AS SELECT 1 AS id")
                .path("output")
                .asString());
        PathUtils.copyDirectory(run, run.resolveSibling("m-2.bak"));
        Files.copy(run.resolve("m/part-00000.parquet"), run.resolve("m/copy.parquet"));
        String rollUp = "CREATE TABLE total AS SELECT count(*) FROM 'published/*/m/*.parquet'";
        assertThat(table(publish("m-total", rollUp), "total")).containsExactly("1");

        publish("m-3", "CREATE TABLE m AS SELECT 2 AS id");
        assertThat(cluster.run("m-total", rollUp).expect(0).json().path("covers"))
                .hasToString("[\"m-2\"]");
    }

    @Test
    void aCorrectedNightIsBilledThoughItsPipelineLeavesOutWhatWasBilled() {
        publish("day-1", numbered("fixed", "day-*/fixed/*.parquet", 2));
        publish("day-2", numbered("fixed", "day-*/fixed/*.parquet", 5));
        String corrected = numbered("fixed", "day-*/fixed/*.parquet", 4)
                + "CREATE TABLE credits AS SELECT no FROM 'published/day-2/fixed/*.parquet';";
        JsonNode fix =
                cluster.run("fix", corrected, "--replaces", "day-2").expect(0).json();
        assertThat(table(fix, "fixed")).containsExactly("2,6", "3,7");
        assertThat(table(fix, "credits")).containsExactly("3", "4", "5");
        assertThat(listed("day-2").path("replaced_by").asString()).isEqualTo("fix");
        assertThat(table(listed("day-2"), "fixed")).hasSize(3);

        Path out = folder.resolve("reference");
        Path all = cluster.pipeline("CREATE TABLE t AS SELECT no FROM 'published/day-*/fixed/*.parquet'");
        Reckon.call("reference", all, "--input", cluster.input(), "--out", out, "--warehouse", cluster.warehouse())
                .expect(0);
        assertThat(RunningCluster.rows("FROM '" + out + "/t/*.parquet' ORDER BY no"))
                .containsExactly("1", "2", "6", "7");

        assertThat(table(publish("day-3", numbered("fixed", "day-*/fixed/*.parquet", 6)), "fixed"))
                .containsExactly("4,8", "5,9");
        assertThat(cluster.run("fix-2", corrected, "--replaces", "day-2")
                        .expect(2)
                        .err())
                .contains("already replaced by 'fix'");
    }

    @Test
    void retiringWaitsForTheRunsThatAreReading() throws IOException {
        Path run = Path.of(publish("held", "CREATE TABLE held AS SELECT 1 AS id")
                .path("output")
                .asString());
        submit("holder", "CREATE TABLE t AS SELECT id, " + NEVER + " AS h FROM 'published/*/held/*.parquet'");
        assertThat(cluster.call("retire", "held").expect(2).err()).contains("'holder'", "--forget");

        var retiring = CompletableFuture.supplyAsync(
                () -> cluster.call("retire", "held", "--forget"), Thread::startVirtualThread);
        await(() -> listed("held").path("retired").asBoolean());
        assertRefused("too late", "CREATE TABLE t AS FROM 'published/held/held/*.parquet'", "retired");
        assertThat(listed("held").path("waiting_for").asString()).contains("'holder'");
        assertThat(parquetFilesIn(run)).hasSize(1);

        client.post("/v1/runs/holder/cancel", Map.of());
        retiring.join().expect(0);
        assertThat(parquetFilesIn(run)).isEmpty();
        assertThat(client.get("/v1/runs/held/output")).isEmpty();
    }

    @Test
    void retiredAndReplacedRunsStaySoInARebuiltLedger() throws IOException {
        String path = "*/rebuilt/*.parquet";
        publish("r-1", numbered("rebuilt", path, 2));
        publish("r-2", numbered("rebuilt", path, 4));
        publish("r-fix", numbered("rebuilt", path, 3), "replaces", "r-2");
        publish("r-3", numbered("rebuilt", path, 6));
        client.post("/v1/runs/r-3/retire", Map.of("forget", true));

        LocalCluster local = new LocalCluster(cluster.dir());
        local.stop();
        for (NodeProcess coordinator : local.coordinators()) {
            PathUtils.deleteDirectory(coordinator.folder());
        }
        Files.delete(cluster.dir().resolve("cluster.json"));
        cluster.start("--workers", 2, "--slots", 2, "--worker-memory", "800m");
        client = newClient();
        cluster.call("coordinator", "recover").expect(0);

        assertRefused("r-3", numbered("rebuilt", path, 6), "retired");
        submit("r-4", numbered("rebuilt", path, 5));
        assertThat(ended("r-4").path("error").asString()).contains("already claimed", "'r-3'");
        assertThat(table(publish("r-4", numbered("rebuilt", path, 5), "allow_duplicates", true), "rebuilt"))
                .containsExactly("3,9", "4,10");
    }

    @Test
    void waitingAndRefusedSubmissionsShowInStatusAndMetrics() throws Exception {
        submit(
                "w-1",
                "CREATE TABLE w AS SELECT " + NEVER + "::BIGINT AS id, next_number('w', row_number() OVER ());"
                        + "CREATE UNIQUE INDEX w_ids ON w (id)");
        String night = numbered("w", "*/w/*.parquet", 2);
        submit("w-2", night);
        submit(
                "w-late",
                numbered("w", "*/w/*.parquet", 3),
                "deadline",
                Instant.now().plusSeconds(15));
        assertRefused("w-bad", "CREATE TABLE t AS FROM 'absent.csv'", "absent.csv");
        assertRefused("w-1", night, "'w-1'");
        assertThat(ended("w-late").path("error").asString()).contains("deadline", "'w-1'");

        JsonNode status = cluster.status();
        assertThat(status.path("runs")
                        .valueStream()
                        .map(run -> run.path("key").asString() + " "
                                + run.path("state").asString() + " "
                                + run.path("waiting_for").asString("")))
                .contains("w-2 queued run 'w-1', which is numbering", "w-late failed ", "w-bad failed ");
        assertThat(listed("w-1").path("state").asString()).isEqualTo("running");
        assertThat(status.path("refusals").findValuesAsString("key")).contains("w-bad", "w-1");
        assertThat(metrics())
                .contains(
                        "reckon_run_queued{key=\"w-2\"} 1",
                        "reckon_run_failed{key=\"w-late\"} 1",
                        "reckon_run_failed{key=\"w-bad\"} 1",
                        "reckon_refused_timestamp_seconds{key=\"w-1\"}");
        client.post("/v1/runs/w-1/cancel", Map.of());
        assertThat(table(ended("w-2"), "w")).containsExactly("0,1", "1,2");
    }

    @Test
    void aRollUpOfListedNightsWaitsForTheOpenOne() {
        String night = "CREATE TABLE listed AS SELECT %s::BIGINT AS id; CREATE UNIQUE INDEX listed_ids ON listed (id)";
        publish("listed-1", night.formatted(1));
        submit("listed-holder", night.formatted(NEVER));
        submit("listed-2", night.formatted(2));
        try {
            submit("listed-sum", """
                    CREATE TABLE listed_sum AS SELECT sum(id)
                    FROM read_parquet(['published/listed-1/listed/*.parquet', 'published/listed-2/listed/*.parquet'])""");
        } finally {
            client.post("/v1/runs/listed-holder/cancel", Map.of());
        }
        assertThat(table(ended("listed-sum"), "listed_sum")).containsExactly("3");
    }

    @Test
    void aBackfillLetsANightOfAnotherSeriesPass() {
        submit(
                "backfill",
                "CREATE TABLE backfill AS SELECT " + NEVER + " AS id, next_number('old', row_number() OVER ())");
        JsonNode tonight = submit("tonight", "CREATE TABLE tonight AS SELECT next_number('new', 1)");
        assertThat(tonight.path("state").asString()).isNotEqualTo("queued");
        assertThat(ended("tonight").path("state").asString()).isEqualTo("published");
        client.post("/v1/runs/backfill/cancel", Map.of());
    }

    @Test
    void aRollUpWhoseOnlyNightIsRetiredCanBeRepeated() throws Exception {
        String rollUp = "CREATE TABLE gone_total AS SELECT count(*) FROM 'published/gone-*/gone/*.parquet'";
        cluster.run("gone-1", "CREATE TABLE gone AS SELECT 1 AS id").expect(0);
        JsonNode first = cluster.run("total-of-gone", rollUp).expect(0).json();
        cluster.writeInput("gone-rates.parquet", "SELECT 2 AS rate");
        String rated = "CREATE TABLE gone_rated AS FROM 'published/gone-*/gone/*.parquet', 'gone-rates.parquet'";
        cluster.run("rated-gone", rated).expect(0);
        cluster.call("retire", "gone-1", "--forget").expect(0);

        assertThat(cluster.run("total-of-gone", rollUp).expect(0).json().path("run_id"))
                .isEqualTo(first.path("run_id"));
        cluster.run("total-of-gone", rollUp, "--time-zone", "Asia/Tokyo").expect(2);
        cluster.run("total-of-gone", rollUp + " LIMIT 1").expect(2);
        // Its input can be compared only by binding it, and a scheduler should not go on asking.
        Reckon.Result repeat = cluster.run("rated-gone", rated);
        ExpectedToFail.because("the retired night's columns are not kept", () -> repeat.expect(0));
        assertThat(repeat.expect(2).err()).contains("reckon output");
    }

    @Test
    void soCanOneWhoseNightWasReplacedWithOtherColumns() throws Exception {
        String report = "CREATE TABLE fee_sum AS SELECT sum(fee) FROM 'published/renamed-*/renamed/*.parquet'";
        String rated = report + ", 'renamed-rates.parquet'";
        cluster.writeInput("renamed-rates.parquet", "SELECT 2 AS rate");
        cluster.run("renamed-1", "CREATE TABLE renamed AS SELECT 5 AS fee").expect(0);
        JsonNode first = cluster.run("sum-of-renamed", report).expect(0).json();
        cluster.run("rated-renamed", rated).expect(0);
        cluster.run("renamed-1b", "CREATE TABLE renamed AS SELECT 500 AS cents", "--replaces", "renamed-1")
                .expect(0);

        assertThat(cluster.run("sum-of-renamed", report).expect(0).json().path("run_id"))
                .isEqualTo(first.path("run_id"));
        cluster.run("sum-of-renamed", report + " LIMIT 1").expect(2);
        assertThat(cluster.run("rated-renamed", rated).expect(2).err()).contains("reckon output");
    }

    @Test
    void aRunThatIsPlannedAgainBillsTheFilesThatItWasAdmittedWith() throws Exception {
        String night = """
                CREATE TABLE p AS SELECT id, next_number('p', row_number() OVER (ORDER BY id)) AS no FROM '%s/*.parquet'
                ANTI JOIN read_parquet('published/*/p/*.parquet', columns = {id: 'BIGINT'}) USING (id);
                CREATE UNIQUE INDEX p_ids ON p (id);""";
        List<String> nights = List.of("p-1", "p-2", "p-3");
        submit(
                "p-0",
                "CREATE TABLE p0 AS SELECT " + NEVER + "::BIGINT AS id, next_number('p', row_number() OVER ());"
                        + "CREATE UNIQUE INDEX p_ids ON p0 (id)");
        for (String key : nights) {
            cluster.writeInput(key + "/a.parquet", "SELECT " + nights.indexOf(key) + "::BIGINT AS id");
            submit(key, night.formatted(key));
        }
        cluster.writeInput("p-2/late.parquet", "SELECT 7::BIGINT AS id");
        cluster.writeInput("p-3/a.parquet", "SELECT 8::BIGINT AS id");
        client.post("/v1/runs/p-0/cancel", Map.of());

        assertThat(table(ended("p-2"), "p")).containsExactly("1,2");
        assertThat(ended("p-3").path("error").asString()).contains("p-3/a.parquet has changed");
    }

    private static String unbilled(String table, String path, int upTo) {
        return "CREATE TABLE \"%s\" AS SELECT id %s;".formatted(table, notIn(path, upTo));
    }

    private static String numbered(String table, String path, int upTo) {
        return """
                CREATE TABLE %1$s AS SELECT id, next_number('%1$s', row_number() OVER (ORDER BY id)) AS no %2$s;
                CREATE UNIQUE INDEX %1$s_ids ON %1$s (id);""".formatted(table, notIn(path, upTo));
    }

    private static String notIn(String path, int upTo) {
        return "FROM range(%d) t(id) ANTI JOIN read_parquet('published/%s', columns = {id: 'BIGINT'}) USING (id)"
                .formatted(upTo, path);
    }

    private static List<String> ids(int from, int to) {
        return LongStream.range(from, to).mapToObj(Long::toString).toList();
    }

    private static Client newClient() throws IOException {
        return new LocalCluster(cluster.dir()).client(Duration.ofSeconds(60));
    }

    /** @param more names of fields and their values, in turn */
    private static JsonNode submit(String key, String sql, Object... more) {
        Map<String, Object> request = new HashMap<>(
                Map.of("key", key, "sql", sql, "input", cluster.input().toString()));
        for (int i = 0; i < more.length; i += 2) {
            request.put(more[i].toString(), more[i + 1] instanceof Boolean flag ? flag : more[i + 1].toString());
        }
        return client.post("/v1/runs", request);
    }

    private static JsonNode publish(String key, String sql, Object... more) {
        submit(key, sql, more);
        JsonNode run = ended(key);
        assertThat(run.path("state").asString()).as("%s", run).isEqualTo("published");
        return run;
    }

    private static void assertRefused(String key, String sql, String... words) {
        assertThatThrownBy(() -> submit(key, sql)).hasMessageContainingAll(words);
    }

    private static void assertFails(String key, String sql, String... words) {
        submit(key, sql);
        assertThat(ended(key).path("error").asString()).contains(words);
    }

    private static JsonNode listed(String key) {
        return client.get(Client.runPath(key)).orElseThrow();
    }

    private static JsonNode ended(String key) {
        await(() ->
                Client.hasEnded(client.get(Client.runPath(key) + "?wait=0.5").orElseThrow()));
        return listed(key);
    }

    private static void await(BooleanSupplier condition) {
        Instant giveUp = Instant.now().plusSeconds(120);
        while (!condition.getAsBoolean()) {
            assertThat(Instant.now()).isBefore(giveUp);
        }
    }

    private static JsonNode leader() {
        return cluster.status()
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("leader").asBoolean())
                .findFirst()
                .orElseThrow();
    }

    private static String metrics() throws Exception {
        String token = new LocalCluster(cluster.dir()).credentials().token();
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create("http://" + leader().path("address").asString() + "/metrics"))
                    .header("Authorization", "Bearer " + token)
                    .build();
            return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
        }
    }

    private static List<Path> parquetFilesIn(Path run) {
        return LiveFiles.under(run)
                .filter(file -> file.toString().endsWith(".parquet"))
                .toList();
    }
}
