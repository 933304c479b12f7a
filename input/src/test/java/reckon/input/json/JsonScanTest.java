package reckon.input.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.Input;
import reckon.input.InputFixture;
import reckon.input.catalog.Catalog;
import reckon.input.pin.Pins;
import reckon.plan.Json;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import tools.jackson.core.JacksonException;

class JsonScanTest extends InputFixture {
    private static final String ID = "{id: 'BIGINT'}";

    @ParameterizedTest
    @ValueSource(strings = {"a.json", "a.json.gz", "a.jsonl.zst"})
    void itReadsWhatDuckDbWrote(String name) throws IOException {
        String rows = """
                SELECT i AS id, CAST(i * 7 - 900 AS DECIMAL(18,0)) * 0.01 AS amount, i / 7 AS ratio, i % 3 = 0 AS paid,
                  CASE WHEN i % 5 > 0 THEN 'K' || chr(246) || 'ln "' || i || chr(10) || chr(128512) END AS town,
                  DATE '2027-01-04' + CAST(i AS INT) AS day, TIMESTAMP '2027-01-04' + to_microseconds(i * 999983) AS seen,
                  CASE WHEN i % 4 > 0 THEN range(i % 4 - 1) END AS legs
                FROM range(9000) t(i)""";
        input.copy(rows, name, "FORMAT json");
        Source source = input.pin(
                name,
                "columns",
                "{id: 'BIGINT', amount: 'DECIMAL(30,2)', ratio: 'DOUBLE', paid: 'BOOLEAN', town: 'VARCHAR', day: 'DATE',"
                        + " seen: 'TIMESTAMP', legs: 'INTEGER[]'}");
        assertThat(input.scan(source)).isEqualTo(input.expected(source, rows));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            DECIMAL(18,2) | 1234567890123456.78               | 1234567890123456.78
            DECIMAL(38,9) | 12345678901234567890123.000000001 | 12345678901234567890123.000000001
            DECIMAL(38,9) | -0.5                              | -0.5
            DECIMAL(18,2) | "19.90"                           | 19.90
            DECIMAL(18,2) | 1.5E+3                            | 1500
            DECIMAL(18,8) | 1e-05                             | 0.00001
            BIGINT        | 9007199254740993                  | 9007199254740993
            BIGINT        | -9223372036854775808              | -9223372036854775808
            BIGINT        | 9223372036854775807               | 9223372036854775807
            BIGINT        | -1179499004769089588              | -1179499004769089588
            DOUBLE        | 0.30000000000000004               | '0.30000000000000004'
            UUID          | "F0e1d2c3-b4a5-9687-7869-5a4b3c2d1e0f" | 'f0e1d2c3-b4a5-9687-7869-5a4b3c2d1e0f'
            UUID          | "00e1d2c3b4a59687f8695a4b3c2d1e0f" | '00e1d2c3-b4a5-9687-f869-5a4b3c2d1e0f'
            HUGEINT       | null                              | NULL
            INTEGER       | 17.0                              | 17
            DOUBLE        | -Infinity                         | '-inf'
            VARCHAR       | 1.10                              | '1.10'
            VARCHAR       | {"a": [1.0]}                      | '{"a": [1.0]}'
            VARCHAR       | "\\u00f6\\/\\ud83d\\ude00"        | chr(246) + '/' + chr(128512)
            VARCHAR       | ""                                | ''
            TIMESTAMP     | "2027-01-04T10:00:00.5Z"          | '2027-01-04 10:00:00.5'
            TIMESTAMPTZ   | "2027-01-04T10:00:00-03:30"       | '2027-01-04 13:30:00+00'
            TIMESTAMPTZ   | "2027-01-04T10:00:00.123+0200"    | '2027-01-04 08:00:00.123+00'
            """)
    void aValueIsReadFromItsDigits(String type, String written, String meant) throws IOException {
        input.write("a.json", "{\"v\":" + written + "}");
        Source source = input.pin("a.json", "columns", "{v: '" + type + "'}");
        assertThat(input.scan(source)).isEqualTo(input.expected(source, "SELECT " + meant.replace(" + ", " || ")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            DECIMAL(18,2)    | 0.30000000000000004         | holds all of its digits
            BIGINT           | 9223372036854775808         | of type BIGINT
            BIGINT           | -9999999999999999999        | of type BIGINT
            UUID             | "f0e1d2c3-b4a5-968g-7869-5a4b3c2d1e0f" | of type UUID
            DOUBLE           | 0.30000000000000001         | of type DOUBLE
            INTEGER          | 1.5                         | of type INTEGER
            INTEGER          | ""                          | Declare a VARCHAR
            INTEGER          | true                        | of type INTEGER
            TIMESTAMP        | 1799056800000               | epoch_ms
            TIMESTAMP        | "2027-01-04T10:00:00+02:00" | TIMESTAMPTZ
            DATE             | "01/02/2027"                | dateformat
            INTEGER[]        | [1, 2.5]                    | '2.5' does not fit
            INTEGER[2]       | [1]                         | must have 2 elements
            STRUCT(a INT)    | 7                           | must be an object
            STRUCT(a INT)    | {"a":1,"A":2}               | a key twice
            MAP(INT, INT)    | {"1":1,"01":2}              | a key twice
            """)
    void aValueThatDoesNotFitNamesItsLineEvenIfNothingReadsIt(String type, String written, String cause)
            throws IOException {
        input.write("a.json", "{\"id\":1}\n\n{\"id\":2,\"v\":" + written + "}\n");
        Source source = input.pin("a.json", "columns", "{id: 'INT', v: '" + type + "'}");
        assertFails(DATA, () -> input.scan(source, "id"), "a.json: line 3: ", cause);
    }

