package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;
import reckon.acceptance.planner.InProcess;
import reckon.input.catalog.Catalog;
import reckon.input.site.LocalSite;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.planner.driver.ReadFields;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;

/** What a pipeline must declare of its CSV files and folders. In lists of values a bar ends each. */
class UndeclaredColumnsTest {
    private static final String INDEX =
            "; CREATE TABLE night AS SELECT 1 AS n; CREATE UNIQUE INDEX nights ON night (n)";
    private static final String READS_V = "CREATE TABLE t AS SELECT v FROM read_csv('**/*.csv'%s)";

    private InProcess engine;
    private Set<String> earlierInput = Set.of();

    @BeforeEach
    void open(@TempDir Path folder) {
        engine = new InProcess(folder);
    }

    @AfterEach
    void close() {
        engine.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "9|10|-3",
                "2027-01-04|2027-01-05",
                "2027-01-04 10:15:00",
                "10:15:00",
                "true|False",
                "007|12|1e3",
                "+4930|17",
                "Acme|Beta|n/a",
                "1A3|12|7",
                "M|F",
                "DE|NO|SE",
                "12|14|12a",
                "2027-01|2027-02"
            })
    void plainValuesCodesAndWordsNeedNothing(String values) throws IOException {
        column("a.csv", values);
        assertThat(admit(READS_V.formatted("") + INDEX).bills()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', quoteCharacter = '`', textBlock = """
            0.1|0.2|2.01              ~ 0.10|0.20|2.01        ~ types = {'v': 'DECIMAL(18,2)'}
            7|0.0625                  ~ 7.0000|0.0625         ~ types = {'v': 'DECIMAL(18,4)'}
            12345678901234567.89      ~ 12345678901234567.89  ~ types = {'v': 'DECIMAL(38,2)'}
            1.25E7|0.5                ~ 12500000.0|0.5        ~ types = {'v': 'DOUBLE'}
            04.01.2027                ~ 2027-01-04            ~ types = {'v': 'DATE'}
            01/04/2027|01/13/2027     ~ 2027-01-04|2027-01-13 ~ types = {'v': 'DATE'}, dateformat = '%m/%d/%Y'
            13/01/2027 10:15          ~ 2027-01-13 10:15:00   ~ types = {'v': 'TIMESTAMP'}, timestampformat = '%d/%m/%Y %H:%M'
            """)
    void onlyAPipelineThatBillsDeclares(String values, String declared, String line) throws IOException {
        column("a.csv", values);
        assertThat(admit(READS_V.formatted("")).bills()).isFalse();
        assertThat(adviceFor(READS_V.formatted("") + INDEX)).isEqualTo(line);
        assertThat(valuesWith(line)).containsExactlyInAnyOrder(declared.split("\\|"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', quoteCharacter = '`', textBlock = """
            9.5|10.25|.5e3   ~ 9.5|10.25|500.0    ~ types = {'v': 'DOUBLE'}
            100|200|1E3      ~ 100.0|200.0|1000.0 ~ types = {'v': 'DOUBLE'}
            900|1E3          ~ 900.0|1000.0       ~ types = {'v': 'DOUBLE'}
            7.0|NaN          ~ 7.0|nan            ~ types = {'v': 'DOUBLE'}
            9|10|0x10        ~ 9|10|0x10          ~ types = {'v': 'VARCHAR'}
            9|10|GUEST       ~ 9|10|GUEST         ~ types = {'v': 'VARCHAR'}
            9|10|n/a         ~ 9|10|none          ~ types = {'v': 'BIGINT'}, nullstr = ['', 'n/a']
            9,50|10,25       ~ 9.50|10.25         ~ types = {'v': 'DECIMAL(18,2)'}, decimal_separator = ','
            1.250,00|9,50    ~ 1250.00|9.50       ~ types = {'v': 'DECIMAL(18,2)'}, decimal_separator = ',', thousands = '.'
            t|f                       ~ true|false            ~ types = {'v': 'BOOLEAN'}
            Yes|no|N                  ~ true|false|false      ~ types = {'v': 'BOOLEAN'}
            04.01.27                  ~ 2027-01-04            ~ types = {'v': 'DATE'}, dateformat = '%d.%m.%y'
            12/31/26                  ~ 2026-12-31            ~ types = {'v': 'DATE'}, dateformat = '%m/%d/%y'
            2027-01-04|00.00.0000     ~ 2027-01-04|none       ~ types = {'v': 'DATE'}, nullstr = ['', '00.00.0000']
            $5|$12.50                 ~ $5|$12.50             ~ types = {'v': 'VARCHAR'}
            8 Jan 2027|12 Jan 2027    ~ 2027-01-08|2027-01-12 ~ types = {'v': 'DATE'}, dateformat = '%d %b %Y'
            """)
    void everyPipelineDeclaresValuesThatWouldBeText(String values, String declared, String line) throws IOException {
        column("a.csv", values);
        assertThat(adviceFor(READS_V.formatted(""))).isEqualTo(line);
        assertThat(valuesWith(line)).containsExactlyInAnyOrder(declared.split("\\|"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', quoteCharacter = '`', textBlock = """
            01/04/2027 ~ dateformat = '%d/%m/%Y' or dateformat = '%m/%d/%Y'
            1,250      ~ decimal_separator = ',' or decimal_separator = '.', thousands = ','
            """)
    void theAdviceDoesNotChooseBetweenTwoMeanings(String value, String choices) throws IOException {
        column("a.csv", value);
        String sql = READS_V.formatted("") + INDEX;
        assertThatThrownBy(() -> admit(sql)).hasMessageContaining("add either " + choices);
        assertThatThrownBy(() -> valuesWith(adviceFor(sql))).hasMessageContaining("does not fit");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', textBlock = """
            1.2|1.1|1.10 ~ DECIMAL(18,2)
            1E2|100      ~ DOUBLE
            NO|NO        ~ BOOLEAN
            """)
    void theAdviceDoesNotTakeCodesForValues(String values, String type) throws IOException {
        column("a.csv", values);
        String line = adviceFor(READS_V.formatted("") + INDEX);
        assertThat(line).isEqualTo("types = {'v': '" + type + " or VARCHAR'}");
        assertThatThrownBy(() -> valuesWith(line)).isInstanceOf(ReckonException.class);
        assertThat(valuesWith(line.replace(type + " or ", ""))).containsExactlyInAnyOrder(values.split("\\|"));
    }

    @Test
    void aReportNeverMergesTwoSpellingsOfAFraction() throws IOException {
        column("a.csv", "1.1");
        column("b.csv", "1.10");
        assertThat(adviceFor(READS_V.formatted(""))).contains("or VARCHAR");
        column("b.csv", "1.25|3|4.0|".repeat(100_000) + "1.10");
        assertThatThrownBy(() -> engine.run(READS_V.formatted(""), InProcess.OPTIONS))
                .hasMessageContainingAll("b.csv: line 300002", "types");
        column("a.csv", "12.50|9.95|0");
        column("b.csv", "1.125|3.00");
        var _ = admit(READS_V.formatted(""));
        engine.check(READS_V.formatted(""), InProcess.OPTIONS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT v FROM a UNION SELECT v FROM b",
                "SELECT v FROM a EXCEPT SELECT v FROM b",
                "SELECT v, count(*) FROM (FROM a UNION ALL FROM b) GROUP BY v",
                "SELECT count(DISTINCT v) FROM (FROM a UNION ALL FROM b)",
                "SELECT DISTINCT ON (v) id FROM (FROM a UNION ALL FROM b)",
                "SELECT a.id FROM a JOIN (SELECT v AS tariff FROM b) ON v = tariff",
                "SELECT id FROM a WHERE v IN (SELECT max(v) FROM b)",
                "SELECT coalesce(a.v, 0) <> b.v FROM a JOIN b USING (id)",
                "SELECT a.id FROM a JOIN b USING (v) LIMIT 100 PERCENT"
            })
    void norThoseOfTwoSources(String query) throws IOException {
        column("a.csv", "1.1");
        column("b.csv", "1.10");
        String sql = "CREATE VIEW a AS FROM read_csv('a.csv'%s); CREATE VIEW b AS FROM read_csv('b.csv'%1$s);"
                + " CREATE TABLE t AS " + query;
        assertThatThrownBy(() -> admit(sql.formatted("")))
                .hasMessageContainingAll("read_csv('a.csv')", "read_csv('b.csv')", "or VARCHAR");
        var _ = admit(sql.formatted(", types = {v: 'DECIMAL(9, 2)'}"));
        column("b.csv", "1.2");
        var _ = admit(sql.formatted(""));
    }

    @Test
    void codesOfTwoSourcesStayApartOnceDeclaredAndAmountsNeedNoDeclaration() throws IOException {
        column("a.csv", "1.1");
        column("b.csv", "1.10");
        String codes =
                "CREATE TABLE t AS SELECT v FROM read_csv('a.csv', %s) UNION SELECT v FROM read_csv('b.csv', %1$s)"
                        .formatted("types = {v: 'VARCHAR'}");
        var _ = admit(codes);
        assertThat(RunningCluster.rows(
                        "FROM '" + engine.run(codes, InProcess.OPTIONS).output() + "/t/*.parquet'"))
                .containsExactlyInAnyOrder("1.1", "1.10");
        var _ = admit("""
                CREATE TABLE t AS SELECT id, sum(v), max(v) FROM (FROM 'a.csv' UNION ALL FROM 'b.csv') GROUP BY id;
                CREATE TABLE u AS SELECT a.v, b.v AS w, a.v * 2 = b.v FROM 'a.csv' a JOIN 'b.csv' b ON a.id = b.id AND a.v < b.v
                GROUP BY ALL""");
    }

    @Test
    void oneLineHasAllColumnsThatAreReadAndThoseThatWereDeclared() throws IOException {
        write("rate=0.5/a.csv", "id,kg,paid,unread,amount\n1,1.5,t,0.5,2.50\n");
        write("rate=1.5/a.csv", "id,kg,paid,unread,amount\n2,1.125,f,yes,3\n");
        String sql = "CREATE TEMP TABLE o AS FROM read_csv('*/a.csv', %s); CREATE TABLE t AS"
                + " SELECT next_number('n', row_number() OVER (ORDER BY id)) AS n, kg, paid, amount, rate FROM o";
        String line = adviceFor(sql.formatted("types = {amount: 'DECIMAL(9,2)'}"));
        assertThat(line)
                .isEqualTo("types = {'amount': 'DECIMAL(9,2)', 'kg': 'DECIMAL(18,3)', 'paid': 'BOOLEAN'},"
                        + " hive_types = {'rate': 'DECIMAL(18,2)'}");
        assertThat(admit(sql.formatted(line)).bills()).isTrue();
    }

    @Test
    void aSumThatDoesNotBindEndsWithTheLineToo() throws IOException {
        column("a.csv", "12,50|9,25");
        String line = adviceFor("CREATE TABLE t AS SELECT sum(v) FROM 'a.csv'");
        assertThat(line).isEqualTo("types = {'v': 'DECIMAL(18,2)'}, decimal_separator = ','");
        assertThat(valuesWith(line)).containsExactlyInAnyOrder("12.50", "9.25");
    }

    @Test
    void filesAreJudgedTogether() throws IOException {
        column("a.csv", "9|10");
        column("b.csv", "n/a");
        assertThat(valuesWith(adviceFor(READS_V.formatted("")))).containsExactlyInAnyOrder("9", "10", "none");
        column("b.csv", "007");
        assertThat(valuesWith("header = true")).containsExactlyInAnyOrder("9", "10", "007");
    }

    @Test
    void foldersOfNumbersBesideAWordAreDeclared() throws IOException {
        for (String depot : List.of("9", "10", "TEST")) {
            write("v=" + depot + "/a.csv", "id\n1\n");
        }
        String line = adviceFor(READS_V.formatted(""));
        assertThat(line).isEqualTo("hive_types = {'v': 'VARCHAR'}");
        assertThat(valuesWith(line)).containsExactlyInAnyOrder("9", "10", "TEST");
    }

    @Test
    void aGivenFormatDeclaresItsDates() throws IOException {
        column("a.csv", "04.01.27");
        assertThat(valuesWith("dateformat = '%d.%m.%y'")).containsExactly("2027-01-04");
    }

    @Test
    void aRunThatExistsIsNotJudgedAgain() throws IOException {
        column("a.csv", "0.5");
        earlierInput = Set.of("a.csv");
        assertThat(admit(READS_V.formatted("") + INDEX).bills()).isTrue();
    }

    @Test
    void aNumberBeyondAnEmptySampleFailsTheScan() throws IOException {
        write("a.csv", "id,v\n" + "1,\n".repeat(400_000) + "2,see 4\n3,9.5\n");
        assertThatThrownBy(() -> valuesWith("header = true"))
                .hasMessageContainingAll("line 400003", "no value in the sample");
    }

    @Test
    void wordsAboveWordsAreAHeaderIfThePipelineSaysSo() throws IOException {
        write("a.csv", "Acme,Kiel\nBeta,Ulm\n");
        String sql = "CREATE TABLE t AS FROM read_csv('a.csv'%s) c(name, city) WHERE city <> 'Kiel' -- Acme\n";
        assertThatThrownBy(() -> admit(sql.formatted("") + INDEX)).hasMessageContainingAll("a.csv", "header = false");
        for (String settled : List.of(
                sql.formatted(""),
                sql.formatted(", header = false") + INDEX,
                sql.formatted(", header = true") + INDEX,
                "CREATE TABLE t AS SELECT \"kiel\" FROM 'a.csv'" + INDEX)) {
            assertThat(admit(settled).sources()).hasSize(1);
        }
    }

    @Test
    void numbersBelowOneHeaderVouchForAnEmptyFilesToo() throws IOException {
        write("a.csv", "name,id\n");
        write("b.csv", "name,id\nAcme,1\n");
        assertThat(admit("CREATE TABLE t AS FROM '*.csv'" + INDEX).bills()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {",", ";"})
    void threeDecimalsNeedRoomOrAnOption(String delimiter) throws IOException {
        write("a.csv", "id,v\n1,0.5\n2,1.250\n".replace(",", delimiter));
        assertThatThrownBy(() -> valuesWith("types = {v: 'DECIMAL(12,2)'}"))
                .hasMessageContainingAll("line 3", "thousands");
        assertThat(valuesWith("types = {v: 'DECIMAL(12,2)'}, decimal_separator = '.'"))
                .containsExactlyInAnyOrder("0.50", "1.25");
        assertThat(valuesWith("types = {v: 'DECIMAL(12,3)'}")).containsExactlyInAnyOrder("0.500", "1.250");
    }

    private String adviceFor(String sql) {
        Throwable refusal = catchThrowable(() -> admit(sql));
        assertThat(refusal).hasMessageContaining("Declare");
        return String.valueOf(refusal.getMessage()).lines().toList().getLast().strip();
    }

    /** With these options a pipeline that bills is admitted. */
    private List<String> valuesWith(String options) {
        String sql = READS_V.formatted(", " + options);
        var _ = admit(sql + INDEX);
        return RunningCluster.rows("SELECT coalesce(v::VARCHAR, 'none') FROM '"
                + engine.run(sql, InProcess.OPTIONS).output() + "/t/*.parquet'");
    }

    /** The first value fills the sample. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {"7~n/a~2", "9,25~12,50~2", "''~7~400000"})
    void aReportMayCopyNumbersThatWouldBeText(String first, String last, int times) throws IOException {
        column("a.csv", (first + "|").repeat(times) + last);
        Function<String, List<String>> copied = options -> {
            var _ = admit(READS_V.formatted(options));
            return RunningCluster.rows("SELECT max(v) FILTER (v = '" + last + "') FROM '"
                    + engine.run(READS_V.formatted(options), InProcess.OPTIONS).output() + "/t/*.parquet'");
        };
        assertThat(copied.apply(", types = {v: 'VARCHAR'}")).containsExactly(last);
        Throwable refusal = catchThrowable(() -> copied.apply(""));
        assertThat(Stream.ofNullable(refusal)).allMatch(each -> each.toString().contains("types"));
        ExpectedToFail.because(
                "the column is judged, and another report could order it",
                () -> assertThat(refusal).isNull());
    }

    private Pipeline admit(String sql) {
        try (LocalSite site = new LocalSite();
                Catalog catalog = Catalog.shared(site, engine.input().toString(), "")) {
            catalog.input().recall(() -> earlierInput);
            Pipeline bound;
            try {
                bound = Binder.bind(
                        "a.sql", sql, new BindSettings(new TreeMap<>(), Instant.EPOCH, "UTC"), catalog::pin);
            } catch (ReckonException e) {
                throw catalog.explain(e, sql);
            }
            catalog.requireDeclared(bound, ReadFields.of(bound), sql);
            return bound;
        }
    }

    private void column(String path, String values) throws IOException {
        write(path, "id;v\n1;" + values.replace("|", "\n1;") + "\n");
    }

    private void write(String path, String text) throws IOException {
        Path file = engine.input().resolve(path);
        Files.createDirectories(file.getParent());
        Files.writeString(file, text);
    }
}
