package reckon.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.lake.LakeTest.LAKE;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import tools.jackson.databind.JsonNode;

/** Spark writes a table, and Reckon must give Spark's own rows. An @ in a query stands for the table. */
abstract class ScanCases {
    private static final String MERGE_ON_READ = """
            'write.delete.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read',
            'write.parquet.row-group-size-bytes' = '2000'""";

    static void spark(String table, String script) {
        Stream.of(script.replace("@", "lake.db." + table).split(";")).forEach(LAKE.readers::spark);
    }

    /** Returns the run. */
    private static JsonNode assertAsInSpark(Lakehouse house, Object input, String table, String... queries) {
        StringBuilder sql = new StringBuilder();
        for (int i = 0; i < queries.length; i++) {
            sql.append("CREATE TABLE q%d AS %s;"
                    .formatted(i, queries[i].replace("@", "iceberg_scan('db/" + table + "')")));
        }
        String key = table + sql.toString().hashCode();
        JsonNode run = house.run(key, sql.toString(), input).expect(0).json();
        Map<String, Map<String, String>> files = house.filesOf(List.of(key));
        for (int i = 0; i < queries.length; i++) {
            assertThat(LAKE.rowsOf(files, "q" + i))
                    .as(queries[i])
                    .isNotEmpty()
                    .isEqualTo(LAKE.readers.spark(queries[i].replace("@", "lake.db." + table)));
        }
        return run;
    }

    @ParameterizedTest
    @CsvSource({"2, -deletes.parquet", "3, .puffin"})
    void updatesDeletesRenamedColumnsAndChangedPartitions(int version, String deletes) throws IOException {
        String table = "events" + version;
        spark(table, """
                CREATE TABLE @ (id INT, depot STRING, amount DECIMAL(9,2), note STRING, seen TIMESTAMP) PARTITIONED BY (depot)
                TBLPROPERTIES ('format-version' = '%d', 'write.delete.granularity' = 'partition', %s);
                INSERT INTO @ SELECT id, 'north/' || id %% 2, id / 100, 'n' || id, timestamp_seconds(id * 30) FROM range(3000);
                INSERT INTO @ SELECT id, 'north/0', id / 100, 'n' || id, NULL FROM range(3000, 4000);
                DELETE FROM @ WHERE id %% 7 = 0 OR id BETWEEN 500 AND 1500;
                ALTER TABLE @ RENAME COLUMN amount TO net;
                ALTER TABLE @ ADD COLUMN amount STRING FIRST;
                ALTER TABLE @ DROP COLUMN note;
                ALTER TABLE @ ADD COLUMN note STRING;
                ALTER TABLE @ ALTER COLUMN id TYPE BIGINT;
                ALTER TABLE @ ALTER COLUMN net TYPE DECIMAL(20,2);
                ALTER TABLE @ REPLACE PARTITION FIELD depot WITH days(seen);
                INSERT INTO @ SELECT 'a', id, 'south', id, timestamp_seconds(id * 30), 'new' FROM range(4000, 7000);
                UPDATE @ SET net = -net WHERE id %% 11 = 0""".formatted(version, MERGE_ON_READ));
        S3Address copy = LocalS3.shared().newBucket();
        S3Store store = LocalS3.shared().store();
        for (Path file : filesOf(table)) {
            store.upload(file, copy.resolve(LAKE.tables().relativize(file).toString()));
        }
        assertThat(filesOf(table)).anyMatch(file -> file.toString().endsWith(deletes));
        String[] queries = {
            "SELECT * FROM @",
            "SELECT count(*) AS n FROM @",
            "SELECT id, seen FROM @ WHERE id BETWEEN 2500 AND 3500",
            "SELECT id FROM @ WHERE depot = 'north/1'",
            "SELECT id, net FROM @ WHERE amount IS NULL AND net < 0"
        };
        assertAsInSpark(LAKE.folder, LAKE.tables(), table, queries);
        assertAsInSpark(LAKE.bucket, copy, table, queries);

        String mounted = "CREATE TABLE mounted AS FROM iceberg_scan('lake/db/" + table + "')";
        String key = "mounted-" + table;
        Object place = version == 2 ? LAKE.tables() : copy;
        LAKE.bucket
                .run(key, mounted, LocalS3.shared().newBucket(), "--mount=lake=" + place)
                .expect(0);
        assertThat(LAKE.rowsOf(LAKE.bucket.filesOf(List.of(key)), "mounted"))
                .isEqualTo(LAKE.readers.spark("SELECT * FROM lake.db." + table));
    }

