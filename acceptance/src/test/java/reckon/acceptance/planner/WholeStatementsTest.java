package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.Column;
import reckon.plan.Rel;

/** Statements that run whole on one worker. */
class WholeStatementsTest {
    @Test
    void scanOnlyTheColumnsThatTheyName(@TempDir Path folder) {
        try (InProcess engine = new InProcess(folder)) {
            engine.write(
                    "t",
                    2,
                    "SELECT range AS extra, range AS id, ['Kiel', 'KIEL', 'Ulm'][range % 3 + 1] AS city FROM range(9)");
            String views = "CREATE VIEW t AS FROM 't/*.parquet'; CREATE VIEW sorted AS FROM t ORDER BY id DESC;";
            for (String query : List.of(
                    "SELECT id FROM 't/*.parquet' WHERE city COLLATE NOCASE = 'kiel'",
                    "SELECT #2 AS id FROM t WHERE #3 COLLATE NOCASE = 'kiel'",
                    "SELECT count(*) AS n FROM t one JOIN t other USING (id) WHERE other.city COLLATE NOCASE = 'kiel'",
                    "SELECT * EXCLUDE (extra) FROM t WHERE city COLLATE NOCASE = 'kiel'",
                    "SELECT city FROM sorted WHERE city COLLATE NOCASE = 'kiel' LIMIT 1")) {
                assertThat(scanned(engine, views, query)).containsOnly("id", "city");
            }
            assertThat(scanned(engine, views, "SELECT t AS whole FROM t WHERE city COLLATE NOCASE = 'kiel'"))
                    .containsOnly("extra", "id", "city");
            engine.check(views + "CREATE TABLE r AS SELECT count(*) AS n FROM t USING SAMPLE 4", InProcess.OPTIONS);
        }
    }

    private static List<String> scanned(InProcess engine, String views, String query) {
        return engine.check(views + "CREATE TABLE r AS " + query, InProcess.OPTIONS).planned().plan().stages().stream()
                .flatMap(stage -> stage.steps().stream())
                .flatMap(step -> step.body().operators())
                .filter(Rel.Scan.class::isInstance)
                .flatMap(scan -> scan.columns().stream())
                .map(Column::name)
                .toList();
    }
}
