package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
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
import reckon.acceptance.planner.InProcess;
import reckon.sql.reference.ReferenceRun;

/** No check passes in silence, on the engine or in the reference run. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("ChecksTest")
class ChecksTest {
    private static final String START = "CREATE TABLE t AS FROM 't/*.parquet';\n";

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("t", 3, "SELECT i, NULL::VARCHAR AS error FROM range(30) rows(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            FROM t WHERE i > 26 => The check at line 2 found 3 rows, such as {'i': 27, 'error': NULL}
            SELECT i, i FROM t WHERE i = 7 -- error() => found 1 row: {'i': 7,
            SELECT NULL => found 1 row
            CREATE CHECK named AS SELECT CASE WHEN i = 3 THEN error('row three') END FROM t => row three
            CREATE CHECK named WARN AS SELECT CASE WHEN i < 0 THEN error('no') END FROM t => or leave WARN out
            FROM t ORDER BY i DESC LIMIT 4 PERCENT => found 1 row: {'i': 29
            SELECT (SELECT i FROM t WHERE i = 3) AS three => {'three': 3}
            CREATE VIEW v AS SELECT if(i < 0, error('no'), i) AS i FROM t; FROM v WHERE i = 5 => {'i': 5}
            SELECT error(NULL) => message that is NULL
            SELECT error('row ' || error) FROM t WHERE i = 3 => message that is NULL
            SELECT error(error) FROM t LIMIT 50 PERCENT => message that is NULL
            CREATE TABLE u AS SELECT if(i = 3, error(error), i) FROM t => message that is NULL
            CREATE TEMP TABLE unread AS SELECT error('row ' || i) FROM t WHERE i = 3 => row 3
            WITH error(i) AS (SELECT i FROM t WHERE i = 3) FROM error => found 1 row
            FROM (SELECT i FROM t WHERE i = 3) AS error(invoice) => found 1 row
            SELECT error('row ') || i FROM t WHERE i = 3 => found 1 row
            CREATE MACRO fail(x) AS upper(error(x)); SELECT fail(i) FROM t WHERE i = 3 => found 1 row
            SELECT i FROM t WHERE i = 3 ORDER BY error('row 3') => row
            SELECT i FROM (SELECT i, error('x') FROM t) JOIN t USING (i) WHERE i = 3 => found 1 row
            WITH unread AS (SELECT error('x')) FROM t WHERE i = 3 => found 1 row
            FROM t WHERE i = 3 AND EXISTS (SELECT error('x') FROM t) => found 1 row
            SELECT i FROM (SELECT i, error('x') FROM t) WHERE i = 3 LIMIT 100 PERCENT => found 1 row
            SELECT json_group_object(i, i) FROM t => found 1 row
            SELECT list_transform([i], x -> if(x = 3, error('row ' || x), x)) FROM t => row 3
            CREATE TABLE u AS SELECT i, if(i = 3, error('row 3'), i) FROM t; CREATE OR REPLACE TABLE u AS SELECT i FROM u => row 3
            CREATE VIEW v AS SELECT i, if(i = 3, error('row 3'), i) FROM t; CREATE VIEW w AS FROM v; CREATE TEMP TABLE u AS FROM w => row 3
            CREATE MACRO amount(x) AS coalesce(x, error('none')); SELECT i FROM t WHERE amount(i) < 1 => found 1 row
            CREATE MACRO amount(x) AS coalesce(x, error('none')); SELECT amount(i) FROM t WHERE i < 1 => found 1 row
            CREATE VIEW bad AS FROM t WHERE i = 3; SELECT i, if(i < 0, error('no'), i) FROM bad => found 1 row
            CREATE TABLE bad AS FROM t WHERE i = 3; FROM bad WHERE i >= 0 OR error('no') => found 1 row
            FROM t WHERE CASE WHEN i IS NULL THEN error('no') WHEN i = 3 THEN true ELSE false END => found 1 row
            FROM t WHERE if(i < 0, error('no'), true) AND i = 3 => found 1 row
            WITH c AS (SELECT if(i < 0, error('no'), i) FROM t WHERE i = 3) FROM c => found 1 row
            FROM t WHERE CASE WHEN i = 3 THEN 1.5 WHEN i >= 0 THEN 15 ELSE error('no') END < 5 => found 1 row
            FROM t WHERE CASE WHEN i = 3 THEN 1.5 WHEN i >= 0 THEN 1.5::INTEGER ELSE error('no') END < 2 => found 1 row
            WITH c AS (SELECT i, if(i < 0, error('negative'), i) AS x FROM t) SELECT a.x FROM c a JOIN c USING (i) => found 30 rows
            SELECT 'three' FROM t WHERE if(i < 0, error('no'), i) = 3 => found 1 row
            SELECT CASE WHEN i < 0 THEN error('no') WHEN i = 3 THEN 'a' ELSE 'b' END FROM t WHERE i = 3 => found 1 row
            SELECT count(*) FROM t WHERE if(i < 0, error('no'), i) = 3 => found 1 row
            SELECT i % 2 FROM t GROUP BY 1 HAVING min(if(i < 0, error('no'), i)) = 1 => found 1 row
            FROM t QUALIFY rank() OVER (ORDER BY i) = if(i < 0, error('no'), 1) => found 1 row
            FROM t a ANTI JOIN t b ON a.i + 1 = if(b.i < 0, error('no'), b.i) => found 1 row
            FROM t a JOIN t b ON a.i + 29 = if(b.i < 0, error('no'), b.i) => found 1 row
            SELECT if(i < 0, error('no'), i) FROM t EXCEPT SELECT i + 1 FROM t => found 1 row
            SELECT if(i < 0, error('no'), i) FROM t OFFSET 29 => found 1 row
            SELECT unnest(if(i < 0, error('no'), range(i - 28))) FROM t => found 1 row
            SELECT error('no') FROM t WHERE i < 0 UNION ALL SELECT 'three' FROM t WHERE i = 3 => found 1 row
            FROM t WHERE if(i < 0, error('no'), i) = 3 LIMIT 100 PERCENT => found 1 row
            SELECT i, if(i = 3, error('row 3'), i) FROM t WHERE i > 1 => row 3
            WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL FROM r WHERE n < 1) SELECT if(i < n - 1, error('no'), i) FROM t, r ORDER BY i => select nothing but that call
            CREATE VIEW s AS SELECT sum(i) AS a FROM t WHERE i > 0; SELECT a, if(a = b, b, error('no')) FROM s, (SELECT sum(i) AS b FROM t) => select nothing but that call
            SELECT i, if(i > (SELECT max(i) FROM t WHERE i > 3), error('no'), i) FROM t => select nothing but that call
            FROM t WHERE if(i < 0, error('negative'), true) LIMIT 50 PERCENT => select nothing but that call
            SELECT upper(if('2027' > '2', 'fine', error('no day'))), i FROM t => select nothing but that call
            SELECT sum(if(i < 0, error('negative'), i)) OVER (), unnest([if(false, error('no'), 1)]) FROM t => select nothing but that call
            FROM t a LEFT JOIN t b ON a.i = if(b.i < 0, error('negative'), b.i) => select nothing but that call
            FROM t WHERE CASE WHEN i < 0 THEN error('negative') ELSE true END => select nothing but that call
            SELECT max(x) FROM (SELECT if(i < 0, error('negative'), i) AS x FROM t UNION ALL SELECT 1) => select nothing but that call
            WITH c AS (SELECT i, if(i < 0, error('negative'), i) AS x FROM t) SELECT a.x FROM c a LEFT JOIN c USING (i) => select nothing but that call
            SELECT list_transform([i], x -> if(x < 0, error('negative'), x)) FROM t => select nothing but that call
            SELECT if(i < 0, error('negative'), i) FROM t LIMIT 50 PERCENT => select nothing but that call
            CREATE MACRO amount(x) AS coalesce(x, error('none')); SELECT i, amount(i) FROM t => found 30 rows
            CREATE TEMP TABLE u AS FROM t ORDER BY if(i = 3, error('row 3'), i) => row 3
            CREATE TABLE u AS FROM t ORDER BY if(i = 3, error('row 3'), i) => row 3
            CREATE MACRO error(message) AS NULL; FROM t WHERE i = 3 => found 1 row
            CREATE MACRO count_star() AS 0; CREATE MACRO concat(a, b) AS a; CREATE MACRO min(a, b) AS a; FROM t WHERE min(i, 0) = 3 => found 1 row
            """)
    void fails(String check, String message, @TempDir Path out) {
        assertThatThrownBy(() -> engine.run(START + check, InProcess.OPTIONS.withRowsPerTask(5)))
                .hasMessageContaining(message);
        assertThatThrownBy(() ->
                        ReferenceRun.of(engine.input(), Map.of(), Map.of()).run("test.sql", START + check, out))
                .hasMessageContaining(message);
    }

    @Test
    void everyCheckThatFindsRowsIsReported(@TempDir Path out) {
        String sql = START + """
                SELECT i FROM t WHERE i > 26;
                CREATE TABLE bills AS SELECT i, next_number('S', row_number() OVER (ORDER BY i)) AS no FROM t;
                SELECT i FROM t WHERE i < 0; SELECT no FROM bills WHERE i = 4;
                CREATE OR REPLACE TABLE t AS FROM t WHERE i < 2;
                SELECT repeat('x', 9000) AS long FROM t;
                """;
        String[] parts = {
            "3 checks found rows: 3 at line 2, 1 at line 4, 2 at line 6. ",
            "The check at line 2 found 3 rows, such as {'i': 27} and {'i': 29}. ",
            "The check at line 4 found 1 row: {'no': 5}. The check at line 6 found 2 rows, such as {'long': xxx"
        };
        assertThatThrownBy(() -> engine.run(sql, InProcess.OPTIONS.withRowsPerTask(5)))
                .hasMessageContainingAll(parts);
        assertThatThrownBy(() ->
                        ReferenceRun.of(engine.input(), Map.of(), Map.of()).run("test.sql", sql, out))
                .hasMessageContainingAll(parts);
    }

    @Test
    void aCheckThatPassesIsNotNamedAndTheReferenceReportsOneBeforeALaterError(@TempDir Path out) {
        String sql = START + "FROM t WHERE i < 0;\nSELECT i FROM t WHERE i = 3;\n";
        assertThatThrownBy(() -> engine.run(sql, InProcess.OPTIONS))
                .hasMessageContaining("line 3 found 1 row")
                .hasMessageNotContaining("line 2");
        assertThatThrownBy(() -> ReferenceRun.of(engine.input(), Map.of(), Map.of())
                        .run("test.sql", sql + "CREATE TABLE u AS SELECT ('x' || i)::INT FROM t", out))
                .hasMessageContaining("line 3 found 1 row")
                .hasMessageNotContaining(":2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM t WHERE i < 0",
                "CREATE CHECK named AS SELECT CASE WHEN i < 0 THEN error('negative') END FROM t",
                "CREATE MACRO plus(a, b) AS a + coalesce(b, error('none')); CREATE TABLE u AS SELECT plus(NULL, i) AS n FROM t",
                "SELECT CASE WHEN i < 0 THEN error('no') WHEN i < 9 THEN 1 ELSE 1.0 END FROM t WHERE i > 3",
                "FROM t WHERE coalesce(i, error('none')) < 0",
                "WITH c AS (SELECT if(i < 0, error('no'), true) FROM t WHERE i > 3) FROM c",
                "CREATE VIEW v AS FROM t WHERE i > 3; SELECT if(i > 0, 'ok', error('no')), 'rule 7' FROM v",
                "SELECT count(CASE WHEN i < 0 THEN error('no') WHEN i > 99 THEN error('no') END) FROM t WHERE i > 3",
                "SELECT if(i < 0, error('no'), 1) FROM t WHERE i > 3 UNION ALL SELECT if(i < 0, error('no'), 2) FROM t",
                "SELECT CASE WHEN getvariable('day') = '' THEN error('no day') END",
                "SELECT error('negative ') || i FROM t WHERE i < 0",
                "SELECT CASE WHEN i < 0 THEN error('negative') END FROM t",
                "CREATE MACRO fail() AS error('no'); CREATE MACRO expect(x) AS if(x, 1, fail()); SELECT expect(i >= 0) FROM t",
                "CREATE TEMP TABLE u AS SELECT if(i < 0, error('no'), i) FROM t"
            })
    void passes(String check) {
        engine.check(START + check, InProcess.OPTIONS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE u AS SELECT coalesce(error, error('none for ') || i) FROM t",
                "CREATE MACRO rate(x) AS if(x < 3, '3', error('none for ') || x); CREATE TABLE u AS SELECT rate(i) FROM t",
                "CREATE MACRO fail(why) AS error(why); CREATE TABLE u AS SELECT coalesce(error, fail('none for ') || i) FROM t",
                "CREATE MACRO fail(x) AS error('none for ') || x; CREATE MACRO known(x, y) AS coalesce(x, fail(y)); CREATE TABLE u AS SELECT known(error, i) FROM t",
                "CREATE MACRO labelled(a, b) AS a || b; CREATE TABLE u AS SELECT coalesce(error, labelled(error('none'), i)) FROM t",
                "CREATE MACRO rates() AS TABLE SELECT coalesce(error, error('none for ') || i) FROM t; CREATE TABLE u AS FROM rates()",
                "CREATE TABLE u AS SELECT coalesce(i * CASE WHEN i < 0 THEN error('negative') END, 0) FROM t",
                "CREATE TABLE u AS SELECT i + coalesce(i * CASE WHEN i < 0 THEN error('negative') END, 0) AS i FROM t",
                "CREATE TABLE u AS SELECT i * if(i >= 0, NULL, coalesce(NULL, error('negative'))) FROM t",
                "CREATE TABLE u AS SELECT i * (SELECT error('negative') WHERE i < 0) FROM t",
                "CREATE TABLE u AS SELECT i * g AS g FROM (SELECT i, CASE WHEN i < 0 THEN error('negative') END AS g FROM t)",
                "FROM t WHERE coalesce(error, error('none for ') || i) = 'late'",
                "SELECT if(i < 0, error('negative'), i), if(i = 3, 1 + error('three'), i) FROM t"
            })
    void anErrorThatDuckDbDropsIsRefused(String statement) {
        assertThatThrownBy(() -> engine.plan(START + statement, InProcess.OPTIONS))
                .hasMessageContaining("would be NULL and raise nothing");
    }

    @Test
    void anErrorThatDuckDbKeepsIsNotRefused() {
        engine.check(START + """
                CREATE TABLE u AS SELECT 1 + count(CASE WHEN i < 0 THEN error('negative') END) AS n,
                    (SELECT string_agg(if(i < 0, error('negative'), NULL)) FROM t) AS s,
                    max(i * CASE WHEN i < 0 THEN error('negative') ELSE 1 END) AS m,
                    min(concat('a', CASE WHEN i < 0 THEN error('negative') END)) AS c FROM t""", InProcess.OPTIONS);
    }
}