    @Test
    void anExclusionLeavesOutFilesOfRowsAndNoOthers() {
        spark("depots", """
                CREATE TABLE @ (id INT, depot STRING) PARTITIONED BY (depot) TBLPROPERTIES (%s);
                INSERT INTO @ SELECT id, if(id < 10, 'kiel', 'ulm') FROM range(20);
                DELETE FROM @ WHERE id = 3""".formatted(MERGE_ON_READ));
        String sql = "CREATE TABLE kept AS FROM iceberg_scan('db/depots')";
        LAKE.folder
                .run("without-ulm", sql, LAKE.tables(), "--exclude=db/depots/data/depot=ulm")
                .expect(0);
        assertThat(LAKE.rowsOf(LAKE.folder.filesOf(List.of("without-ulm")), "kept"))
                .hasSize(9)
                .isEqualTo(LAKE.readers.spark("SELECT * FROM lake.db.depots WHERE depot = 'kiel'"));
        assertThat(LAKE.folder
                        .run("without-deletes", sql, LAKE.tables(), "--exclude=**/*-deletes.parquet")
                        .expect(2)
                        .err())
                .contains("-deletes.parquet", "Exclude only files of rows");
    }

    static List<Path> filesOf(String table) {
        return FileUtils.listFiles(LAKE.tables().resolve("db/" + table).toFile(), null, true).stream()
                .filter(file -> !file.isHidden())
                .map(File::toPath)
                .toList();
    }

    @Test
    void everyTypeAndFieldsThatChangeWithinAColumn() {
        spark("nested", """
                CREATE TABLE @ TBLPROPERTIES ('format-version' = '3', %s) AS
                SELECT id, id > 1 AS b, float(id) AS f, double(id) AS d, DATE '1500-01-01' AS day, X'FF' AS bytes,
                    TIMESTAMP_NTZ '2027-01-04 01:02:03.456789' AS local, array(id) AS list,
                    named_struct('a', id, 'b', -id) AS pair, array(named_struct('x', 1, 'y', id)) AS items,
                    map('k', named_struct('v', int(id))) AS keyed
                FROM range(5);
                ALTER TABLE @ RENAME COLUMN pair.a TO c;
                ALTER TABLE @ RENAME COLUMN pair.b TO a;
                ALTER TABLE @ RENAME COLUMN pair.c TO b;
                ALTER TABLE @ DROP COLUMN items.element.x;
                ALTER TABLE @ ADD COLUMN items.element.x STRING;
                ALTER TABLE @ ALTER COLUMN keyed.value.v TYPE BIGINT;
                ALTER TABLE @ ALTER COLUMN f TYPE DOUBLE;
                UPDATE @ SET d = 0.5 WHERE id = 3""".formatted(MERGE_ON_READ));
        LAKE.readers.call("add_with_default", "lake.db.nested", "since", "timestamptz", "2027-01-04T01:02:03+02:00");
        assertAsInSpark(LAKE.folder, LAKE.tables(), "nested", "SELECT * FROM @");
    }

    @Test
    void importedFilesWithoutIdsOrPartitionColumns() {
        Path files = LAKE.tables().resolve("plain");
        spark("imported", """
                INSERT OVERWRITE DIRECTORY '%1$s/day=2027-01-04' USING parquet SELECT id FROM range(3);
                CREATE TABLE @ (id BIGINT, day DATE) PARTITIONED BY (day);
                CALL lake.system.add_files('db.imported', '`parquet`.`%1$s`');
                ALTER TABLE @ RENAME COLUMN id TO shipment""".formatted(files));
        assertAsInSpark(LAKE.folder, LAKE.tables(), "imported", "SELECT * FROM @");
        assertThat(LAKE.folder
                        .run(
                                "beside",
                                "CREATE TABLE t AS FROM iceberg_scan('imported')",
                                LAKE.tables().resolve("db"))
                        .expect(2)
                        .err())
                .contains("plain/day=2027-01-04", "is not under the run's input");
    }

    @ParameterizedTest
    @CsvSource({"uncompressed", "gzip", "zstd", "snappy"})
    void manifestsInEveryCodec(String codec) {
        spark(
                codec,
                "CREATE TABLE @ TBLPROPERTIES ('write.manifest.compression-codec' = '%s') AS SELECT id FROM range(3)"
                        .formatted(codec));
        assertAsInSpark(LAKE.folder, LAKE.tables(), codec, "SELECT * FROM @");
    }

