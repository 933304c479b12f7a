package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.planner.explain.Explanation;
import reckon.task.MemorySplit;

/** The rewrites and operators that ordinary reports rely on, against the reference. */
class ReportShapesTest {
    private static final String VIEWS = "CREATE VIEW t AS FROM 't/*.parquet'; CREATE VIEW f AS FROM 'f/*.parquet';"
            + " CREATE VIEW d AS FROM 'd/*.parquet'; CREATE TABLE r AS ";
    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder, "UTC", MemorySplit.of(600L << 20, 2));
        engine.write("t", 3, """
                SELECT i AS id, nullif(i // 3 % 7, 3) AS a, nullif('word ' || hash(i // 5) % 5, 'word 2') AS w, 'word ' || i % 4 AS v,
                       nullif(hash(i, 1) % 90, 7)::INTEGER - 40 AS n, (hash(i, 2) % 99999 / 100)::DECIMAL(9, 2) AS price, sin(i) AS x,
                       DATE '1968-01-01' + nullif(hash(i, 3) % 1500, 9)::INTEGER AS day,
                       TIMESTAMP '1969-01-01' + INTERVAL (hash(i, 4) % 20000) HOUR AS time
                FROM range(60000) rows(i)""");
        engine.write(
                "f",
                2,
                "SELECT i AS id, nullif(hash(i) % 30000, 5)::BIGINT AS k, nullif(i % 3, 1) AS a, nullif(i % 1001, 4) AS n FROM range(1100000) rows(i)");
        engine.write("d", 1, "SELECT i % 32000 + 99 AS k, 'name ' || i % 31000 AS name FROM range(33000) rows(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    private static String check(String query) {
        return Explanation.of(engine.check(
                                VIEWS + query,
                                InProcess.OPTIONS.withRowsPerTask(query.contains(" f") ? 300_000 : 15_000))
                        .planned())
                .text();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            made from the groups | SELECT a, w, n % 2 AS m, count(*) AS c, avg(price * 2) FILTER (n > 0) AS p, min(x) AS l FROM t GROUP BY ROLLUP (a, w, m)
            made from the groups | SELECT a, w, count(DISTINCT n) AS c, count(DISTINCT w) AS e, sum(a) AS s FROM t GROUP BY CUBE (a, w)
            made from the groups | SELECT a, count(*) AS c, count_if(n > 0) AS p, count(DISTINCT n) AS e, avg(n) AS m FROM t WHERE x > 2 GROUP BY ROLLUP (a)
            made from the groups | SELECT n, count_if(n > 0) AS p FROM t GROUP BY ROLLUP (n)
            made from the groups | WITH s AS (FROM t WHERE x > 0) SELECT p, q, max(a) AS m FROM (SELECT a + 1 AS p, a + 1 AS q, a FROM s) GROUP BY p, q UNION ALL SELECT a + 1, 0, max(a) FROM s GROUP BY a + 1
            first groups by      | SELECT a, string_agg(DISTINCT w, ', ' ORDER BY w) AS s, avg(n) AS m, count(*) AS c FROM t GROUP BY a
            joined to its rows   | SELECT id, sum(n) OVER (PARTITION BY a) AS s, rank() OVER (PARTITION BY a ORDER BY n DESC) AS p, count(*) OVER () AS c FROM f QUALIFY p <= 3
            is begun before      | SELECT name, count(*) AS c, avg(n) AS m FROM f JOIN d USING (k) GROUP BY name
            is begun before      | SELECT name, count(n) AS c, max(n) AS m FROM d LEFT JOIN f USING (k) GROUP BY name
            in part where        | SELECT id, row_number() OVER (PARTITION BY w ORDER BY n NULLS FIRST, id) AS p FROM t QUALIFY p < 300
            in part where        | SELECT id, rank() OVER (PARTITION BY a ORDER BY x DESC) AS p FROM t QUALIFY p = 2
            in part where        | SELECT id, rank() OVER (ORDER BY concat('number ', n) DESC) AS p FROM t QUALIFY p <= 900
            in part where        | SELECT id, rank() OVER (ORDER BY n::HUGEINT * 999999999999999999 DESC) AS p FROM t QUALIFY p <= 900
            """)
    void aRewriteKeepsTheRows(String note, String query) {
        assertThat(check(query)).contains(note);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            made from the groups | SELECT a, median(n) AS m FROM t GROUP BY ROLLUP (a)
            is begun before      | SELECT name, count(*) AS c FROM d LEFT JOIN f USING (k) GROUP BY name
            in part where        | SELECT id, dense_rank() OVER (PARTITION BY a ORDER BY n) AS p FROM t QUALIFY p <= 2
            in part where        | SELECT id, rank() OVER u AS p, lead(id) OVER u AS l FROM t WINDOW u AS (ORDER BY x) QUALIFY p <= 2
            """)
    void aRewriteIsNotMadeWhereItWouldBeWrong(String note, String query) {
        assertThat(check(query)).doesNotContain(note);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "id // 7", "w, n", "'all'"})
    void callsInJavaHaveDuckDbsBits(String keys) {
        check("""
                SELECT arg_max(w, x) AS c1, min_by(n, x) FILTER (a = 2) AS c2, first(w ORDER BY n NULLS FIRST, id) AS c3,
                       last(n ORDER BY w DESC, id) AS c4, any_value(w ORDER BY id) AS c5, arg_min(x, w ORDER BY id DESC) AS c6
                FROM t GROUP BY %s""".formatted(keys.replace("'all'", "()")));
        check("""
                SELECT median(x) AS c1, median(n) AS c2, quantile_cont(x, 0.95) AS c3, quantile_cont(id * 123456789012345, 0.3) AS c4,
                       quantile_cont(n, 0.123::DOUBLE) FILTER (a = 1) AS c5, count(DISTINCT w) AS c6, count(DISTINCT round(x, 1)) AS c7,
                       quantile_cont(round(x, 1) + 3, 0.7) AS c8, median(1 / n) AS c9, quantile_cont(1 / (id %% 2), 0.6) AS c10
                FROM t GROUP BY %s""".formatted(keys.replace("'all'", "()")));
    }

    @Test
    void distinctValuesInRunsAndSparseKeysAreCounted() {
        check(
                "SELECT k % 9 AS g, count(DISTINCT id) AS c, avg(n) AS m FROM (SELECT * REPLACE (id // 4 AS id) FROM f) GROUP BY g");
        check(
                "SELECT n * 900 AS g, a * 70000 - id // 400000 AS h, count(k) AS c, sum(id) FILTER (id > 99999) AS s FROM f GROUP BY g, h");
    }

    @Test
    void expressionsInJavaHaveDuckDbsValues() {
        check("""
                SELECT id, date_diff('year', day, DATE '1970-06-01') AS y, date_diff('quarter', day, time::DATE) AS q,
                       date_diff('month', time, TIMESTAMP '1970-03-31 23:00:00') AS m, datediff('DAY', time, TIMESTAMP '1969-12-31 12:00:00') AS e,
                       (n > 0)::INTEGER + 1 AS p, w < v AS less, w IS DISTINCT FROM v AS other, upper(w) AS u
                FROM t""");
    }

    @Test
    void thoseOfValuesThatJavaLacksAreLeftToDuckDb() {
        check("""
                SELECT id, date_diff('day', time::TIMESTAMPTZ, day::TIMESTAMPTZ) AS e, date_diff('month', last_day(day), day) + 1 AS m,
                       regexp_matches(w, '[13]$')::INTEGER AS p
                FROM t""");
    }
}
