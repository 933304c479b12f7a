package reckon.sql.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.sql.Workbench;

/** No value follows from the clock of the process that computes it, or from the order in which rows reach it. */
class MachineStateTest {
    private static final String TIMES = """
            CREATE VIEW times AS FROM (VALUES ('14:00:00', TIME '09:30:00.5', '14:00:00+03'), (NULL, NULL, NULL)) v(text, t, zoned);
            """;

    @TempDir
    Path folder;

    /** One of the two offsets is not today's. */
    @ParameterizedTest
    @CsvSource({"2027-01-04T12:00:00Z, +01", "2027-07-04T12:00:00Z, +02"})
    void aTimeGetsTheOffsetOfTheAdmission(Instant admitted, String offset) throws SQLException {
        try (Workbench bench = new Workbench(folder, "Europe/Berlin", admitted)) {
            assertThat(bench.run(TIMES + """
                            CREATE TABLE t AS SELECT concat_ws(' ', text::TIMETZ, t::TIMETZ, zoned::TIMETZ, TRY_CAST(text || 'x' AS TIMETZ))
                            FROM times WHERE text IS NOT NULL"""))
                    .singleElement()
                    .asString()
                    .contains("14:00:00%s 09:30:00.5%1$s 14:00:00+03'".formatted(offset));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT zoned::TIMETZ AT TIME ZONE 'America/New_York' AS t FROM times",
                "SELECT [text]::TIMETZ[] AS t FROM times",
                "SELECT t::TIMETZ AS t FROM times LIMIT 100 PERCENT",
                "FROM read_csv('times.csv', columns = {t: 'TIMETZ'}, header = true)"
            })
    void whatCannotBePinnedIsRefusedWhereTheOffsetChanges(String query) throws SQLException, IOException {
        Files.writeString(folder.resolve("times.csv"), "t\n14:00:00\n");
        try (Workbench berlin = new Workbench(folder, "Europe/Berlin");
                Workbench tokyo = new Workbench(folder, "Asia/Tokyo")) {
            assertThatThrownBy(() -> berlin.bind(TIMES + "CREATE TABLE t AS " + query))
                    .hasMessageContaining("whose offset");
            assertThat(tokyo.run(TIMES + "CREATE TABLE t AS " + query.replace("America/New_York", "UTC")))
                    .isNotEmpty();
        }
    }

    @Test
    void aConstantKeepsItsOwnOffset() throws SQLException {
        try (Workbench bench = new Workbench(folder, "Europe/Berlin")) {
            assertThat(bench.run(TIMES + """
                            CREATE TABLE t AS SELECT concat_ws(' ', if(t IS NULL, TIMETZ '24:00:00-03:30', TIMETZ '00:00:01.25+15:59:59'))
                            FROM times""")).containsExactly("('00:00:01.25+15:59:59',)", "('24:00:00-03:30',)");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"main.today()", "system.main.today() - 0", "main.now()::DATE", "system.main.now()::DATE"})
    void aClockWithItsSchemaTellsTheAdmission(String call) throws SQLException {
        try (Workbench bench = new Workbench(folder, "UTC", Instant.parse("2026-03-04T12:00:00Z"))) {
            assertThat(bench.run("CREATE TABLE t AS SELECT " + call + " AS day"))
                    .singleElement()
                    .asString()
                    .contains("2026-03-04");
        }
    }

    @Test
    void anEntropyHasTheSameBitsInAnyOrderOfItsRows() throws SQLException {
        try (Workbench bench = new Workbench(folder, "UTC")) {
            String rows = "SELECT i % 20 AS region, hash(i) % 50 AS carrier FROM range(20000) t(i) ORDER BY ";
            bench.write("up/a.parquet", rows + "i");
            bench.write("down/a.parquet", rows + "i DESC");
            String sql = """
                    CREATE TABLE t AS SELECT region, entropy(carrier) AS e FROM '%1$s/a.parquet' GROUP BY region
                    UNION ALL SELECT DISTINCT region, entropy(carrier) OVER (PARTITION BY region) FROM '%1$s/a.parquet'""";
            List<String> up = bench.run(sql.formatted("up"));
            assertThat(up).hasSize(40).isEqualTo(bench.run(sql.formatted("down")));

            assertThat(bench.run("""
                            CREATE TABLE t AS SELECT entropy(x) AS a, entropy(DISTINCT x) FILTER (x < 'c') AS b, entropy(x) FILTER (x = '') AS c
                            FROM (VALUES ('a'), ('a'), ('b'), ('c'), (NULL)) v(x)""")).containsExactly("(1.5, 1.0, 0.0)");
        }
    }
}
