package reckon.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.lake.LakeTest.LAKE;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import reckon.acceptance.cluster.RunningCluster;

/** Readers take a partition's value from the manifest, and skip files by it and by bounds. Both are compared with the files. */
abstract class PartitionedCases {
    /** Two days of a night, each with four entities. */
    private static final String NIGHT = """
            CREATE TABLE bills %s AS
            SELECT (%2$d * 100 + i)::%3$s AS id, DATE '2027-01-01' + (2 * %2$d + i %% 2)::INT AS day,
                ['DK', 'a/b=ü %%41', '', NULL][1 + i // 2 %% 4] AS entity, (%2$d * 100 + i + 0.25)::DECIMAL(9, 2) AS net,
                TIMESTAMP '2027-01-01' + to_days(%2$d) AS seen
            FROM range(16) t(i)""";

    private final Readers readers = LAKE.readers;

    @Test
    void oneDaysFilterPlansOneDaysFiles() {
        Lakehouse house = LAKE.bucket;
        house.publish("days-0", NIGHT.formatted("", 0, "INT"));
        house.call("namespace", "create", "days", "days-*").expect(0);
        house.publish("days-1", NIGHT.formatted("PARTITIONED BY (day)", 1, "INT"));
        house.publish("days-2", NIGHT.formatted("PARTITIONED BY (entity, day)", 2, "BIGINT"));
        house.publish("redone-1", NIGHT.formatted("PARTITIONED BY (entity, day)", 1, "INT"), "--replaces", "days-1");

        Map<String, String> files =
                house.filesOf(List.of("days-0", "redone-1", "days-2")).get("bills");
        assertThat(files).hasSize(1 + 8 + 8);
        List<String> rows = readers.call("files", files);
        assertThat(rows).hasSize(48);
        assertThat(readers.spark("FROM bucket.days.bills")).isEqualTo(rows);
        assertThat(readers.pyiceberg("bucket", "days.bills", "true")).isEqualTo(rows);
        assertFinds("day = '2027-01-04'", 4, 8);
        assertFinds("day = '1999-01-01'", 0, 0);
        assertFinds("entity = 'a/b=ü %41' AND day > '2027-01-02'", 4, 8);
        assertFinds("entity IS NULL", 5, 12);
        assertFinds("entity = ''", 5, 12);
        assertFinds("id = 215", 1 + 8 + 1, 1);
        assertFinds("net > 214.25", 1, 1);
        assertFinds("seen < '2027-01-01T12:00:00'", 1, 16);
        assertThat(readers.spark("SELECT min(net) AS a, max(net) AS b FROM bucket.days.bills"))
                .containsExactly("{\"a\": \"0.25\", \"b\": \"215.25\"}");
    }

    @Test
    void aFilterOnTheKeyNeedsNotSelectItAndPartitionsMayHaveAnyNames() {
        Lakehouse house = LAKE.folder;
        String night =
                "CREATE TABLE t PARTITIONED BY (\"1st\", _1st) AS SELECT i AS \"1st\", 'x' || i AS _1st, i * 10 AS n FROM range(%d, %d) t(i)";
        house.publish("keyed-1", night.formatted(1, 3));
        house.publish("keyed-2", night.formatted(3, 5));
        house.call("namespace", "create", "keyed", "keyed-*").expect(0);

        Map.of(
                        "run_key = 'keyed-1'", List.of(10, 20),
                        "run_key >= 'keyed-1'", List.of(10, 20, 30, 40),
                        "run_key = 'keyed-1' OR n = 40", List.of(10, 20, 40),
                        "run_key LIKE 'keyed-2%' OR _1st = 'x1'", List.of(10, 30, 40))
                .forEach((condition, amounts) -> assertThat(
                                readers.call("selected", "folder", "keyed.t", condition, "n"))
                        .as(condition)
                        .isEqualTo(readers.spark("SELECT n FROM folder.keyed.t WHERE " + condition))
                        .containsExactlyElementsOf(
                                amounts.stream().map("{\"n\": %d}"::formatted).toList()));
    }

    private void assertFinds(String condition, int files, int rows) {
        assertThat(readers.call("planned", "bucket", "days.bills", condition))
                .as(condition)
                .containsExactly("" + files, "" + files);
        assertThat(readers.spark("SELECT * FROM bucket.days.bills WHERE " + condition))
                .hasSize(rows)
                .isEqualTo(readers.pyiceberg("bucket", "days.bills", condition));
    }

    @Test
    void theFolderOfATableIsReadAsItIsAndOutlivesItsColumns() {
        Lakehouse house = LAKE.folder;
        house.publish("odd-1", """
                CREATE TABLE t PARTITIONED BY ("Is paid", tiny, "a.b") AS
                SELECT i, i % 2 = 0 AS "Is paid", (i % 3 - 1)::TINYINT AS tiny, DATE '1969-12-31' AS "a.b", [i] AS list FROM range(12) t(i)""");
        house.call("namespace", "create", "odd", "odd-*").expect(0);
        Map<String, Map<String, String>> files = house.filesOf(List.of("odd-1"));
        String folder = house.call("output", "odd-1").json().path("output").asString() + "/t";
        assertThat(readers.spark("FROM parquet.`" + folder + "`")).hasSize(12).isEqualTo(LAKE.rowsOf(files, "t"));
        assertThat(RunningCluster.rows("SELECT count(DISTINCT filename), sum(i) FROM '" + folder + "/*.parquet'"))
                .containsExactly("6,66");
        assertThat(readers.spark("FROM folder.odd.t"))
                .isEqualTo(readers.pyiceberg("folder", "odd.t", "true"))
                .isEqualTo(readers.call("files", files.get("t")));

        house.publish("odd-2", "CREATE TABLE t PARTITIONED BY (tiny) AS SELECT 1::BIGINT AS tiny");
        assertThat(readers.spark("SELECT * FROM folder.odd.t WHERE tiny = 1"))
                .hasSize(4 + 1)
                .isEqualTo(readers.pyiceberg("folder", "odd.t", "tiny = 1"));

        house.publish("redone-odd", "CREATE TABLE t AS SELECT 1::BIGINT AS i WHERE false", "--replaces", "odd-1");
        assertThat(readers.spark("FROM folder.odd.t"))
                .hasSize(1)
                .isEqualTo(readers.pyiceberg("folder", "odd.t", "true"));
    }
}
