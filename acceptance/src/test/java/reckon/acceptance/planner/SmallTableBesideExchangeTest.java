package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.Stage;
import reckon.sql.Sql;

/** A stage that writes a table has no name, and so no checkpoint. */
class SmallTableBesideExchangeTest {
    private static final String SQL = """
            CREATE VIEW firsts AS SELECT k, min(v) AS v FROM read_parquet('rows/*.parquet') GROUP BY k;
            CREATE TABLE few AS SELECT * FROM firsts WHERE k % 32 = 0;
            CREATE TABLE total AS
            SELECT count(*) AS n, sum(k)::BIGINT AS k FROM (SELECT v, max(k) AS k FROM firsts GROUP BY v);
            """;

    @TempDir
    Path folder;

    @Test
    void aSmallTableIsWrittenApartFromAVeryLargeExchange() throws SQLException {
        long rows = 30_000_000;
        try (var engine = new InProcess(folder)) {
            writeScattered(engine, rows);

            InProcess.Run run = engine.run(SQL, InProcess.OPTIONS);

            assertThat(sinksBesideFew(run)).noneMatch(Stage.Sink.Send.class::isInstance);
            assertThat(pair(run, "count(*), sum(v)", "few"))
                    .containsExactly(rows / 32, (rows / 32) * ((rows - 32) / 2 + 7));
            assertThat(pair(run, "n, k", "total")).containsExactly(rows, rows * (rows - 1) / 2);
        }
    }

    @Test
    void besideASmallExchangeItCostsNoStage() {
        try (var engine = new InProcess(folder)) {
            writeScattered(engine, 100_000);

            assertThat(sinksBesideFew(engine.check(SQL, InProcess.OPTIONS))).hasSizeGreaterThan(1);
        }
    }

    private static void writeScattered(InProcess engine, long rows) {
        engine.write("rows", 4, "SELECT (range * 1000003 %% %d)::INT AS k, k + 7 AS v FROM range(%<d)".formatted(rows));
    }

    private static List<Stage.Sink> sinksBesideFew(InProcess.Run run) {
        return run.planned().plan().stages().stream()
                .map(stage -> stage.steps().stream()
                        .flatMap(step -> step.sinks().stream())
                        .toList())
                .filter(sinks -> sinks.contains(new Stage.Sink.Write("few")))
                .findFirst()
                .orElseThrow();
    }

    private static List<Long> pair(InProcess.Run run, String columns, String table) throws SQLException {
        String files = Sql.literal(run.output().resolve(table) + "/*.parquet");
        try (var database = DriverManager.getConnection("jdbc:duckdb:");
                var statement = database.createStatement();
                var result = statement.executeQuery("SELECT " + columns + " FROM read_parquet(" + files + ")")) {
            result.next();
            return List.of(result.getLong(1), result.getLong(2));
        }
    }
}