    private static void importTimes(String table, String unit, boolean int96) throws IOException {
        Path files = Files.createTempDirectory(Files.createDirectories(LAKE.tables()), "export");
        LAKE.readers.call("times", files + "/a.parquet", unit, int96);
        spark(table, "CALL lake.system.add_files('db.%s', '`parquet`.`%s`')".formatted(table, files));
    }

    private static List<String> rowsOf(String table, String columns) {
        String sql = "CREATE TABLE t AS SELECT %s FROM iceberg_scan('db/%s')".formatted(columns, table);
        LAKE.folder
                .run(table + "-rows", sql, LAKE.tables(), "--time-zone=Asia/Tokyo")
                .expect(0);
        return LAKE.rowsOf(LAKE.folder.filesOf(List.of(table + "-rows")), "t");
    }

    @ParameterizedTest
    @CsvSource({"zoneless, TIMESTAMP, us, false", "zoneless_ms, TIMESTAMP, ms, false", "int96, TIMESTAMP_NTZ, us, true"
    })
    void theTableSaysWhetherAnImportedTimeHasAZone(String table, String type, String unit, boolean int96)
            throws IOException {
        spark(table, "CREATE TABLE @ (seen " + type + ")");
        importTimes(table, unit, int96);
        assertThat(rowsOf(table, "epoch_ms(min(seen)) AS ms")).containsExactly("{\"ms\": 1799105400000}");
    }

    @Test
    void anUnsignedIntegerIsReadIfItFits() throws IOException {
        spark("counts", "CREATE TABLE @ (a INT, b BIGINT)");
        LAKE.readers.call("append_unsigned", "lake.db.counts", LAKE.tables() + "/db/counts/a.parquet", 7);
        assertThat(rowsOf("counts", "*")).containsExactly("{\"a\": 7, \"b\": 7}");
        LAKE.readers.call("append_unsigned", "lake.db.counts", LAKE.tables() + "/db/counts/b.parquet", 4_000_000_000L);
        assertThat(failure("counts")).contains("b.parquet", "4000000000");
    }

