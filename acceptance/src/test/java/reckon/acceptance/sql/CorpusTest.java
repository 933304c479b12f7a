package reckon.acceptance.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reckon.acceptance.planner.InProcess;
import reckon.plan.Installation;
import reckon.sql.Sql;
import reckon.sql.database.Databases;

/** The corpus of the sql module, through the real planner and kernel, with a few rows in each task. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("CorpusTest")
class CorpusTest {
    private static final Path CORPUS = Installation.home().resolve("sql/src/test/resources/reckon/sql");

    private static InProcess engine;

    @BeforeAll
    static void writeTables(@TempDir Path folder) throws IOException, SQLException {
        engine = new InProcess(folder);
        Path input = Files.createDirectories(engine.input());
        try (Connection database = Databases.open(Databases.Settings.reading(List.of(input)))) {
            for (String file : List.of("l.parquet", "r.parquet", "r.csv")) {
                Databases.execute(
                        database,
                        "COPY (" + Files.readString(CORPUS.resolve("tables/" + file.charAt(0) + ".sql")) + ") TO "
                                + Sql.literal(input.resolve(file).toString()));
            }
        }
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    static Stream<String> corpus() throws IOException {
        return (Files.readString(CORPUS.resolve("distributed.sql")) + Files.readString(CORPUS.resolve("opaque.sql")))
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("--"));
    }

    @ParameterizedTest
    @MethodSource("corpus")
    void equalsTheReference(String line) {
        String sql = "CREATE VIEW l AS FROM 'l.parquet'; CREATE VIEW r AS FROM 'r.parquet';\n"
                + (line.startsWith("CREATE") ? line : "CREATE TABLE result AS " + line)
                        .replace("getvariable('odd')", "getvariable('day')")
                        // The engine's clock stands at 1970 here.
                        .replace("current_date > DATE '2020-01-01'", "current_date > DATE '1960-01-01'");
        engine.check(sql, InProcess.OPTIONS.withRowsPerTask(8));
    }
}
