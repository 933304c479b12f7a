package reckon.acceptance.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.reference.ReferenceRun;
import reckon.testing.Tool;

/** A value of every type is published, after a NULL, and read back by DuckDB, pyarrow and Spark. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("PublishedTypesTest")
class PublishedTypesTest {
    private record Value(String type, String text, String published, String inArrow, String inSpark) {
        Value(String type, String text, String published) {
            this(type, text, published, text, text);
        }

        Value(String type, String text) {
            this(type, text, type);
        }

        String table() {
            return "t" + VALUES.indexOf(this);
        }

        String sql() {
            return "CAST(CASE WHEN i = 1 THEN %s END AS %s)".formatted(Sql.literal(text), type);
        }
    }

    private static final String UUID = "ffeeddcc-0000-4000-8000-000000000001";
    private static final String WIDEST = "9".repeat(38);
    private static final String MOMENT = "2027-01-04 01:02:03";

    private static final List<Value> VALUES = List.of(
            new Value("BOOLEAN", "true", "BOOLEAN", "True", "true"),
            new Value("TINYINT", "-128"),
            new Value("SMALLINT", "-32768"),
            new Value("INTEGER", "-2147483648"),
            new Value("BIGINT", "-9223372036854775807"),
            new Value("HUGEINT", "-" + WIDEST, "DECIMAL(38,0)"),
            new Value("UTINYINT", "255"),
            new Value("USMALLINT", "65535"),
            new Value("UINTEGER", "4294967295"),
            new Value("UBIGINT", "18446744073709551615"),
            new Value("UHUGEINT", WIDEST, "DECIMAL(38,0)"),
            new Value("FLOAT", "-0.0"),
            new Value("DOUBLE", "0.30000000000000004"),
            new Value("DECIMAL(4,1)", "-999.9"),
            new Value("DECIMAL(18,2)", "9999999999999999.99"),
            new Value("DECIMAL(38,37)", "-9." + "9".repeat(37)),
            new Value("DATE", "1500-01-01"),
            new Value("TIME", "23:59:59.999999", "TIME", "23:59:59.999999", "86399999999"),
            new Value("TIMETZ", "12:00:00.5+02:30", "VARCHAR"),
            new Value("TIMESTAMP_S", MOMENT, "TIMESTAMP"),
            new Value("TIMESTAMP_MS", MOMENT + ".456", "TIMESTAMP", MOMENT + ".456000", MOMENT + ".456"),
            new Value("TIMESTAMP", MOMENT + ".456789"),
            new Value(
                    "TIMESTAMP_NS",
                    MOMENT + ".456789123",
                    "TIMESTAMP_NS",
                    MOMENT + ".456789123",
                    "1799024523456789123"),
            new Value("TIMESTAMPTZ", MOMENT + "+00", "TIMESTAMP WITH TIME ZONE", MOMENT + "+00:00", MOMENT),
            new Value("INTERVAL", "-1 month 2 days 2000:00:03.000004", "VARCHAR"),
            new Value("UUID", UUID, "UUID", UUID, "FFEEDDCC000040008000000000000001"),
            new Value("VARCHAR", "text"),
            new Value("JSON", "{\"a\": 1}"),
            new Value("BLOB", "\\xFF", "BLOB", "b'\\xff'", "FF"),
            new Value(
                    "HUGEINT[]",
                    "[9007199254740993]",
                    "DECIMAL(38,0)[]",
                    "[Decimal('9007199254740993')]",
                    "[9007199254740993]"),
            new Value("INTEGER[2]", "[1, 2]", "INTEGER[]"),
            new Value("INTEGER[2][]", "[NULL, [1, 2]]", "INTEGER[][]", "[None, [1, 2]]", "[null, [1, 2]]"),
            new Value(
                    "STRUCT(\"a HUGEINT[2]\" INTERVAL)",
                    "{'a HUGEINT[2]': -1 day}",
                    "STRUCT(\"a HUGEINT[2]\" VARCHAR)",
                    "{'a HUGEINT[2]': '-1 day'}",
                    "{-1 day}"),
            new Value(
                    "MAP(HUGEINT, TIME)",
                    "{7='00:00:01'}",
                    "MAP(DECIMAL(38,0), TIME)",
                    "[(Decimal('7'), datetime.time(0, 0, 1))]",
                    "{7 -> 1000000}"));

    private static InProcess engine;
    private static Path output;

    @BeforeAll
    static void publish(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("t", 1, "SELECT i FROM range(2) rows(i)");
        // Beside a TIME, a column takes the other writer, and Spark takes its type from the footer.
        String tables = VALUES.stream()
                .map(value -> """
                        CREATE TABLE %1$s AS SELECT i, %2$s AS v FROM 't/*.parquet';
                        CREATE TABLE %1$s_mixed AS SELECT i, %2$s AS v, (i::HUGEINT, TIME '12:00:00') AS w FROM 't/*.parquet';
                        """.formatted(value.table(), value.sql()))
                .collect(joining());
        output = engine.check(tables, InProcess.OPTIONS).output();
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @Test
    void noKindOfTypeIsLeftOut() {
        assertThat(VALUES.stream()
                        .map(value -> value.type()
                                .replaceAll("\\(.*", "")
                                .replaceAll(".*\\[]", "LIST")
                                .replaceAll(".*]", "ARRAY")))
                .containsAll(Stream.of(Type.Kind.values()).map(Enum::name).toList());
    }

    @ParameterizedTest
    @FieldSource("VALUES")
    void theFilesHoldTheValue(Value value) {
        String files = Sql.list(List.of(
                output + "/" + value.table() + "/*.parquet", output + "/" + value.table() + "_mixed/*.parquet"));
        String text = value.type().equals("TIMESTAMPTZ") ? "timezone('UTC', v) || '+00'" : "CAST(v AS VARCHAR)";
        assertThat(RunningCluster.rows(
                        "SELECT DISTINCT typeof(v), " + text + " FROM read_parquet(" + files + ") ORDER BY ALL"))
                .containsExactly(value.published() + "," + value.text(), value.published() + ",null");
    }

    @Test
    void pyarrowAndSparkReadTheValues() throws IOException, InterruptedException {
        String python = Tool.READERS.require().toString();
        ProcessBuilder readers = new ProcessBuilder(python, "src/test/resources/readers/read.py", output.toString());
        readers.environment().remove("JAVA_HOME");
        // Spark would take any address of this machine, also one that a fault test is about to remove.
        readers.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
        Process process = readers.redirectErrorStream(true).start();
        String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(printed).isZero();
        for (Value value : VALUES) {
            for (String table : List.of(value.table(), value.table() + "_mixed")) {
                assertThat(printed)
                        .contains(
                                "pyarrow " + table + " None " + value.inArrow() + "\n",
                                "spark " + table + " None " + value.inSpark() + "\n");
            }
        }
    }

    @Test
    void longIdsAndSumsKeepEveryDigit() throws IOException {
        Files.writeString(engine.input().resolve("ids.csv"), "sscc\n34012345000000000017\n34012345000000000024\n");
        Path run = engine.run("""
                CREATE TABLE ids AS FROM read_csv('ids.csv', columns = {sscc: 'HUGEINT'});
                CREATE TABLE total AS SELECT sum(i * 9007199254740993) FROM 't/*.parquet'""", InProcess.OPTIONS).output();
        assertThat(RunningCluster.rows(
                        "SELECT #1::VARCHAR FROM '%1$s/ids/*.parquet' UNION ALL SELECT #1::VARCHAR FROM '%1$s/total/*.parquet' ORDER BY 1"
                                .formatted(run)))
                .containsExactly("34012345000000000017", "34012345000000000024", "9007199254740993");
    }

    @ParameterizedTest
    @ValueSource(strings = {"@", "[@]", "{'n': MAP {1: @}}"})
    void aNumberOf39DigitsFailsByName(String form, @TempDir Path out) {
        String sql = "CREATE TABLE big AS SELECT %s AS id FROM 't/*.parquet'"
                .formatted(form.replace("@", "i + " + WIDEST + "::HUGEINT"));
        String[] names = {"column id of the table big", "1" + "0".repeat(38)};
        assertThatThrownBy(() -> engine.run(sql, InProcess.OPTIONS)).hasMessageContainingAll(names);
        assertThatThrownBy(() ->
                        ReferenceRun.of(engine.input(), Map.of(), Map.of()).run("test.sql", sql, out))
                .hasMessageContainingAll(names);
    }

    @Test
    void aNanOfEitherSignStaysANan() {
        engine.check(
                "CREATE TABLE nans AS SELECT ['nan', '-nan'][i + 1]::DOUBLE AS x, [i] AS l FROM 't/*.parquet', range(500)",
                InProcess.OPTIONS);
    }
}
