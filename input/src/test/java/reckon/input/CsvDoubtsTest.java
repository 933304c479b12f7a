package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;

import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.RowFilters;
import reckon.plan.Expr;
import reckon.plan.Source;
import reckon.plan.Type;

/** Only valid values show how a file is written, and evidence that conflicts fails the run. */
class CsvDoubtsTest extends InputFixture {
    private static final String[] DATES = {"types", "{v: 'DATE'}", "store_rejects", "true"};

    private List<String> read(String text, String... options) throws IOException {
        input.write("a.csv", text);
        return input.scan(input.pin("a.csv", options), "v");
    }

    private static String january(int day) {
        return Long.toString(LocalDate.of(2027, 1, day).toEpochDay());
    }

    @ParameterizedTest
    @ValueSource(strings = {"99/99/9999", "31/02/2027", "13/00/2027", "13/01/20277"})
    void anImpossibleDateShowsNoOrder(String bad) throws IOException {
        assertThat(read("id,v\n1," + bad + "\n2,01/04/2027\n3,01/13/2027\n", DATES))
                .containsExactly(january(4), january(13));
    }

    @ParameterizedTest
    @CsvSource({"/, 1", "/, 9000", "., 1"})
    void aDateInTheOtherOrderIsNoMereReject(String mark, int rows) throws IOException {
        String text = ("id,v\n1,13/01/2027\n" + "2,01/04/2027\n".repeat(rows) + "3,01/13/2027\n").replace("/", mark);
        assertFails(DATA, () -> read(text, DATES), "dateformat");
        assertThat(read(
                        text,
                        "types",
                        "{v: 'DATE'}",
                        "store_rejects",
                        "true",
                        "dateformat",
                        "'%m/%d/%Y'".replace("/", mark)))
                .containsOnly(january(4), january(13));
    }

    @ParameterizedTest
    @CsvSource({
        "dateformat, %m.%d.%Y, 01.05.2027 10:00, TIMESTAMP, timestampformat",
        "dateformat, %Y-%d-%m, 2027-05-01 10:00:00, TIMESTAMP, timestampformat",
        "timestampformat, %m.%d.%Y %H:%M, 01.05.2027, DATE, dateformat",
        "timestampformat, %Y-%d-%m %H:%M, 2027-05-01, DATE, dateformat"
    })
    void noUsualSpellingOverrulesAFormat(String option, String format, String value, String type, String advice)
            throws IOException {
        String text = "id,v\n1," + value + "\n";
        assertThat(read(text, option, "'" + format + "'")).containsExactly(value);
        assertFails(DATA, () -> read(text, option, "'" + format + "'", "types", "{v: '" + type + "'}"), advice);
    }

    @ParameterizedTest
    @CsvSource({
        "timestampformat, %d/%m/%Y %H:%M, 01/13/2027, DATE",
        "timestampformat, %m/%d/%Y %H:%M, 13/01/2027, DATE",
        "dateformat, %d/%m/%Y, 01/13/2027, TIMESTAMP"
    })
    void oneDateInAnotherOrderDoesNotOverruleTheOtherTypesFormat(
            String option, String format, String odd, String type) {
        String text = "id,v\n1,04/01/2027\n2," + odd + "\n";
        assertFails(DATA, () -> read(text, option, "'" + format + "'", "types", "{v: '" + type + "'}"), "format");
        assertFails(
                DATA,
                () -> read(text, option, "'" + format + "'", "types", "{v: '" + type + "'}", "store_rejects", "true"),
                "format");
    }

    @ParameterizedTest
    @CsvSource({
        "DOUBLE, 8.663, 12.500, decimal_separator, .",
        "INTEGER, 1.000, 2.500, decimal_separator, ','",
        "DATE, 01/04/2027, 01/05/2027, dateformat, %m/%d/%Y"
    })
    void aValueWithTwoMeaningsIsNoReject(String type, String first, String second, String option, String value)
            throws IOException {
        String text = "id;v\n1;" + first + "\n2;" + second + "\n";
        String types = "{v: '" + type + "'}";
        assertFails(DATA, () -> read(text, "types", types, "store_rejects", "true"), option);
        assertThat(read(
                        text,
                        "types",
                        types,
                        "store_rejects",
                        "true",
                        option,
                        "'" + value + "'",
                        "thousands",
                        value.equals(",") ? "'.'" : "' '"))
                .hasSize(2);
    }

    @Test
    void aDateOfOpenOrderIsNoRejectWhereverItStands() throws IOException {
        String text = "id,v\n1,2027-01-04\n" + "2,\n".repeat(20_000) + "3,01/05/2027\n";
        assertFails(DATA, () -> read(text, DATES), "dateformat");
        assertThat(read(text, "types", "{v: 'DATE'}", "store_rejects", "true", "dateformat", "'%Y-%m-%d'"))
                .hasSize(20_001);
    }

