package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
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
import reckon.planner.PlanOptions;

/** Calls over a frame whose value would follow the order of its rows. */
class FramesTest {
    private static final PlanOptions SPREAD = InProcess.OPTIONS.withRowsPerTask(100);
    private static final PlanOptions ONE_TASK = InProcess.OPTIONS.asNaive().withRowsPerTask(1_000_000);

    @TempDir
    static Path folder;

    private static InProcess engine;

    @BeforeAll
    static void writeInput() {
        engine = new InProcess(folder);
        engine.write("t", 6, """
                SELECT range AS id, greatest(range % 7, 3) AS k, DATE '2027-01-01' + nullif(hash(range) % 40, 7)::INT * 2 AS day,
                       (range % 4 + 1)::INT AS reach, nullif(hash(range, 1) % 50, 5)::DOUBLE / 4 - 6 AS kg,
                       's' || nullif(hash(range, 2) % 9, 3) AS tag,
                       sqrt(range) * pow(10, range % 41 - 20) * (range % 3 - 1) AS rough
                FROM range(900) ORDER BY hash(range, 3)""");
        engine.write("large", 1, """
                SELECT range AS id, DATE '2027-01-01' + (range % 90)::INT AS day, (range % 4000) / 4 AS kg,
                       's' || range % 3 AS tag
                FROM range(60000)""");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    /** Ties break on {@code id} first, so the reference can be told the engine's order. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ORDER BY day RANGE INTERVAL 9 DAYS PRECEDING",
                "ORDER BY day DESC NULLS FIRST RANGE BETWEEN 9 PRECEDING AND 1 PRECEDING",
                "ORDER BY day RANGE BETWEEN UNBOUNDED PRECEDING AND greatest(reach, 1) PRECEDING EXCLUDE CURRENT ROW",
                "ORDER BY day NULLS FIRST RANGE BETWEEN greatest(reach, 1) FOLLOWING AND UNBOUNDED FOLLOWING",
                "ORDER BY day RANGE BETWEEN INTERVAL 1 MONTH PRECEDING AND INTERVAL 4 DAYS FOLLOWING EXCLUDE TIES",
                "ORDER BY day GROUPS BETWEEN 3 PRECEDING AND 1 FOLLOWING EXCLUDE GROUP",
                "ORDER BY day RANGE UNBOUNDED PRECEDING",
                "ORDER BY day, id ROWS 20 PRECEDING"
            })
    void equalTheReferenceAndHaveTheSameBitsUnderAnyPlan(String frame) {
        String window = " FROM 't/*.parquet' WINDOW w AS (PARTITION BY k " + frame + ");";
        String order = frame.replaceAll(" (RANGE|GROUPS|ROWS).*", "") + ", id";
        String inTurn = "CREATE TABLE r AS SELECT id, list(id %1$s) OVER w AS l, arg_max(id, kg %1$s) OVER w AS a,"
                + " first_value(id %1$s) OVER w AS f" + window;
        engine.assertSameRows(engine.check(inTurn.formatted(order), SPREAD), engine.run(inTurn.formatted(""), SPREAD));
        engine.check("""
                CREATE TABLE r AS
                SELECT id, sum(kg) OVER w AS s, avg(kg::FLOAT) FILTER (reach > 1) OVER w AS a, sum(DISTINCT kg) OVER w AS d,
                       avg(DISTINCT kg) OVER w AS e, count(*) FILTER (kg > 0) OVER w AS n,
                       list(DISTINCT kg ORDER BY kg DESC NULLS FIRST) OVER w AS l,
                       string_agg(DISTINCT tag, '|' ORDER BY tag) FILTER (reach = 1) OVER w AS tags""" + window, SPREAD);
        String rough = "CREATE TABLE r AS SELECT id, sum(rough) OVER w AS s, avg(rough) OVER w AS a,"
                + " sum(rough * 1e30) OVER w AS large, stddev(sqrt(id)) OVER w AS d, corr(rough, kg) OVER w AS c,"
                + " skewness(rough) FILTER (reach > 1) OVER w AS k, product(1 + kg / 99) OVER w AS p" + window;
        engine.assertSameRows(engine.run(rough, ONE_TASK), engine.run(rough, SPREAD));
    }

    @Test
    void sumsKeepEveryValueAndCancelExactly() {
        engine.check("""
                CREATE TABLE alone AS
                SELECT x, sum(x) OVER w AS s, sum(DISTINCT x) OVER w AS d, avg(x) OVER w AS a
                FROM (SELECT sign * pow(2, power) * fraction AS x
                      FROM range(-130, 110) p(power), (VALUES (1), (-1)) s(sign),
                           (VALUES (1e0), (1.0000000000000002e0), (1.9999999999999998e0)) f(fraction)
                      UNION ALL SELECT unnest(['0', '5e-324', '1e308', 'inf', '-inf', 'nan', NULL])::DOUBLE)
                WINDOW w AS (PARTITION BY x);""", SPREAD);
        InProcess.Run run = engine.run(
                "CREATE TABLE r AS SELECT sum([1e16, 1, -1e16, 1][id % 4 + 1]) OVER () AS s FROM 't/*.parquet'",
                SPREAD);
        assertThat(RunningCluster.rows("SELECT DISTINCT s::BIGINT FROM '" + run.output() + "/r/*.parquet'"))
                .containsExactly("450");
    }

    /** Going through each row's frame took from minutes to hours for each of these. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void largeFramesTakeNoTimeInTheSquareOfTheirRows() {
        String month = "ORDER BY day RANGE INTERVAL 30 DAYS PRECEDING";
        List<String> calls = List.of(
                "sum(kg) OVER (" + month + ")",
                "round(stddev(kg) OVER (" + month + "), 2)",
                "arg_max(tag, id) OVER (" + month + ")",
                "round(stddev(DISTINCT kg) OVER (ORDER BY day), 2)",
                "avg(kg) OVER (ORDER BY day GROUPS 30 PRECEDING EXCLUDE GROUP)",
                "sum(DISTINCT kg) OVER (ORDER BY day)",
                "length(string_agg(DISTINCT tag) OVER ())",
                "len(list(DISTINCT tag) OVER (ORDER BY id))",
                "count(*) FILTER (kg > 9) OVER (" + month + ")");
        engine.check(
                IntStream.range(0, calls.size())
                        .mapToObj(i -> "CREATE TABLE r%d AS SELECT id, %s AS v FROM 'large/*.parquet';"
                                .formatted(i, calls.get(i)))
                        .collect(Collectors.joining("\n")),
                InProcess.OPTIONS);
    }

    @Test
    void distinctValuesCountFromTheFirstOfIdenticalRows() {
        engine.check("""
                CREATE TABLE r AS
                SELECT *, row_number() OVER w AS n, sum(DISTINCT reach::DOUBLE) OVER w AS s, list(DISTINCT tag ORDER BY tag) OVER w AS l,
                       string_agg(DISTINCT reach, '|' ORDER BY reach DESC) FILTER (k > 3) OVER w AS t,
                       list(DISTINCT k ORDER BY k) OVER (PARTITION BY tag) AS ks
                FROM (SELECT k, reach, tag FROM 't/*.parquet')
                WINDOW w AS (ORDER BY tag, reach, k ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)""", SPREAD);
    }

    /** DuckDB could stream these. */
    @Test
    void aRunningSumNeedsNoOrder() {
        engine.check("""
                CREATE TABLE r AS SELECT max(s) AS s FROM (SELECT sum(kg + 6) OVER (ROWS UNBOUNDED PRECEDING) AS s FROM 't/*.parquet');
                CREATE TABLE q AS SELECT sum(1e0) FILTER (true) OVER (ROWS UNBOUNDED PRECEDING) AS s FROM 't/*.parquet'""", SPREAD);
    }

    /** DuckDB, and so the reference, gets the first of these frames wrong. */
    @Test
    void aRangeThatEndsZeroBeforeTheRowHoldsAllItsPeers() {
        String sql = """
                CREATE TABLE r AS SELECT id, count(*) OVER w AS n, max(kg) OVER w AS m, list(id ORDER BY id) OVER w AS l
                FROM 't/*.parquet' WINDOW w AS (PARTITION BY k ORDER BY id // 50 RANGE BETWEEN 2 PRECEDING AND %s)""";
        InProcess.Run expected = engine.check(sql.formatted("CURRENT ROW"), SPREAD);
        engine.assertSameRows(expected, engine.run(sql.formatted("0 PRECEDING"), SPREAD));
        engine.assertSameRows(expected, engine.run(sql.formatted("reach // 9 PRECEDING"), SPREAD));
    }

    /** It interpolates between known values, however far they are. */
    @Test
    void fillIsNotCutIntoRangesByItsFrame() {
        engine.check("""
                CREATE TABLE r AS SELECT id, fill(CASE WHEN id % 200 = 0 THEN id * id END) OVER (ORDER BY id ROWS 1 PRECEDING) AS v
                FROM 't/*.parquet'""", SPREAD);
    }
}
