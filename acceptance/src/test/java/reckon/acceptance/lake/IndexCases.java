package reckon.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.lake.LakeTest.LAKE;
import static reckon.acceptance.lake.ScanCases.spark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;
import reckon.plan.Lists;

/** Unique indexes over a lake's table, and what the catalog shows of them. */
abstract class IndexCases {
    @Test
    void aTablesRowsAreBilledOnceThroughRepeatsAndAReplacement() {
        spark(
                "orders",
                "CREATE TABLE @ TBLPROPERTIES ('write.delete.mode' = 'merge-on-read') AS SELECT * FROM range(1, 4, 1, 1)");
        String sql =
                "CREATE TABLE orders AS FROM iceberg_scan('db/orders') %s; CREATE UNIQUE INDEX billed_orders ON orders (id)";
        String all = sql.formatted("");
        String unbilled = sql.formatted("ANTI JOIN claimed('billed_orders') USING (id)");
        assertThat(ids("orders-1", all)).containsExactly("1", "2", "3");

        spark("orders", "DELETE FROM @ WHERE id = 2; INSERT INTO @ VALUES (4)");
        assertThat(ids("orders-1", all)).containsExactly("1", "2", "3");
        assertThat(LAKE.folder.run("orders-twice", all, LAKE.tables()).expect(2).err())
                .contains("orders-1");
        assertThat(ids("mended", all, "--replaces", "orders-1")).containsExactly("1", "3", "4");

        spark("orders", "INSERT INTO @ VALUES (2), (5)");
        assertThat(ids("orders-2", unbilled)).containsExactly("2", "5");
        assertThat(ids("orders-2", unbilled)).containsExactly("2", "5");
        assertThat(ids("mended", all, "--replaces", "orders-1")).containsExactly("1", "3", "4");
        assertServesOnly("orders", "orders-*", List.of("mended", "orders-2"));
    }

    /** An adoption that finds duplicates stays published, with a table of them. */
    @Test
    void theCatalogLeavesOutARunThatBuildsClaims() throws IOException {
        spark("arrears", "CREATE TABLE @ AS SELECT 1 AS id");
        String sql = "CREATE TABLE arrears AS FROM iceberg_scan('db/arrears');";
        List<String> keys = List.of("arrears-1", "arrears-2");
        keys.forEach(key -> LAKE.folder.run(key, sql, LAKE.tables()).expect(0));
        Path indexed = Files.writeString(
                LAKE.scratch.resolve("arrears.sql"), sql + "CREATE UNIQUE INDEX billed_arrears ON arrears (id)");

        String report = LAKE.folder
                .call("index", "adopt", indexed, "--run", "arrears-*")
                .expect(0)
                .out();

        assertThat(report).contains("adopt-");
        String adoption = report.replaceFirst("(?s).*(adopt-[-\\w]+).*", "$1");
        assertThat(LAKE.folder.filesOf(List.of(adoption))).containsKey("adopted_duplicates");
        assertServesOnly("arrears", "a*", keys);
    }

    @Test
    void aNightIsRebuiltFromItsOwnSnapshot() throws IOException {
        spark("dues", "CREATE TABLE @ AS SELECT * FROM range(1, 4, 1, 1)");
        String first = LAKE.readers
                .spark("SELECT CAST(snapshot_id AS STRING) FROM lake.db.dues.snapshots")
                .getFirst()
                .replaceAll("[^-0-9]", "");
        String sql = "CREATE TABLE dues AS FROM iceberg_scan('db/dues'); CREATE UNIQUE INDEX billed_dues ON dues (id)";
        List<Path> before = inputRecords();
        LAKE.folder.run("dues-1", sql, LAKE.tables()).expect(0);
        List<Path> records = Lists.filter(inputRecords(), record -> !before.contains(record));
        LAKE.folder.call("retire", "dues-1", "--forget").expect(0);
        spark("dues", "DELETE FROM @ WHERE id = 2; INSERT INTO @ VALUES (4)");

        rebuildDues(sql).expect(0);
        assertThat(claimedDues("dues-seen-1")).containsExactly("1", "2", "3");

        for (Path record : records) {
            Files.delete(record);
        }
        assertThat(rebuildDues(sql, "--unverified").expect(2).err()).contains("snapshot_from_id");
        rebuildDues(sql.replace("'db/dues'", "'db/dues', snapshot_from_id = " + first), "--unverified")
                .expect(0);
        assertThat(claimedDues("dues-seen-2")).containsExactly("1", "2", "3");
    }

