package reckon.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reckon.plan.Rel;

/** Each line of the corpus, bound and written back, gives the rows and types that DuckDB gives for it. */
class RoundTripTest {
    private static Workbench bench;

    @BeforeAll
    static void writeTables(@TempDir Path folder) throws SQLException {
        bench = SampleTables.in(folder);
    }

    @AfterAll
    static void close() {
        bench.close();
    }

    static List<String> distributed() {
        return corpus("distributed.sql");
    }

    static List<String> opaque() {
        return corpus("opaque.sql");
    }

    @ParameterizedTest
    @MethodSource("distributed")
    void becomesOperators(String line) {
        assertThat(wholeStatements(line)).as(line).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("opaque")
    void runsWhole(String line) {
        assertThat(wholeStatements(line)).as(line).isNotEmpty();
    }

    private static List<String> wholeStatements(String line) {
        try {
            return Workbench.operators(bench.assertSameAsStock(SampleTables.pipeline(line))).stream()
                    .filter(rel ->
                            rel instanceof Rel.Opaque opaque && opaque.reason().startsWith("it has"))
                    .map(rel -> ((Rel.Opaque) rel).reason())
                    .toList();
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError(line + "\n" + e, e);
        }
    }

    private static List<String> corpus(String name) {
        return SampleTables.resource(name)
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("--"))
                .toList();
    }
}
