package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;

/** Folder keys, records and names that are taken for something else. */
class LookAlikesTest {
    private static RunningCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = new RunningCluster(folder, "--workers", 1, "--slots", 1, "--worker-memory", "1g");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"months, 01, 09, 10", "days, 2027-01-01, 2027-01-02, __HIVE_DEFAULT_PARTITION__"})
    void aFolderThatIsRuledOutTypesNoKey(String root, String earlier, String wanted, String last) throws IOException {
        cluster.writeInput(root + "/period=" + earlier + "/depot=K7/a.parquet", "SELECT 1 AS amount");
        cluster.writeInput(root + "/period=" + wanted + "/depot=9/a.parquet", "SELECT 900 AS amount");
        cluster.writeInput(root + "/period=" + wanted + "/depot=10/a.parquet", "SELECT 1000 AS amount");
        String sql = "CREATE TABLE t AS SELECT row_number() OVER (ORDER BY depot), amount FROM read_parquet('" + root
                + "/*/*/*.parquet'%s) WHERE period = '" + wanted + "'";
        assertThat(rows(root + "-before", sql.formatted(""))).containsExactly("1,900", "2,1000");

        cluster.writeInput(root + "/period=" + last + "/depot=9/a.parquet", "SELECT 5 AS amount");
        assertThat(rows(
                        root + "-named",
                        sql.replace(root + "/*", root + "/period=" + wanted).formatted("")))
                .containsExactly("1,900", "2,1000");
        List<String> found = rows(root + "-after", sql.formatted(""));
        ExpectedToFail.because(
                "the last folder gives the key another type, so none is left out",
                () -> assertThat(found).containsExactly("1,900", "2,1000"));
    }

    @Test
    void accountsThatDifferByAZeroAreNoCopies() throws IOException {
        cluster.writeInput("fees/account=A1/fees.csv", "SELECT 5 AS fee");
        cluster.writeInput("fees/account=A01/fees.csv", "SELECT 5 AS fee");
        isRefused("accounts", "CREATE TABLE t AS FROM read_csv('fees/*/fees.csv', header = true)", "account=A01");
    }

    @Test
    void aBadRecordWithTwoNamesOfColumnsIsAReject() throws IOException {
        Files.writeString(
                Files.createDirectories(cluster.input()).resolve("words.csv"),
                "id,kind,unit,fee,kg\n1,fee,kg,5,1\n2,fee,kg,n/a,2\n3,fee,kg,6,3\n");
        isRefused(
                "words",
                "CREATE TABLE t AS FROM read_csv('words.csv', header = true, types = {fee: 'INT'}, store_rejects = true)",
                "header");
    }

    @Test
    void aScalarMacroHidesNoTableFunction() {
        isRefused(
                "macro",
                "CREATE MACRO range(x) AS x + 1; CREATE TABLE t AS SELECT a FROM (SELECT 1 AS a), range(3)",
                "range");
    }

    private static void isRefused(String key, String sql, String word) {
        Reckon.Result result = cluster.run(key, sql);
        assertThat(result.json().path("error").asString(word)).contains(word);
        ExpectedToFail.because("a sound run is refused", () -> result.expect(0));
    }

    private static List<String> rows(String key, String sql) {
        return RunningCluster.table(cluster.run(key, sql).expect(0).json(), "t");
    }
}
