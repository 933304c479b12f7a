package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.planner.PlanOptions;
import reckon.planner.explain.Explanation;
import reckon.task.MemorySplit;

/** Work that DuckDB, asked plainly, would hold whole in one task or do for every pair of rows. */
class LargeGroupsTest {
    @TempDir
    static Path folder;

    private static InProcess engine;

    @BeforeAll
    static void writeInput() {
        engine = new InProcess(folder, "UTC", MemorySplit.of(600L << 20, 2));
        engine.write("t", 2, """
                SELECT range AS id, range % 2 AS depot, 'a customer with the number ' || hash(range) AS name,
                       nullif(hash(range, 1) % 5, 0) * (range // 3) AS a, nullif(hash(range, 2) % 5, 0) * (range // 7) AS b
                FROM range(1000000)""");
        engine.write("few", 2, """
                SELECT range AS id, range % 50 AS k, nullif(hash(range, 1) % 9, 0) AS a, nullif(hash(range, 2) % 7, 0)::DOUBLE AS b,
                       nullif(hash(range, 3) % 8, 0)::VARCHAR AS c
                FROM range(300)""");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @Test
    void argMaxHoldsOneRowOfAGroup() {
        engine.check(
                "CREATE TABLE r AS SELECT depot, arg_max(name, id) AS l, min_by(id, name) AS f, max_by(name, id, 3) AS top"
                        + " FROM 't/*.parquet' GROUP BY depot",
                InProcess.OPTIONS);
    }

    /** Each group fits in a slot, but not all that a task has. The plan counts on far more memory. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id % 20 AS k, median(a) AS m, md5(list(name ORDER BY id)::TEXT) AS names FROM t GROUP BY k",
                "SELECT DISTINCT id % 40 AS k, count(DISTINCT name) OVER (PARTITION BY k ORDER BY id % 7 RANGE 7 PRECEDING) AS n FROM t",
                "SELECT DISTINCT id % 30 AS day, count(DISTINCT id % 40001) OVER (ORDER BY day) AS n FROM t"
            })
    void groupsThatDoNotFitTogetherRunInParts(String query) {
        engine.check(
                "CREATE VIEW t AS FROM 't/*.parquet'; CREATE TABLE r AS " + query,
                InProcess.OPTIONS.withRowsPerTask(10_000_000));
    }

    /** The sums show the order in their last bits. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(sin(id) * a ORDER BY name DESC) AS s, approx_quantile(b, 0.3 ORDER BY name) AS q, max(a) AS m FROM t",
                """
                SELECT id % 999999 = 7 AS k, hash(list(b ORDER BY a NULLS FIRST, id DESC)) AS l, median(a) AS m,
                       md5(string_agg(name, ';' ORDER BY id) FILTER (depot = 1 AND id % 5 = 0)) AS names, count(*) AS n
                FROM t GROUP BY k"""
            })
    void oneGroupThatDoesNotFitIsSortedForEachCall(String query) {
        engine.check("CREATE VIEW t AS FROM 't/*.parquet'; CREATE TABLE r AS " + query, InProcess.OPTIONS);
    }

    /** The texts take 160 MB, which neither Java nor DuckDB has for them. */
    @Test
    void textsThatDoNotFitArePickedFromTheDisk() {
        engine.check("""
                CREATE VIEW t AS SELECT id, id % 9000 = 5 AS k, nullif(id % 3, 0) AS n, name,
                                        CASE WHEN a > 0 AND id % 4000 > 600 THEN repeat(name, 150) END AS text
                                 FROM 't/*.parquet' WHERE id < 40000;
                CREATE TABLE r AS
                SELECT id, md5(lag(text IGNORE NULLS) OVER w) AS v1, md5(lead(text, 900, name IGNORE NULLS) OVER w) AS v2,
                       md5(nth_value(text, 3) OVER (w ROWS BETWEEN 5 PRECEDING AND 1 FOLLOWING)) AS v3,
                       md5(last_value(text IGNORE NULLS) OVER (w RANGE BETWEEN 700 PRECEDING AND 300 PRECEDING)) AS v4,
                       lag([n], 2) OVER w AS v5, first_value(n IGNORE NULLS) OVER w AS v6, sum(n) OVER w AS v7,
                       lead(n, 900) OVER w AS v8
                FROM t WINDOW w AS (PARTITION BY k ORDER BY id)""", InProcess.OPTIONS.asNaive().withRowsPerTask(10_000_000));
    }

    @Test
    void aConstantIsNotSummedInBatches() {
        String sql = "CREATE TABLE r AS SELECT sum(0.1::DOUBLE ORDER BY md5(id::VARCHAR)) AS fees FROM 't/*.parquet'";
        engine.check(sql, InProcess.OPTIONS);
    }

    /** Their exact states would take more than DuckDB has. */
    @Test
    void runningStatisticsOfALargePartitionFit() {
        engine.check("""
                CREATE TABLE r AS
                SELECT id, round(corr(a, b) OVER w, 3) AS c, round(regr_r2(a, id) OVER w, 3) AS r, round(corr(b, id) OVER w, 3) AS d
                FROM (SELECT id, a, b FROM 't/*.parquet') WINDOW w AS (ORDER BY id) QUALIFY id % 1000 = 999""", InProcess.OPTIONS);
    }

    /** DuckDB ends the process if it finds no room for the states of these. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            max(depot, 2)  | 24 |
            entropy(depot) | 10 | PARTITION BY id % 1000 = 0
            sum(sqrt(id))  |  7 |
            """)
    void framesWhoseStatesDoNotFitFailTheTaskAndNotTheWorker(String call, int calls, String partitions) {
        String columns = IntStream.range(0, calls)
                .mapToObj(i -> call + " OVER (w ROWS BETWEEN " + i + " PRECEDING AND 1 FOLLOWING) AS v" + i)
                .collect(Collectors.joining(", "));
        String sql = "CREATE TABLE r AS SELECT " + columns
                + ", entropy(depot) OVER w AS last FROM 't/*.parquet' WINDOW w AS ("
                + Objects.requireNonNullElse(partitions, "") + " ORDER BY id)";
        assertThatThrownBy(() -> engine.run(sql, InProcess.OPTIONS.asNaive().withRowsPerTask(10_000_000)))
                .hasMessageContaining("Out of Memory");
    }

    @Test
    void framesThatDoNotFitInAStatementThatRunsWholeFailOnlyTheTask() {
        String calls = IntStream.range(0, 24)
                .mapToObj(i ->
                        "entropy(depot) OVER (ORDER BY id ROWS BETWEEN " + i + " PRECEDING AND 1 FOLLOWING) AS v" + i)
                .collect(Collectors.joining(", "));
        String sql = "CREATE VIEW t AS SELECT id, depot FROM 't/*.parquet' WHERE id < %d; CREATE TABLE r AS SELECT "
                + calls + " FROM t LIMIT 100 PERCENT";
        assertThatThrownBy(() -> engine.run(sql.formatted(400_000), InProcess.OPTIONS))
                .hasMessageContaining("Out of Memory: a statement that runs whole")
                .hasMessageContaining("into views");
        engine.check(sql.formatted(5000), InProcess.OPTIONS);
    }

    @Test
    void argMaxSkipsNullsAndBreaksTiesAsDuckDbDoes() {
        engine.check("""
                CREATE TABLE r AS
                SELECT k, arg_max(a, b ORDER BY id) AS v1, arg_min(c, a ORDER BY id DESC) FILTER (b > 2) AS v2,
                       arg_max_null(a, c ORDER BY id) AS v3, arg_min_null(c, [a, b] ORDER BY id) AS v4,
                       max_by(id, (a, c) ORDER BY id) AS v5, arg_max(a, 1 ORDER BY id) AS v6, arg_min(7, b) AS v7,
                       arg_max(a, id, 2) AS v8, min_by(c, a * 1000.5 + id, 3) FILTER (b > 1) AS v9
                FROM 'few/*.parquet' GROUP BY k""", InProcess.OPTIONS);
    }

    @Test
    void quantilesThatFitOnlyOneAtATimeAreRanked() {
        PlanOptions options = PlanOptions.defaults(new PlanOptions.Cluster(4, 4, 8, 64 << 10));
        String sql = "CREATE TABLE r AS SELECT median(id) AS m%s FROM 'few/*.parquet'";
        assertThat(Explanation.of(engine.plan(sql.formatted(""), options)).text())
                .doesNotContain("by rank");
        String more = ", quantile_cont(id, 0.9) AS p90, quantile_cont(id, 0.95) AS p95, quantile_cont(id, 0.99) AS p99";
        assertThat(Explanation.of(engine.check(sql.formatted(more), options).planned())
                        .text())
                .contains("by rank");
    }

    /** A sample reads the start of each row group. */
    @Test
    void aQuantileOfRowsThatTheSampleMissedIsRanked() {
        PlanOptions options = PlanOptions.defaults(new PlanOptions.Cluster(4, 4, 8, 64 << 20));
        String sql = "CREATE TABLE r AS SELECT median(id) AS m FROM 't/*.parquet' WHERE id % 500000 % 122880 > 30000";
        assertThat(Explanation.of(engine.check(sql, options).planned()).text()).contains("by rank");
    }

    @Test
    void aRowWithNullsIsUnknownOnlyWhereItMayMatch() {
        engine.check("""
                CREATE VIEW few AS FROM 'few/*.parquet';
                CREATE TABLE r AS
                SELECT id, (a, b) IN (SELECT a, b FROM few WHERE id < 9) AS two,
                       (a, b, c) IN (SELECT a, b, c FROM few WHERE id % 9 = 0) AS three,
                       (a, a, b, c) IN (SELECT a, k, b, c FROM few WHERE k < 5) AS four,
                       (a, k) IN (SELECT a, a FROM few WHERE id < 4) AS repeated,
                       (a, b, c, k % 2, nullif(id % 3, 0)) IN (SELECT a, b, c, k % 2, nullif(k % 3, 0) FROM few WHERE id < 40) AS five,
                       (a, [b, NULL]) IN (SELECT a, [b, NULL] FROM few WHERE id < 20) AS with_list,
                       (a, if(k > 3, {b: b, c: [c]}, NULL)) IN (SELECT a, {b: b, c: [c]} FROM few WHERE id < 40) AS with_struct,
                       (a, (b, c)) IN (SELECT a, (b, c) FROM few WHERE id < 40) AS with_row,
                       (a, b) IN (SELECT a, b FROM few WHERE id < 0) AS of_none
                FROM few""", InProcess.OPTIONS);
    }

    /** The reference would compare all pairs, so it is given the rows that match. */
    @ParameterizedTest
    @ValueSource(strings = {"a, b", "a, b, a + b, -b, -a", "a, b, [a * 0, NULL][2:]"})
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void rowsWithNullsAreNotComparedInPairs(String row) {
        String sql = "CREATE VIEW t AS FROM 't/*.parquet'; CREATE TABLE r AS SELECT id FROM t WHERE id = 7 OR %s";
        String others = "FROM t u WHERE u.id % 8 = 0 AND coalesce(u.a, u.b) IS NOT NULL";
        engine.assertSameRows(
                engine.check(sql.formatted("EXISTS (" + others + " AND u.a = t.a AND u.b = t.b)"), InProcess.OPTIONS),
                engine.run(sql.formatted("(" + row + ") IN (SELECT " + row + " " + others + ")"), InProcess.OPTIONS));
    }
}
