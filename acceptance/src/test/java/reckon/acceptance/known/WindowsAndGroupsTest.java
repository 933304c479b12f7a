package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;
import reckon.task.LocalExecution;
import reckon.task.MemorySplit;

/** Windows and aggregates that follow the plan, fail for memory or take too long. DuckDB has what a worker of 400 MiB gives it. */
class WindowsAndGroupsTest {
    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder, "UTC", MemorySplit.of(600L << 20, 2));
        engine.write("t", 4, "SELECT i AS id, i % 7 AS k, i % 90 AS day, sqrt(i) AS x FROM range(5000) rows(i)");
        engine.write("long", 1, "SELECT i AS id, md5(i::TEXT) AS name FROM range(1500000) rows(i)");
        engine.write(
                "wide",
                4,
                "SELECT i AS id, (hash(i) % 7)::INTEGER AS score, repeat(md5(i::TEXT), 32) AS text FROM range(200000) rows(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"PARTITION BY id % 11", "PARTITION BY least(id, 20)", ""})
    void noPlanChangesAFramesEntropyOrEstimate(String partitions) {
        String sql =
                "CREATE TABLE r AS SELECT id, entropy(day) OVER w AS e, approx_top_k(day, 2) OVER w AS t, approx_quantile(x, 0.3) OVER w AS q"
                        + " FROM 't/*.parquet' WHERE id < 600 WINDOW w AS (" + partitions
                        + " ORDER BY id ROWS 99 PRECEDING)";
        engine.assertSameRows(
                engine.run(sql, InProcess.OPTIONS), engine.run(sql, InProcess.OPTIONS.withRowsPerTask(50)));
    }

    /** In one task, the exact states of five such calls would take over a third of DuckDB's memory. */
    @Test
    void noPlanChangesAStatisticOverALargePartition() {
        String calls = IntStream.range(1, 6)
                .mapToObj(i -> "corr(sqrt(id), score + %1$d) OVER w AS c%1$d".formatted(i))
                .collect(Collectors.joining(", "));
        String sql = "CREATE TABLE r AS SELECT id, " + calls
                + " FROM 'wide/*.parquet' WINDOW w AS (ORDER BY id ROWS 3 PRECEDING)";
        InProcess.Run whole = engine.run(sql, InProcess.OPTIONS.asNaive().withRowsPerTask(1_000_000));
        InProcess.Run spread = engine.run(sql, InProcess.OPTIONS.withRowsPerTask(50_000));
        engine.assertSameRows(whole, spread);
    }

    /** The list has 54 MB, which is more than the slot has. */
    @Test
    void aValueThatCannotFitIsNamed() {
        assertThatThrownBy(() -> engine.run(
                        "CREATE TABLE r AS SELECT len(list(name ORDER BY id)) AS n FROM 'long/*.parquet'",
                        InProcess.OPTIONS))
                .hasMessageContaining("the value of list() for one group of 1,500,000 rows does not fit")
                .hasMessageContaining("Give workers more memory, or group by more keys");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                """
                SELECT id, md5(string_agg(score, ',' ORDER BY id % 97, id) OVER (ORDER BY id ROWS 900 PRECEDING)) AS v,
                       list(DISTINCT score ORDER BY score) FILTER (id % 3 = 0) OVER (ORDER BY id ROWS BETWEEN 9 PRECEDING AND 2 PRECEDING) AS l,
                       sum(score) OVER (ORDER BY id) AS s
                FROM 'wide/*.parquet' WHERE id < 5000""",
                "SELECT id, count(DISTINCT id % 40001) OVER (ORDER BY id % 30 GROUPS 7 PRECEDING) AS n FROM 'long/*.parquet'",
                """
                SELECT id, count(DISTINCT nullif(name[:5], 'abcde')) FILTER (id % 9 > 0) OVER (ORDER BY id // 3 RANGE 9000 PRECEDING) AS n
                FROM 'long/*.parquet'""",
                """
                SELECT count(DISTINCT name) AS n, sum(DISTINCT sqrt(id // 2) ORDER BY sqrt(id // 2)) AS s,
                       string_agg(DISTINCT name[:2] ORDER BY name[:2] DESC) AS t, mode(id % 1000 ORDER BY name) AS m
                FROM 'long/*.parquet'"""
            })
    void aLargeGroupAndLargeFramesSpill(String query) {
        engine.check("CREATE TABLE r AS " + query, InProcess.OPTIONS);
    }

    @Test
    void aSlidingModeIsTheFirstOfTheCommonestValues() {
        String sql =
                "CREATE TABLE r AS SELECT id, mode(m%s) FILTER (id %% 5 > 0) OVER (PARTITION BY id %% 40 ORDER BY day"
                        + " RANGE BETWEEN 30 PRECEDING AND 5 PRECEDING) AS v FROM (SELECT *, nullif(k, 3) AS m FROM 't/*.parquet')";
        engine.assertSameRows(
                engine.check(sql.formatted(" ORDER BY day, m"), InProcess.OPTIONS),
                engine.run(sql.formatted(""), InProcess.OPTIONS));
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aSlidingModeDoesNotGoThroughEachFrame() {
        InProcess.Run run = engine.run(
                "CREATE TABLE r AS SELECT mode(id // 70000) OVER (ORDER BY id // 2 RANGE 50000 PRECEDING) AS v FROM 'wide/*.parquet'",
                InProcess.OPTIONS);
        assertThat(RunningCluster.rows("SELECT count(*) FROM '%s/r/*.parquet' WHERE v = 0".formatted(run.output())))
                .containsExactly("120000");
    }

    @Test
    void windowsOverWideRowsSpill() {
        InProcess.Run run = engine.run("""
                CREATE TABLE r AS
                SELECT id, score, rank() OVER (ORDER BY score) AS place, sum(id) OVER (ORDER BY score) AS tied,
                       sum(score) OVER (ORDER BY score, text ROWS UNBOUNDED PRECEDING) AS running
                FROM 'wide/*.parquet'""", InProcess.OPTIONS);

        assertThat(RunningCluster.rows("""
                SELECT concat_ws(' ', count(*), count(DISTINCT place), max(tied) = sum(id), max(running) = sum(score))
                FROM '%s/r/*.parquet'""".formatted(run.output()))).containsExactly("200000 7 true true");
    }

    @Test
    void aFrameIsNotSortedForEachRow() {
        String sql = "CREATE TABLE r AS SELECT id, %s OVER (ORDER BY day RANGE 60 PRECEDING) AS v FROM 't/*.parquet'";
        engine.run(sql.formatted("max(x)"), InProcess.OPTIONS);
        long usual = taskNanos(sql.formatted("max(x)"));
        long taken = taskNanos(sql.formatted("stddev(DISTINCT x)"));
        ExpectedToFail.because(
                "time grows with the square of the rows",
                () -> assertThat(taken).isLessThan(5 * usual));
    }

    /** Processor time, which the machine's load does not change. */
    private static long taskNanos(String sql) {
        return engine.run(sql, InProcess.OPTIONS).tasks().stream()
                .mapToLong(LocalExecution.FinishedTask::processorNanos)
                .sum();
    }
}
