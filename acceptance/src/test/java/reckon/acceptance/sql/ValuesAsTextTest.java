package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;
import reckon.sql.Sql;

/** Values that are text on their way, in a plan or in a CSV file, in a zone whose offset once had seconds. */
class ValuesAsTextTest {
    private static InProcess engine;
    private static int files;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder, "America/Los_Angeles");
        engine.write("t", 2, "SELECT i, make_timestamptz((i - 5364662450) * 1000000) AS z FROM range(100) rows(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TIMESTAMPTZ '1800-01-01 00:00:00+00'",
                "TIMESTAMPTZ '0044-03-15 (BC) 10:00:00'",
                "CAST(DATE '1800-01-01' AS TIMESTAMPTZ)",
                "{times: [to_timestamp(-6e9)]}",
                "pow(2, 81)",
                "TIME '24:00:00'"
            })
    void aConstantKeepsItsValue(String constant) {
        engine.check("""
                CREATE TABLE selected AS SELECT i, @ AS v FROM 't/*.parquet';
                CREATE TABLE listed AS FROM unnest([@]) list(v)""".replace("@", constant), InProcess.OPTIONS);
    }

    @Test
    void anOldInstantBoundsAScanAndARange() {
        engine.check("""
                CREATE TABLE earlier AS FROM 't/*.parquet' WHERE z < @;
                CREATE TABLE days AS FROM range(@, @ + INTERVAL 2 DAY, INTERVAL 1 DAY)""".replace("@", "TIMESTAMPTZ '1800-01-01 00:00:00+00'"), InProcess.OPTIONS);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {
                "TIMESTAMP~%Y-%m-%d %H:%M:%S%z~2027-01-04 10:00:00+02",
                "TIMESTAMP~%d/%m/%Y %H:%M %z~04/01/2027 10:00 -0230",
                "TIMESTAMP~%Y-%m-%d %H:%M:%S %Z~2027-01-04 10:00:00 UTC",
                "TIMESTAMP~%Z %Y-%m-%d %H:%M~UTC 2027-01-04 10:00",
                "TIMESTAMP~%Y-%-d-%-m %H:%M:%S~2027-01-04 10:00:00",
                "TIMESTAMP~%Y-%m-%d %H:%S:%M~2027-01-04 10:01:02",
                "TIMESTAMPTZ~%Y-%m-%d %H:%M:%S.%n%z~2027-01-04 10:01:02.123456000+02",
                "TIMESTAMPTZ~%d/%m/%Y %H:%M~infinity",
                "DATE~%Y-%m-%d %H:%M%z~2027-01-04 00:00+00",
                "DATE~%Y-%-d-%-m~2027-01-04"
            })
    void aFormatReadsAsInDuckDb(String type, String format, String text) throws IOException {
        engine.check(reading(text, type, format(type, format)), InProcess.OPTIONS);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {
                "TIMESTAMP~%Z %Y-%m-%d %H:%M~Europe/Berlin 2027-01-04 10:00",
                "TIMESTAMPTZ~%Y-%m-%d %H:%M:%S.%n%z~2027-01-04 10:01:02.123456789+02",
                "DATE~%Y-%m-%d %H:%M%z~2027-01-04 01:00+05"
            })
    void aFormatMayNotDropAPartOfTheValue(String type, String format, String text) throws IOException {
        String sql = reading(text, type, format(type, format));
        assertThatThrownBy(() -> engine.run(sql, InProcess.OPTIONS)).hasMessageContainingAll("line 2", text);
    }

    private static String format(String type, String format) {
        return (type.equals("DATE") ? ", dateformat = " : ", timestampformat = ") + Sql.literal(format);
    }

    /** Stock DuckDB ignores the format, and reads the year 4. */
    @Test
    void aFormatHoldsForAnInstant() throws IOException {
        String sql = reading("04/01/27 10:00 +02", "TIMESTAMPTZ", ", timestampformat = '%d/%m/%y %H:%M %z'");
        Path output = engine.run(sql, InProcess.OPTIONS).output();
        assertThat(RunningCluster.rows("SELECT v = '2027-01-04 08:00:00+00' FROM '" + output + "/result/*.parquet'"))
                .containsExactly("true");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {
                "INTEGER[]~[1, NULL]~[1, x]",
                "DATE[]~[2027-02-28]~[2027-02-30]",
                "DECIMAL(9,2)[]~[1.5,2]~[1.255]",
                "TIMESTAMP[]~[2027-01-04 03:15:00]~[2027-01-04 03:15:00 PM]",
                "JSON~[1]~[1",
                "MAP(INTEGER, INTEGER)~{1=2}~{1=x}"
            })
    void anElementThatDoesNotFitFails(String type, String good, String bad) throws IOException {
        engine.check(reading(good, type, ""), InProcess.OPTIONS);
        String sql = reading(bad, type, "");
        assertThatThrownBy(() -> engine.run(sql, InProcess.OPTIONS)).hasMessageContainingAll("line 2", bad);
    }

    private static String reading(String text, String type, String options) throws IOException {
        String name = files++ + ".csv";
        Files.writeString(engine.input().resolve(name), "id;v\n1;" + text + "\n");
        return "CREATE TABLE result AS FROM read_csv('%s', types = {v: '%s'}%s)".formatted(name, type, options);
    }
}