    @Test
    void keysMayComeInAnyOrderOrCaseOrNotAtAll() throws IOException {
        input.write(
                "a.json",
                "\ufeff{\"id\":1,\"town\":\"a\"}\r\n\r\n { \"Town\" : \"b\" , \"x\":{\"id\":9}, \"\\u0069d\":2 }\n\ufeff{\"id\":3}\n{}");
        assertThat(input.scan(input.pin("a.json", "columns", "{id: 'INT', town: 'VARCHAR'}")))
                .containsExactly("1, a", "2, b", "3, NULL", "NULL, NULL");
    }

    @Test
    void aFileThatIsNoJsonLinesIsRefusedEvenWithRejects() throws IOException {
        for (String text : List.of("[{\"id\":1}]", "{\n  \"id\": 1\n}\n", "<html>Bad gateway</html>")) {
            input.write("a.json", text);
            assertFails(
                    DATA, () -> input.pin("a.json", "columns", ID, "store_rejects", "true"), "a.json: line 1", "jq -c");
        }
        input.write("a.json", "{\"schema\":{},\"payload\":{\"id\":1}}\n");
        assertFails(DATA, () -> input.pin("a.json", "columns", ID), "no record at its start has one of the keys");
        input.write("a.json", "{\"id\":1,\"town\":\"K\u00f6ln\"}".getBytes(ISO_8859_1));
        assertFails(DATA, () -> input.pin("a.json", "columns", ID), "line 1", "not UTF-8");
        assertFails(USAGE, () -> input.pin("a.json"), "columns = {");
    }

    @Test
    void aLargeFileIsCutAndItsRejectsKeepTheirLines() throws IOException {
        StringBuilder text = new StringBuilder();
        List<String> good = new ArrayList<>();
        for (int line = 1; line <= 70_000; line++) {
            text.append("{\"pad\":\"").append("x".repeat(line % 1000)).append("\",\"id\":");
            text.append(line == 60_000 ? "1.5}" : line == 70_000 ? "7" : line + "}")
                    .append('\n');
            good.add(Integer.toString(line));
        }
        good.removeAll(List.of("60000", "70000"));
        input.write("a.json", text.toString());
        Source source = input.pin("a.json", "columns", ID, "store_rejects", "true");
        assertThat(source.files().getFirst().pieces()).isEqualTo(2);
        assertThat(input.scan(source).equals(good)).isTrue();
        assertThat(input.scan(rejectsOf(ID), "line", "column")).containsExactly("60000, id", "70000, NULL");
        assertFails(DATA, () -> input.scan(input.pin("a.json", "columns", ID)), "line 60000");
        try (Catalog catalog = Catalog.shared(input.site, input.root.toString(), "")) {
            assertThat(input.sampleRows(catalog, source))
                    .hasSizeGreaterThan(100)
                    .matches(Set.copyOf(good)::containsAll);
        }
    }

