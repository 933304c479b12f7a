package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.plan.Installation;
import tools.jackson.databind.JsonNode;

/** TPC-H, and the mistakes with plans and keys that other engines have made, on real processes. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("OnClusterTest")
class OnClusterTest {
    /** Enough that each exchange has several partitions. */
    private static final int ROWS = 600_000;

    private static SmallCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = new SmallCluster(folder);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void allOfTpchEqualsTheReference() throws IOException {
        TpchTables.write(0.1, cluster.input());
        JsonNode run = cluster.check(Files.readString(Installation.home().resolve("examples/tpch/tpch.sql")));
        for (int query = 1; query <= 22; query++) {
            assertThat(table(run, "q%02d".formatted(query)))
                    .as("query %d", query)
                    .isNotEmpty();
        }
    }

    @Test
    void tiesHaveOneWinnerInAnyFileOrderAndUnderAnyPlan() throws IOException {
        String columns = "%1$s %% 200000 AS k, 1 AS revision, hash(%1$s) AS payload";
        cluster.write("forwards", 6, ROWS, columns.formatted("i"));
        cluster.write("backwards", 1, ROWS, columns.formatted("(" + (ROWS - 1) + " - i)"));
        String sql = "CREATE TABLE winners AS FROM '%s/*.parquet'"
                + " QUALIFY row_number() OVER (PARTITION BY k ORDER BY revision DESC%s) = 1";
        String withTotalOrder = sql.formatted("forwards", ", payload");
        cluster.check(withTotalOrder, cluster.run(sql.formatted("forwards", ""), "auto"));
        cluster.check(withTotalOrder, cluster.run(sql.formatted("backwards", ""), "naive"));
    }

    @Test
    void aSumOfDoublesHasTheSameBitsInAnyFileOrderAndUnderAnyPlan() throws IOException {
        cluster.write("terms", 6, ROWS, "i, i // 4 % 1000 AS k, [1e16, 1, -1e16, 1][i % 4 + 1] AS x");
        cluster.write("turned", 1, ROWS, "i // 4 % 1000 AS k, [1, 1, 1e16, -1e16][i % 4 + 1] AS x");
        String sql = "CREATE TABLE sums AS SELECT k, sum(x%2$s) AS total FROM '%1$s/*.parquet' GROUP BY ROLLUP (k)";
        String sorted = sql.formatted("terms", " ORDER BY x");
        cluster.check(sorted, cluster.run(sql.formatted("terms", ""), "auto"));
        cluster.check(sorted, cluster.run(sql.formatted("turned", ""), "naive"));
    }

    @Test
    void aFilterPassesNeitherADedupNorAWindowAndMeetsNoRowOnWhichItRaises() throws IOException {
        cluster.write("revisions", 4, ROWS, """
                i // 2 AS id, i % 2 + 1 AS revision, ['billable', 'cancelled'][i % 2 + 1] AS status,
                CASE WHEN i % 2 = 0 THEN 'n/a' ELSE CAST(i % 100 AS VARCHAR) END AS weight, i // 2 % 3 AS carrier""");
        JsonNode run = cluster.check("""
                CREATE VIEW revisions AS FROM 'revisions/*.parquet';
                CREATE TEMP TABLE newest AS FROM revisions
                QUALIFY row_number() OVER (PARTITION BY id ORDER BY revision DESC) = 1;
                CREATE TABLE billed AS FROM newest WHERE status = 'billable';
                CREATE TABLE heavy AS FROM newest WHERE CAST(weight AS INTEGER) > 90;
                CREATE TEMP TABLE joined AS FROM revisions JOIN (VALUES (2)) kept(revision) USING (revision);
                CREATE TABLE light AS FROM joined WHERE CAST(weight AS INTEGER) < 9;
                CREATE VIEW ranked AS SELECT carrier, rank() OVER (ORDER BY carrier) AS place FROM revisions GROUP BY 1;
                CREATE TABLE others AS FROM ranked WHERE carrier <> 0""");
        assertThat(table(run, "billed")).isEmpty();
        assertThat(table(run, "others")).containsExactly("1,2", "2,3");
    }

    @Test
    void equalKeysMeetOnWorkersInDifferentTimeZones() throws IOException {
        cluster.write("near", 6, ROWS, """
                CAST(i // 4 AS INTEGER) AS n, CAST(i // 4 / 2 AS DECIMAL(9, 1)) AS d,
                CAST(['0', 'nan', NULL, '1.5'][i % 4 + 1] AS DOUBLE) AS f, i % 4 AS variant,
                CAST(TIMESTAMP '2027-01-01' + to_minutes(i // 4) AS VARCHAR) || '+00' AS instant""");
        cluster.write("far", 5, ROWS, """
                i // 4 AS n, CAST(i // 4 / 2 AS DECIMAL(20, 2)) AS d,
                CAST(['-0.0', '-nan', NULL, '1.5'][i % 4 + 1] AS FLOAT) AS f, i % 4 AS variant,
                CAST(TIMESTAMP '2027-01-01 05:30' + to_minutes(i // 4) AS VARCHAR) || '+05:30' AS instant""");
        JsonNode run = cluster.check("""
                CREATE VIEW near AS SELECT * REPLACE (CAST(instant AS TIMESTAMPTZ) AS instant) FROM 'near/*.parquet';
                CREATE VIEW far AS SELECT * REPLACE (CAST(instant AS TIMESTAMPTZ) AS instant) FROM 'far/*.parquet';
                CREATE TABLE pairs AS SELECT count(*) FROM near a JOIN far b
                ON a.n = b.n AND a.d = b.d AND a.f IS NOT DISTINCT FROM b.f AND a.instant = b.instant;
                CREATE VIEW two AS FROM near UNION ALL FROM far;
                CREATE TABLE groups AS SELECT count(*) FROM (SELECT DISTINCT n, d, f, instant FROM two);
                CREATE TABLE days AS SELECT CAST(instant AS DATE) AS day, count(*) FROM two GROUP BY 1""", "broadcast-joins");
        assertThat(table(run, "pairs")).isEqualTo(table(run, "groups")).containsExactly(Integer.toString(ROWS));
        assertThat(run.path("shuffled_bytes").asLong()).isPositive();
    }

    @Test
    void aSumThatOverflowsOnlyWhenItsPartsMeetFailsTheRun() throws IOException {
        cluster.write(
                "largest",
                2,
                2_000_000,
                "i, CAST(CASE WHEN i % 1000000 = 0 THEN repeat('9', 38) ELSE '0' END AS DECIMAL(38, 0)) AS x");
        JsonNode run = cluster.run("CREATE TABLE total AS SELECT sum(x) FROM 'largest/*.parquet'", "auto");
        assertThat(run.path("state").asString()).isEqualTo("failed");
        assertThat(run.path("error").asString()).containsIgnoringCase("overflow");
    }

    @Test
    void aLeftJoinWithHalfNullKeysAndOneHotKeyFitsInSmallMemory() throws IOException {
        cluster.write("facts", 8, 4_000_000, """
                i AS id, CASE WHEN hash(i) % 10 < 5 THEN NULL WHEN hash(i) % 10 < 8 THEN 7 ELSE i // 2 END AS k,
                md5(i::TEXT) AS note""");
        cluster.write("names", 4, 1_500_000, "i AS k, md5(i::TEXT) AS name");
        cluster.check(
                "CREATE TABLE named AS FROM 'facts/*.parquet' f LEFT JOIN 'names/*.parquet' n USING (k)",
                "broadcast-joins");
    }

    @Test
    void rowsThatNoSampleSawAreDelivered() throws IOException {
        cluster.write(
                "hay", 6, 3_000_000, "i AS id, CASE WHEN i % 1000003 = 777777 THEN 'needle' ELSE 'hay' END AS kind");
        JsonNode run = cluster.check("""
                CREATE VIEW needles AS FROM 'hay/*.parquet' WHERE kind = 'needle';
                CREATE TABLE found AS SELECT n.id, rank() OVER (ORDER BY n.id), h.kind
                FROM needles n JOIN 'hay/*.parquet' h ON h.id = n.id + 1""");
        assertThat(table(run, "found")).isEqualTo(List.of("777777,1,hay", "1777780,2,hay", "2777783,3,hay"));
    }
}
