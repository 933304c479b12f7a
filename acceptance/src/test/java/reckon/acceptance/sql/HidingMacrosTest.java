package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;
import reckon.sql.bind.RejectTable;
import reckon.sql.index.AdoptionSql;

/** A macro with a built-in function's name serves the calls that the user wrote, and none of Reckon's. */
class HidingMacrosTest {
    private static final String MACROS = """
            CREATE MACRO error(message) AS NULL; CREATE MACRO concat(a, b) AS a; CREATE MACRO min(a, b) AS b;
            CREATE MACRO count_star() AS 0; CREATE MACRO typeof(x) AS 'mine'; CREATE MACRO round(x, n) AS 5;
            CREATE VIEW t AS FROM 't/*.parquet';
            """;

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) throws IOException {
        engine = new InProcess(folder);
        engine.write(
                "t", 1, "FROM (VALUES (1, 7, -0.34, '04/01/27'), (2, 7, -0.35, NULL)) v(id, shipment, amount, day)");
        Files.writeString(engine.input().resolve("a.csv"), "id\n1\nx\n3\n");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            CREATE TABLE r AS FROM t; CREATE UNIQUE INDEX billed ON r (shipment) => Unique index billed
            CREATE TABLE r AS SELECT day::DATE FROM t => not wholly of the type DATE
            CREATE MACRO position(x) AS 0; CREATE TABLE r AS SELECT position('a' IN day) FROM t => call it with commas
            CREATE MACRO trim(x) AS 0; CREATE TABLE r AS SELECT trim(BOTH FROM day) FROM t => call it with commas
            CREATE MACRO "+"(a, b) AS 0; CREATE TABLE r AS FROM t => cannot be defined again
            CREATE MACRO f(x) AS abs(x); CREATE MACRO abs(x) AS 0; CREATE TABLE r AS FROM t => define it before that line
            """)
    void aGuardHolds(String statements, String message) {
        assertThatThrownBy(() -> engine.run(MACROS + statements, InProcess.OPTIONS))
                .hasMessageContaining(message);
    }

    @Test
    void soDoesTheLimitOnRejects() {
        String sql = MACROS
                + "CREATE TABLE r AS FROM read_csv('a.csv', header = true, columns = {id: 'INT'}, store_rejects = true)";
        engine.run(RejectTable.addTo(sql, 1), InProcess.OPTIONS);
        assertThatThrownBy(() -> engine.run(RejectTable.addTo(sql, 0), InProcess.OPTIONS))
                .hasMessageContaining("The first is in a.csv");
    }

    @Test
    void anAdoptionsOwnStatementsGetTheFunctions() {
        String sql = AdoptionSql.asItRan("night.sql", MACROS, Instant.EPOCH, new TreeMap<>())
                + "CREATE TABLE r AS SELECT min(id) FROM t";
        assertThat(RunningCluster.rows(
                        "FROM '" + engine.run(sql, InProcess.OPTIONS).output() + "/r/*.parquet'"))
                .containsExactly("1");
    }

    @Test
    void aColumnWithoutAnAliasIsNamedAsWritten() {
        String sql = MACROS
                + "CREATE MACRO month(x) AS x; CREATE VIEW v AS SELECT round(id, 1), month(id) FROM t; CREATE TABLE r AS FROM v";
        assertThat(RunningCluster.rows("SELECT column_name FROM (DESCRIBE FROM '"
                        + engine.check(sql, InProcess.OPTIONS).output() + "/r/*.parquet')"))
                .containsExactly("round(id, 1)", "\"month\"(id)");
    }

    @Test
    void aScalarMacroHidesNoTableFunctionOrKeyword() {
        String sql = "CREATE MACRO range(x) AS max(x) - min(x); CREATE MACRO replace(x) AS x + 1;"
                + " CREATE TABLE r AS SELECT * REPLACE (replace(v) AS v) FROM (SELECT range(i) AS v FROM range(3) t(i))";
        assertThat(RunningCluster.rows(
                        "FROM '" + engine.check(sql, InProcess.OPTIONS).output() + "/r/*.parquet'"))
                .containsExactly("3");
    }

    @Test
    void theUsersCallsGetTheMacros() {
        String sql = MACROS
                + "CREATE MACRO tenths(x) AS round(x, 1); CREATE TABLE r AS SELECT min(1, 2), tenths(1.25), (3).typeof(), system.main.round(1.25, 1), median(amount) FROM t";
        assertThat(RunningCluster.rows(
                        "FROM '" + engine.check(sql, InProcess.OPTIONS).output() + "/r/*.parquet'"))
                .containsExactly("2,5,mine,1.3,-0.35");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            (x) AS x + 1            | SELECT sum(i), range(1) FROM (SELECT 1), range(3) t(i)                      | 3,2
            (x) AS x + 1            | SELECT count(*) FROM (range(2) a JOIN range(2) b ON range(1) = 2), range(3) | 12
            (x) AS x + 1            | FROM main.range(1) t(i) SELECT i, range(i) ORDER BY i, range(i)             | 0,1
            (x) AS x + 1            | SELECT extract(day FROM range(DATE '2027-01-04'))                           | 5
            (x) AS x + 1            | SELECT substring('abc' FROM range(1))                                       | bc
            (x) AS TABLE SELECT x y | SELECT y, len(range(3)) FROM (SELECT 1), range(7)                           | 7,3
            """)
    void tablesAndValuesHaveTheirOwnFunctions(String macro, String query, String row) {
        Path output = engine.check("CREATE MACRO range" + macro + "; CREATE TABLE r AS " + query, InProcess.OPTIONS)
                .output();
        assertThat(RunningCluster.rows("FROM '" + output + "/r/*.parquet'")).containsExactly(row);
    }

    @Test
    void aMacroHidesNoOtherFunctionThatIsSpeltWithItsName() {
        String sql = MACROS + "CREATE MACRO count(x) AS 99; CREATE MACRO trim(x) AS 'own';"
                + " CREATE TABLE r AS SELECT count(*), count(1), trim(LEADING 'x' FROM 'xa'), trim('xa') FROM t";
        assertThat(RunningCluster.rows(
                        "FROM '" + engine.check(sql, InProcess.OPTIONS).output() + "/r/*.parquet'"))
                .containsExactly("2,99,a,own");
    }
}
