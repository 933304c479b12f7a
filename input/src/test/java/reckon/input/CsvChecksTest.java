package reckon.input;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static reckon.input.RandomCsv.gzip;
import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.USAGE;

import io.airlift.compress.v3.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.Batch;
import reckon.columns.RowFilter;
import reckon.columns.RowFilters;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;

/** Damage that must not pass, wherever it is and whatever the pipeline reads. */
class CsvChecksTest extends InputFixture {
    private static final String COLUMNS = "{id: 'INT', note: 'TEXT', amount: 'DECIMAL(9,2)', day: 'DATE'}";

    /** Damage that some format would read, and so fails a run without one. Each has a twin that none reads. */
    private static final Map<String, String> RESPELT_DATES =
            Map.of("04-01-27", "34-13-27", "1970-01-02 03:00", "1970-02-30 03:00");

    private record NotTwo(Column column, boolean isFixed) implements RowFilter {
        @Override
        public List<Column> columns() {
            return List.of(column);
        }

        @Override
        public int select(Batch batch, int[] selected) {
            int count = 0;
            for (int row = 0; row < batch.rows(); row++) {
                selected[count] = row;
                count += ((Vector.Longs) batch.vector(0)).values()[row] == 2 ? 0 : 1;
            }
            return count;
        }
    }