    @Test
    void aValueWithoutAMeaningStaysAReject() throws IOException {
        assertThat(read("id,v\n1,2027-01-04\n2,00/00/0000\n3,31/02/2027\n", DATES))
                .containsExactly(january(4));
        assertThat(read("id;v\n1;7.50\n2;1.255\n3;8.00\n", "types", "{v: 'DECIMAL(9,2)'}", "store_rejects", "true"))
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "01/04/27",
                "1/13/27",
                "04.01.27",
                "27-01-04",
                "2027.01.04",
                "4. 1. 2027",
                "13/01-2027",
                "20270104",
                "01312027",
                "310127",
                "46391",
                "20270104T101500",
                "1799020800",
                "4-Jan-27",
                "04JAN2027",
                "04JAN27:10:15:00",
                "31JAN99:23:59:59.999",
                "10:15:00.123 04/01/2027",
                "23.59.59 04.01.2027",
                "23h59 le 4 janvier 2027",
                "2359 04JAN27",
                "23:59 20270104",
                "2027:01:04 23:59:59",
                "27-01-04:23:59",
                "2027-01-04:23:59:59",
                "/Date(1799020800000)/",
                "Jan 4, 2027",
                "Mon Jan 4 10:15:00 CET 2027",
                "04/Jan/2027:10:15:00",
                "2027年1月4日",
                "1/4/27 3:15 PM",
                "2027-01-04-10.15.00",
                "2027-01-04 10:15:00+02"
            })
    void onlyAFormatMakesARejectOfADateInAnotherSpelling(String date) throws IOException {
        String text = "id;v\n1;2027-01-04\n2;" + date + "\n";
        assertFails(DATA, () -> read(text, DATES), "line 3", "dateformat");
        assertThat(rejecting(text, "DATE", "dateformat", "'%Y-%m-%d'")).containsExactly(january(4));
        assertFails(DATA, () -> rejecting(text, "TIMESTAMP"), "line 3", "timestampformat");
        assertThat(rejecting(text, "TIMESTAMP", "timestampformat", "'%Y-%m-%d %H:%M:%S'"))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            12,50    |     | decimal_separator | ','  | 1250   | '.'
            1,250.00 |     | thousands         | ','  | 125000 | ''
            1 250.00 | '.' | thousands         | ' '  | 125000 | ''
            1.250,00 | ',' | thousands         | '.'  | 125000 | ''
            """)
    void onlyAnOptionMakesARejectOfANumberInAnotherSpelling(
            String number, String point, String option, String reading, String cents, String refusing)
            throws IOException {
        String text = "id\tv\n1\t7\n2\t" + number + "\n";
        String[] given = point == null ? new String[0] : new String[] {"decimal_separator", point};
        assertFails(DATA, () -> rejecting(text, "DECIMAL(9,2)", given), "line 3", "no reject without " + option);
        assertThat(rejecting(text, "DECIMAL(9,2)", with(given, option, reading)))
                .containsExactly("700", cents);
        assertThat(rejecting(text, "DECIMAL(9,2)", with(given, option, refusing)))
                .containsExactly("700");
    }

    @ParameterizedTest
    @ValueSource(strings = {"12.5", "007", "12345678901234567890"})
    void aDetectedTypeMakesNoRejectOfANumber(String number) throws IOException {
        String text = "id,v\n" + "1,7\n".repeat(30_000);
        assertFails(DATA, () -> read(text + "2," + number, "store_rejects", "true"), "line 30002", "types");
        assertThat(read(text + "2,12kg", "store_rejects", "true")).hasSize(30_000);
        assertThat(rejecting(text + "2," + number, "DECIMAL(30,1)")).hasSize(30_001);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DATE         | n/a~0~17~12.50~10115~123456~20270230~20271345~00000000~99999999~0000-00-00~2027-02-30~2027-13-01~2027-01~2027-01-0x~20277-01-04~32/13/27~see note 3
            TIMESTAMP    | 10:15~10:15:00~2027.02.30 10:11:12~20270230 10:11:12~00/00/00 10:11:12~31/02/2027 10:15~0000-00-00 00:00:00.000000~2027-02-30 10:15:00.123456~2027-01-04 25:00:00~2027-01-04 10:61~2027-02-30 10:00:00 UTC~2027-13-01T10:00:00Z
            INTEGER      | 1.5~12,50~3000000000~12kg~1,2,3~-
            DECIMAL(9,2) | 1.2345~1,2345~1.2.3~12 5~2027-01-04~1.23457E+17
            """)
    void whatNoOptionWouldReadStaysAReject(String type, String values) throws IOException {
        String sound = type.matches("DATE|TIMESTAMP") ? "2027-01-04" : "7";
        assertThat(rejecting("id;v\n1;" + sound + "\n2;" + values.replace("~", "\n2;") + "\n", type))
                .hasSize(1);
    }

    private List<String> rejecting(String text, String type, String... options) throws IOException {
        return read(text, with(options, "types", "{v: '" + type + "'}", "store_rejects", "true"));
    }

    private static String[] with(String[] options, String... more) {
        return Stream.concat(Stream.of(options), Stream.of(more)).toArray(String[]::new);
    }

    @Test
    void datesShowTheirOrderBelowManyOfAnotherSpelling() throws IOException {
        String text = "id,v\n" + "1,2027-01-04\n".repeat(20) + "2,13/01/2027\n3,04/01/2027\n";
        assertThat(read(text, "types", "{v: 'DATE'}", "store_rejects", "true"))
                .hasSize(22)
                .containsOnly(january(4), january(13));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "01.2027;2.000/01.2027;980",
                "10.2027;2.000/10.2027;12.000",
                "08.30;2.000",
                "10.30;2.000",
                "2027.1;2.000",
                "1.2;2.000/1.2;980",
                "12,50;2.000/12,50;2.0",
                "1.250.000;2.000/1;17.0"
            })
    void nothingButItsOwnColumnSettlesAPoint(String rows) {
        String text = ("x;v/" + rows).replace('/', '\n');
        assertFails(DATA, () -> read(text), "thousands or decimals");
        assertFails(DATA, () -> read(text, "types", "{v: 'INT'}"), "thousands or decimals");
    }

    @ParameterizedTest
    @ValueSource(strings = {"x,v/a,2.000/b,980", "v/2.000/12.000", "x;v/a;2.000/b;2.5"})
    void anIntegerTakesNoThousandsForDecimals(String text) {
        assertFails(DATA, () -> read(text.replace('/', '\n'), "types", "{v: 'INT'}"), "thousands or decimals");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "x;v/a;1.250/b;0.5/c;980",
                "x;v/19.99;1.250/5.00;2.125",
                "x|v/a|1.250/b|0.750",
                "x,v/a,1.250/b,980"
            })
    void usualWeightsNeedNoOption(String text) throws IOException {
        assertThat(read(text.replace('/', '\n'))).startsWith(Long.toString(Double.doubleToLongBits(1.25)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,cents,v,remark", "nr,cents,weight,text", "id,lbs,cents,note", "ID, Cents, V, Note 2"})
    void anotherHeaderIsNoMereReject(String header) {
        String text = "id,v,cents,note\n1,10,500,a\n" + header + "\n3,700,30,c\n";
        assertFails(DATA, () -> read(text, "types", "{v: 'INT'}", "store_rejects", "true"), "line 3", "header");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,v,cents,note", "2,heavy,5,cents", "Total,,cents,", "see note"})
    void theSameHeaderOrABadRecordIsAReject(String line) throws IOException {
        assertThat(read(
                        "id,v,cents,note\n1,10,500,a\n" + line + "\n3,30,700,c\n",
                        "types",
                        "{v: 'INT', cents: 'INT'}",
                        "store_rejects",
                        "true"))
                .containsExactly("10", "30");
    }

    @Test
    void aRearrangedHeaderIsNoRecordOfTexts() {
        assertFails(
                DATA, () -> read("id,kg,cents,v\n1,10,500,a\nid,cents,kg,w\n", "all_varchar", "true"), "another order");
    }

    private List<String> delivered(String above, String line, String below) throws IOException {
        input.write("a.csv", "depot,unit,note,status,v\n" + above + line + "\n" + below);
        Source source = input.pin("a.csv", "types", "{v: 'INT', status: 'TEXT'}");
        Expr filter = new Expr.Compare(
                Expr.Comparison.EQUAL,
                Input.columns(source, "status").getFirst().ref(),
                new Expr.Literal(Type.VARCHAR, "DONE"));
        return input.scan(
                source,
                Input.pieces(source),
                Input.columns(source, "v"),
                List.of(RowFilters.compile(filter).orElseThrow()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"K,trailer,x", "F,pallet,x", "K,pallet,", "99,total,", "Total,pallet,x"})
    void whatTheRecordsHaveTooExcusesNoDamagedOne(String start) {
        String sound = (start + ",DONE,10\n").repeat(9);
        assertFails(DATA, () -> delivered(sound, start + ",950,DONE", sound), "line 11", "DONE");
        assertFails(DATA, () -> delivered(sound, start + ",950,DONE", ""), "line 11", "DONE");
    }

    @Test
    void betweenRecordsALabelNeedsAGapToo() throws IOException {
        String sound = "K,pallet,x,DONE,10\n".repeat(9);
        assertFails(DATA, () -> delivered(sound, "F,trailer,x,950,DONE", sound), "line 11");
        assertThat(delivered(sound, "K,Subtotal,,,9 rows", sound)).hasSize(18);
    }

    @ParameterizedTest
    @ValueSource(strings = {"x|v/a|1.250/b|2.500", "x\tv/a\t1.250/b\t2.500", "v/1.250/2.500"})
    void threeDecimalsThroughoutNeedADeclaration(String lines) throws IOException {
        String text = lines.replace('/', '\n');
        assertFails(DATA, () -> read(text), "thousands or decimals");
        assertThat(read(text, "types", "{v: 'DECIMAL(9,3)'}")).containsExactly("1250", "2500");
        assertThat(read(text, "decimal_separator", "'.'")).startsWith(Long.toString(Double.doubleToLongBits(1.25)));
    }
}