    @Test
    void aNightIsNeitherRepeatedNorRebuiltOnceItsMetadataFileIsRotatedAway() throws IOException {
        spark("levies", """
                CREATE TABLE @ TBLPROPERTIES ('write.metadata.delete-after-commit.enabled' = 'true',
                'write.metadata.previous-versions-max' = '1') AS SELECT * FROM range(1, 4, 1, 1)""");
        String sql =
                "CREATE TABLE levies AS FROM iceberg_scan('db/levies'); CREATE UNIQUE INDEX billed_levies ON levies (id)";
        LAKE.folder.run("levies-1", sql, LAKE.tables()).expect(0);
        spark("levies", "INSERT INTO @ VALUES (4); INSERT INTO @ VALUES (5)");
        Reckon.Result repeated = LAKE.folder.run("levies-1", sql, LAKE.tables());
        LAKE.folder.call("output", "levies-1").expect(0);
        ExpectedToFail.because("a repeat opens the metadata file that the night read", () -> repeated.expect(0));

        LAKE.folder.call("index", "forget", "billed_levies", "--all").expect(0);

        Path file = Files.writeString(LAKE.scratch.resolve("levies.sql"), sql);
        Reckon.Result rebuilt = LAKE.folder.call("index", "adopt", file, "--run=levies-1", "--input", LAKE.tables());
        LAKE.folder.call("index", "adopt", file, "--run=levies-1").expect(0);
        ExpectedToFail.because("a rebuild opens the metadata file that the night read", () -> rebuilt.expect(0));
    }

    private static Reckon.Result rebuildDues(String sql, Object... options) throws IOException {
        LAKE.folder.call("index", "forget", "billed_dues", "--all").expect(0);
        Path file = Files.writeString(LAKE.scratch.resolve("dues.sql"), sql);
        List<Object> words = List.of("index", "adopt", file, "--run=dues-1", "--input", LAKE.tables());
        return LAKE.folder.call(Lists.join(words, List.of(options)).toArray());
    }

    private static List<String> claimedDues(String key) {
        String sql = "CREATE TABLE dues_seen AS FROM claimed('billed_dues')";
        return RunningCluster.table(
                LAKE.folder.run(key, sql, LAKE.tables()).expect(0).json(), "dues_seen");
    }

    private static List<Path> inputRecords() throws IOException {
        try (var files = Files.list(Path.of(LAKE.folder.cluster().warehouse(), ".reckon"))) {
            return files.filter(file -> file.getFileName().toString().startsWith("input-"))
                    .toList();
        }
    }

    private static List<String> ids(String key, String sql, Object... options) {
        return RunningCluster.table(
                LAKE.folder.run(key, sql, LAKE.tables(), options).expect(0).json(), "orders");
    }

    /** A new namespace has one table, of its own name, with the rows of these keys. */
    private static void assertServesOnly(String namespace, String pattern, List<String> keys) {
        LAKE.folder.call("namespace", "create", namespace, pattern).expect(0);
        assertThat(LAKE.readers.spark("SHOW TABLES IN folder." + namespace)).hasSize(1);
        assertThat(LAKE.readers.call("files", LAKE.folder.filesOf(keys).get(namespace)))
                .isNotEmpty()
                .isEqualTo(LAKE.readers.spark("FROM folder." + namespace + "." + namespace))
                .isEqualTo(LAKE.readers.pyiceberg("folder", namespace + "." + namespace, "true"));
    }
}