    @Test
    void noFilterSparesARecordItsCheck() throws Exception {
        input.write("a.csv", "id,kg\n1,5\n2,heavy\n");
        Source source = input.pin("a.csv", "types", "{kg: 'INT'}");
        List<Column> id = Input.columns(source, "id");
        RowFilter fixed = new NotTwo(id.getFirst(), true);
        RowFilter ofAJoin = new NotTwo(id.getFirst(), false);
        assertFails(DATA, () -> input.scan(source, "id"), "a.csv: line 3", "heavy", "kg");
        assertFails(DATA, () -> input.scan(source, Input.pieces(source), id, List.of(ofAJoin)), "a.csv: line 3");
        assertFails(DATA, () -> input.scan(source, Input.pieces(source), id, List.of(ofAJoin, fixed)), "a.csv: line 3");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 30_000})
    void aLineOfTotalsIsNoRowThoughTypesAreDetected(int rows) throws Exception {
        input.write("a.csv", "id,kg\n" + "1,5\n".repeat(rows) + "Grand total,5\n");
        assertFails(DATA, () -> input.scan(input.pin("a.csv"), "kg"), "a.csv: line " + (rows + 2), "Grand total");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Total,,%d", "Summe:,,%d.00\n,,\nMade by Ann,,", ",Grand total,%d", ",,%d"})
    void aLineOfTotalsIsNoRowThoughItsValuesFit(String totals) throws Exception {
        for (int rows : List.of(3, 90_000)) {
            input.write("a.csv", "id,note,kg\n" + "S1,x,5\n".repeat(rows) + totals.formatted(5 * rows));
            assertFails(DATA, () -> input.scan(input.pin("a.csv"), "kg"), "a.csv: line " + (rows + 2), "is the total");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Total,30", "Shell,5\nTotal,7", "a,1\nb,2\nc,3\nd,6", "a,1\nb,2\n,3", "a,0\nTotal,0"})
    void aRecordThatOnlyLooksLikeTotalsIsARow(String records) throws Exception {
        input.write("a.csv", "customer,kg\n" + records);
        assertThat(input.scan(input.pin("a.csv"))).hasSameSizeAs(records.split("\n"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"B & C Total,1\nGrand Total,6", "B & C Ergebnis,1\nGesamtergebnis,6"})
    void subtotalsDoNotHideTheTotal(String totals) throws Exception {
        input.write("a.csv", "customer,kg\nAcme,5\nB & C,1\n" + totals);
        assertFails(DATA, () -> input.scan(input.pin("a.csv")), "a.csv: line 5", "is the total");
    }

    @Test
    void namesByPositionAreRefusedForHeadersInTwoOrders() throws Exception {
        input.write("a.csv", "kg,eur\n1,2\n");
        input.write("b.csv", "eur,kg\n2,1\n");
        assertFails(DATA, () -> input.pin("*.csv", "names", "['x', 'y']"), "a.csv", "b.csv", "another order");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200_000})
    void utf8IsNotReadInAnotherEncoding(int rows) throws Exception {
        String text = "id,city\n" + "1,Kiel\n".repeat(rows) + "2,„Fuß“ Köln\n";
        input.write("a.csv", text);
        assertFails(DATA, () -> input.scan(input.pin("a.csv", "encoding", "'windows-1252'")), "a.csv", "is UTF-8");
        input.write("a.csv", text.getBytes("windows-1252"));
        assertThat(input.scan(input.pin("a.csv", "encoding", "'windows-1252'")).getLast())
                .isEqualTo("2, „Fuß“ Köln");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2,Köln", "2,5 €", "2,Łódź", "2,東京", "\ufeff2,Kiel"})
    void twoEncodingsInOneFileAreRefused(String later) throws Exception {
        byte[] first = "id,city\n1,Fuß“\n1,CAFÉ’S\n1,”HYVÄ”\n".getBytes("windows-1252");
        input.write("a.csv", first);
        assertThat(input.scan(input.pin("a.csv", "encoding", "'cp1252'"))).hasSize(3);
        input.write("a.csv", join(first, later.getBytes(UTF_8)));
        assertFails(DATA, () -> input.scan(input.pin("a.csv", "encoding", "'cp1252'")), "a.csv: line 5", "is UTF-8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gz", "zst"})
    void onlyAnotherMemberMayFollowAMember(String format) throws Exception {
        byte[] first = compress("id\n1\n", format);
        byte[] second = compress("2\n", format);
        input.write("a.csv." + format, join(first, second));
        assertThat(input.scan(input.pin("a.csv.*"))).containsExactly("1", "2");
        List<byte[]> tails =
                new ArrayList<>(List.of(new byte[1], join(new byte[8], second), "3\n4\n5\n".getBytes(UTF_8)));
        for (int length = 1; length < second.length; length++) {
            tails.add(Arrays.copyOf(second, length));
        }
        for (byte[] tail : tails) {
            input.write("a.csv." + format, join(first, tail));

            assertFails(DATA, () -> input.scan(input.pin("a.csv.*")), "a.csv." + format, "damaged");
        }
    }

    /** The fields are as Spark 4.1 wrote them. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {"\"c:\\\\dir, x\"~c:\\dir, x", "\"5\\\"\"~5\"", "\"a\\\",b\"~a\",b"})
    void sparksEscapesAreReadOrRefused(String field, String value) throws Exception {
        String path = "a.csv";
        String plain = "id,note\n" + "1,c:\\dir\n".repeat(100_000);
        input.write(path, plain);
        assertThat(input.scan(input.pin(path))).hasSize(100_000);
        input.write(path, plain + "2," + field + "\n");
        assertFails(DATA, () -> input.scan(input.pin(path)), path, "escape = '\\'");
        assertThat(input.scan(input.pin(path, "escape", "'\\'")).getLast()).isEqualTo("2, " + value);
    }

    @Test
    void aPointThatMayMarkThousandsIsFoundBeyondTheHead() throws Exception {
        input.write("a.csv", "id;kg\n" + "1;980\n".repeat(300_000) + "2;1.000\n");
        for (String types : List.of("{id: 'INT'}", "{kg: 'DECIMAL(9,3)'}", "{kg: 'DOUBLE'}")) {
            assertFails(
                    DATA, () -> input.scan(input.pin("a.csv", "types", types)), "line 300002", "thousands or decimals");
        }
    }

    @Test
    void aFileWithoutItsHeaderIsNotReadInAnOrderThatNoHeaderHas() throws Exception {
        input.write("a.csv", "id,who,kg\nS1,Acme,5\n");
        input.write("b.csv", "S2,Beta,6\n");
        assertFails(
                DATA, () -> input.pin("*.csv", "columns", "{who: 'TEXT', id: 'TEXT', kg: 'INT'}"), "b.csv", "order");
        assertThat(input.scan(input.pin("*.csv", "columns", "{id: 'TEXT', who: 'TEXT', kg: 'INT'}")))
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {"10,20/30,40~skip would pass it", "10,20~skip would pass it", "b,a/20,10~another order"})
    void skippedHeadersMustAgree(String odd, String cause) throws Exception {
        String[] options = {"columns", "{x: 'INT', y: 'INT'}", "header", "false", "skip", "1"};
        input.write("a.csv", "a,b\n1,2\n");
        input.write("b.csv", "Nr,2026\n3,4\n");
        assertThat(input.scan(input.pin("*.csv", options))).containsExactly("1, 2", "3, 4");
        input.write("c.csv", odd.replace('/', '\n'));
        assertFails(DATA, () -> input.pin("*.csv", options), "c.csv", cause);
    }

    @Test
    void aByteOrderMarkOverrulesTheNamedEncoding() throws Exception {
        String text = "name,kg\nO’Neil €,1\n";
        input.write("a.csv", text.getBytes(Charset.forName("windows-1252")));
        input.write("b.csv", "\ufeff" + text);
        input.write("c.csv", ("\ufeff" + text).getBytes(UTF_16BE));
        for (String name : List.of("'windows-1252'", "'CP1252'", "'latin-1'")) {
            assertThat(input.scan(input.pin("*.csv", "encoding", name)))
                    .hasSize(3)
                    .containsOnly("O’Neil €, 1");
        }
        input.write("a.csv", new byte[] {'a', '\n', 'b', '\n', (byte) 0x81, '\n'});
        assertFails(DATA, () -> input.scan(input.pin("a.csv", "encoding", "'cp1252'")), "a.csv: line 3", "encoding");
        assertFails(USAGE, () -> input.pin("a.csv", "encoding", "'runes'"), "runes", "windows-1252");
    }

    @Test
    void aFileOfAnotherOrderOfDayAndMonthIsNotReadByItsNeighbours() throws Exception {
        input.write("a.csv", "id,day\n1,13/01/2027\n1,01/02/2027\n");
        input.write("b.csv", "id,day\n1,01/13/2027\n1,02/01/2027\n");
        List<String> rows = input.scan(input.pin("*.csv"));
        assertThat(rows.subList(0, 2)).isEqualTo(rows.subList(2, 4));
        input.write("c.csv", "id,day\n1,02/01/2027\n");
        assertFails(DATA, () -> input.scan(input.pin("*.csv")), "c.csv: line 2", "dateformat");
    }

    /** Each damaged record fails the run with its line, or is a reject, and the others are read exactly. */
    @Test
    void randomDamageIsFoundWithItsLine() throws Exception {
        for (int seed = 0; seed < Integer.getInteger("csv.cases", 60); seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            String delimiter = List.of(",", ";", "\t", "|").get(random.nextInt(4));
            String end = List.of("\n", "\r\n", "\r").get(random.nextInt(3));
            StringBuilder text = new StringBuilder(String.join(delimiter, "id", "note", "amount", "day") + end);
            List<String> rows = new ArrayList<>();
            List<String> badLines = new ArrayList<>();
            List<String> respeltLines = new ArrayList<>();
            int records = seed % 20 == 0 ? 40_000 : 12;
            for (int id = 0, line = 2; id < records; id++, line++) {
                String note = List.of("it's", "'t Zand", "c:\\", "x" + delimiter + "y", "\"5\"", "a" + end + "b")
                        .get(random.nextInt(6));
                boolean bad = random.nextInt(records) < 2 || (id == records - 1 && badLines.isEmpty());
                String quoted = Stream.of(delimiter, "\"", end).anyMatch(note::contains) || random.nextBoolean()
                        ? '"' + note.replace("\"", "\"\"") + '"'
                        : note;
                List<String> fields = new ArrayList<>(List.of("" + id, bad ? "x" : quoted, id + ".25", "1970-01-02"));
                if (bad) {
                    damage(fields, random);
                    badLines.add(Integer.toString(line));
                    if (RESPELT_DATES.containsKey(fields.getLast())) {
                        respeltLines.add(Integer.toString(line));
                    }
                } else {
                    rows.add(id + ", " + note + ", " + (id * 100L + 25) + ", 1");
                    line += note.contains(end) ? 1 : 0;
                }
                text.append(String.join(delimiter, fields)).append(end);
            }
            boolean packed = random.nextInt(4) == 0;
            input.write(
                    "a.csv", packed ? gzip(text.toString()) : text.toString().getBytes(UTF_8));
            assertThat(catchThrowable(() -> input.scan(input.pin("a.csv", "columns", COLUMNS), "note")))
                    .as("seed %d", seed)
                    .hasMessageFindingMatch("^a.csv: line (" + String.join("|", badLines) + "):");
            assertRejects(seed, rows, badLines, "dateformat", "'%Y-%m-%d'");
            assertRejects(
                    seed, rows, badLines, "dateformat", "'%Y-%m-%d'", "decimal_separator", "'.'", "thousands", "''");
            if (!respeltLines.isEmpty()) {
                assertThat(catchThrowable(
                                () -> input.scan(input.pin("a.csv", "columns", COLUMNS, "store_rejects", "true"))))
                        .as("seed %d", seed)
                        .hasMessageFindingMatch(
                                "^a.csv: line (" + String.join("|", respeltLines) + "):.*without dateformat");
                String impossible = text.toString();
                for (var date : RESPELT_DATES.entrySet()) {
                    impossible = impossible.replace(date.getKey(), date.getValue());
                }
                input.write("a.csv", packed ? gzip(impossible) : impossible.getBytes(UTF_8));
            }
            assertRejects(seed, rows, badLines);
        }
    }

    private void assertRejects(int seed, List<String> rows, List<String> badLines, String... given) {
        List<String> options = new ArrayList<>(List.of("columns", COLUMNS, "store_rejects", "true"));
        options.addAll(List.of(given));
        Input.assertSameRows(input.scan(input.pin("a.csv", options.toArray(String[]::new))), rows);
        options.addAll(List.of(SourceSpec.Rejects.OPTION, "true"));
        Source rejects = input.pin("a.csv", options.toArray(String[]::new));
        assertThat(input.scan(rejects, "line")).as("seed %d", seed).isEqualTo(badLines);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {
                "skip=1~Depot 1/id,day/S1,2027-01-04~day,id/2027-01-04,S2~another order",
                "skip=1~Depot 1/id,day/S1,2027-01-04~S2,2027-01-04/S3,2027-01-04~skip would pass it",
                "skip=1&header=false~id,day/S1,2027-01-04~2,/3,2027-01-04~skip would pass it",
                "skip=2~Depot 1/Monday/id,day/S1,2027-01-04~id,day/S2,2027-01-04~skip would pass it",
                "store_rejects=true~id,day/S1,~id,day/S2,/day,id/,S3~another order",
                "store_rejects=true~id,day/S1,~Nr,Tag/S2,2027-01-04~none of the",
                "store_rejects=true~id,day/S1,~id,day/\"S2,/S3,/S4,/S5,/S6\",n.a.~may be records"
            })
    void noOptionPassesOverWhatADepotDoesOtherwise(String options, String usual, String odd, String cause)
            throws Exception {
        String[] all = ("columns={id: 'TEXT', day: 'DATE'}&" + options).split("[&=]");
        input.write("a.csv", usual.replace('/', '\n') + "\n");
        input.write("b.csv", odd.replace('/', '\n') + "\n");
        assertThat(input.scan(input.pin("a.csv", all))).hasSize(1);
        assertFails(DATA, () -> input.scan(input.pin("*.csv", all)), "b.csv", cause);
    }

    @Test
    void aForeignHeaderIsNoRejectAndAMisspeltOptionIsNamed() throws Exception {
        input.write("a.csv", "Betrag,Nr\n10,1\n");
        assertFails(
                DATA,
                () -> input.scan(input.pin("a.csv", "columns", "{id: 'INT', kg: 'INT'}", "store_rejects", "true")),
                "may be a header");
        assertFails(ReckonException.Kind.USAGE, () -> input.pin("a.csv", "force_not_null", "['Betrg']"), "Betrg");
    }

    private static void damage(List<String> fields, Random random) {
        switch (random.nextInt(9)) {
            case 0 -> fields.removeLast();
            case 1 -> fields.add("");
            case 2 -> fields.add(2, "1");
            case 3 -> fields.set(0, "Total");
            case 4 -> fields.set(1, "\"5\" nail\"");
            case 5 -> fields.set(1, "a\0b");
            case 6 -> fields.set(2, "1.255");
            case 7 -> fields.set(3, "04-01-27");
            default -> fields.set(3, "1970-01-02 03:00");
        }
    }

    @Test
    void skippableFramesOfZstdAreSkippedAndAWindowBeyond128MibIsNamed() throws Exception {
        byte[] skippable = HexFormat.of().parseHex("5e2a4d1802000000ffff");
        byte[] rows = compress("id\n" + "1\n".repeat(200_000), "zst");
        input.write("a.csv.zst", join(join(skippable, rows), join(skippable, join(compress("2\n", "zst"), skippable))));
        assertThat(input.scan(input.pin("a.csv.zst"))).hasSize(200_001);
        input.write("a.csv.zst", HexFormat.of().parseHex("28b52ffd0088" + "290000" + "69640a310a"));
        assertThat(input.scan(input.pin("a.csv.zst"))).containsExactly("1");
        input.write("a.csv.zst", HexFormat.of().parseHex("28b52ffd0090" + "290000" + "69640a310a"));
        assertFails(DATA, () -> input.pin("a.csv.zst"), "a.csv.zst", "window");
    }

    private static byte[] compress(String text, String format) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new ZstdOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return format.equals("gz") ? gzip(text) : bytes.toByteArray();
    }

    private static byte[] join(byte[] first, byte[] second) {
        byte[] both = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, both, first.length, second.length);
        return both;
    }

    @ParameterizedTest
    @ValueSource(strings = {"order_id: 'INT', id: 'TEXT', weight: 'INT'", "order_id: 'INT', id: 'TEXT', kg: 'INT'"})
    void underSkipAColumnMayTakeTheFormerNameOfAnother(String columns) throws Exception {
        String[] options = {"skip", "1", "columns", "{" + columns + "}"};
        input.write("a.csv", "id,name,kg\n1,a,2\n");
        assertThat(input.scan(input.pin("*.csv", options))).containsExactly("1, a, 2");
        input.write("b.csv", "Depot 2\norder_id,id,weight,kg\n1,a,2,2\n");
        assertFails(DATA, () -> input.pin("*.csv", options), "a.csv", "another order");
    }

    @Test
    void backslashesThatSparkWouldNotWriteAreText() throws Exception {
        input.write("a.csv", """
                id,note
                1,"\\\\server\\share, x"
                2,"{""path"":""c:\\\\dir""}"
                3,\\\\server
                4,"c:\\"
                """);
        assertThat(input.scan(input.pin("a.csv")))
                .containsExactly("1, \\\\server\\share, x", "2, {\"path\":\"c:\\\\dir\"}", "3, \\\\server", "4, c:\\");
        input.write("a.csv", "id,note\n1,\"\\\\server\"\n");
        assertThat(input.scan(input.pin("a.csv", "escape", "'\"'"))).containsExactly("1, \\\\server");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {
                "1,\"said \"hi\"/7,call me/bye\"~-1",
                "1,\"one/7,call me/two\" x~-1",
                "1,\"said \"hi\"/7,bye\"~-1",
                "1,\"stray/7,call me/8,\"b\"~4",
                "1,\"5\" pipe\"/7,x/8,\"6\" pipe\"~3",
                "1,\"5\" pipe\"/7,12\" pipe/8,\"a/b\"~4",
                "1,\"said \"hi\"/bye\"~2",
                "1,12\" pipe, steel/7,x/8,14\" pipe, steel~3"
            })
    void theLinesOfARejectedRecordAreNoRows(String lines, int rows) throws Exception {
        input.write("a.csv", ("id,note/0,a/" + lines + "/9,z/").replace('/', '\n'));
        Source source = input.pin("a.csv", "store_rejects", "true", "columns", "{id: 'INT', note: 'TEXT'}");
        if (rows < 0) {
            assertFails(DATA, () -> input.scan(source), "a.csv: line 3", "close in a later line");
        } else {
            assertThat(input.scan(source)).hasSize(rows);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {
                "2,HOLD,heavy~heavy",
                "2,7,SCAN~SCAN",
                "2,HOLD,7~",
                "Total,,5~",
                "99,END,1 row~",
                "Generated,at,~",
                "T,TRAILER,1 row~",
                ",,kg~",
                "Exported on Monday,,~"
            })
    void aDeclaredColumnIsCheckedInRecordsThatAFilterDrops(String line, String misfit) throws Exception {
        input.write("a.csv", "id,kind,kg\n1,SCAN,5\n" + "3,HOLD,1\n".repeat(70_000) + line + "\n");
        Source source = input.pin("a.csv", "types", "{id: 'INT', kg: 'INT'}");
        List<RowFilter> scans = List.of(RowFilters.compile(new Expr.Compare(
                        Expr.Comparison.EQUAL,
                        Input.columns(source, "kind").getFirst().ref(),
                        new Expr.Literal(Type.VARCHAR, "SCAN")))
                .orElseThrow());
        Supplier<List<String>> scan =
                () -> input.scan(source, Input.pieces(source), Input.columns(source, "id"), scans);
        if (misfit == null) {
            assertThat(scan.get()).containsExactly("1");
        } else {
            assertFails(DATA, scan::get, "line 70003", misfit, "as VARCHAR");
        }
    }

    @Test
    void threeDecimalsThroughoutAreInDoubtBesideDatesWithDots() throws Exception {
        input.write("a.csv", "day\tkg\n04.01.2027\t1.250\n05.01.2027\t2.500\n");
        assertFails(DATA, () -> input.scan(input.pin("a.csv")), "line 2", "thousands or decimals");
        assertThat(input.scan(input.pin("a.csv", "types", "{kg: 'DECIMAL(9,3)'}"), "kg"))
                .containsExactly("1250", "2500");
    }

    @ParameterizedTest
    @CsvSource({"windows-1250, SPÓŁKA", "windows-1250, CZĘŚC", "windows-1252, CAFÉ’S"})
    void capitalsThatHappenToBeUtf8AreReadInTheirEncoding(String encoding, String name) throws Exception {
        input.write("a.csv", ("id,who\n1," + name + "\n").getBytes(encoding));
        assertThat(input.scan(input.pin("a.csv", "encoding", "'" + encoding + "'")))
                .containsExactly("1, " + name);
        input.write("a.csv", "id,who\n1,Iași\n");
        assertFails(DATA, () -> input.scan(input.pin("a.csv", "encoding", "'" + encoding + "'")), "is UTF-8");
    }

    @Test
    void anEscapedQuoteIsNoMereReject() throws Exception {
        input.write("a.csv", "id,note\n1,a\n2,\"say \\\"hi\\\"\"\n3,b\n");
        assertFails(DATA, () -> input.scan(input.pin("a.csv", "store_rejects", "true")), "line 3", "escape = '\\'");
    }
}
