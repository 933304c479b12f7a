package reckon.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.lake.LakeTest.LAKE;
import static reckon.acceptance.lake.ScanCases.spark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import reckon.client.Client;
import reckon.plan.Json;

/** Which snapshot of a table a run reads. */
abstract class PinnedSnapshotCases {
    static List<String> ids(String key, String sql) {
        return RunningCluster.table(
                LAKE.folder.run(key, sql, LAKE.tables()).expect(0).json(), "t");
    }

    private static List<String> reference(String sql, Object... options) throws IOException {
        Path out = Files.createTempDirectory(LAKE.scratch, "reference");
        Path file = Files.writeString(LAKE.scratch.resolve("reference.sql"), sql);
        String warehouse = LAKE.folder.cluster().warehouse();
        Reckon.call(Stream.concat(
                                Stream.of(
                                        "reference",
                                        file,
                                        "--input",
                                        LAKE.tables(),
                                        "--out",
                                        out,
                                        "--warehouse",
                                        warehouse),
                                Stream.of(options))
                        .toArray())
                .expect(0);
        return RunningCluster.rows("FROM '" + out + "/t/*.parquet' ORDER BY ALL");
    }

    /** The run waits for two writers of what it reads, and is planned again when the second has published. */
    @Test
    void aRunKeepsItsSnapshotWhileItWaitsWhenItIsRepeatedAndForTheReference() throws IOException {
        spark(
                "moving",
                "CREATE TABLE @ TBLPROPERTIES ('write.delete.mode' = 'merge-on-read') AS SELECT * FROM range(0, 4, 1, 1)");
        LAKE.folder.publish("paid-0", "CREATE TABLE paid AS SELECT 0::BIGINT AS id");
        String sql =
                "CREATE TABLE t AS FROM iceberg_scan('db/moving') ANTI JOIN 'published/paid-*/paid/*.parquet' USING (id)";
        Client client = LAKE.folder.cluster().client(Duration.ofMinutes(2));
        for (List<String> run : List.of(
                List.of("paid-never", "CREATE TABLE paid AS SELECT max(range % 7) AS id FROM range(1000000000000)"),
                List.of("paid-1", "CREATE TABLE paid AS SELECT 1::BIGINT AS id"),
                List.of("moving", sql))) {
            client.post(
                    "/v1/runs",
                    Map.of(
                            "key",
                            run.getFirst(),
                            "sql",
                            run.getLast(),
                            "input",
                            LAKE.tables().toString()));
        }
        spark("moving", "DELETE FROM @ WHERE id = 2; INSERT INTO @ VALUES (9)");
        assertThat(client.get(Client.runPath("moving"))
                        .orElseThrow()
                        .path("state")
                        .asString())
                .isEqualTo("queued");
        LAKE.folder.call("cancel", "paid-never").expect(0);

        assertThat(ids("moving", sql)).containsExactly("2", "3");
        assertThat(ids("moving", sql)).containsExactly("2", "3");
        assertThat(reference(sql, "--snapshots-of", "moving")).containsExactly("2", "3");
        assertThat(reference(sql)).containsExactly("3", "9");
        assertThat(ids("moved", sql)).containsExactly("3", "9");

        String first = LAKE.readers
                .spark("SELECT snapshot_id FROM lake.db.moving.snapshots WHERE parent_id IS NULL")
                .getFirst();
        assertThat(ids(
                        "first",
                        "CREATE TABLE t AS FROM iceberg_scan('db/moving', snapshot_from_id = "
                                + Json.TEXT.readTree(first).path("snapshot_id") + ")"))
                .containsExactly("0", "1", "2", "3");
    }

    @Test
    void aRepeatChoosesTheSameFilesThoughTheClockHasMoved() {
        spark("shifts", "CREATE TABLE @ PARTITIONED BY (id) AS SELECT * FROM range(20)");
        String sql = "CREATE TABLE t AS FROM iceberg_scan('db/shifts') WHERE id = epoch_ms(now()) % 20";
        assertThat(ids("shift", sql)).hasSize(1).isEqualTo(ids("shift", sql));
    }

