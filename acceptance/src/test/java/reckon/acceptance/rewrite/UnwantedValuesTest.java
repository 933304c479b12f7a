package reckon.acceptance.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;
import reckon.acceptance.planner.InProcess;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;

/** In any plan, a view's formula fails only on the rows in which something reads it. A check reads all rows' ids. */
class UnwantedValuesTest {
    private static final String PIPELINE = """
            CREATE VIEW v AS SELECT id, upper(kind) AS kind, value::DECIMAL(9, 2) AS x, ln(qty) AS y FROM 't/*.parquet';
            CREATE VIEW doubled AS SELECT id, kind, 2 * x AS x FROM v;
            SELECT id FROM v GROUP BY id HAVING count(*) > 1;
            CREATE TABLE result AS\s""";
    private static final List<PlanOptions> PLANS = List.of(
            InProcess.OPTIONS,
            InProcess.OPTIONS.asNaive(),
            InProcess.OPTIONS.switchOff(Rule.MOVE_FILTERS),
            InProcess.OPTIONS.switchOff(Rule.INLINE_VIEWS));

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("t", 1, """
                FROM (VALUES (1, 'weight', '12.50', 1), (2, 'note', 'fragile', 0), (3, 'fee', '3', 0), (4, NULL, 'odd', 0))
                t(id, kind, value, qty)""");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT id, x, y FROM v WHERE kind = 'WEIGHT'                                                   | 1,12.50,0.0
            SELECT sum(x) FROM doubled WHERE kind <> 'NOTE'                                                | 31.00
            SELECT id FROM v WHERE kind IN ('WEIGHT', 'FEE') AND x < 5                                     | 3
            SELECT (SELECT x FROM v WHERE kind = 'FEE'), (SELECT x + y FROM v WHERE id = 1)                | 3.00,12.5
            SELECT x, y FROM v WHERE kind <> 'NOTE' AND x > 5                                              | 12.50,0.0
            SELECT count(*), sum(b.x) FROM v a LEFT JOIN (FROM v WHERE kind = 'FEE') b ON a.id < b.id      | 4,6.00
            """)
    void aRowThatItsReaderDropsFailsNothing(String query, String expected) {
        for (PlanOptions plan : PLANS) {
            Path output = engine.run(PIPELINE + query, plan).output();
            assertThat(RunningCluster.rows("SELECT COLUMNS(*)::VARCHAR FROM '" + output + "/result/*.parquet'"))
                    .containsExactly(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT x FROM v WHERE id < 3",
                "SELECT id FROM v WHERE kind = 'WEIGHT' OR x IS NULL",
                "SELECT x FROM v WHERE kind = 'WEIGHT' UNION ALL SELECT max(x) FROM doubled"
            })
    void oneThatItKeepsDoes(String query) {
        for (PlanOptions plan : PLANS) {
            assertThatThrownBy(() -> engine.run(PIPELINE + query, plan)).hasMessageContaining("fragile");
        }
    }

    @Test
    void norDoesARowThatAJoinDrops() {
        String sql = PIPELINE + "SELECT x FROM v JOIN (SELECT 'WEIGHT' AS kind) USING (kind)";
        engine.run(sql.replace("value::DECIMAL(9, 2)", "TRY_CAST(value AS DECIMAL(9, 2))"), PLANS.get(1));
        ExpectedToFail.because(
                "only a filter says where a value is wanted",
                () -> assertThatCode(() -> engine.run(sql, PLANS.get(1))).doesNotThrowAnyException());
    }
}
