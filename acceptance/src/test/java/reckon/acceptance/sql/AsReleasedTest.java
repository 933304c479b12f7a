package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;
import reckon.sql.reference.ReferenceRun;

/** SQL that DuckDB 2.0 computes otherwise, or refuses, does what it did in 1.5.1. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("AsReleasedTest")
class AsReleasedTest {
    private static final String NAN_MACROS = """
            CREATE MACRO spoilt(x) AS x * -('nan'::DOUBLE);
            CREATE MACRO plus_twice(a, b) AS a + b * 2;
            CREATE MACRO negated(a, B := 'nan'::DOUBLE) AS plus_twice(a, -b);
            CREATE MACRO twice_in_a_table(x) AS TABLE SELECT range + x * 2 FROM range(1);
            """;

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("one", 1, "SELECT 68.525::DOUBLE AS x, TIMESTAMP '1970-01-01 00:00:01.9996' AS ts, 1999 AS ms");
        engine.write("t", 2, "SELECT i, i % 2 AS k FROM range(200) rows(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    private static List<String> rows(InProcess.Run run) {
        return RunningCluster.rows("SELECT COLUMNS(*)::VARCHAR FROM '" + run.output() + "/result/*.parquet'");
    }

    @Test
    void aRecursiveCteAggregatesByItsKey() {
        String sql = """
                CREATE TABLE result AS WITH RECURSIVE r(k, n) USING KEY (k, max(n)) AS (
                    SELECT k, i FROM 't/*.parquet' UNION ALL SELECT k, n + 1 FROM r WHERE n < 0) FROM r""";
        assertThat(rows(engine.check(sql, InProcess.OPTIONS))).containsExactlyInAnyOrder("0,198", "1,199");
    }

    /** Where both releases are right, the manual says which result holds. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT DISTINCT abs(middle(if(i = 1, 8.24, -8.93)) OVER () + 0.345) FROM t WHERE i < 2 | 0.005
            SELECT parse_dirname('a/b.c', nullif(i::VARCHAR, '0')) FROM t WHERE i = 0              | a
            SELECT i FROM t WHERE i < 2 ORDER BY (if(i = 0, 'B', 'a') COLLATE nocase, i) LIMIT 1   | 1
            SELECT typeof(k::DECIMAL(18, 2) + k::DECIMAL(18, 2)) FROM t WHERE i = 1                | DECIMAL(19,2)
            SELECT list_sort([to_hours(47 + i), INTERVAL '1 month -29 days', INTERVAL '1 day -1 hour'])::VARCHAR[] FROM t WHERE i = 1 | ['1 day -01:00:00', 1 month -29 days, '48:00:00']
            SELECT 'nan'::DOUBLE AS a, k + -a = a, next_number('A', 1) FROM t WHERE i = 1          | nan,true,1
            """)
    void aResultIsThatOfTheManual(String query, String expected) {
        String sql =
                "CREATE VIEW t AS FROM 't/*.parquet'; CREATE MACRO middle(x) AS median(x); CREATE TABLE result AS ";
        assertThat(rows(engine.check(sql + query, InProcess.OPTIONS))).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            round_even(x, 2)                              | 68.52
            round((x * 0 + 452.5) * 19 / 100, 2)          | 85.98
            round(inexact(452.50 * 19 / 100), 2)          | 85.98
            round((x * 0 - 400.01) / 2, 2)                | -200.01
            list_transform([x * 0 + 400.01, NULL], lambda v: round(v / 2, 2)) | [200.01, NULL]
            coalesce(try(sqrt(-x)), try(ln(x * 0)), try(acos(x)), try(log(1, x)), 7) | 7.0
            roundbankers(x * 0 + 71.475, 2)               | 71.48
            round_even(68.525::DOUBLE, 2)                 | 68.52
            round_even(x::DECIMAL(9, 3), 2)               | 68.52
            round_even(unnest([x]), 2)                    | 68.52
            epoch_ms(ts)                                  | 1999
            epoch_ms(ts::TIMESTAMPTZ)                     | 1999
            epoch_ms(ts - INTERVAL 2 SECONDS - INTERVAL 200 MICROSECONDS) | 0
            epoch_ms(ts::TIME) + epoch_ms(ts::DATE)       | 1999
            concat_ws('-', [ms, 2], NULL, 'a')            | [1999, 2]-a
            concat_ws('-', [ms, 2], UNPACK(COLUMNS('^ms'))) | [1999, 2]-1999
            concat_ws('-', [1, 2], 'a')                   | [1, 2]-a
            ('-').concat_ws([ms, 2], 'a')                 | [1999, 2]-a
            hour(TRY_CAST('04/01/27 10:00:00' AS TIMESTAMPTZ)) IS NULL | true
            (NULL AT TIME ZONE 'UTC') IS NULL             | true
            try_strptime('99-53-7', '%G-%V-%u') IS NULL   | true
            date_part(if(ms > 0, 'year', 'day'), ts) // 4 | 492
            (if(ms > 0, 'year', 'day')).datepart(ts::TIMESTAMPTZ) | 1970
            system.main.date_part(lower('EPOCH'), ts)     | 1.9996
            date_part(list_value('year', 'epoch'), ts)    | {'year': 1970, 'epoch': 1.9996}
            len(string_split(left(ms::VARCHAR, 0), ''))   | 1
            len(regexp_split_to_table(left(ms::VARCHAR, 0), '')) | 0
            len(('').regexp_split_to_array('', 'i'))      | 1
            substring_grapheme(concat('n', ms), -7, 3)    | n19
            stddev_pop(x / 0) FILTER (x < 0) IS NULL      | true
            [(x + 1).var_pop(), x.var_pop(), main.var_pop(x)] | [0.0, 0.0, 0.0]
            isnan(corr(x, x) OVER ())                     | true
            epoch_ms(ms)                                  | 1970-01-01 00:00:01.999
            epoch_ms(1999)                                | 1970-01-01 00:00:01.999
            """)
    void aValueIsThatOfTheRelease(String value, String expected) {
        for (String whole : List.of("", " LIMIT 100 PERCENT")) {
            String sql = "CREATE TABLE result AS SELECT " + value + " AS v FROM 'one/*.parquet'" + whole;
            assertThat(rows(engine.check(sql, InProcess.OPTIONS))).containsExactly(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            median(x)                                                   | -0.35
            median(x::DECIMAL(38, 2))                                   | -0.34
            median(DISTINCT x) FILTER (x > -9)                          | -0.35
            quantile_cont(x, [0.3, 0.7])                                | [-3.78, 3.08]
            quantile_cont(x::DECIMAL(20, 2), [0.3, 0.7])                | [-3.77, 3.08]
            percentile_cont(0.3) WITHIN GROUP (ORDER BY x DESC)         | 3.09
            quantile_cont(0.3 ORDER BY x DESC)                          | 3.09
            [list_median(list(x)), list_median(NULL)]                   | [-0.35, NULL]
            list_median(list(x))                                        | -0.35
            list_aggregate(list(x), 'median')                           | -0.35
            [list_aggr(list(x), 'quantile_cont', 0.3), list(x).list_aggr('quantile_cont', 0.3)] | [-3.78, -3.78]
            DISTINCT list_median([8.24, -8.93])                         | -0.35
            x.median()                                                  | -0.35
            [(x + 0).median(), median(x), (x::DOUBLE).abs().median()::INTEGER] | [-0.35, -0.35, 9.00]
            (CASE WHEN x < 9 THEN x END).quantile_cont([0.3, 0.7])        | [-3.78, 3.08]
            [x.median() FILTER (x > -9), x.quantile_cont(DISTINCT 0.3)] | [-0.35, -3.78]
            [list(x).list_median(), list(x).list_aggregate('median')]   | [-0.35, -0.35]
            [main.median(x), system.main.quantile_cont(x, 0.3)]         | [-0.35, -3.78]
            DISTINCT main.median(x) OVER ()                             | -0.35
            DISTINCT median(x) OVER ()                                  | -0.35
            median((x + 1000000000000000)::DECIMAL(18, 2))              | 999999999999999.65
            median(x + 1000000000000000000000000)                       | 999999999999999999999999.65
            {a: median(x), b: median(x::VARCHAR), c: median([x])}       | {'a': -0.35, 'b': -8.93, 'c': [-8.93]}
            """)
    void aQuantileOfDecimalsIsThatOfTheRelease(String value, String expected) {
        for (String whole : List.of("", " LIMIT 100 PERCENT")) {
            String sql = "CREATE TABLE result AS SELECT " + value
                    + " FROM (SELECT if(i = 1, 8.24, -8.93) AS x FROM 't/*.parquet' WHERE i < 2)" + whole;
            assertThat(rows(engine.check(sql, InProcess.OPTIONS))).containsExactly(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT middle(x) FROM v                                  | -0.35
            SELECT twice(x), middle(x::DOUBLE) < 0 FROM v            | -0.70,true
            PIVOT (SELECT x, 1 AS k FROM v) ON k IN (1) USING median(x), quantile_cont(x, 0.3) | -0.35,-3.78
            SELECT part(if(i = 1, 'day', 'year')) // 2 FROM v WHERE i = 1 | 2
            SELECT m FROM middles()                                  | -0.35
            SELECT DISTINCT middle(x) OVER (), twice(x + 0, 1), middle(x) FILTER (i < 5) OVER w FROM v WHERE i < 2 WINDOW w AS () QUALIFY i = 1 | -0.35,9.24,-0.35
            SELECT joined([1, i], 'a') FROM v WHERE i = 1            | [1, 1]-a
            SELECT DISTINCT median(x) OVER (), middle(i) OVER () FROM v | -0.35,0.5
            """)
    void soIsOneInAMacro(String query, String expected) {
        String sql = """
                CREATE VIEW v AS SELECT i, if(i = 1, 8.24, -8.93) AS x FROM 't/*.parquet' WHERE i < 2;
                CREATE MACRO middle(x) AS median(x);
                CREATE MACRO twice(x) AS middle(x) * 2, (x, y) AS x + y;
                CREATE MACRO middles() AS TABLE SELECT median(if(i = 1, 8.24, -8.93)) AS m FROM 't/*.parquet' WHERE i < 2;
                CREATE MACRO part(p) AS date_part(p, DATE '2027-01-05');
                CREATE MACRO joined(a, b) AS concat_ws('-', a, b);
                CREATE TABLE result AS\s""" + query;
        assertThat(rows(engine.check(sql, InProcess.OPTIONS))).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            k + -('nan'::DOUBLE)                     | -nan
            k + 'nan'::DOUBLE                        | nan
            signbit(k + '-nan'::DOUBLE)              | true
            spoilt(k)                                | -nan
            plus_twice(k, -('nan'::DOUBLE))          | -nan
            plus_twice(k, 'nan'::DOUBLE)             | nan
            plus_twice(b := '-nan'::DOUBLE, a := k)  | -nan
            k.plus_twice('-nan'::DOUBLE)             | -nan
            negated(k, 'nan'::DOUBLE)                | -nan
            negated(k)                               | -nan
            (FROM twice_in_a_table('-nan'::DOUBLE))  | -nan
            list_concat(['nan', '-nan']::DOUBLE[], [k]) | [nan, -nan, 1.0]
            """)
    void aConstantNanKeepsItsSignBesideANumber(String value, String expected) {
        String sql = NAN_MACROS + "CREATE TABLE result AS SELECT " + value
                + " AS v, next_number('A', 1) FROM 't/*.parquet' WHERE i = 1";
        assertThat(rows(engine.check(sql, InProcess.OPTIONS))).containsExactly(expected + ",1");
    }

    @Test
    void nansOfBothSignsThatOneFormulaComputesAreNotGuessed() {
        String sql = NAN_MACROS + "CREATE TABLE result AS SELECT plus_twice(k, 'nan'::DOUBLE) AS a,"
                + " plus_twice(k, '-nan'::DOUBLE) AS b FROM 't/*.parquet'";
        assertThatThrownBy(() -> engine.plan(sql.replace("'-nan'::DOUBLE", "-('nan'::DOUBLE)"), InProcess.OPTIONS))
                .hasMessageContainingAll("NaN", "split it into two statements");
        engine.check(sql.replace("-nan", "nan"), InProcess.OPTIONS);
    }

    @Test
    void numbersAreFollowedPastAConstantNan() {
        engine.check("""
                CREATE VIEW v AS SELECT next_number('A', i + 1) AS n, k FROM 't/*.parquet';
                CREATE TABLE result AS SELECT n, k + -('nan'::DOUBLE) AS x FROM v""", InProcess.OPTIONS);
    }

    /** DuckDB's answers here follow the order of the rows and of the arguments. */
    @Test
    void aRunningSumStaysInfiniteAndItsCovarianceHasNoValue() {
        String sql = """
                CREATE TABLE result AS SELECT fsum(x) OVER w, isnan(covar_pop(i, x) OVER w), isnan(covar_pop(x, i) OVER w)
                FROM (SELECT i, if(i = 1, 'inf'::DOUBLE, i) AS x FROM 't/*.parquet' WHERE i < 3) WINDOW w AS (ORDER BY i)""";
        assertThat(rows(engine.run(sql, InProcess.OPTIONS)))
                .containsExactlyInAnyOrder("0.0,false,false", "inf,true,true", "inf,true,true");
    }

    @Test
    void aRewrittenStatementKeepsItsNames() {
        Path output = engine.check("""
                CREATE TABLE result AS SELECT 1;
                CREATE OR REPLACE TABLE result AS SELECT median(i * 0.5) FROM 't/*.parquet';
                CREATE TABLE turned AS PIVOT 't/*.parquet' ON k IN (0, 1) USING median(i * 0.5)""", InProcess.OPTIONS).output();
        assertThat(RunningCluster.rows("SELECT \"median((i * 0.5))\"::VARCHAR FROM '" + output + "/result/*.parquet'"))
                .containsExactly("49.7");
    }

    @Test
    void aRecursiveCteMayHaveAKey() {
        String sql = """
                CREATE TABLE result AS WITH RECURSIVE r(k, n) USING KEY (k) AS (
                SELECT DISTINCT k, 0 FROM 't/*.parquet' UNION SELECT k, n + 1 FROM r WHERE n < k + 2) SELECT sum(n) FROM r""";
        assertThat(rows(engine.check(sql, InProcess.OPTIONS))).containsExactly("5");
    }

    @Test
    void aNanKeepsItsSign() {
        String sql = "CREATE TABLE result AS SELECT ['nan', '-nan'][k + 1]::DOUBLE AS v, [i] FROM 't/*.parquet'";
        Path output = engine.check(sql, InProcess.OPTIONS).output();
        assertThat(RunningCluster.rows("SELECT count(*) FILTER (signbit(v)) FROM '" + output + "/result/*.parquet'"))
                .containsExactly("100");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "OVER (PARTITION BY k ORDER BY random()) AS place FROM 't/*.parquet'",
                "OVER w AS place FROM 't/*.parquet' WINDOW w AS (PARTITION BY k ORDER BY uuid())"
            })
    void aWindowMayDrawLots(String window) {
        String sql = "CREATE TABLE result AS SELECT count(DISTINCT (k, place)) = 200 AND corr(i, place) < 0.9"
                + " FROM (SELECT *, rank() " + window + ")";
        assertThat(rows(engine.run(sql, InProcess.OPTIONS.withRowsPerTask(50)))).containsExactly("true");
    }

    @Test
    void aStatementMayHaveAThousandCtes() {
        assertThat(rows(engine.run(ctes(1_000), InProcess.OPTIONS))).containsExactly("7");
        assertThatThrownBy(() -> engine.plan(ctes(1_500), InProcess.OPTIONS)).hasMessageContaining("1000 CTEs");
    }

    private static String ctes(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> "c" + i + " AS (SELECT " + i + " AS a)")
                .collect(Collectors.joining(", ", "CREATE TABLE result AS WITH ", " FROM c7"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT least(stddev(x), 50) FROM v",
                "SELECT var_pop(x) FROM v GROUP BY k LIMIT 100 PERCENT",
                "SELECT sem(x::FLOAT) OVER (ORDER BY i ROWS 3 PRECEDING) FROM v",
                "SELECT (x + 1).variance() FROM v",
                "SELECT spread(x) FROM v",
                "SELECT spread(x) OVER () FROM v",
                "PIVOT (SELECT k, x FROM v) ON k IN (0, 1) USING stddev(x)",
                "SELECT list_var_samp([x, 1]) FROM v",
                "SELECT corr(x, i) FROM v",
                "SELECT regr_r2(x, i) FROM v",
                "PIVOT v ON k IN (0, 1) USING corr(x, i)",
                "SELECT regr_intercept(i, x) FILTER (k = 1) OVER () FROM v"
            })
    void aVarianceThatIsNotFiniteRaises(String query, @TempDir Path out) {
        String sql = "CREATE VIEW v AS SELECT i, k, if(i = 7, '%s'::DOUBLE, 4) AS x FROM 't/*.parquet';"
                + " CREATE MACRO spread(x) AS stddev(x) * 2; CREATE TABLE result AS " + query;
        engine.check(sql.formatted("4"), InProcess.OPTIONS);
        assertThatThrownBy(() -> engine.run(sql.formatted("nan"), InProcess.OPTIONS))
                .hasMessageContaining("a variance is out of range");
        assertThatThrownBy(() ->
                        ReferenceRun.of(engine.input(), Map.of(), Map.of()).run("test.sql", sql.formatted("inf"), out))
                .hasMessageContaining("a variance is out of range");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT "median(x)" FROM (SELECT median(x) FROM unnest([8.24, -8.93]) t(x))       | -0.35
            SELECT "stddev(x)" FROM (SELECT stddev(x) FROM v)                                | 1.0
            UNPIVOT (SELECT stddev(x) FROM v) ON COLUMNS(*)                                  | stddev(x),1.0
            SELECT stddev(x) FROM v UNION BY NAME SELECT 1 AS "stddev(x)"                    | 1.0
            SELECT to_json(s) FROM (SELECT DISTINCT stddev(x) OVER w FROM v WINDOW w AS ()) s | {"stddev(x) OVER ()":1.0}
            SELECT to_json(p) FROM (PIVOT v ON k IN (0) USING sum(x), stddev(x)) p           | {"0_sum(x)":3.0,"0_stddev(x)":1.0}
            SELECT to_json(p) FROM v PIVOT (sum(x), stddev(x) FOR k IN (0)) p                | {"0_sum(x)":3.0,"0_stddev(x)":1.0}
            UNPIVOT (SELECT DISTINCT abs(k) FROM v) ON COLUMNS(*)                            | abs(k),7
            SELECT to_json(s) FROM (SELECT max(t::BIGINT) FROM (SELECT k::VARCHAR AS t FROM v)) s LIMIT 100 PERCENT | {"max(CAST(t AS BIGINT))":0}
            PIVOT v ON k IN (0) USING regr_slope(2 * x, x), stddev(x)                        | 2.0,1.0
            SELECT regr_r2(if(x = 1, 'nan'::DOUBLE, x), k) IS NULL FROM v                    | true
            SELECT max(split.b) FROM v split(a, b)                                           | 2.0
            SELECT stddev(d) FROM variance(2), split(1)                                      | 1.0
            """)
    void aRewriteChangesNoNameAndRefusesNothingSound(String query, String expected) {
        String sql = """
                CREATE VIEW v AS SELECT 0 AS k, i::DOUBLE AS x FROM 't/*.parquet' WHERE i < 3;
                CREATE MACRO abs(x) AS 7;
                CREATE MACRO variance(n) AS TABLE SELECT x - n AS d FROM v;
                CREATE MACRO split(n) AS TABLE SELECT n;
                CREATE TABLE result AS\s""" + query;
        assertThat(rows(engine.check(sql, InProcess.OPTIONS))).containsExactly(expected);
    }

    /** The first table has had the macros rewritten. */
    private static String withUnnamedColumns(String query) {
        return """
                CREATE VIEW v AS SELECT 0 AS k, i::DOUBLE AS x, i::DECIMAL(4, 1) AS d FROM 't/*.parquet' WHERE i < 3;
                CREATE MACRO abs(x) AS 7;
                CREATE MACRO spread() AS TABLE (SELECT stddev(x) FROM v), (n) AS TABLE (SELECT median(d) FROM v WHERE k = n);
                CREATE MACRO seven() AS TABLE SELECT abs(1);
                CREATE MACRO described() AS (SELECT to_json(s) FROM (SELECT stddev(x) FROM v) s);
                CREATE MACRO total(c) AS TABLE SELECT sum(c) FROM v;
                CREATE MACRO middle(c) AS TABLE SELECT median(d + c) FROM v;
                CREATE MACRO above(c) AS TABLE SELECT d FROM v WHERE d > (SELECT median(d + c) FROM v);
                CREATE MACRO named(c) AS TABLE SELECT median(d + c) AS m FROM v;
                CREATE MACRO alone(c) AS (SELECT median(d + c) FROM v);
                CREATE MACRO most(c) AS TABLE SELECT (SELECT max(i + c) FROM 't/*.parquet');
                CREATE MACRO joined(c) AS TABLE SELECT concat_ws('x', c, [d]) FROM v;
                CREATE MACRO "one more"(c) AS c + 1;
                CREATE TABLE first AS FROM spread(), spread(0), (SELECT described() AS j);
                SELECT CASE WHEN (SELECT count(*) FROM 't/*.parquet') = 0 THEN error('no input') END;
                CREATE TABLE result AS\s""" + query;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            UNPIVOT (FROM spread()) ON COLUMNS(*)                                | stddev(x),1.0
            UNPIVOT (FROM spread(0)) ON COLUMNS(*)                               | median(d),1.0
            FROM spread() UNION BY NAME SELECT 1 AS "stddev(x)"                  | 1.0
            SELECT "median(d)" FROM spread(0)                                    | 1.0
            UNPIVOT (FROM seven()) ON COLUMNS(*)                                 | abs(1),7
            SELECT described()                                                   | {"stddev(x)":1.0}
            UNPIVOT (SELECT (SELECT stddev(x) FROM v)) ON COLUMNS(*)             | (SELECT stddev(x) FROM v),1.0
            SELECT (SELECT to_json(s) FROM (SELECT stddev(x) FROM v) s)          | {"stddev(x)":1.0}
            UNPIVOT (SELECT stddev(#2) FROM v) ON COLUMNS(*)                     | stddev(#2),1.0
            UNPIVOT (SELECT stddev(COLUMNS('x')) FROM v) ON COLUMNS(*)           | x,1.0
            UNPIVOT (SELECT (SELECT stddev(COLUMNS('x')) FROM v)) ON COLUMNS(*)  | (SELECT stddev(COLUMNS('x')) FROM v),1.0
            UNPIVOT (SELECT stddev(COLUMNS('x')) IN (SELECT 1) FROM v) ON COLUMNS(*) | x,true
            FROM (SELECT (SELECT max(i) FROM 't/*.parquet')) s(m)                | 199
            FROM (SELECT (SELECT stddev(i::DOUBLE) FROM 't/*.parquet' WHERE i < 3)) s(m) | 1.0
            UNPIVOT (FROM total(2)) ON COLUMNS(*)                                | sum(2),6
            UNPIVOT (FROM named(1)) ON COLUMNS(*)                                | m,2.0
            UNPIVOT (SELECT alone(1)) ON COLUMNS(*)                              | alone(1),2.0
            SELECT stddev(coalesce(*COLUMNS('x'))) FROM v                        | 1.0
            UNPIVOT (SELECT (SELECT max(i) FROM 't/*.parquet')) ON COLUMNS(*)    | (SELECT max(i) FROM "t/*.parquet"),199
            UNPIVOT (FROM above(0)) ON COLUMNS(*)                                | d,2.0
            UNPIVOT (SELECT "one more"(1)) ON COLUMNS(*)                         | "one more"(1),2
            """)
    void aColumnOfAMacroOrWithASubqueryKeepsItsName(String query, String expected) {
        assertThat(rows(engine.check(withUnnamedColumns(query), InProcess.OPTIONS)))
                .containsExactly(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UNPIVOT (FROM middle(1)) ON COLUMNS(*)",
                "FROM middle(1) UNION BY NAME SELECT 2 AS \"median((d + 1))\"",
                "FROM most(1)",
                "UNPIVOT (FROM joined(2)) ON COLUMNS(*)",
                "WITH s AS (SELECT stddev(coalesce(*COLUMNS('x'))) FROM v) SELECT to_json(s) FROM s",
                "SELECT to_json(s) FROM middle(1) s",
                "SELECT s::VARCHAR AS t FROM middle(1) s",
                "UNPIVOT (SELECT stddev(coalesce(*COLUMNS('x'))) FROM v) ON COLUMNS(*)"
            })
    void aNameThatCannotBeKeptIsNotPublished(String query, @TempDir Path out) {
        String sql = withUnnamedColumns(query);
        assertThatThrownBy(() -> engine.run(sql, InProcess.OPTIONS)).hasMessageContaining("give that column an alias");
        assertThatThrownBy(() ->
                        ReferenceRun.of(engine.input(), Map.of(), Map.of()).run("test.sql", sql, out))
                .hasMessageContaining("give that column an alias");
    }
}