    @Test
    void aCatalogSaysWhichVersionIsCurrent() throws IOException {
        spark("managed", "CREATE TABLE @ (id INT); INSERT INTO @ VALUES (1); INSERT INTO @ VALUES (2)");
        Path metadata = LAKE.tables().resolve("db/managed/metadata");
        Files.delete(metadata.resolve("version-hint.text"));
        for (int version = 1; version <= 3; version++) {
            Files.move(
                    metadata.resolve("v" + version + ".metadata.json"),
                    metadata.resolve("0000" + version + "-a.metadata.json"));
        }
        LAKE.rest.metadataLocation = "file:" + metadata.resolve("00002-a.metadata.json");
        String scan = "CREATE TABLE t AS FROM iceberg_scan(%s)";
        assertThat(ids("managed", scan.formatted("'raw.depots.events', catalog = 'lake'")))
                .containsExactly("1");
        assertThat(ids("empty", scan.formatted("'db/managed/metadata/00001-a.metadata.json'")))
                .isEmpty();
        Files.writeString(metadata.resolve("version-hint.text"), "00003-a");
        assertThat(ids("hinted", scan.formatted("'db/managed'"))).containsExactly("1", "2");
        Files.writeString(metadata.resolve("version-hint.text"), "00002-a");
        Map.of(
                        "'db/managed'",
                        "Only its catalog knows",
                        "'db'",
                        "is no Iceberg table",
                        "'db/managed', version = 1",
                        "has no option version",
                        "'raw.other', catalog = 'lake'",
                        "has no table raw.other",
                        "'raw.depots.events', catalog = 'pond'",
                        "RECKON_CATALOG_POND_URI")
                .forEach((arguments, cause) -> assertThat(LAKE.folder
                                .run("unknown", scan.formatted(arguments), LAKE.tables())
                                .expect(2)
                                .err())
                        .contains(cause));
    }

    @Test
    void twoTablesOfOneFolderStayApartAndARepeatAsksNoCatalog() {
        spark("twins", "CREATE TABLE @ (id INT); INSERT INTO @ VALUES (1); INSERT OVERWRITE @ VALUES (2)");
        LAKE.rest.register("elder", LAKE.tables().resolve("db/twins/metadata/v2.metadata.json"));
        LAKE.rest.register("younger", LAKE.tables().resolve("db/twins/metadata/v3.metadata.json"));
        String sql = "CREATE TABLE t AS FROM iceberg_scan('raw.elder', catalog = 'lake')"
                + " UNION ALL FROM iceberg_scan('raw.younger', catalog = 'lake')";
        assertThat(ids("twins", sql)).containsExactly("1", "2");
        LAKE.rest.drop("elder");
        assertThat(ids("twins", sql)).containsExactly("1", "2");
    }

    @Test
    void aFilterOnASnapshotMeansTheColumnThatHadTheNameThen() {
        spark(
                "swapped",
                "CREATE TABLE @ AS SELECT 1 AS id, 2 AS code; ALTER TABLE @ DROP COLUMN id;"
                        + " ALTER TABLE @ RENAME COLUMN code TO id");
        String ref = LAKE.readers
                .spark("SELECT snapshot_id FROM lake.db.swapped.refs")
                .getFirst();
        String sql = "CREATE TABLE t AS SELECT id FROM iceberg_scan('db/swapped', snapshot_from_id = %s) WHERE id = 1"
                .formatted(Json.TEXT.readTree(ref).path("snapshot_id"));
        assertThat(ids("swapped", sql)).containsExactly("1");
    }

    @Test
    void anImportedFileHasItsPartitionsValueWhateverItsBoundsSay() throws IOException, SQLException {
        Path files = LAKE.tables().resolve("exported");
        Path file = Files.createDirectories(files.resolve("depot=ulm")).resolve("a.parquet");
        try (Connection database = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = database.createStatement()) {
            statement.execute("COPY (SELECT 'ULM' AS depot, '2027-01-04'::TIMESTAMP_MS AS seen) TO '" + file + "'");
        }
        spark(
                "exported",
                "CREATE TABLE @ (depot STRING, seen TIMESTAMP_NTZ) PARTITIONED BY (depot);"
                        + " CALL lake.system.add_files('db.exported', '`parquet`.`" + files + "`')");
        String sql = "CREATE TABLE t AS SELECT depot FROM iceberg_scan('db/exported')"
                + " WHERE depot = 'ulm' AND seen > TIMESTAMP '2027-01-03 00:00:00'";
        assertThat(ids("exported", sql)).containsExactly("ulm");
    }

    /** The command line would take the slash off itself. */
    @Test
    void anInputWithAClosingSlashHasItsTable() throws IOException {
        spark("slash", "CREATE TABLE @ (id INT); INSERT INTO @ VALUES (1)");
        String sql = "CREATE TABLE t AS FROM iceberg_scan('db/slash')";
        LAKE.folder
                .cluster()
                .client(Duration.ofMinutes(2))
                .post("/v1/runs", Map.of("key", "slash", "sql", sql, "input", LAKE.tables() + "/"));
        assertThat(ids("slash", sql)).containsExactly("1");
    }
}
