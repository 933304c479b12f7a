package reckon.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static reckon.input.RandomCsv.gzip;
import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.USAGE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Source;

class CsvScanTest extends InputFixture {
    private static final String CLEAN = "id,note,kg\n1,\"two\nlines\",2.5\n2,Köln,\n";

    @Test
    void readsWhatDuckDbWritesAsDuckDbDoes() throws Exception {
        String query = """
                SELECT i - 5000 AS id, i / 7 AS ratio, (i / 8)::DECIMAL(9, 3) AS kg, i % 3 = 0 AS flag,
                    DATE '1999-12-01' + i::INTEGER AS day, make_timestamp(i * 98765432100 - 1e13::BIGINT) AS moment,
                    ['a,b', 'say "hi"', NULL, E'x\\ny', ' é '][i % 5 + 1] AS note, (hash(i) >> 1)::BIGINT AS big
                FROM range(12000) t(i)""";
        input.copy(query, "a.csv");
        input.assertReadsAsStock("a.csv");
        input.assertReadsAsStock("a.csv", "types", "{kg: 'DECIMAL(9,3)', id: 'SMALLINT', big: 'DECIMAL(30,1)'}");
        input.assertReadsAsStock("a.csv", "all_varchar", "true");
        input.assertReadsAsStock("a.csv", "strict_mode", "true");
    }

    @Test
    void timesOfDayWithAZoneInOneFileStayText() throws Exception {
        input.write("a.csv", "id,at\n1,11:00:00\n");
        input.write("b.csv", "id,at\n2,12:00:00Z\n");
        assertThat(input.scan(input.pin("*.csv"))).containsExactly("1, 11:00:00", "2, 12:00:00Z");
    }

