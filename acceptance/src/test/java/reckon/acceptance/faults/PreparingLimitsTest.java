package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipOutputStream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import reckon.plan.Installation;
import reckon.sql.Sql;
import reckon.testing.Tool;
import tools.jackson.databind.JsonNode;

/** Preparing at the limits of workers and disks. It is to cost only time. */
@Execution(ExecutionMode.CONCURRENT)
class PreparingLimitsTest {
    private static final String NIGHT = "CREATE TABLE t AS FROM '*.parquet' WHERE kind = 7";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private Outpost cluster() throws IOException {
        return Outpost.on(folder, folder.resolve("warehouse"));
    }

    /** Before the cluster starts, so that the files are at rest. A query has the file's number as {@code $n}. */
    private void deliver(int files, String query) throws IOException {
        for (int file = 0; file < files; file++) {
            write(file + ".parquet", query.replace("$n", Integer.toString(file)));
        }
    }

    private void deliver() throws IOException {
        deliver(2, "SELECT i % 50 AS kind, hash(i, $n) AS cents FROM range(100000) t(i)");
    }

    private void write(String name, String query) throws IOException {
        Path file = Files.createDirectories(folder.resolve("input")).resolve(name);
        RunningCluster.rows("COPY (" + query + ") TO " + Sql.literal(file.toString()));
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    }

    private Reckon.Result call(Outpost cluster, String command, String name, String sql, Object... options) {
        Path pipeline = Uncheck.get(() -> Files.writeString(folder.resolve(name + ".sql"), sql));
        return cluster.call(
                RunningCluster.join(List.of(command, pipeline, "--input", cluster.input, "--json"), options));
    }

    private Reckon.Result prepare(Outpost cluster, String sql, Object... options) {
        return call(cluster, "prepare", "night", sql, options);
    }

    private Reckon.Result run(Outpost cluster, String key, String sql, Object... options) {
        return call(cluster, "run", key, sql, RunningCluster.join(List.of("--key", key), options));
    }

    private CompletableFuture<Reckon.Result> prepareInBackground(Outpost cluster) {
        return CompletableFuture.supplyAsync(() -> prepare(cluster, NIGHT), Thread::startVirtualThread);
    }

