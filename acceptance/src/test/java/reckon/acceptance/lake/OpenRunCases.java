package reckon.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.lake.LakeTest.LAKE;
import static reckon.acceptance.lake.PinnedSnapshotCases.ids;
import static reckon.acceptance.lake.ScanCases.spark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.IORunnable;
import org.junit.jupiter.api.Test;
import reckon.acceptance.cluster.RunningCluster;
import reckon.client.Client;
import reckon.plan.Lists;
import tools.jackson.databind.JsonNode;

/** A table or the clock moves on while a run is open. */
abstract class OpenRunCases {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final String MANY_FILES = """
            CREATE TABLE @ TBLPROPERTIES ('write.delete.mode' = 'merge-on-read') AS SELECT * FROM range(0, 2000000, 1, 16)""";
    private static final String TOTALS =
            "CREATE TABLE t AS SELECT count(*) AS n, max(id) AS last FROM iceberg_scan('db/%s')";
    /** A quick scan of one file, and after it a slow one of all. */
    private static final String SLOW_TOTALS = TOTALS
            + " WHERE md5(repeat(id::VARCHAR, (SELECT max(id) FROM iceberg_scan('db/%1$s') WHERE id < 200))) <> ''";

    private final Client client = LAKE.folder.cluster().client(PATIENCE);

    /** Spark is slower than the run, so its commits are made beforehand, and their metadata is held back. */
    @Test
    void commitsBetweenItsTasksDoNotReachARun() throws IOException {
        Path metadata = LAKE.tables().resolve("db/busy/metadata");
        Path before = LAKE.scratch.resolve("busy-before");
        Path after = LAKE.scratch.resolve("busy-after");
        spark("busy", MANY_FILES);
        FileUtils.copyDirectory(metadata.toFile(), before.toFile());
        spark("busy", """
                INSERT INTO @ VALUES (7000000);
                DELETE FROM @ WHERE id IN (1, 1000001, 1999999);
                INSERT OVERWRITE @ VALUES (8000000)""");
        Files.move(metadata, after);
        Files.move(before, metadata);

        JsonNode run = interrupted(
                "busy",
                () -> FileUtils.copyDirectory(
                        after.toFile(), metadata.toFile(), file -> Files.notExists(metadata.resolve(file.getName()))));

        assertThat(RunningCluster.table(run, "t")).containsExactly("2000000,1999999");
        assertThat(ids("busy", SLOW_TOTALS.formatted("busy"))).containsExactly("2000000,1999999");
        assertThat(ids("busy-later", TOTALS.formatted("busy"))).containsExactly("1,8000000");
    }

    @Test
    void filesThatGoBetweenItsTasksFailARunByName() throws IOException {
        spark("swept", MANY_FILES);
        List<Path> files =
                Lists.filter(ScanCases.filesOf("swept"), file -> file.toString().endsWith(".parquet"));

        JsonNode run = interrupted("swept", () -> {
            for (Path file : files) {
                Files.delete(file);
            }
        });

        assertThat(run.path("state").asString()).isEqualTo("failed");
        assertThat(run.path("error").asString())
                .containsAnyOf(files.stream()
                        .map(file -> "db/swept/data/" + file.getFileName())
                        .toArray(String[]::new));
    }

    @Test
    void aRepeatOfAnOpenRunChoosesTheSameFilesThoughTheClockHasMoved() {
        spark("turns", "CREATE TABLE @ PARTITIONED BY (id) AS SELECT * FROM range(11)");
        String endless = """
                CREATE TABLE t AS FROM iceberg_scan('db/turns') WHERE id = epoch_ms(now()) % 11;
                CREATE TABLE u AS SELECT max(range % 7) AS id FROM range(1000000000000)""";
        String id = submit("turn", endless);
        try {
            for (int repeat = 0; repeat < 3; repeat++) {
                assertThat(submit("turn", endless)).isEqualTo(id);
            }
        } finally {
            LAKE.folder.call("cancel", "turn").expect(0);
        }
    }

    @Test
    void aRunWithoutAPlanKeepsTheSnapshotOfItsAdmission() {
        spark("waits", "CREATE TABLE @ AS SELECT * FROM range(3)");
        String first = "CREATE TABLE firsts AS SELECT next_number('WAITS', 1) AS no;";
        var _ = submit("waits-slow", first + "CREATE TABLE u AS SELECT max(range % 7) AS id FROM range(1000000000000)");
        try {
            var _ = submit("waits-first", first);
            var _ = submit("waits", TOTALS.formatted("waits") + ", 'published/waits-first/firsts/*.parquet'");
            spark("waits", "INSERT INTO @ VALUES (7)");
        } finally {
            LAKE.folder.call("cancel", "waits-slow").expect(0);
        }

        assertThat(RunningCluster.table(awaitEnd("waits"), "t")).containsExactly("3,2");
    }

    /** Runs over a table, which is changed when some tasks are done and others are not. Returns the ended run. */
    private JsonNode interrupted(String table, IORunnable change) throws IOException {
        var _ = submit(table, SLOW_TOTALS.formatted(table));
        var _ = await(table, run -> run.path("progress").asDouble(0) > 0);
        change.run();
        JsonNode during = await(table, _ -> true);
        assertThat(during.path("state").asString()).as("%s", during).isIn("running", "failed");
        return awaitEnd(table);
    }

    private JsonNode awaitEnd(String key) {
        return await(
                key,
                run -> List.of("published", "failed").contains(run.path("state").asString()));
    }

    /** Returns the run's id. */
    private String submit(String key, String sql) {
        return client.post(
                        "/v1/runs",
                        Map.of("key", key, "sql", sql, "input", LAKE.tables().toString()))
                .required("run_id")
                .asString();
    }

    private JsonNode await(String key, Predicate<JsonNode> condition) {
        long giveUp = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            JsonNode run = client.get(Client.runPath(key)).orElseThrow();
            if (condition.test(run)) {
                return run;
            }
            assertThat(System.nanoTime() - giveUp).as("%s", run).isNegative();
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
    }
}
