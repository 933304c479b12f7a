package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.Stage;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;

/** A table is written by a step for each branch of the union that reaches it. */
class SkippedBranchesTest {
    private static final PlanOptions SPREAD = InProcess.OPTIONS.withRowsPerTask(100);
    private static final String UNION = """
            CREATE VIEW a AS FROM read_parquet('a/*.parquet');
            CREATE VIEW b AS FROM read_parquet('b/*.parquet');
            CREATE VIEW v AS (FROM a) UNION ALL (%s);
            CREATE TABLE chosen AS FROM v WHERE %s;
            """;
    private static final String SHARED = UNION + "CREATE TABLE whole AS FROM v;";

    @TempDir
    static Path folder;

    private static InProcess engine;

    @BeforeAll
    static void writeInput() {
        engine = new InProcess(folder);
        String rows = """
                SELECT i AS id, ['x', 'y', 'z', NULL][1 + i % 4] AS kind, ['x', 'y', 'z'][1 + i % 3] AS other,
                       (i % 5)::INT AS n, [0.0::DOUBLE, -0.0::DOUBLE, 1][1 + i % 3] AS d
                FROM range(400) t(i)""";
        engine.write("a", 3, rows);
        engine.write("b", 3, rows);
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1 | FROM b WHERE kind = 'y'                                                 | kind = 'x'
            1 | FROM b WHERE n IN (1, 3)                                                | n IN (0, 4) AND id > 9
            1 | SELECT * REPLACE ('y' AS kind) FROM b                                   | kind = 'x'
            1 | FROM b WHERE kind = 'y' QUALIFY row_number() OVER (PARTITION BY id) = 1 | kind = 'x'
            1 | FROM b ANTI JOIN (VALUES (1), (5)) t(id) USING (id) WHERE kind = 'y'    | kind = 'x'
            2 | FROM b WHERE kind IN ('x', 'y')                                         | kind = 'x'
            2 | FROM b WHERE kind = 'y' OR n = 1                                        | kind = 'x'
            2 | FROM b WHERE kind <> 'y'                                                | kind = 'x'
            2 | FROM b WHERE kind = 'y'                                                 | kind <> 'x'
            2 | FROM b WHERE other = 'y'                                                | kind = 'x'
            2 | SELECT id, other, kind, n, d FROM b WHERE kind = 'y'                    | kind = 'x'
            2 | SELECT * REPLACE ('x' AS kind) FROM b WHERE kind = 'y'                  | kind = 'x'
            2 | SELECT * REPLACE (n + 1 AS n) FROM b WHERE n = 1                        | n = 2
            2 | FROM b WHERE d = '-0.0'::DOUBLE                                         | d = 0
            """)
    void aFilterReadsTheBranchesThatCanHaveItsRows(int branches, String second, String filter) {
        assertThat(branchesOf(engine.check(SHARED.formatted(second, filter), SPREAD)))
                .isEqualTo(branches);
    }

    @Test
    void withoutMovingFiltersItReadsAll() {
        String sql = SHARED.formatted("FROM b WHERE kind = 'y'", "kind = 'x'");
        assertThat(branchesOf(engine.check(sql, SPREAD.switchOff(Rule.MOVE_FILTERS))))
                .isEqualTo(2);
    }

    @Test
    void aBranchKeepsItsLastReader() {
        String sql = UNION.formatted("FROM b WHERE kind = 'y'", "kind = 'x'")
                + "CREATE TABLE more AS FROM v WHERE kind = 'z';";
        assertThat(engine.check(sql, SPREAD).planned().plan().stages())
                .filteredOn(stage -> stage.source().isPresent())
                .extracting(stage -> stage.source().getAsInt())
                .contains(0, 1);
    }

    private static long branchesOf(InProcess.Run run) {
        return run.planned().plan().stages().stream()
                .flatMap(stage -> stage.steps().stream())
                .filter(step -> step.sinks().contains(new Stage.Sink.Write("chosen")))
                .count();
    }
}
