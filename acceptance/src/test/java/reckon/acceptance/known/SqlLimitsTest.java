package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.acceptance.cluster.RunningCluster;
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
            SELECT a.i FROM t a, t b WHERE a.i = b.i AND b.i > 0 AND a.code::INTEGER + b.k > 0 AND b.code <> 'none' AND a.code::INTEGER = b.k UNION ALL SELECT i FROM t | convert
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

    /** A loan of 1,000.00 at 1% a month, of which 20.00 are paid each month. */
    @Test
    void aLoanIsPaidOffInOneListOfAliases() {
        String loan = "(SELECT (i + 999)::DECIMAL(12, 2) AS b0 FROM t WHERE i = 1)";
        String month = "(b%1$d + round(b%1$d * 0.01, 2) - 20)::DECIMAL(12, 2) AS b%2$d";
        String ctes = "WITH m0 AS " + loan + months(60, ", m%2$d AS (SELECT *, " + month + " FROM m%1$d)");
        Path output = engine.run(START + "CREATE TABLE result AS " + ctes + " FROM m60", InProcess.OPTIONS)
                .output();
        BigDecimal balance = new BigDecimal("1000.00");
        for (int paid = 0; paid < 60; paid++) {
            balance = balance.add(balance.movePointLeft(2).setScale(2, RoundingMode.HALF_UP))
                    .subtract(BigDecimal.valueOf(20));
        }
        assertThat(RunningCluster.rows("SELECT b60 FROM '" + output + "/result/*.parquet'"))
                .containsExactly(balance.toString());
        validSqlRuns("SELECT b0" + months(12, ", " + month) + " FROM " + loan, "grows too large");
    }

    private static String months(int count, String month) {
        return IntStream.range(0, count)
                .mapToObj(n -> month.formatted(n, n + 1))
                .collect(Collectors.joining());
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
