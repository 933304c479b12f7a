package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;
import reckon.sql.Sql;

/** The order in which rows reach a task never decides between values that are equal but look different. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("EqualValuesTest")
class EqualValuesTest {
    private static final String ROWS = "SELECT range % 2 AS odd, range // 2 % 2 AS k FROM range(8) ORDER BY range ";
    private static final List<String> PAIRS = List.of(
            "['0.0', '-0.0'][odd + 1]::DOUBLE",
            "['nan', '-nan'][odd + 1]::FLOAT",
            "['1 day', '24 hours'][odd + 1]::INTERVAL",
            "['1 month', '30 days'][odd + 1]::INTERVAL",
            "[['0.0', '-0.0'][odd + 1]::DOUBLE]");

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("forwards", 1, ROWS + "ASC");
        engine.write("backwards", 1, ROWS + "DESC");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT x FROM t",
                "SELECT k, x, count(*) FROM t GROUP BY ALL",
                "SELECT k, min(x), max(x) FILTER (k = 1), min(DISTINCT x) FROM t GROUP BY k",
                "SELECT first(x), list(x), arg_max(x, k) FROM t",
                "SELECT DISTINCT ON (k) k, x FROM t",
                "SELECT x FROM t ORDER BY x LIMIT 3",
                "SELECT x, row_number() OVER (PARTITION BY x), lag(x) OVER (ORDER BY x) FROM t",
                "SELECT k, min(x) OVER (PARTITION BY k), first_value(x) OVER (ORDER BY x) FROM t",
                "FROM t INTERSECT FROM t",
                "SELECT k, list(DISTINCT x), string_agg(DISTINCT x, ' '), histogram(x) FROM t GROUP BY k",
                "SELECT min(x, 3), max(x, 1), quantile_disc(x, [0.1, 0.9]), median(x), mode(x) FROM t",
                "SELECT k, list(DISTINCT x) OVER (), mode(x) OVER (PARTITION BY k), median(x) OVER () FROM t",
                "SELECT x FROM t LIMIT 25%"
            })
    void arrivalDoesNotShow(String query) {
        for (String pair : PAIRS) {
            assertThat(text("backwards", pair, query)).as(pair).isEqualTo(text("forwards", pair, query));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"GROUP", "TIES"})
    void arrivalDoesNotPlacePeersInAFrameThatExcludesThem(String exclusion) {
        String query = "SELECT k, x, count(*) OVER (ORDER BY k ROWS 1 PRECEDING EXCLUDE " + exclusion + ") FROM t";
        assertThat(text("backwards", "odd", query)).isEqualTo(text("forwards", "odd", query));
    }

    @Test
    void arrivalDoesNotBreakTheTiesOfFill() {
        String query = "SELECT k, x, fill(x) OVER (ORDER BY k) FROM (FROM t UNION ALL SELECT 2, NULL)";
        assertThat(text("backwards", "odd + k * k", query)).isEqualTo(text("forwards", "odd + k * k", query));
    }

    /** The first window is Java's, and the second DuckDB's. */
    @ParameterizedTest
    @ValueSource(strings = {"[NULL, @]", "{'n': 1, 'at': array_value(@)}", "MAP {1: ['0.0', '-0.0'][odd + 1]::DOUBLE}"})
    void bothKindsOfOperatorBreakATieOfNestedValuesAlike(String nesting) {
        for (String pair : PAIRS) {
            String value = nesting.replace("@", pair);
            assertThat(text("forwards", value, "SELECT x, row_number() OVER (ORDER BY x) FROM t"))
                    .as(value)
                    .isEqualTo(text(
                            "forwards", value, "SELECT x, count(*) OVER (ORDER BY x ROWS UNBOUNDED PRECEDING) FROM t"));
        }
    }

    @Test
    void arrivalDoesNotShowInAMedian() {
        String query = "SELECT median(x), quantile_disc(x, 0.1), mode(x) FROM t";
        assertThat(text("backwards", PAIRS.getFirst(), query)).containsExactly("(0.0, 0.0, 0.0)");
        assertThat(text("forwards", PAIRS.getFirst(), query)).containsExactly("(0.0, 0.0, 0.0)");
    }

    @Test
    void aNegativeZeroThatStandsAloneKeepsItsSign() {
        assertThat(text("forwards", "['-0.0', '-1.5'][k + 1]::DOUBLE", "SELECT x, min(x), max(x) FROM t GROUP BY x"))
                .containsExactly("(-0.0, -0.0, -0.0)", "(-1.5, -1.5, -1.5)");
    }

    private static List<String> text(String input, String value, String query) {
        String sql = """
                CREATE VIEW t AS SELECT k, %s AS x FROM '%s/*.parquet';
                CREATE TEMP TABLE found AS %s;
                CREATE TABLE result AS SELECT row(*COLUMNS(*))::VARCHAR AS text FROM found""".formatted(value, input, query);
        Path output = engine.run(sql, InProcess.OPTIONS).output();
        return RunningCluster.rows("FROM " + Sql.literal(output + "/result/*.parquet") + " ORDER BY ALL");
    }
}
