package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import tools.jackson.databind.JsonNode;

/** Keys compare by value, whatever their type and wherever they are kept. */
@ExtendWith(Office.Opener.class)
class IndexKeysTest {
    private static final String INDEX = "; CREATE UNIQUE INDEX $own ON billed (k)";
    private static final String FROM_FILE = "CREATE TABLE billed AS FROM 'in.parquet'" + INDEX;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CAST(i AS HUGEINT) * 10000000000000000000000",
                "CAST(i / 4 AS DECIMAL(9, 2))",
                "concat('it''s; \\ ', chr(10), i)",
                "encode(concat('é', i))",
                "CAST(md5(CAST(i AS VARCHAR)) AS UUID)",
                "DATE '2027-01-01' + CAST(i AS INTEGER)",
                "TIME '10:00:00' + to_microseconds(i)",
                "CAST(make_timestamp(i * 1000000) AS TIMESTAMP_S)",
                "make_timestamp_ns(i)",
                "make_timestamptz(i)"
            })
    void constantAndStoredKeysMeetInAnyZone(String key, Office office) {
        String sql = "CREATE TABLE billed AS FROM (SELECT i, " + key + " AS k FROM %s) %s" + INDEX;
        String constants = sql.formatted("(VALUES (CAST(getvariable('i') AS BIGINT))) v(i)", "");
        String newRows = sql.formatted("'in.parquet'", "ANTI JOIN claimed('$own') USING (k)");
        office.write("in.parquet", "FROM range(2) r(i)");
        office.publish("stored", newRows);
        office.publish("constant", constants, "variables", Map.of("i", "2"), "time_zone", "Asia/Tokyo");
        office.write("in.parquet", "FROM range(1, 4) r(i)");

        assertThat(office.refusal("both", sql.formatted("'in.parquet'", ""), "time_zone", "America/Lima"))
                .contains(": 2 key(s) are already claimed", office.key("stored"), office.key("constant"));
        assertThat(office.refusal("one", constants, "variables", Map.of("i", "0")))
                .contains(office.key("stored"));
        assertThat(RunningCluster.table(office.publish("rest", newRows), "billed"))
                .singleElement()
                .asString()
                .startsWith("3,");
    }

    @Test
    void integersWidenAndNarrow(Office office) {
        office.write("in.parquet", "SELECT CAST(-7 AS TINYINT) AS k UNION SELECT CAST(7 AS TINYINT)");
        office.publish("first", FROM_FILE);
        office.write("in.parquet", "SELECT CAST(18446744073709551609 AS UBIGINT) AS k");
        office.publish("wide", FROM_FILE);
        office.write("in.parquet", "SELECT CAST(7 AS INTEGER) AS k");
        office.assertClaimed(FROM_FILE);
        office.write("in.parquet", "SELECT '7' AS k");
        assertThat(office.refusal("text", FROM_FILE)).contains("(k TINYINT)", "(k VARCHAR)");
    }

    @Test
    void aViolationCountsAllKeysAndShowsTheFirstTen(Office office) {
        office.write("in.parquet", "SELECT i % 300000 AS k FROM range(300012) r(i)");
        assertThat(office.refusal("first", FROM_FILE))
                .endsWith("12 key(s) more than once: (0), (1), (2), (3), (4), (5), (6), (7), (8), (9).");
        office.write("in.parquet", "FROM range(300000) r(k)");
        assertThat(office.publish("first", FROM_FILE).path("rounds").asInt()).isOne();
        office.write("in.parquet", "FROM range(100000, 400000) r(k)");
        assertThat(office.refusal("second", FROM_FILE))
                .contains("200000 key(s)", "(100009) by '" + office.key("first") + "'. ");
    }

    @Test
    void aNullKeyFailsTheRun(Office office) {
        office.write("in.parquet", "FROM (VALUES (1, 1), (2, NULL), (3, NULL)) v(j, k)");

        JsonNode run = office.submit("first", FROM_FILE.replace("(k)", "(j, k)"));

        assertThat(run.path("refused").asBoolean()).isFalse();
        assertThat(run.path("error").asString()).contains("The column k of the index", "NULL in 2 row(s)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE k NOT IN (FROM claimed('$own'))",
                "WHERE NOT EXISTS (FROM claimed('$own') old WHERE old.k = new.k)",
                "LEFT JOIN claimed('$own') AS old ON old.k = new.k WHERE old.k IS NULL",
                "EXCEPT FROM claimed('$own')",
                "WHERE k > (SELECT coalesce(max(k), '') FROM claimed('$own'))"
            })
    void claimedIsATableFromTheFirstNightOn(String clause, Office office) {
        String sql = "CREATE TABLE billed AS SELECT new.k FROM 'in.parquet' new " + clause + INDEX;
        office.write("in.parquet", "SELECT 'a' AS k");
        assertThat(RunningCluster.table(office.publish("first", sql), "billed")).containsExactly("a");
        office.write("in.parquet", "SELECT unnest(['a', 'b']) AS k");
        assertThat(RunningCluster.table(office.publish("second", sql), "billed"))
                .containsExactly("b");
        assertThat(RunningCluster.table(office.publish("empty", sql), "billed")).isEmpty();
        assertThat(RunningCluster.table(office.publish("after", sql), "billed")).isEmpty();
    }

    @Test
    void theReferenceReadsAndChecksTheSameClaims(Office office, @TempDir Path folder) throws IOException {
        String all = FROM_FILE.replace("$own", "referenced");
        office.write("in.parquet", "FROM range(3) r(k)");
        office.publish("first", all);
        office.write("in.parquet", "FROM range(2, 4) r(k)");
        Path file = Files.writeString(folder.resolve("night.sql"), all);
        Object[] command = List.of(
                        "reference",
                        file,
                        "--input",
                        office.input,
                        "--warehouse",
                        office.warehouse(),
                        "--out",
                        folder.resolve("out"))
                .toArray();

        assertThat(Reckon.call(command).expect(2).err()).contains(office.refusal("second", all));
        Files.writeString(file, all.replace("'in.parquet'", "'in.parquet' ANTI JOIN claimed('referenced') USING (k)"));
        Reckon.call(command).expect(0);
        assertThat(RunningCluster.rows("FROM '" + folder + "/out/*/*.parquet'")).containsExactly("3");
    }
}
