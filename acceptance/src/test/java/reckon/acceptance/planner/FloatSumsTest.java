package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.plan.Rel;
import reckon.planner.PlanOptions;
import reckon.task.MemorySplit;

/** Sums of DOUBLE over an input that is too large to sort each group in one task. */
class FloatSumsTest {
    private static final int ROWS = 2_400_000;
    private static final PlanOptions SPREAD = InProcess.OPTIONS.withRowsPerTask(ROWS / 12);
    private static final String TABLE = "CREATE VIEW t AS FROM read_parquet('t/*.parquet');";

    @TempDir
    static Path folder;

    private static InProcess engine;

    @BeforeAll
    static void writeInput() {
        engine = new InProcess(folder);
        engine.write("t", 12, """
                SELECT range AS id, nullif(range %% 7, 6) AS k, nullif(hash(range) %% 4001, 5)::DOUBLE / 8 - 200 AS eighths,
                       [1e16, 1, -1e16, 1][range %% 4 + 1] AS cancelling, sqrt(range) * pow(10, range %% 41 - 20) AS rough
                FROM range(%d)""".formatted(ROWS));
        String few =
                "SELECT range AS id, sqrt(range) * pow(10, range % 41 - 20) AS rough FROM range(20000) ORDER BY id";
        engine.write("forwards", 1, few);
        engine.write("backwards", 1, few + " DESC");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @Test
    void equalTheReferenceWhereNothingRounds() {
        InProcess.Run run = engine.check(TABLE + """
                CREATE TABLE total AS SELECT sum(eighths) AS s, avg(eighths::FLOAT) AS a FROM t;
                CREATE TABLE nothing AS SELECT count(*) AS n, sum(eighths) AS s, avg(eighths) AS a, count_if(k = 1) AS ones,
                       bool_and(k = 1) AS only_ones, bit_or(k) AS bits FROM t WHERE id < 0;
                CREATE TABLE mixed AS
                SELECT k, sum(eighths) FILTER (id % 2 = 0) AS even, count(*) AS n, avg(eighths) FILTER (k = 1) AS a, max(id) AS m
                FROM t GROUP BY ROLLUP (k) HAVING sum(eighths) > 0;
                """, SPREAD);
        assertThat(run.rowsSent()).isLessThan(ROWS / 100);
    }

    @Test
    void keepTheExtremes() {
        engine.check(TABLE + """
                CREATE TABLE extremes AS
                SELECT g, sum(x) AS s, avg(x) AS a, count(x) AS n
                FROM t JOIN (VALUES (0, 0, '5e-324'), (1, 0, '5e-324'), (2, 1, '1.7976931348623157e308'), (3, 1, '-0.0'),
                                    (4, 2, 'inf'), (5, 2, '1'), (6, 3, 'inf'), (7, 3, '-inf'), (8, 4, 'nan'), (9, 5, NULL),
                                    (10, 6, '4294967295.9999995'), (11, 7, '-0.1'), (12, 8, '-2.2250738585072014e-308'),
                                    (13, 9, '-123456789.123456789'), (14, 10, '0.1'), (15, 10, '0.2')) v(id, g, text) USING (id),
                     LATERAL (SELECT text::DOUBLE AS x)
                GROUP BY g;
                """, SPREAD);
    }

    @Test
    void countsAndExtremesAreMadeWithTheSums() {
        InProcess.Run run = engine.check(TABLE + """
                CREATE TABLE by_key AS
                SELECT k, sum(eighths) AS s, count(*) AS n, count(eighths) FILTER (id > 9) AS c, min(rough) AS low,
                       max(id::VARCHAR) AS high, sum(id) AS ids, sum(k::DECIMAL(9, 2)) AS exact,
                       count_if(k = 1) AS ones, bool_or(id = 9) AS nine, bit_xor(id) AS bits, min(DISTINCT id) AS first
                FROM t GROUP BY k;
                """, SPREAD);
        assertThat(run.uses(Rel.Join.class)).isFalse();
        engine.check(
                TABLE + "CREATE TABLE r AS SELECT k, sum(eighths), count(DISTINCT id % 9) FROM t GROUP BY k", SPREAD);
    }

    @Test
    void variancesAreMadeInPartsAndDoNotCancel() {
        InProcess.Run run = engine.check(TABLE + """
                CREATE TABLE by_key AS
                SELECT k, round(stddev(eighths), 7) AS s, round(var_pop(eighths + 1e9) FILTER (id % 2 = 0), 1) AS far,
                       round(var_samp(id % 10), 7) AS whole, stddev_pop(0.1 * k) AS none, count(*) AS n
                FROM t GROUP BY k;
                CREATE TABLE few AS
                SELECT id // 2 AS pair, stddev_samp(id) AS s, stddev_pop(id) AS p, variance(nullif(id, id)) AS v
                FROM t WHERE id < 3 GROUP BY ALL;
                CREATE TABLE nothing AS SELECT stddev(eighths) AS s, var_pop(eighths) AS p FROM t WHERE id < 0;
                """, SPREAD);
        assertThat(run.mostRowsInOneTask()).isLessThan(ROWS / 10);
        isOutOfRange("stddev(1 / eighths)");
    }

    @Test
    void variancesOfManyGroupsSendEachRowOnce() {
        String sql = TABLE + """
                CREATE TABLE r AS SELECT hash(id) % 300000 AS g, round(pi() * var_pop(rough) / pow(max(rough), 2), 7) AS v
                FROM t WHERE id > 0 GROUP BY g""";
        assertThat(engine.check(sql, SPREAD).rowsSent()).isLessThan(ROWS);
    }

    @Test
    void variancesKeepTheirDigitsAtTheExtremes() {
        engine.check(TABLE + """
                CREATE TABLE outlier AS
                SELECT k, printf('%.9e', stddev(CASE WHEN id < 7 THEN -1e12 ELSE sqrt(id) END)) AS s FROM t GROUP BY k;
                CREATE TABLE extremes AS
                SELECT g, printf('%.13e', var_samp(x)) AS s, printf('%.13e', stddev_pop(x)) AS p
                FROM t JOIN (VALUES (0, 0, '5e-324'), (1, 0, '0'), (2, 1, '1e150'), (3, 1, '-3e150'), (4, 2, '1e-150'),
                                    (5, 2, '3e-150'), (6, 3, '0.0'), (7, 3, '-0.0'), (8, 4, '1e308'), (9, 4, '1e308'),
                                    (10, 5, 'nan'), (11, 6, 'inf'), (12, 6, NULL), (13, 7, NULL), (14, 8, '1'),
                                    (15, 8, '1.0000000000000004'), (16, 9, '0.1'), (17, 9, '0.7'), (18, 9, '-0.3')
                            ) v(id, g, text) USING (id),
                     LATERAL (SELECT text::DOUBLE AS x)
                GROUP BY g;
                """, SPREAD);
        isOutOfRange("var_pop(id * 1e200)");
    }

    private static void isOutOfRange(String call) {
        assertThatThrownBy(() -> engine.run(TABLE + "CREATE TABLE r AS SELECT " + call + " FROM t", SPREAD))
                .hasMessageContaining("a variance is out of range");
    }

    @Test
    void aStatisticOfOneLargeGroupNeedsNoMemory(@TempDir Path scratch) throws IOException {
        Files.createSymbolicLink(scratch.resolve("input"), engine.input());
        try (InProcess small = new InProcess(scratch, "UTC", MemorySplit.of(380L << 20, 2))) {
            small.check(TABLE + """
                    CREATE TABLE r AS
                    SELECT round(corr(eighths, id), 9) AS c, round(skewness(eighths) FILTER (k > 0), 9) AS s FROM t""", SPREAD);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"ORDER BY id ROWS 40 PRECEDING", "ORDER BY id // 500", "", "ORDER BY id // 7 RANGE 90 PRECEDING"
            })
    void overAWindowHaveTheSameBitsInEveryAttempt(String frame) {
        String sql = "CREATE TABLE r AS SELECT id, sum(rough) OVER (PARTITION BY id % 103 " + frame
                + ") AS s FROM '@/*.parquet'";
        engine.assertSameRows(
                engine.run(sql.replace("@", "forwards"), InProcess.OPTIONS),
                engine.run(sql.replace("@", "backwards"), InProcess.OPTIONS));
    }

    @Test
    void haveTheSameBitsUnderAnyPlan() {
        String sql = TABLE + """
                CREATE TABLE by_key AS SELECT k, sum(rough) AS s, avg(rough) AS a, stddev(rough) AS d FROM t GROUP BY k;
                CREATE TABLE total AS SELECT sum(cancelling) AS s FROM t;
                """;
        InProcess.Run spread = engine.run(sql, SPREAD);
        engine.assertSameRows(
                spread, engine.run(sql, InProcess.OPTIONS.asNaive().withRowsPerTask(ROWS)));
        assertThat(RunningCluster.rows("SELECT s::BIGINT FROM '" + spread.output() + "/total/*.parquet'"))
                .containsExactly(Integer.toString(ROWS / 2));
    }
}
