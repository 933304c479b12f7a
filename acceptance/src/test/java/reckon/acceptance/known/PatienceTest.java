package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import reckon.local.LocalCluster;

/** Sound runs that take far too long, or are not waited for. */
class PatienceTest {
    @TempDir
    Path folder;

    private RunningCluster cluster(int workers) {
        return new RunningCluster(folder, "--workers", workers, "--slots", 1, "--worker-memory", "1g");
    }

    @Test
    void aRowWithAListIsFoundInASubqueryInLinearTime() throws IOException {
        try (RunningCluster cluster = cluster(1)) {
            String side = "SELECT CASE WHEN i %% 5 > 0 THEN i * %1$d END AS a, [i * %1$d] AS b FROM range(%2$d) t(i)";
            cluster.writeInput("a.parquet", side.formatted(1, 2_000_000));
            cluster.writeInput("b.parquet", side.formatted(3, 200_000));
            String sql = """
                    CREATE TABLE t AS SELECT m, count(*) AS n
                    FROM (SELECT (a, %1$s) IN (SELECT a, %1$s FROM 'b.parquet') AS m FROM 'a.parquet') GROUP BY m""";
            cluster.run("flat", sql.formatted("b[1]")).expect(0);
            Reckon.Result nested = cluster.run("nested", sql.formatted("b"), "--deadline", "15s");
            ExpectedToFail.because("each row with a NULL meets all others", () -> nested.expect(0));
        }
    }

    @Test
    void aNewLeaderWaitsForAnInputMachineThatLeftBeforeItsElection() throws IOException {
        try (RunningCluster cluster = cluster(2)) {
            cluster.writeInput("a.parquet", "SELECT 1 AS id");
            new LocalCluster(cluster.dir()).stop();
            cluster.start("--workers", 1);
            String error = cluster.run(
                            "night",
                            "CREATE TABLE t AS FROM '*.parquet'",
                            "--input-on-workers",
                            "--expect-files",
                            2,
                            "--deadline",
                            "5m")
                    .json()
                    .path("error")
                    .asString();
            assertThat(error).contains("expected 2 input files");
            ExpectedToFail.because(
                    "it knows only the machines of its term",
                    () -> assertThat(error).contains("deadline"));
        }
    }

    @Test
    void aSubmissionWaitsForAWarehouseThatIsNotMounted() throws IOException {
        try (RunningCluster cluster = cluster(1)) {
            cluster.run("first", "CREATE TABLE t AS SELECT 1 AS id").expect(0);
            Files.move(cluster.warehouse(), folder.resolve("away"));
            String error = cluster.run("night", "CREATE TABLE t AS SELECT 2 AS id", "--deadline", "3m")
                    .json()
                    .path("error")
                    .asString();
            assertThat(error).contains("warehouse");
            ExpectedToFail.because(
                    "it is refused after 25 s", () -> assertThat(error).contains("deadline"));
        }
    }
}
