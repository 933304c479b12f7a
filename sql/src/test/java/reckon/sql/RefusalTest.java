package reckon.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.ReckonException;
import reckon.sql.bind.Binder;
import reckon.sql.bind.BinderTest;

/** What cannot run is refused before anything starts, with the file, the line and the cause. */
class RefusalTest {
    /** Each statement stands at line 2, and ~ is a line break. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CREATE TABLE t AS SELECT 'éééééééé',~nope~FROM v                  | 3 | "nope" not found
            CREATE TABLE t AS~FROM read_parquet(~'x')~WHERE a = = 1           | 5 | syntax error
            CREATE TABLE t AS FROM missing                                    | 2 | missing does not exist
            CREATE TABLE t AS SELECT~'open                                    | 3 | never closed
            CREATE TABLE t AS SELECT (1~;                                     | 2 | ( is never closed
            CREATE TABLE t AS SELECT 1~), (SELECT 2                           | 3 | closes nothing
            /* open                                                           | 2 | never closed
            INSERT INTO v VALUES (1)                                          | 2 | INSERT is not supported
            SET threads = 1                                                   | 2 | SET is not supported
            COPY v TO 'x.csv'                                                 | 2 | COPY is not supported
            CREATE TYPE mood AS ENUM ('a')                                    | 2 | CREATE TYPE is not supported
            CREATE TABLE t (a INTEGER)                                        | 2 | a column list has only names
            CREATE TABLE other.t AS FROM v                                    | 2 | without a schema
            CREATE TABLE "../t" AS FROM v                                     | 2 | cannot be a folder's
            CREATE TABLE ".t" AS FROM v                                       | 2 | cannot be a folder's
            CREATE TABLE V AS SELECT 1                                        | 2 | already defined at line 1
            CREATE VIEW w AS FROM v;~CREATE OR REPLACE VIEW v AS SELECT 2     | 3 | the view w reads it
            CREATE MACRO next_number(s, n) AS n                               | 2 | built in
            CREATE VIEW w AS FROM v                                           | 1 | no output
            SELECT~getvariable('night')                                       | 3 | night is not set
            SELECT getvariable('d' + 'ay')                                    | 2 | plain name
            FROM query(getvariable('odd'))                                    | 2 | query is not supported
            CREATE MACRO m(q) AS TABLE FROM v, query(q) AS materialized(a)    | 2 | query is not supported
            SELECT (INTERVAL 1 DAY).ago() FROM v LIMIT 5%                     | 2 | cannot also use ago
            SELECT $day                                                       | 2 | no $ or ? parameters
            FROM (SELECT MAP {1: INTERVAL 1 DAY} AS m) ORDER BY m             | 2 | intervals in a MAP
            SELECT min(MAP {1: INTERVAL 1 DAY}) FROM v                        | 2 | intervals in a MAP
            SELECT ?                                                          | 2 | parameter
            FROM read_parquet('/data/x.parquet')                              | 2 | not under the run's input
            FROM read_csv(['a.csv', 'a/../../b.csv'])                         | 2 | not under the run's input
            FROM 's3://bucket/x.parquet'                                      | 2 | not under the run's input
            FROM read_parquet('published/../x.parquet')                       | 2 | not under the run's input
            FROM read_parquet(['published/*/t/*', 'x'])                       | 2 | of their own
            FROM read_parquet('published/*/misspelt/*.parquet')               | 2 | nothing is published
            CREATE TABLE Billed AS FROM 'published/*/billed/*.parquet'        | 2 | is published as Billed
            FROM read_parquet((SELECT 'x' FROM v))                            | 2 | it reads a table
            FROM read_parquet(CAST(current_date AS VARCHAR))                  | 2 | pass the value with --set
            CREATE MACRO m(p) AS TABLE FROM read_parquet(p)                   | 2 | must be a constant
            FROM read_text('x.text')                                          | 2 | read_text is not supported
            FROM 'x.json'                                                     | 2 | read_parquet, read_csv
            FROM glob('*')                                                    | 2 | read_parquet, read_csv
            FROM duckdb_settings()                                            | 2 | duckdb_settings is not supported
            FROM information_schema.tables                                    | 2 | is not supported
            DESCRIBE v                                                        | 2 | DESCRIBE is not supported
            SELECT current_setting('threads')                                 | 2 | current_setting is not supported
            SELECT pg_sleep(a) FROM v                                         | 2 | sleep_ms is not supported
            SELECT get_bit('0110010'::BIT, 2)                                 | 2 | such as a BIT string
            SELECT rowid FROM v                                               | 2 | rowid is not supported
            CREATE TABLE t AS SELECT 'a'::ENUM('a') AS e                      | 2 | the column "e" has the type ENUM
            CREATE TABLE t AS SELECT 'a' COLLATE NOCASE AS s                  | 2 | the column "s" has a collation
            PIVOT v ON a USING count(*)                                       | 2 | PIVOT needs its values listed
            FROM v POSITIONAL JOIN v w                                        | 2 | POSITIONAL JOIN is not supported
            FROM v ASOF JOIN v w USING (a) POSITIONAL JOIN v u                | 2 | POSITIONAL JOIN is not supported
            SELECT CASE WHEN a > 0 THEN next_number('A', 1) END FROM v        | 2 | inside CASE
            SELECT next_number('A', a) FROM v LIMIT 5%                        | 2 | cannot also use next_number
            CREATE MACRO m(x) AS x;~SELECT m(a) FROM v LIMIT 5%               | 3 | cannot also use a macro
            """)
    void namesTheLineAndTheCause(String statement, int line, String cause) {
        assertRefused("CREATE VIEW v AS SELECT 1 AS a;\n" + statement.replace('~', '\n'), line, cause);
    }

    @Test
    void namesTheLimitThatIsPassed() {
        assertRefused("SELECT 1 -- " + "x".repeat(Limits.CHARACTERS), 1, "the limit is 1000000");
        assertRefused("SELECT 1;".repeat(Limits.STATEMENTS + 1), 1, "the limit is 2000");
        assertRefused("SELECT " + "(".repeat(10_000) + "1" + ")".repeat(10_000), 1, "more than 100 deep");
        assertRefused("SELECT a" + " + a".repeat(300) + " FROM 'x.csv'", 1, "more than 200 deep");
        assertRefused("SELECT 1" + " + 1".repeat(100_000), 1, "deep");
        assertRefused("SELECT " + "NOT ".repeat(100_000) + "true", 1, "deep");
        assertRefused("SELECT " + "CASE WHEN true THEN ".repeat(10_000) + "1" + " END".repeat(10_000), 1, "deep");
        assertRefused("SELECT 1 FROM 'x.csv'" + " CROSS JOIN 'x.csv'".repeat(300), 1, "more than 200 operators");
    }

    private static void assertRefused(String sql, int line, String cause) {
        assertThatExceptionOfType(ReckonException.class)
                .isThrownBy(() -> Binder.bind("night.sql", sql, Workbench.SETTINGS, BinderTest::oneColumn))
                .withMessageStartingWith("night.sql:" + line + ": ")
                .withMessageContaining(cause)
                .satisfies(e -> assertThat(e.kind()).isEqualTo(ReckonException.Kind.USAGE));
    }
}
