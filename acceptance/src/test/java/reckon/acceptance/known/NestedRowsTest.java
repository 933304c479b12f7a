package reckon.acceptance.known;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;

/** A row inside a row is compared in pairs. */
class NestedRowsTest {
    @Test
    void oneIsFoundInASubqueryInLinearTime(@TempDir Path folder) throws IOException {
        try (RunningCluster cluster =
                new RunningCluster(folder, "--workers", 1, "--slots", 1, "--worker-memory", "1g")) {
            String side = "SELECT CASE WHEN i %% 5 > 0 THEN i * %1$d END AS a, i * %1$d AS b FROM range(%2$d) t(i)";
            cluster.writeInput("a.parquet", side.formatted(1, 2_000_000));
            cluster.writeInput("b.parquet", side.formatted(3, 200_000));
            String sql = """
                    CREATE TABLE t AS SELECT m, count(*) AS n
                    FROM (SELECT (a, %1$s) IN (SELECT a, %1$s FROM 'b.parquet') AS m FROM 'a.parquet') GROUP BY m""";
            cluster.run("list", sql.formatted("[b]")).expect(0);
            Reckon.Result nested = cluster.run("row", sql.formatted("(b, -b)"), "--deadline", "15s");
            ExpectedToFail.because("each row with a NULL meets all others", () -> nested.expect(0));
        }
    }
}