    @Test
    void ofLinesWithRandomDamageItRejectsThoseThatJacksonDoes() throws IOException {
        String sound = "{\"id\":-10.5e+1,\"a\":[true,false,null,{\"b\":\"x\\n\\u00e9\u20ac\"},[]],\"c\": {} ,\"d\":0}";
        String letters = "{}[]\",:\\ \t0123456789.-+eEtfnu/\u00f6";
        Random random = new Random(1);
        StringBuilder text = new StringBuilder(sound + "\n");
        List<String> bad = new ArrayList<>();
        for (int line = 2; line < 30_000; line++) {
            StringBuilder damaged = new StringBuilder(sound);
            for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
                int at = random.nextInt(damaged.length());
                int letter = random.nextInt(letters.length());
                damaged.replace(at, at + random.nextInt(3), letters.substring(letter, letter + random.nextInt(2)));
            }
            text.append(damaged).append('\n');
            if (!isObject(damaged.toString())) {
                bad.add(Integer.toString(line));
            }
        }
        input.write("a.json", text.toString().getBytes(UTF_8));
        assertThat(bad).hasSizeBetween(10_000, 28_000);
        assertThat(input.scan(rejectsOf("{id: 'VARCHAR'}"), "line")).isEqualTo(bad);
    }

    private static boolean isObject(String line) {
        try {
            return Json.TEXT.readTree(line).isObject();
        } catch (JacksonException e) {
            return false;
        }
    }

    private Source rejectsOf(String columns) {
        return input.pin("a.json", "columns", columns, "store_rejects", "true", SourceSpec.Rejects.OPTION, "true");
    }

    private Source billed(String read, String... options) {
        return Pins.withDialects(input.pin("a.json", options), dialect -> dialect.forBilling(Set.of(read.split(","))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"id":2,"v_eur":[]}          | v
            {"id":2,"v":[{"km":1}]}      | v.fee
            {"id":2,"v":[{"fee":{}}]}    | v.fee.cents
            """)
    void aPipelineThatBillsTakesNoAbsentKeyForNull(String record, String path) throws IOException {
        input.write("a.json", "{\"id\":null,\"v\":[null,{\"fee\":null},{\"fee\":{\"cents\":null}}]}\n" + record);
        String columns = "{id: 'INT', v: 'STRUCT(fee STRUCT(cents INT))[]'}";
        String advice = "['" + path + "']";
        assertFails(DATA, () -> input.scan(billed("id,v", "columns", columns)), "line 2", "optional_keys = " + advice);
        assertThat(input.scan(billed("id,v", "columns", columns, "optional_keys", advice)))
                .hasSize(2);
        assertThat(input.scan(billed("id,v", "columns", columns, "union_by_name", "true")))
                .hasSize(2);
        assertThat(input.scan(billed("id", "columns", columns), "id")).hasSize(2);
        assertThat(input.scan(billed("id", "columns", columns, "store_rejects", "true"), "id"))
                .hasSize(1);
        assertFails(USAGE, () -> input.pin("a.json", "columns", columns, "optional_keys", "['fee']"), "names 'fee'");
    }

    @Test
    void aRecordWithoutItsFoldersKeyHasTheFoldersValue() throws IOException {
        String columns = "{id: 'INT', depot: 'INT'}";
        input.write("depot=7/a.json", "{\"id\":1}\n{\"id\":2,\"depot\":7}\n");
        assertThat(input.scan(input.pin("*/a.json", "columns", columns))).containsExactly("1, 7", "2, 7");
        for (String other : List.of("8", "null")) {
            input.write("depot=7/a.json", "{\"id\":1}\n{\"id\":2,\"depot\":" + other + "}\n");
            assertFails(DATA, () -> input.scan(input.pin("*/a.json", "columns", columns)), "its folder gives");
        }
    }

    @Test
    void aFileOfZeroBytesMustBeVouchedFor() throws IOException {
        input.write("a.json", "{\"id\":1}\n");
        input.write("b.json", "");
        input.write("c.json", "\n");
        input.write("part-00000-0e1d2c3b-b4a5-9687-7869-5a4b3c2d1e0f-c000.json", "");
        try (Catalog catalog = Catalog.shared(input.site, input.root.toString(), "")) {
            Source source = catalog.pin(Input.spec("*.json", "columns", ID));
            assertFails(DATA, () -> catalog.refuseEmptyTexts(source, _ -> false), "b.json has zero bytes");
            catalog.refuseEmptyTexts(source, "b.json"::equals);
        }
    }
}
