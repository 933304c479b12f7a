package reckon.acceptance.sql;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Windows over far more rows than the workers can hold. These are the longest tests, so each has a cluster and starts first. */
@Execution(ExecutionMode.CONCURRENT)
@Order(0)
class SpillingWindowsTest {
    private SmallCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        cluster = new SmallCluster(folder);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** The text is part of the order, so all of it must be sent and sorted. Each value has many ties. */
    @Test
    void aGlobalWindowRunsOnTenTimesAWorkersMemory() throws IOException {
        long rows = (10L * SmallCluster.WORKER_MEBIBYTES << 20) / 256;
        cluster.write("wide", 16, rows, "i AS id, repeat(md5(CAST(i % 100000 AS VARCHAR)), 8) AS text");
        String sql = """
                CREATE TABLE ranked AS SELECT id, rank() OVER w AS place, sum(id % 100) OVER w AS running
                FROM 'wide/*.parquet' WINDOW w AS (ORDER BY {})""";
        cluster.check(sql.replace("{}", "left(text, 12)"), cluster.run(sql.replace("{}", "text"), "auto"));
    }

    /** Seven groups of peers span all ranges, and the running sum needs the whole text in its order. */
    @Test
    void severalGlobalWindowsRunOnTenTimesAWorkersMemory() throws IOException {
        long rows = (10L * SmallCluster.WORKER_MEBIBYTES << 20) / 256;
        cluster.write(
                "scored", 16, rows, "i AS id, CAST(hash(i) % 7 AS INTEGER) AS score, repeat(md5(i::TEXT), 8) AS text");
        String sql = """
                CREATE TABLE ranked AS SELECT id, rank() OVER (ORDER BY score) AS place, sum(id) OVER (ORDER BY score) AS tied,
                    sum(score) OVER (ORDER BY score, %s ROWS UNBOUNDED PRECEDING) AS running
                FROM 'scored/*.parquet'""";
        cluster.check(sql.formatted("left(text, 32)"), cluster.run(sql.formatted("text"), "auto"));
    }
}