    /** A column's words are numbered while they are few and short, and else read one by one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void wordsThatDifferInOneByteAreToldApart(int seed) throws Exception {
        Random random = new Random(seed);
        List<String> words = new ArrayList<>(List.of("", "\"\"", "NA", "\"NA\"", "Köln", "\"a\"\"b\""));
        for (int length = 1; length < 24 + seed % 2; length++) {
            words.add("x".repeat(length) + "y");
            words.add(random.nextBoolean() ? "x".repeat(length) : '"' + "x".repeat(length - 1) + '"');
        }
        StringBuilder text = new StringBuilder("word,late,id\n");
        for (int row = 0; row < 40_000; row++) {
            String late = row < 30_000 ? (seed > 2 ? "" : "same") : "w" + row;
            text.append(words.get(random.nextInt(words.size())) + "," + late + "," + row + "\n");
        }
        input.write("a.csv", text.toString());
        input.assertReadsAsStock("a.csv", "nullstr", "['', 'NA']", "types", "{late: 'VARCHAR'}");
        input.write("b.csv", ("word,id\n" + "x,1\n".repeat(40_000) + "Köln,2\n").getBytes(ISO_8859_1));
        assertFails(DATA, () -> input.scan(input.pin("b.csv")), "b.csv: line 40002", "encoding");
    }

    @Test
    void eachDepotsSpellingGivesTheCleanFilesRows() throws Exception {
        input.write("a.csv", CLEAN);
        input.write("b.csv", CLEAN.replace(',', ';'));
        input.write("c.csv", "\ufeffid\tnote\tkg\r\n1\t\"two\nlines\"\t2.5\r\n\r\n2\tKöln\t");
        input.write("d.csv.gz", gzip(CLEAN));
        input.write("e.csv", "KG|id|note\n2.5|1|\"two\nlines\"\n|2|Köln\n");
        input.write("f.csv", "Depot 7\n\n" + CLEAN);
        input.write("f2.csv", "Depot 7,,\n,,\n" + CLEAN + "  \n");
        input.write("0 header only.csv", "note,kg,id");

        for (int copy = 0; copy < 20; copy++) {
            input.write("g" + copy + ".csv", CLEAN);
        }
        input.write("g7.csv", "id,kg,note\n1,2.5,\"two\nlines\"\n2,,Köln\n");
        Source source = input.pin("*.csv*");
        assertThat(Input.schema(source)).containsExactly("id BIGINT", "note VARCHAR", "kg DOUBLE");
        List<String> clean = input.expected(source, "VALUES (1, E'two\\nlines', 2.5), (2, 'Köln', NULL)");
        assertThat(input.scan(source))
                .isEqualTo(Collections.nCopies(27, clean).stream()
                        .flatMap(List::stream)
                        .toList());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            quoteCharacter = '`',
            value = {
                "a;b/1;2,5/3;4/~decimal_separator~','",
                "a,b/1,NA/NA,x/~nullstr~['NA', 'x']",
                "1,2/3,4/~names~['x', 'y']",
                "1,2/3,4/~columns~{x: 'INTEGER', y: 'VARCHAR'}",
                "a,b/1,2/~types~['DOUBLE', 'VARCHAR']",
                "a,b/1,2/~header~false",
                "x,y,z/a,b/1,2/~skip~1",
                "a,b/# no/1,2/~comment~'#'",
                "a,b/1,'x,y'/~quote~''''",
                "a,b/1,\"x\\\"y\"/~escape~'\\'",
                "a,b/1/2,3/~null_padding~true",
                "a,b/x,/y,z/~force_not_null~['b']",
                "a,b/x,\"\"/y,z/~allow_quoted_nulls~false",
                "a||b/1||2/~sep~'||'",
                "Net Weight,b/1,2/~normalize_names~true",
                "a,b/04-01-2027,1/~dateformat~'%d-%m-%Y'",
                "a,b/\"1,000.5\",1/~thousands~','",
                "a,b/04.01.2027,2027-01-04 10:00:00+02/~sample_size~-1",
                "a,b/1,2# no/~comment~'#'",
                "a§b/1§\"x§\"/~delim~'§'",
                "name,Left,time,Käse €,1a,,NAME/1,2,3,4,5,6,7/~normalize_names~true",
                "a,b,c/1.5,2,x/~auto_type_candidates~['DECIMAL(9,2)', 'INTEGER']",
                "a,b/13.01.2027 10:00:00,2027-01-04 10:00:00+02/~filename~false",
                "\"net/weight\",b,c/1,x,y/2,p,q/~filename~false",
                "1,,/2,x,y/~columns~{a: 'INTEGER', b: 'VARCHAR', c: 'VARCHAR'}",
                "a,b,c/ 1 , \"z\" ,x\"y/2,\"\",/~header~true"
            })
    void honoursOptionsAsStock(String text, String option, String value) throws Exception {
        input.write("a.csv", text.replace('/', '\n'));
        input.assertReadsAsStock("a.csv", option, value);
    }

    @Test
    void readsOtherEncodingsWhenTold() throws Exception {
        input.write("a.csv", "id,city\n1,Köln\n".getBytes(ISO_8859_1));
        input.write("b.csv", "\ufeffid,city\n1,Köln\n".getBytes(UTF_16LE));
        assertFails(DATA, () -> input.scan(input.pin("a.csv")), "a.csv: line 2", "encoding");
        assertThat(input.scan(input.pin("a.csv", "encoding", "'latin-1'"))).containsExactly("1, Köln");
        assertThat(input.scan(input.pin("b.csv", "encoding", "'utf-16'"))).containsExactly("1, Köln");
    }

    @Test
    void declaredColumnsAreMatchedByEachFilesHeader() throws Exception {
        input.write("a.csv", "a,b\n1,2\n");
        input.write("b.csv", "b,extra,a\n4,x,3\n");
        input.write("c.csv", "b,a\n6,5\n");
        Source source = input.pin("*.csv", "columns", "{a: 'INTEGER', b: 'INTEGER'}", "header", "true");
        assertThat(input.scan(source)).containsExactly("1, 2", "3, 4", "5, 6");
    }

    /** Of so many files the first is looked at closely, and the second is not. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            quoteCharacter = '`',
            value = {
                "1,2,3/~/1,2,3/~columns~{a: 'VARCHAR', b: 'VARCHAR', c: 'VARCHAR'}",
                "1,2,3/~c,\"B\",a/3,2,1/~columns~{a: 'VARCHAR', b: 'VARCHAR', c: 'VARCHAR'}",
                "# x/a,b,c/1,2,3/~# x/c,b,a/3,2,1/~comment~'#'",
                "# 5\"//a,b,c/1,2,3/~# 5\"//c,b,a/3,2,1/~comment~'#'",
                "a,\"x/y\",b,c/1,0,2,3/~a,\"x/y\",c,b/1,0,3,2/~header~true"
            })
    void noFileIsReadByTheStartOfAnother(String usual, String odd, String option, String value) throws Exception {
        for (int place = 0; place < 2; place++) {
            for (int file = 0; file < 24; file++) {
                String twoRecords = (file == place ? odd : usual).replaceFirst("[^/]+/$", "$0$0");
                input.write("%02d.csv".formatted(file), twoRecords.replace('/', '\n'));
            }
            Source source = input.pin("*.csv", option, value);
            for (String column : List.of("a", "b", "c")) {
                assertThat(input.scan(source, column))
                        .isEqualTo(Collections.nCopies(48, Integer.toString("abc".indexOf(column) + 1)));
            }
        }
    }

    @Test
    void namesThatContradictTheHeaderAreNotIgnored() throws Exception {
        input.write("a.csv", "id,name\n1,2\n");
        assertFails(DATA, () -> input.pin("a.csv", "names", "['customer', 'id']"), "a.csv", "names");
        input.assertReadsAsStock("a.csv", "names", "['customer', 'id']", "header", "false", "skip", "1");
    }

    @Test
    void withoutDetectionAnApostropheIsText() throws Exception {
        input.write("a.csv", "1,'x'\n2,'y'\n");
        input.assertReadsAsStock("a.csv", "auto_detect", "false", "columns", "{a: 'INTEGER', b: 'VARCHAR'}");
    }

    @Test
    void linesAtTheTopAreNotDroppedOrMisreadInSilence() throws Exception {
        input.write("a.csv", "1\n2,x\n3,y\n");
        assertFails(DATA, () -> input.scan(input.pin("a.csv", "columns", "{a: 'INT', b: 'TEXT'}")), "a.csv: line 1");
        input.write("b.csv", "\"Depot\n7\",\na,b\n1,2\n");
        assertFails(DATA, () -> input.pin("b.csv", "skip", "1"), "b.csv: line 2");
        input.write("c.csv", "# Depot 7\na,b\n1,2\n# checked\n3,4\n");
        assertFails(DATA, () -> input.scan(input.pin("c.csv")), "c.csv: line 4", "# checked");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {
                "BIGINT~1~1.5",
                "BIGINT~1~n/a",
                "BIGINT~1~9223372036854775808",
                "DECIMAL(9,2)~1.25~1.255",
                "DECIMAL(4,2)~1.25~100",
                "DATE~2027-01-04~2027-01-04 10:00:00",
                "DATE~2027-01-04~2027-02-29",
                "TIMESTAMP~2027-01-04 10:00:00~2027-01-04 10:00:00+02",
                "BOOLEAN~true~maybe"
            })
    void aValueThatDoesNotFitFailsWithItsLine(String type, String good, String bad) throws Exception {
        input.write("a.csv", "note,v\n\"x\ny\"," + good + "\nz," + bad + "\n");
        String types = "{v: '" + type + "'}";
        assertFails(DATA, () -> input.scan(input.pin("a.csv", "types", types)), "a.csv: line 4", bad, "\"v\"", type);
        assertFails(DATA, () -> input.scan(input.pin("a.csv", "types", types, "comment", "'#'")), "a.csv: line 4", bad);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.csv", "z.csv"})
    void oneOddFileDoesNotDecideAType(String odd) throws Exception {
        input.write("m.csv", "id,kg\n1,2\n");
        input.write("n.csv", "id,kg\n2,2.5\n");
        input.write(odd, "id,kg\n3,\n");
        assertThat(Input.schema(input.pin("*.csv"))).containsExactly("id BIGINT", "kg DOUBLE");
        input.write(odd, "id,kg\n3,1\n4,heavy\n");
        assertFails(DATA, () -> input.scan(input.pin("*.csv")), odd + ": line 3", "heavy");
        input.write(odd, "id,kg\n007,1\n");
        assertFails(DATA, () -> input.scan(input.pin("*.csv")), odd + ": line 2", "007");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {
                "a,b/1,2/3,4,5/6,7,8/~line 3: expected 2 fields, but found 3",
                "a,b/1,2/3/4,5/~line 3: expected 2 fields, but found 1",
                "a,b/1,2/3,\"x/4,5/~line 3: a quote is never closed",
                "a,b/1,\"x\"/3,\"x\"y/4,5/~line 3: text follows a closing quote"
            })
    void aBrokenRecordFailsWithItsLine(String text, String cause) throws Exception {
        input.write("a.csv", text.replace('/', '\n'));
        assertFails(DATA, () -> input.scan(input.pin("a.csv")), "a.csv: " + cause);
    }

    @Test
    void refusesToGuessOrDrop() throws Exception {
        input.write("a.csv", "id,day\n1,01/02/2027\n");
        assertFails(DATA, () -> input.scan(input.pin("a.csv")), "a.csv", "01/02/2027", "dateformat");
        input.write("b.csv", "id,day\n1,2027-01-04\n2,04-01-27\n");
        assertFails(DATA, () -> input.scan(input.pin("b.csv", "types", "{day: 'DATE'}")), "b.csv", "04-01-27");
        assertFails(USAGE, () -> input.pin("a.csv", "ignore_errors", "true"), "ignore_errors");
        input.write("a.csv", "id,day\n1,01/02/2027\n2,13/02/2027\n");
        input.assertReadsAsStock("a.csv");
    }

    @Test
    void aGzipFileThatIsCutShortFails() throws Exception {
        byte[] whole = gzip("id\n" + "1234567\n".repeat(2_000_000));
        input.write("a.csv.gz", Arrays.copyOf(whole, whole.length - 20));
        Source source = input.pin("a.csv.gz");
        assertFails(
                DATA, () -> input.scan(source, Input.pieces(source), List.of(), List.of()), "a.csv.gz", "cut short");
    }

    @Test
    void quotedLineBreaksGiveTheSameRowsAtEverySplitSize() throws Exception {
        Random random = new Random(3);
        String[] notes = {
            "plain", "\"\n1,fake\n\"", "\",\n\"", "\"\"", "\"\"\"\n\"\"\"", "\"a\r\n2,\"\"b\"\"\n\"", "5\" nail"
        };
        StringBuilder text = new StringBuilder("id,note\n");
        for (int id = 0; id < 60; id++) {
            text.append(id)
                    .append(',')
                    .append(notes[random.nextInt(notes.length)])
                    .append('\n');
        }
        input.write("a.csv", text.toString());
        Source whole = input.assertReadsAsStock("a.csv", "quote", "'\"'", "escape", "'\"'");
        List<String> rows = input.scan(whole);
        assertThat(rows).hasSize(60);
        for (int pieces : new int[] {2, 3, 7, 50, text.length() - 1, text.length() * 2}) {
            Source.PinnedFile file = whole.files().getFirst();
            file = new Source.PinnedFile(file.path(), file.bytes(), file.fingerprint(), file.rows(), pieces, List.of());
            assertThat(input.scan(new Source(whole.spec(), whole.fields(), List.of(file), whole.pinning())))
                    .isEqualTo(rows);
        }
    }
}
