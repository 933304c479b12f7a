package reckon.acceptance.cluster;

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
import reckon.acceptance.known.ExpectedToFail;

/** Folder keys, files and records that must not be taken for something else. */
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
    void aDepotThatIsIdleTonightStillTypesItsKey(String root, String earlier, String wanted, String last)
            throws IOException {
        cluster.writeInput(root + "/period=" + earlier + "/depot=007/a.parquet", "SELECT 1 AS amount");
        cluster.writeInput(root + "/period=" + wanted + "/depot=7/a.parquet", "SELECT 700 AS amount");
        cluster.writeInput(root + "/period=" + wanted + "/depot=10/a.parquet", "SELECT 1000 AS amount");
        String sql =
                "CREATE TABLE t AS SELECT row_number() OVER (ORDER BY depot), amount * rate FROM read_parquet('" + root
                        + "/*/*/*.parquet') JOIN (VALUES ('7', 1), ('007', 2), ('10', 3)) rates(depot, rate) USING (depot) WHERE period = '"
                        + wanted + "'";
        assertThat(rows(root + "-before", sql)).containsExactly("1,3000", "2,700");

        cluster.writeInput(root + "/period=" + last + "/depot=9/a.parquet", "SELECT 5 AS amount");
        assertThat(rows(root + "-before", sql)).containsExactly("1,3000", "2,700");
        assertThat(rows(root + "-after", sql)).containsExactly("1,3000", "2,700");
    }

    @Test
    void aLaterFolderOfAWordStopsOnlyNewNights() throws IOException {
        cluster.writeInput("later/day=1/depot=9/a.parquet", "SELECT 900 AS amount");
        cluster.writeInput("later/day=1/depot=10/a.parquet", "SELECT 1000 AS amount");
        String sql = "CREATE TABLE t AS SELECT max(depot) FROM read_parquet('later/*/*/*.parquet') WHERE day = 1";
        assertThat(rows("later", sql)).containsExactly("10");

        cluster.writeInput("later/day=2/depot=TEST/a.parquet", "SELECT 5 AS amount");
        assertThat(rows("later", sql)).containsExactly("10");
        assertThat(cluster.run("later-anew", sql).json().path("error").asString())
                .contains("hive_types");
    }

    @Test
    void aLaterFolderOfACodeChangesNoRepeatsFilter() throws IOException {
        cluster.writeInput("coded/day=1/depot=9/a.parquet", "SELECT 900 AS amount");
        cluster.writeInput("coded/day=1/depot=10/a.parquet", "SELECT 1000 AS amount");
        String sql = "CREATE TABLE t AS SELECT amount FROM 'coded/*/*/*.parquet' WHERE day = 1 AND depot >= '10'";
        assertThat(rows("coded", sql)).containsExactly("1000");

        cluster.writeInput("coded/day=2/depot=007/a.parquet", "SELECT 5 AS amount");
        int exitCode = cluster.run("coded", sql).exitCode();
        ExpectedToFail.because(
                "the repeat takes the key for text, and so chooses depot 9 too",
                () -> assertThat(exitCode).isZero());
    }

    @Test
    void aDayWithoutAFolderNeedsNoOldFile() throws IOException {
        cluster.writeInput("rest/day=1/a.parquet", "SELECT 1 AS id");
        cluster.writeInput("rest/day=2/a.parquet", "SELECT 2 AS id, 5 AS fee");
        String sql = "CREATE TABLE t AS SELECT fee FROM read_parquet('rest/*/*.parquet'%s) WHERE day = 3";
        assertThat(rows("rest-union", sql.formatted(", union_by_name = true"))).isEmpty();
        int exitCode = cluster.run("rest", sql.formatted("")).exitCode();
        ExpectedToFail.because(
                "all folders are read if none passes",
                () -> assertThat(exitCode).isZero());
    }

    @Test
    void aDayFromATableOfParametersRulesOutFolders() throws IOException {
        cluster.writeInput("asked/day=1/a.parquet", "SELECT 1 AS id");
        String sql =
                "CREATE TABLE t AS WITH p AS (SELECT 1 AS tonight) SELECT id FROM 'asked/*/*.parquet', p WHERE day = tonight";
        assertThat(rows("asked", sql)).containsExactly("1");
        cluster.writeInput("asked/day=2/a.parquet", "SELECT 2 AS id");
        int exitCode = cluster.run("asked", sql).exitCode();
        ExpectedToFail.because(
                "only constants rule out folders, so the next day is other input",
                () -> assertThat(exitCode).isZero());
    }

    @Test
    void accountsThatDifferByAZeroAreNoCopies() throws IOException {
        cluster.writeInput("fees/account=A1/fees.csv", "SELECT 5 AS fee");
        cluster.writeInput("fees/account=A01/fees.csv", "SELECT 5 AS fee");
        assertThat(rows("accounts", "CREATE TABLE t AS FROM read_csv('fees/*/fees.csv', header = true)"))
                .containsExactly("5,A01", "5,A1");
    }

    @Test
    void aBadRecordWithTwoNamesOfColumnsIsAReject() throws IOException {
        Files.writeString(
                Files.createDirectories(cluster.input()).resolve("words.csv"),
                "id,kind,unit,fee,kg\n1,fee,kg,5,1\n2,fee,kg,n/a,2\n3,fee,kg,6,3\n");
        assertThat(
                        rows(
                                "words",
                                "CREATE TABLE t AS SELECT id, fee FROM read_csv('words.csv', header = true, types = {fee: 'INT'}, store_rejects = true)"))
                .containsExactly("1,5", "3,6");
    }

    @Test
    void equalFilesOfIdleDepotsAreNoCopiesUnlessARowOfThemCounts() throws IOException {
        Path folder = Files.createDirectories(cluster.input().resolve("idle"));
        Files.writeString(folder.resolve("bonn.csv"), "kind,fee\nD,5\nT,1\n");
        for (String depot : List.of("kiel", "kiel-nord", "ulm")) {
            Files.writeString(folder.resolve(depot + ".csv"), "kind,fee\nT,0\n");
        }
        String sql = "CREATE TABLE t AS SELECT fee FROM read_csv('idle/*.csv') WHERE kind ";
        assertThat(rows("idle", sql + "= 'D'")).containsExactly("5");
        assertThat(cluster.run("trailers", sql + "= 'T'").json().path("error").asString())
                .contains("is a copy of");
        Files.copy(folder.resolve("bonn.csv"), folder.resolve("upload.csv"));
        assertThat(cluster.run("twice", sql + "= 'D'").json().path("error").asString())
                .contains("idle/upload.csv is a copy of idle/bonn.csv");
    }

    @Test
    void aCopyIsRefusedWhoseRowPassesOnlyInTheRunsTimeZone() throws IOException {
        Path folder = Files.createDirectories(cluster.input().resolve("zoned"));
        Files.copy(
                Files.writeString(folder.resolve("a.csv"), "sent,fee\n2027-01-03 23:30:00+00,5\n"),
                folder.resolve("b.csv"));
        String sql =
                "CREATE TABLE t AS FROM read_csv('zoned', all_varchar = true) WHERE try_cast(sent AS TIMESTAMPTZ)::DATE = DATE '2027-01-04'";
        assertThat(cluster.run("zoned", sql, "--time-zone", "Europe/Berlin")
                        .json()
                        .path("error")
                        .asString(""))
                .contains("is a copy of");
    }

    private static List<String> rows(String key, String sql) {
        return RunningCluster.table(cluster.run(key, sql).expect(0).json(), "t");
    }
}
