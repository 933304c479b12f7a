package reckon.sql.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceRunTest {
    @TempDir
    Path folder;

    private Path input;

    @BeforeEach
    void writeInput() throws IOException {
        input = Files.createDirectories(folder.resolve("it's [1], day=5/day=5"));
        Files.writeString(input.resolve("in.csv"), "k,v\nb,1\na,2\na,3\n");
    }

    @Test
    void numbersOnFromEachSeriesAndReadsPathsUnderTheInput() {
        Path out = run("out", """
                CREATE VIEW unread AS SELECT error('never');
                CREATE VIEW v AS FROM read_csv(getvariable('name') || '.csv', filename = true);
                CREATE TABLE t AS SELECT *, next_number(k, row_number() OVER (PARTITION BY k ORDER BY v)) AS n FROM v;
                SELECT error('short') FROM t HAVING count(*) <> 3""");
        Path expected = run("expected", """
                CREATE TABLE t(k, v, filename, n) AS
                VALUES ('a', 2::BIGINT, 'in.csv', 42::BIGINT), ('a', 3, 'in.csv', 43), ('b', 1, 'in.csv', 1)""");
        assertThat(OutputComparison.of(expected, out)).hasToString("equal: 1 table");
    }

    @Test
    void readsEarlierRunsOrNoneOnTheFirstNight() {
        String unbilled = """
                CREATE TABLE billed AS SELECT v FROM 'in.csv'
                ANTI JOIN read_parquet('published/*/billed/*.parquet', columns = {v: 'BIGINT'}) USING (v)
                ORDER BY v LIMIT 2""";
        Path first = run("warehouse/first", unbilled);
        Path second = run("second", unbilled);
        assertThat(OutputComparison.of(run("a", "CREATE TABLE billed(v) AS FROM range(1, 3)"), first)
                        .differences())
                .isEmpty();
        assertThat(OutputComparison.of(run("b", "CREATE TABLE billed(v) AS FROM range(3, 4)"), second)
                        .differences())
                .isEmpty();
    }

    @Test
    void earlierRunsHaveTheirColumnsInTheDeclaredOrder() {
        run("warehouse/first", "CREATE TABLE t AS SELECT 19 AS tax, 100 AS net");
        Path read = run("second", """
                CREATE TABLE t(a, b) AS FROM read_parquet('published/*/t/*.parquet', columns = {net: 'INT', tax: 'INT'})""");
        assertThat(OutputComparison.of(run("expected", "CREATE TABLE t(a, b) AS SELECT 100, 19"), read)
                        .differences())
                .isEmpty();
    }

    @Test
    void aBareNullIsReadAsItsReaderDeclares() {
        run("warehouse/first", "CREATE TABLE t AS SELECT NULL AS code, 5 AS pieces");
        Path read = run("second", """
                CREATE TABLE t AS SELECT coalesce(code, '0040') AS code, pieces
                FROM read_parquet('published/*/t/*.parquet', columns = {code: 'VARCHAR', pieces: 'BIGINT'})""");
        assertThat(OutputComparison.of(run("expected", "CREATE TABLE t AS SELECT '0040' AS code, 5 AS pieces"), read))
                .hasToString("equal: 1 table");
    }

    @Test
    void aDeclaredColumnThatNoRunHasIsNullOrAnError() {
        run("warehouse/first", "CREATE TABLE t AS SELECT 100 AS net");
        String sql =
                "CREATE TABLE t AS SELECT %s FROM read_parquet('published/*/t/*.parquet', columns = {fee: 'DATE', net: 'INT'}%s)";
        Path expected = run("expected", "CREATE TABLE t AS SELECT NULL::DATE AS fee, 100 AS net");
        assertThat(OutputComparison.of(expected, run("union", sql.formatted("*", ", union_by_name = true"))))
                .hasToString("equal: 1 table");
        assertThat(OutputComparison.of(folder.resolve("warehouse/first"), run("unread", sql.formatted("net", ""))))
                .hasToString("equal: 1 table");
        assertThatThrownBy(() -> run("read", sql.formatted("fee", ""))).hasMessageContaining("union_by_name");
    }

    @Test
    void aFailedCheckNamesItsLineAndWritesNothing() {
        assertThatThrownBy(() ->
                        run("out", "CREATE TABLE t AS FROM 'in.csv';\nSELECT error('v is ' || v) FROM t WHERE v > 2"))
                .hasMessageStartingWith("night.sql:2: ")
                .hasMessageEndingWith("v is 3");
        assertThat(folder.resolve("out")).isEmptyDirectory();
    }

    @Test
    void theComparisonSeesEveryKindOfDifference() {
        Path expected = run("expected", """
                CREATE TABLE gone AS SELECT 1 AS a; CREATE TABLE retyped AS SELECT 1 AS a;
                CREATE TABLE repeats(a) AS VALUES (1), (1), (NULL); CREATE TABLE same AS SELECT NULL AS a""");
        Path actual = run("actual", """
                CREATE TABLE retyped AS SELECT 1::BIGINT AS a;
                CREATE TABLE repeats(a) AS VALUES (1), (NULL), (NULL); CREATE TABLE same AS SELECT NULL::INTEGER AS a""");
        assertThat(OutputComparison.of(expected, actual).differences())
                .containsExactly(
                        "gone: on one side only",
                        "repeats: 1 row missing, 1 row extra",
                        "retyped: has [a BIGINT], not [a INTEGER]");
        Path none = run("none", "CREATE VIEW v AS SELECT 1");
        assertThat(OutputComparison.of(none, none).differences()).containsExactly("no tables to compare");
    }

    @ParameterizedTest
    @ValueSource(strings = {"u.parquet", "u.csv", "t/b.PARQUET", "t/part-0", "t/day=4/b.parquet"})
    void theComparisonCallsNothingEqualThatItWouldPassOver(String name) throws IOException {
        Path outputs = run("outputs", "CREATE TABLE t AS SELECT 1 AS a");
        Path rows = onlyFile(outputs);
        Files.createFile(outputs.resolve("t/_SUCCESS"));
        assertThat(OutputComparison.of(outputs, outputs).differences()).isEmpty();

        Files.createDirectories(outputs.resolve(name).getParent());
        Files.copy(rows, outputs.resolve(name));
        assertThat(OutputComparison.of(outputs, outputs).differences())
                .singleElement()
                .asString()
                .contains("cannot be compared");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2.004::DECIMAL(12, 3) AS a", "2.004::DOUBLE AS a", "2::DECIMAL(12, 2) AS a, 5 AS vat"})
    void theComparisonSeesTheColumnsOfEveryFile(String second) throws IOException {
        Path expected = run("expected", "CREATE TABLE t AS SELECT range::DECIMAL(12, 2) AS a FROM range(1, 3)");
        Path actual = run("actual [1]", "CREATE TABLE t AS SELECT 1::DECIMAL(12, 2) AS a");
        Path same = run("same", "CREATE TABLE t AS SELECT 2::DECIMAL(12, 2) AS a");
        Files.copy(onlyFile(same), actual.resolve("t/z.parquet"));
        assertThat(OutputComparison.of(expected, actual).differences()).isEmpty();

        Path other = run("other", "CREATE TABLE t AS SELECT " + second);
        Files.copy(onlyFile(other), actual.resolve("t/z.parquet"), StandardCopyOption.REPLACE_EXISTING);
        assertThat(OutputComparison.of(expected, actual).toString()).contains("z.parquet has [a ");
        assertThat(OutputComparison.of(actual, expected).isEqual()).isFalse();
    }

    @Test
    void theComparisonSeesOtherFormsOfEqualValuesAndFilesInSubfolders() throws IOException {
        Path expected = run("expected", "CREATE TABLE t AS SELECT 1 AS id, [0::DOUBLE] AS a");
        Path actual = run("actual", "CREATE TABLE t AS SELECT 1 AS id, ['-0.0'::DOUBLE] AS a");
        assertThat(OutputComparison.of(expected, expected).isIdentical()).isTrue();
        assertThat(OutputComparison.of(expected, actual).isIdentical()).isFalse();

        Files.copy(
                onlyFile(expected),
                Files.createDirectory(actual.resolve("t/late")).resolve("b.parquet"));
        assertThat(OutputComparison.of(expected, actual).differences())
                .containsExactly("t: 0 rows missing, 1 row extra");
    }

    @Test
    void noRowIsSkippedForTheBoundsOfAFileOrATable() throws Exception {
        // As pyarrow writes 1, NaN and 3: the bounds leave NaN out.
        try (var file = ReferenceRunTest.class.getResourceAsStream("/bounds-without-nan.parquet")) {
            Files.copy(file, input.resolve("meters.parquet"));
        }
        Path actual = run("actual", """
                CREATE TEMP TABLE contracts(id, began) AS
                VALUES (1, TIMESTAMP '2028-02-28 10:00'), (2, '2028-02-28 23:30'), (3, '2028-02-29 01:00');
                CREATE TABLE kept AS FROM contracts;
                CREATE MACRO is_new(t) AS date_sub('year', t, TIMESTAMP '2029-02-28 12:00') = 0;
                CREATE TABLE found(n) AS
                SELECT count(*) FROM 'meters.parquet' WHERE isnan(kwh) UNION ALL
                SELECT 10 * count(*) FROM 'meters.parquet' WHERE kwh > 5 UNION ALL
                SELECT 100 * id FROM contracts WHERE is_new(began) UNION ALL
                SELECT 1000 * id FROM kept WHERE is_new(began)""");
        Path expected = run("expected", "CREATE TABLE found(n) AS VALUES (1::BIGINT), (10), (200), (2000)");
        assertThat(OutputComparison.of(expected, actual).differences()).noneMatch(text -> text.startsWith("found"));
    }

    /** Or else the check of an old night would agree with that night's wrong cents. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "printf('%.2f', v / 8) FROM i",
                "round([v / 8][1], 2) FROM i",
                "v FROM i WHERE v / 8 > 0 LIMIT 100 PERCENT"
            })
    void aBillThatUsesAQuotientWithoutItsFractionIsRefusedAsInARun(String query) {
        String report = "CREATE VIEW i AS FROM 'in.csv'; CREATE TABLE t(x) AS SELECT " + query + ";";
        assertThat(run("report", report).resolve("t")).isDirectory();
        assertThatThrownBy(() -> run("indexed", report + "CREATE UNIQUE INDEX once ON t (x)"))
                .hasMessageContaining("this pipeline bills");
        assertThatThrownBy(
                        () -> run(
                                "numbered",
                                report
                                        + "CREATE TABLE n AS SELECT next_number('a', row_number() OVER (ORDER BY v)) AS n FROM i"))
                .hasMessageContaining("this pipeline bills");
    }

    @Test
    void theCheckOfABillMayShowAQuotient() {
        assertThat(run("out", """
                CREATE TABLE t AS SELECT v, round(v / 8, 2) AS q FROM 'in.csv'; CREATE UNIQUE INDEX once ON t (v);
                SELECT 'is ' || v / 8 FROM t WHERE v > 3; SELECT error('is ' || v / 8) FROM t WHERE v > 3""").resolve("t")).isDirectory();
    }

    private static Path onlyFile(Path outputs) {
        return outputs.resolve("t").toFile().listFiles()[0].toPath();
    }

    private Path run(String out, String sql) {
        Path target = folder.resolve(out);
        new ReferenceRun(input, folder.resolve("warehouse"), Map.of("name", "in"), Map.of("a", 41L), "UTC", 1, true)
                .run("night.sql", sql, target);
        return target;
    }
}
