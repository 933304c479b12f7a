package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.planner.InProcess;
import reckon.sql.reference.ReferenceRun;

/** A text that is compared with a number or a date fits exactly or fails, wherever the comparison stands. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("ComparedTextsTest")
class ComparedTextsTest {
    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("t", 1, """
                SELECT 3 AS k, '2.60' AS cut, '3.0' AS whole, '1.23457E+17' AS id, DATE '2027-01-04' AS day, \
                '2027-01-04 10:00' AS noon, '2027-01-04 00:00:00' AS midnight""");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    private static String pipeline(String query) {
        return """
                CREATE MACRO same(x) AS x;
                CREATE MACRO times_in(x) AS from_json(x, '["TIMESTAMP"]');
                CREATE MACRO times(x) AS TRY_CAST(x AS TIMESTAMP[]);
                CREATE MACRO dated(x) AS TRY(x::STRUCT(day DATE, k INTEGER));
                CREATE MACRO is_three(x) AS x = 3;
                CREATE MACRO rounded(x) AS (trim(x)::INTEGER);
                CREATE MACRO also_rounded(x) AS rounded(x);
                CREATE MACRO rounds_to_three(x) AS CAST(x AS INTEGER) = 3;
                CREATE MACRO id_of(x) AS x::BIGINT;
                CREATE MACRO or_else(x, y) AS coalesce(x, y);
                CREATE MACRO day_of(x) AS x::DATE, (x, y) AS x::DATE + y;
                CREATE MACRO whole_of(x) AS (x || '')::INTEGER, (x, y) AS x || y;
                CREATE VIEW t AS FROM 't/*.parquet';
                CREATE TABLE result AS\s""" + (query.startsWith("SELECT") ? query : "SELECT " + query + " AS v FROM t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cut AS u, u = 3",
                "max(cut) OVER () = 3",
                "(SELECT max(cut) FROM t) = 3",
                "unnest([cut]) = 3",
                "SELECT trim(cut) = 3 FROM t GROUP BY trim(cut)",
                "SELECT cut || k::INTEGER = 3 FROM t GROUP BY cut || k::INTEGER",
                "SELECT k FROM t GROUP BY k HAVING max(cut) = 3",
                "cut::TEXT = 3",
                "SELECT cut::INTEGER AS cut FROM t WHERE cut = 3",
                "cut::TEXT AS u, u = 3",
                "CAST(cut AS VARCHAR) IN (3, 4)",
                "SELECT 1 FROM t a JOIN t b ON CAST(a.cut AS VARCHAR) = b.k",
                "(SELECT count(*) FROM (SELECT t.cut AS k) a JOIN t b USING (k))",
                "(json_object('a', cut) -> 'a') = 3",
                "cut::JSON = 3",
                "same(cut) = 3",
                "is_three(cut)",
                "list_filter([cut], x -> x = 3)",
                "CASE cut WHEN 3 THEN 1 END",
                "whole || '000000000000000001' = 3",
                "'2.6' IN (SELECT k FROM t)",
                "'2.6' IN [k]",
                "list_position([k], '2.6')",
                "k = '2.6'::TEXT",
                "k = '2.' || '6'",
                "k * CASE WHEN '2.6' = 3 THEN 2 ELSE 1 END",
                "k * if('2.' || '6' IN (3, 4), 2, 1)",
                "k * is_three('2.6')::INTEGER",
                "coalesce(nullif(k, k), '2.60')",
                "or_else(nullif(k, k), '2.60')",
                "CASE WHEN k = 0 THEN 0.00 ELSE '0.005' END",
                "greatest(k, '3.6')",
                "[k, '2.6']",
                "[k] = '[2.6]'",
                "left(cut, '2.6')",
                "SELECT * FROM (VALUES (1), ('2.6'))",
                "k * coalesce(NULL::INTEGER, '2.6')",
                "k * greatest(1, '2.6')",
                "k * (2 * '2.6')",
                "k * or_else(NULL::INTEGER, '2.6')",
                "lag(k, 1, cut) OVER ()",
                "lead(day, 1, noon) OVER ()",
                "list_resize([k], 2, cut)",
                "coalesce(nullif(day, day), '2027-01-04 10:00')",
                "date_diff('hour', day, '2027-01-04 10:00')",
                "date_sub('day', day, '2027-01-05 10:00')",
                "day < coalesce(nullif(day, day), '2027-01-04 10:00')",
                "noon::TIMESTAMP <= coalesce(nullif(day, day), '2027-01-04 23:59:59')",
                "date_part('hour', coalesce(nullif(day, day), '2027-01-04 10:00'))",
                "day = '9999-12-31 23:59:59'",
                "whole_of(cut, '') = 3",
                "SELECT * FROM (WITH RECURSIVE r(x) AS (SELECT 1 UNION ALL SELECT cut FROM r, t WHERE x < 2) FROM r)",
                "day = noon",
                "SELECT 1 FROM t a JOIN t b ON a.day = b.noon",
                "day = getvariable('day') || ' 18:00'",
                "'2027-01-04 18:00' IN (SELECT day FROM t)"
            })
    void aTextThatDoesNotFitFails(String query, @TempDir Path out) {
        assertBothFail(pipeline(query), "cannot hold all", out);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT cut = 3 FROM t LIMIT 100 PERCENT                | cannot hold all
            SELECT max(trim(cut)) IN (3, 4) FROM t LIMIT 1 PERCENT | cannot hold all
            SELECT id = k::BIGINT FROM t LIMIT 100 PERCENT         | last digits
            id_of(id)                                              | last digits
            concat(noon, ':00 PM') = day::TIMESTAMP                | not wholly
            [concat(noon, ':00 PM')]::TIMESTAMP[]                  | not wholly
            """)
    void sqlThatRunsAsItIsWrittenHasTheSameGuards(String query, String message, @TempDir Path out) {
        assertBothFail(pipeline(query), message, out);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "from_json(to_json([noon || ':00 PM', noon]), '[\"TIMESTAMP\"]')",
                "json_transform(json_object('at', noon || ':00 PM', 'k', k), '{\"at\": \"TIMESTAMP\", \"k\": \"INTEGER\"}').at",
                "TRY_CAST([noon || ':00 PM', noon] AS TIMESTAMP[])",
                "TRY([noon || ':00 PM']::TIMESTAMP[])",
                "TRY_CAST((SELECT [noon || ':00 PM']) AS TIMESTAMP[])",
                "times_in(to_json([noon || ':00 PM', noon]))",
                "times([noon || ':00 PM', noon])",
                "times('[' || noon || ':00 PM]') || times(to_json([noon || ':00 PM', noon]))",
                "times([day]) || times([noon::TIMESTAMPTZ]) || times(NULL) || times(['2027-01-04'])",
                "SELECT times([noon || ':00 PM']) AS v, count(*) FROM t GROUP BY times([noon || ':00 PM'])",
                "[dated({day: '04/01/2' || k, k: whole}), dated({day: noon, k: k}), dated({day: day, k: whole})]",
                "TRY_CAST(to_json({day: '04/01/2' || k}) AS STRUCT(day DATE))"
            })
    void theReferenceTooGivesNullForANestedTimeThatIsNotWhole(String query) {
        engine.check(pipeline(query), InProcess.OPTIONS);
    }

    private static void assertBothFail(String sql, String message, Path out) {
        assertThatThrownBy(() -> engine.run(sql, InProcess.OPTIONS)).hasMessageContaining(message);
        ReferenceRun reference =
                new ReferenceRun(engine.input(), null, Map.of("day", "2027-01-04"), Map.of(), "UTC", 1, true);
        assertThatThrownBy(() -> reference.run("test.sql", sql, out)).hasMessageContaining(message);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "whole AS u, u = 3 AND max(whole) OVER () = 3 AND whole::TEXT = 3 AND whole::JSON = 3",
                "day = midnight AND day = getvariable('day') || ' 00:00' AND day <= '2027-01-04 23:59:59'",
                "cut::INTEGER AS u, u = 3 AND (cut) :: DECIMAL(3, 0) = 3 AND TRY_CAST(cut AS INTEGER) = 3",
                "SELECT rounded(cut) AS u, u AS w, w = 3, list_filter([cut], x -> x::INTEGER = 3) FROM t WHERE u = 3",
                "rounded(cut) = 3 AND also_rounded(cut) = 3 AND rounds_to_three(cut)",
                "max(cut) OVER ()::INTEGER = 3 AND CAST((SELECT max(cut) FROM t) AS INTEGER) = 3",
                "noon::DATE = day AND date(noon) = day AND day = DATE '2027-01-04 10:00' AND k = '2.6'::INTEGER",
                "SELECT 1 FROM t a JOIN t b ON a.cut::INTEGER = b.k AND CAST(a.noon AS DATE) = b.day",
                "noon::DATE IN (SELECT day FROM t) AND day IN (SELECT noon::DATE FROM t) AND cut::INTEGER IN [k]",
                "k * CASE WHEN '3' = 3 AND getvariable('day') = DATE '2027-01-04' THEN 2 END",
                "SELECT whole::BIGINT, k::BIGINT, NULL::BIGINT, '7'::BIGINT FROM t GROUP BY t.whole::BIGINT, k LIMIT 100 PERCENT",
                "SELECT whole::BIGINT AS n, n + 1, unnest([whole])::BIGINT, (random() * 0)::BIGINT, x FROM t, (SELECT whole::BIGINT AS x)",
                "SELECT whole::BIGINT, TRY_CAST(id AS BIGINT), to_json(k)::BIGINT, (k > 1)::BIGINT, lag(k, 1::BIGINT) OVER () FROM t",
                "SELECT whole = 3, trim(whole) IN (k, 4), whole::JSON = 3, (SELECT whole) = k FROM t LIMIT 100 PERCENT",
                "SELECT coalesce(nullif(day, day), '9999-12-31 23:59:59'), if(k = 0, day, '2999-12-31 23:59:59') FROM t",
                "SELECT coalesce(day, '9999-12-31T23:59:59'), lead(day, 1, '9999-12-31 23:59:59') OVER () FROM t LIMIT 100 PERCENT",
                "date_diff('day', day, '2027-01-05 10:00') + datediff('MONTH', '2026-12-31 23:00', day)",
                "day BETWEEN day AND coalesce(nullif(day, day), '2027-01-04 23:59:59') AND day <= least(day, '2027-01-04 10:00')",
                "year(greatest(day, '2028-01-04 10:00')) + extract(month FROM CASE WHEN k = 0 THEN day ELSE '2027-03-04 10:00' END)",
                "is_three(whole) AND id_of(whole) = 3",
                "day_of(noon) = day AND day_of(noon, 0) = day AND whole_of(cut) = 3",
                "SELECT coalesce(k, '3.0'), greatest(day, getvariable('day')), [k] = '[3]', lag(k, 1, whole) OVER () FROM t",
                "SELECT rounded('2.6'), k * also_rounded('2.6'), day_of('2027-01-04 10:00'), date('2027-01-04 10:00') FROM t",
                "SELECT '2.6' AS s, s::INTEGER, cast_to_type('2.6', k), '[2.6]'::INTEGER[], lag(k, 1, cut::INTEGER) OVER () FROM t",
                "SELECT coalesce(day, noon::DATE), INTERVAL '2' DAY, k * coalesce(NULL, '2.6'::INTEGER), COLUMNS('cut')::INTEGER FROM t",
                "SELECT whole::BIGINT FROM t WHERE day = getvariable('day')[:8] || '04' LIMIT 100 PERCENT"
            })
    void oneThatFitsOrIsCastPasses(String query) {
        engine.check(pipeline(query), InProcess.OPTIONS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"id::BIGINT", "CAST(trim(id) AS DECIMAL(20, 0))", "[x::BIGINT FOR x IN [id]]"})
    void anIdThatLostItsDigitsFailsInAStatementThatRunsWhole(String cast, @TempDir Path out) {
        assertBothFail(pipeline("SELECT " + cast + " FROM t LIMIT 100 PERCENT"), "last digits", out);
    }
}
