package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;

/** The tax in a gross 10.05 is 1.675, which DOUBLEs miss by more than a single quotient could. */
class LostFractionsTest {
    private static final String REPORT = "CREATE VIEW o AS FROM 'o/*.parquet';";
    private static final String BILL =
            REPORT + "CREATE TABLE ids AS SELECT id FROM o; CREATE UNIQUE INDEX i ON ids (id);";

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("o", 1, "SELECT 1 AS id, 10.05::DECIMAL(12, 2) AS gross");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT round(gross::DOUBLE, 2) AS x FROM o",
                "SELECT unnest([gross::DOUBLE]) AS x FROM o",
                "SELECT fsum(gross) AS x FROM o",
                "SELECT {price: round(gross / 1, 2), weight: sqrt(id)}.price AS x FROM o"
            })
    void aBillFromExactNumbersIsExact(String price) {
        String tax = "CREATE TABLE t AS SELECT round(x - x / 1.2, 2)::DECIMAL(9, 2) FROM (" + price + ")";
        Path output = engine.run(BILL + tax, InProcess.OPTIONS).output();
        var rows = RunningCluster.rows("FROM '" + output + "/t/*.parquet'");
        assertThat(rows).containsExactly("1.68");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT product(gross) AS x FROM o", "SELECT gross * 3 * f AS x FROM o, repeat(1 / 3, 1) r(f)"})
    void aBillWhoseFractionIsLostIsRefused(String price) {
        String tax = "CREATE TABLE t AS SELECT round(%s - %1$s / 1.2, 2)::DECIMAL(9, 2) FROM (" + price + ")";
        assertThatCode(() -> engine.plan(BILL + tax.formatted("x"), InProcess.OPTIONS))
                .hasMessageContaining("inexact(x)");
        assertThatCode(() -> engine.run(BILL + tax.formatted("inexact(x)"), InProcess.OPTIONS))
                .doesNotThrowAnyException();
    }

    @Test
    void equalQuotientsOfHugeIntegersShareARankInAStatementThatRunsWhole() {
        String sql = """
                CREATE TABLE t AS SELECT rank() OVER (ORDER BY a / b)
                FROM (VALUES (9007199254740993, 3), (3002399751580331, 1)) v(a, b)""";
        Function<String, List<String>> ranks = text -> RunningCluster.rows(
                "FROM '" + engine.run(text, InProcess.OPTIONS).output() + "/t/*.parquet'");
        assertThat(ranks.apply(sql)).containsExactly("1", "1");
        List<String> whole = ranks.apply(sql + " LIMIT 100 PERCENT");
        ExpectedToFail.because("it sorts their DOUBLEs", () -> assertThat(whole).containsExactly("1", "1"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                REPORT + "CREATE TABLE t AS SELECT round(gross / 1.2, 2) FROM o USING SAMPLE 10",
                BILL + "CREATE CHECK dear AS SELECT 'net ' || gross / 1.2 FROM o WHERE gross > 100",
                BILL + "CREATE TABLE t AS SELECT 'zone ' || (ceil(id / 100) + 1) FROM o"
            })
    void soundSqlWithAQuotientRuns(String sql) {
        ExpectedToFail.because(
                "a quotient is refused where it could be exact or is only shown",
                () -> assertThatCode(() -> engine.plan(sql, InProcess.OPTIONS)).doesNotThrowAnyException());
    }
}