    @Test
    void oneNightOfTwoProjectsHasTwoRowsOfMetrics() throws Exception {
        deliver();
        try (Outpost cluster = cluster();
                HttpClient http = HttpClient.newHttpClient()) {
            cluster.call("project", "create", "acme", "--input-root", cluster.input)
                    .expect(0);
            prepare(cluster, NIGHT, "--project", "acme").expect(0);
            prepare(cluster, NIGHT).expect(0);

            HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + cluster.address + "/metrics"))
                    .header("Authorization", "Bearer " + cluster.credentials.token())
                    .build();
            String row = "reckon_prepare_files{input=\"" + cluster.input + "\",pipeline=\"" + folder + "/night.sql\"";
            assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
                    .contains(row + "} 2", row + ",project=\"acme\"} 2");
        }
    }

    @Test
    void aFileThatDoesNotFitAWorkerIsNamedAndTheOthersAreStored() throws IOException {
        String photos = IntStream.range(0, 8)
                .mapToObj(photo -> ", repeat(md5((i * 8 + " + photo + ")::VARCHAR), %1$d) AS photo" + photo)
                .collect(Collectors.joining());
        String rows = "SELECT i %% 10 AS kind" + photos + " FROM range($n * 200, $n * 200 + 200) t(i)";
        deliver(3, rows.formatted(1));
        write("1.parquet", rows.formatted(5_000).replace("$n", "1"));
        try (Outpost cluster = cluster()) {
            cluster.workers().getFirst().setOption("--memory", "400m");
            cluster.restart(cluster.workers().getFirst());

            JsonNode pass =
                    cluster.client().post("/v1/prepare", Map.of("sql", NIGHT, "input", cluster.input.toString()));

            assertThat(pass.path("problems").toString()).as("%s", pass).contains("1.parquet", "memory");
            assertThat(pass.path("prepared_files").asInt()).isEqualTo(2);
        }
    }

    @Test
    void aPassWaitsForAWorkerThatRestarts() throws IOException {
        deliver();
        try (Outpost cluster = cluster()) {
            Node worker = cluster.debuggedWorker();
            CompletableFuture<Reckon.Result> pass;
            try (Trap trap = new Trap(List.of(worker), Trap.Place.BEFORE_A_SURVEY)) {
                pass = prepareInBackground(cluster);
                trap.await(_ -> true, pass::isDone);
                worker.kill();
            }
            cluster.awaitStatus(
                    "the pass is held", status -> status.at("/prepared/0/held").asBoolean(false) || pass.isDone());
            worker.start();

            assertThat(Wait.resultOf(pass)
                            .expect(0)
                            .json()
                            .path("prepared_files")
                            .asInt())
                    .isEqualTo(2);
        }
    }

    @Test
    void aPassGoesOnBesideOneSmallTask() throws IOException {
        deliver();
        try (Outpost cluster = cluster();
                Trap trap = new Trap(List.of(cluster.debuggedWorker()), Trap.Place.BEFORE_THE_REPORT)) {
            cluster.submit("small", "CREATE TABLE one AS SELECT 1", Map.of());
            trap.await(_ -> true, () -> false);

            JsonNode pass =
                    Wait.resultOf(prepareInBackground(cluster)).expect(0).json();

            assertThat(pass.path("prepared_files").asInt()).isEqualTo(2);
        }
    }

    @Test
    void rowsThatTheLeaderCannotFindAreNotCalledPrepared() throws IOException {
        Tool.MOUNTS.require();
        deliver();
        Path shelf = Files.createDirectories(folder.resolve("warehouse.work"));
        try (Outpost cluster = new Outpost(folder, folder.resolve("warehouse"), List.of(), Map.of())) {
            cluster.startWorker("w0", Outpost.withDisk(shelf, "40m"), Map.of());

            assertThat(prepare(cluster, NIGHT).expect(1).err()).contains("finds none of the rows", shelf.toString());
        }
    }

    /** With one more jar, the worker would give stored work other names than the leader does. */
    @Test
    void whatAWorkerOnAnotherRuntimeHasPreparedIsUsed() throws IOException {
        deliver();
        Path jar = folder.resolve("monitoring.jar");
        new ZipOutputStream(Files.newOutputStream(jar)).close();
        try (Outpost cluster = cluster()) {
            assertThat(reusedAfterPreparing(cluster, "monday", NIGHT)).isEqualTo(2);
            Node worker = cluster.workers().getFirst();
            worker.setVariables(Map.of("RECKON_JAVA_OPTIONS", "-cp " + Installation.home() + "/target/lib/*:" + jar));
            cluster.restart(worker);

            assertThat(reusedAfterPreparing(cluster, "tuesday", NIGHT.replace('7', '8')))
                    .isEqualTo(2);
        }
    }

    private int reusedAfterPreparing(Outpost cluster, String key, String sql) {
        assertThat(prepare(cluster, sql).expect(0).json().path("prepared_files").asInt())
                .isEqualTo(2);
        return run(cluster, key, sql).expect(0).json().path("reused_files").asInt();
    }

    @Test
    void aNightThatFitsInMemoryAlsoDoesOnceItIsPrepared() throws IOException {
        // DuckDB writes an enum as a dictionary.
        String terms = "'$t'::ENUM('$t')".replace("$t", "Terms of carriage. ".repeat(5_400));
        for (int depot = 0; depot < 4; depot++) {
            write(
                    depot + ".parquet",
                    "SELECT i %% 10 AS kind, sha256(i || '-%d') AS signature, %s AS remark FROM range(%d) t(i)"
                            .formatted(depot, depot % 2 == 0 ? terms : "'r' || i", depot % 2 == 0 ? 80_000 : 90_000));
        }
        String sql = "CREATE TABLE t AS SELECT count(*) FILTER (remark <> '') FROM '*.parquet' WHERE kind = 7";
        try (Outpost cluster = cluster()) {
            assertThat(RunningCluster.table(
                            run(cluster, "unprepared", sql, "--without", "reuse")
                                    .expect(0)
                                    .json(),
                            "t"))
                    .containsExactly("34000");
            prepare(cluster, sql).expect(0);

            JsonNode night = run(cluster, "night", sql).expect(0).json();

            assertThat(RunningCluster.table(night, "t")).containsExactly("34000");
            assertThat(night.path("reused_files").asInt()).isEqualTo(4);
        }
    }

    @Test
    void preparedRowsMakeRoomForTheNightsTables() throws IOException {
        Tool.MOUNTS.require();
        deliver(20, """
                SELECT i // 12 AS shipment, i % 12 AS revision, i % 3 AS kind, hash(i) AS a, hash(i, 1) AS b, hash(i, 2) AS c, hash(i, 3) AS d
                FROM range($n * 168000, ($n + 1) * 168000) t(i)""");
        String sql = """
                CREATE TABLE lines AS FROM '*.parquet' WHERE kind = 0
                QUALIFY row_number() OVER (PARTITION BY shipment ORDER BY revision DESC) = 1""";
        Path disk = Files.createDirectory(folder.resolve("disk"));
        try (Outpost cluster =
                new Outpost(folder, disk.resolve("warehouse"), Outpost.withDisk(disk, "40m"), Map.of())) {
            cluster.status();
            cluster.startWorker("w0", Outpost.withMountsOf(cluster.coordinator), Map.of());
            run(cluster, "unprepared", sql, "--without", "reuse").expect(0);
            cluster.call("retire", "unprepared").expect(0);
            Wait.until(
                    "its files are gone",
                    () -> Shell.run(
                                    Outpost.withMountsOf(cluster.coordinator),
                                    "sh",
                                    "-c",
                                    "find \"$0\" -name '*.parquet' 2>/dev/null || true",
                                    disk.toString())
                            .isBlank());
            prepare(cluster, sql);

            assertThat(run(cluster, "night", sql).json().path("error").asString(""))
                    .isEmpty();
        }
    }

    @Test
    void theyAlsoGiveWayToWhateverElseFillsTheirDisk() throws IOException {
        Tool.MOUNTS.require();
        deliver(8, "SELECT i % 10 AS kind, hash(i, $n) AS a, hash(i, $n, 1) AS b FROM range(500000) t(i)");
        Path disk = Files.createDirectory(folder.resolve("disk"));
        try (Outpost cluster =
                new Outpost(folder, disk.resolve("warehouse"), Outpost.withDisk(disk, "40m"), Map.of())) {
            cluster.status();
            List<String> beside = Outpost.withMountsOf(cluster.coordinator);
            cluster.startWorker("w0", beside, Map.of());
            prepare(cluster, NIGHT).expect(0);

            Shell.run(beside, "sh", "-c", "cat /dev/zero >\"$0/filler\" 2>/dev/null || true", disk.toString());

            Wait.until(
                    "there is room again",
                    () -> Long.parseLong(Shell.run(beside, "stat", "-f", "-c", "%a", disk.toString())
                                    .strip())
                            > 500);
        }
    }

    /** What exceeds the bound is deleted within a minute, and a watcher then prepares it again. */
    @Test
    void nightsThatArePreparedTogetherKeepToTheBound() throws IOException {
        // Each night takes a quarter of the rows, by a column of its own.
        String kinds = IntStream.range(0, 14)
                .mapToObj(night -> ", (i + " + night + ") % 4 AS kind" + night)
                .collect(Collectors.joining());
        deliver(
                40,
                "SELECT hash(i, $n) AS a, hash(i, $n, 1) AS b, hash(i, $n, 2) AS c, hash(i, $n, 3) AS d" + kinds
                        + " FROM range(300000) t(i)");
        try (Outpost cluster =
                new Outpost(folder, folder.resolve("warehouse"), List.of(), Map.of("RECKON_WORK_GIB", "1"))) {
            cluster.startWorker("w0", List.of(), Map.of());
            cluster.awaitWorker("w0", seen -> seen.path("alive").asBoolean(false));
            List<JsonNode> passes = IntStream.range(0, 14)
                    .mapToObj(night -> cluster.client()
                            .post(
                                    "/v1/prepare",
                                    Map.of(
                                            "file", night + ".sql",
                                            "sql",
                                                    "CREATE TABLE t AS SELECT a, b, c, d FROM '*.parquet' WHERE kind%d = 0"
                                                            .formatted(night),
                                            "input", cluster.input.toString())))
                    .toList();
            long storedBytes = passes.stream()
                    .mapToLong(pass -> pass.path("stored_bytes").asLong())
                    .sum();

            assertThat(passes.getFirst().path("prepared_files").asInt())
                    .as("%s", passes)
                    .isEqualTo(40);
            assertThat(passes.getLast().path("files_without_room").asInt()).isEqualTo(40);
            assertThat(storedBytes).isBetween(3L << 28, 1L << 30);
        }
    }
}
