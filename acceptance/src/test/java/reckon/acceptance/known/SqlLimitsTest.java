package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.acceptance.planner.InProcess;
import reckon.plan.ReckonException;
import reckon.sql.reference.ReferenceRun;

/** SQL that is refused or fails without need. */
class SqlLimitsTest {
    private static final String START = "CREATE VIEW t AS FROM 't/*.parquet';\n";

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("t", 2, """
                SELECT i, i % 7 AS k, if(i = 0, 'none', i::VARCHAR) AS code FROM range(600) rows(i)""");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            FROM (FROM numbered) LIMIT 100 PERCENT                                                     | would have a gap
            FROM t JOIN (SELECT '3' AS k) USING (k) LIMIT 100 PERCENT                                  | without a cast
            SELECT bitstring_agg(k)::VARCHAR FROM t                                                    | needs its bounds
            SELECT i FROM t ORDER BY MAP {1: to_hours(i)} LIMIT 1                                      | intervals in a MAP
            SELECT a.i FROM t a, t b WHERE a.i = b.i AND b.i > 0 AND a.code::INTEGER + b.k > 0 AND b.code <> 'none' AND a.code::INTEGER = b.k | convert
            """)
    void validSqlRuns(String query, String cause) {
        String sql = START + "CREATE VIEW numbered AS SELECT next_number('A', i + 1) AS n FROM t;\n"
                + "CREATE TABLE result AS " + query;
        ExpectedToFail.because("valid SQL is refused or fails", () -> {
            try {
                engine.run(sql, InProcess.OPTIONS);
            } catch (ReckonException e) {
                if (!String.valueOf(e.getMessage()).contains(cause)) {
                    throw e;
                }
                throw new AssertionError(e);
            }
        });
    }

    @Test
    void theReferenceDrawsLots(@TempDir Path out) {
        String sql = START + "CREATE TABLE result AS SELECT rank() OVER (ORDER BY random()) AS place FROM t";
        engine.run(sql, InProcess.OPTIONS);
        ExpectedToFail.because(
                "the reference refuses a window ordered by random()",
                () -> assertThatCode(() -> reference(sql, out)).doesNotThrowAnyException());
    }

    @Test
    void theReferencePassesAnIntervalToASubquery(@TempDir Path out) {
        String sql = START + """
                CREATE TABLE result AS SELECT (SELECT count(*) FROM t WHERE to_days(k) < span) AS shorter
                FROM (SELECT to_hours(i) AS span FROM t)""";
        engine.run(sql, InProcess.OPTIONS);
        ExpectedToFail.because(
                "the reference refuses it even where 1 month and 30 days give one result",
                () -> assertThatCode(() -> reference(sql, out)).doesNotThrowAnyException());
    }

    private static void reference(String sql, Path out) {
        ReferenceRun.of(engine.input(), Map.of(), Map.of()).run("test.sql", sql, out);
    }
}