    /** A condition in an aggregate skips no file, and one in WHERE may. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"1|days(seen)|false", "2|bucket(3, id)|false", "3|truncate(1, name)|true"})
    void skippingFilesChangesNoResult(int seed, String partition, boolean hasImports) throws IOException {
        Random random = new Random(seed);
        String table = "random" + seed;
        spark(
                table,
                "CREATE TABLE @ (id INT, name STRING, amount DECIMAL(9,2), rate DOUBLE, seen TIMESTAMP) TBLPROPERTIES ("
                        + MERGE_ON_READ + ")");
        if (hasImports) {
            importTimes(table, "ms", false);
        }
        List<String> changes = new ArrayList<>(List.of(
                "ALTER TABLE @ ADD PARTITION FIELD " + partition,
                "ALTER TABLE @ ALTER COLUMN id TYPE BIGINT",
                "ALTER TABLE @ ALTER COLUMN amount TYPE DECIMAL(20,2)",
                "DELETE FROM @ WHERE id % 7 = 0"));
        Collections.shuffle(changes, random);
        for (String change : changes) {
            int first = random.nextInt(-30, 20);
            spark(table, """
                    INSERT INTO @ SELECT nullif(id, 5), nullif(id || 'é', '7é'), id / 4, if(id %% 9 = 0, double('NaN'), id / 4),
                        timestamp_seconds(1799105400 + id * 14400) FROM range(%d, %d);""".formatted(first, first + 12) + change);
        }
        List<String> tests =
                Stream.generate(() -> condition(random, 2)).limit(16).toList();
        StringBuilder sql = new StringBuilder();
        for (int i = 0; i < tests.size(); i++) {
            sql.append("CREATE TABLE q%d AS SELECT count(*) FILTER (%s) AS n FROM iceberg_scan('db/%s');"
                    .formatted(i, tests.get(i), table));
        }
        int all = LAKE.folder
                .run(table, sql.toString(), LAKE.tables())
                .expect(0)
                .json()
                .path("input_files")
                .asInt();
        int fewest = all;
        for (int i = 0; i < tests.size(); i++) {
            String filtered = "CREATE TABLE q%d AS SELECT count(*) AS n FROM iceberg_scan('db/%s') WHERE %s"
                    .formatted(i, table, tests.get(i));
            String key = table + "-" + i;
            fewest = Math.min(
                    fewest,
                    LAKE.folder
                            .run(key, filtered, LAKE.tables())
                            .expect(0)
                            .json()
                            .path("input_files")
                            .asInt());
            assertThat(LAKE.rowsOf(LAKE.folder.filesOf(List.of(key)), "q" + i))
                    .as(tests.get(i))
                    .hasSize(1)
                    .isEqualTo(LAKE.rowsOf(LAKE.folder.filesOf(List.of(table)), "q" + i));
        }
        assertThat(hasImports || fewest < all).as("some filter skips a file").isTrue();
    }

    private static String condition(Random random, int depth) {
        if (depth > 0 && random.nextBoolean()) {
            return List.of("(%s AND %s)", "(%s OR %s)", "NOT (%s OR %s)")
                    .get(random.nextInt(3))
                    .formatted(condition(random, depth - 1), condition(random, depth - 1));
        }
        int id = random.nextInt(-30, 30);
        int column = random.nextInt(5);
        List<Object> values = List.of(
                id, "'" + id + "é'", id / 4.0, id / 4.0, "'" + Instant.ofEpochSecond(1799105400 + id * 14400L) + "'");
        return List.of("id", "name", "amount", "rate", "seen").get(column)
                + List.of(" = %s", " <> %s", " < %s", " <= %s", " > %s", " >= %s", " IS DISTINCT FROM %s", " IS NULL")
                        .get(random.nextInt(8))
                        .formatted(values.get(column));
    }

    @Test
    void filesAreSkippedByPartitionsAndBounds() {
        spark("days", """
                CREATE TABLE @ PARTITIONED BY (days(seen)) AS
                SELECT int(id) AS id, timestamp_seconds(id * 3600) AS seen, 'd' || int(id / 24) AS name FROM range(240)""");
        Map.of(
                        "SELECT * FROM @ WHERE seen >= '1970-01-09'", 2,
                        "SELECT * FROM @ WHERE CAST(seen AS DATE) = CAST('1970-01-05' AS DATE)", 3,
                        "SELECT * FROM @ WHERE id IN (1, 30) UNION ALL SELECT * FROM @ WHERE 'd7' = name", 3,
                        "SELECT count(*) AS n FROM @ WHERE id > 5000000000", 0,
                        "SELECT * FROM (SELECT *, rank() OVER (ORDER BY id) AS r FROM @) WHERE name = 'd7'", 10)
                .forEach((query, files) -> assertThat(assertAsInSpark(LAKE.folder, LAKE.tables(), "days", query)
                                .path("input_files")
                                .asInt())
                        .as("the metadata and the data files of " + query)
                        .isEqualTo(1 + files));
    }

    @Test
    void whatCannotBeReadRightlyFailsByName() throws IOException {
        spark("equal", "CREATE TABLE @ AS SELECT 1 AS id");
        LAKE.readers.call("delete_equal", "lake.db.equal", LAKE.tables() + "/db/equal/data/upserts.parquet");
        assertThat(failure("equal")).contains("db/equal/data/upserts.parquet holds equality deletes");

        spark("avro", "CREATE TABLE @ TBLPROPERTIES ('write.format.default' = 'avro') AS SELECT 1 AS id");
        assertThat(failure("avro")).contains(".avro is in AVRO");

        spark(
                "lost",
                "CREATE TABLE @ TBLPROPERTIES ('format-version' = '3', " + MERGE_ON_READ
                        + ") AS SELECT * FROM range(0, 9, 1, 1); DELETE FROM @ WHERE id = 1");
        Path vector = fileOf("lost", ".puffin");
        byte[] bytes = Files.readAllBytes(vector);
        bytes[40] ^= 2;
        Files.write(vector, bytes);
        assertThat(failure("lost")).contains(vector.getFileName() + ": its deletion vector is damaged");
        for (String kind : List.of(".puffin", ".parquet", "-m0.avro")) {
            Path file = fileOf("lost", kind);
            Files.delete(file);
            assertThat(failure("lost")).contains(file.getFileName() + " is missing");
        }
    }

    private static Path fileOf(String table, String end) {
        return filesOf(table).stream()
                .filter(file -> file.toString().endsWith(end))
                .findFirst()
                .orElseThrow();
    }

    private static String failure(String table) {
        return LAKE.folder
                .run(table, "CREATE TABLE t AS FROM iceberg_scan('db/" + table + "')", LAKE.tables())
                .expect(1)
                .err();
    }
}
