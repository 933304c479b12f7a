package reckon.input.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.Input;
import reckon.input.InputFixture;
import reckon.input.catalog.Catalog;
import reckon.plan.Source;

class AvroScanTest extends InputFixture {
    private static final String ID = "{'name':'id','type':'long'}";

    private byte[] write(String path, String codec, String fields, int rows, IntFunction<Object[]> values)
            throws IOException {
        Schema schema = new Schema.Parser()
                .parse(("{'type':'record','name':'Event','fields':[" + fields + "]}").replace('\'', '"'));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataFileWriter<Object> out = new DataFileWriter<>(new GenericDatumWriter<>())) {
            out.setCodec(CodecFactory.fromString(codec)).create(schema, bytes);
            for (int row = 0; row < rows; row++) {
                GenericData.Record record = new GenericData.Record(schema);
                Object[] own = values.apply(row);
                IntStream.range(0, own.length).forEach(field -> record.put(field, own[field]));
                out.append(record);
            }
        }
        return Files.readAllBytes(input.write(path, bytes.toByteArray()));
    }

    private static Object[] row(Object... values) {
        return values;
    }

    private static String decimal(int precision, int scale) {
        return "{'name':'amount','type':{'type':'bytes','logicalType':'decimal','precision':%d,'scale':%d}}"
                .formatted(precision, scale);
    }

    private static ByteBuffer unscaled(Object number) {
        return ByteBuffer.wrap(new BigInteger(number.toString()).toByteArray());
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "deflate", "snappy", "zstandard", "bzip2", "xz"})
    void itReadsKafkaConnectsTypesInEachCodec(String codec) throws IOException {
        write(
                "a.avro",
                codec,
                ID + "," + decimal(64, 2) + ",{'name':'town','type':['null','string']},"
                        + "{'name':'seen','type':{'type':'long','logicalType':'timestamp-millis'}},"
                        + "{'name':'day','type':{'type':'int','logicalType':'date'}},"
                        + "{'name':'legs','type':{'type':'array','items':'int'}}",
                5000,
                i -> row(
                        (long) i,
                        unscaled(i * 7 - 900),
                        i % 5 == 0 ? null : "K\u00f6ln " + i,
                        i * 1001L,
                        i,
                        List.of(i, -i)));
        Source source = input.pin("a.avro");
        assertThat(Input.schema(source))
                .containsExactly(
                        "id BIGINT",
                        "amount DECIMAL(38,2)",
                        "town VARCHAR",
                        "seen TIMESTAMPTZ",
                        "day DATE",
                        "legs INTEGER[]");
        String rows = """
                SELECT i, (i * 7 - 900) * 0.01, CASE WHEN i % 5 > 0 THEN 'K' || chr(246) || 'ln ' || i END,
                  make_timestamptz(i * 1001000), DATE '1970-01-01' + CAST(i AS INT), [i, -i] FROM range(5000) t(i)""";
        assertThat(input.scan(source).equals(input.expected(source, rows))).isTrue();
        assertThat(input.scan(source, "day").getLast()).isEqualTo("4999");
    }

    @Test
    void filesOfSeveralSchemasMeetInTypesThatHoldThemAll() throws IOException {
        write("e/a.avro", "null", "{'name':'id','type':'int'}," + decimal(9, 2), 1, _ -> row(1, unscaled(150)));
        write(
                "e/b.avro",
                "null",
                decimal(12, 3) + "," + ID + ",{'name':'note','type':'string'}",
                1,
                _ -> row(unscaled(-5), 2L, "x"));
        write("e/c.avro", "null", "{'name':'id','type':'string'}", 0, _ -> row());
        Source source = input.pin("e/*.avro", "union_by_name", "true");
        assertThat(Input.schema(source)).containsExactly("id BIGINT", "amount DECIMAL(12,3)", "note VARCHAR");
        assertThat(input.scan(source)).containsExactly("1, 1500, NULL", "2, -5, x");
    }

    @Test
    void aLargeFileIsCutAtItsMarkers() throws IOException {
        write(
                "a.avro",
                "null",
                ID + ",{'name':'pad','type':'string'}",
                70_000,
                i -> row((long) i, "x".repeat(i % 1000)));
        Source source = input.pin("a.avro");
        List<String> ids =
                IntStream.range(0, 70_000).mapToObj(Integer::toString).toList();
        assertThat(source.files().getFirst().pieces()).isEqualTo(3);
        assertThat(input.scan(source, "id").equals(ids)).isTrue();
        try (Catalog catalog = Catalog.shared(input.site, input.root.toString(), "")) {
            assertThat(input.sampleRows(catalog, source).stream()
                            .map(row -> row.split(",")[0])
                            .toList())
                    .hasSizeGreaterThan(100)
                    .matches(Set.copyOf(ids)::containsAll);
        }
    }

    @Test
    void aFileThatIsCutOrDamagedNeverEndsQuietly() throws IOException {
        byte[] whole = write("a.avro", "null", ID, 3, i -> row((long) i));
        for (int cut : List.of(1, 17, whole.length - 20, whole.length)) {
            input.write("a.avro", Arrays.copyOf(whole, whole.length - cut));
            assertFails(DATA, () -> input.pin("a.avro"), "a.avro: ");
        }
        // The block's size, which now leads beyond the file.
        whole[whole.length - 16 - 3 - 1] = 120;
        input.write("a.avro", whole);
        assertFails(DATA, () -> input.scan(input.pin("a.avro")), "a.avro: ", "damaged or cut short");
    }

    @Test
    void aDecimalOfAnyLengthKeepsItsSignAndMustFitItsWidth() throws IOException {
        List<BigInteger> values = IntStream.range(0, 4 * 120)
                .mapToObj(
                        i -> BigInteger.valueOf(i % 2 * 2 - 1).shiftLeft(i / 4).subtract(BigInteger.valueOf(i / 2 % 2)))
                .toList();
        write("a.avro", "null", decimal(38, 0), values.size(), i -> row(unscaled(values.get(i))));
        Source source = input.pin("a.avro");
        assertThat(input.scan(source)).isEqualTo(input.expected(source, "SELECT unnest(" + values + "::HUGEINT[])"));
        write("b.avro", "null", decimal(3, 0), 2, i -> row(unscaled(-999 - i)));
        assertFails(DATA, () -> input.scan(input.pin("b.avro")), "-1000, which does not fit DECIMAL(3,0)");
    }

    @Test
    void aTextWhoseLengthIsDamagedIsRefused() throws IOException {
        byte[] whole = write("a.avro", "null", "{'name':'note','type':'string'}", 1, _ -> row("12345"));
        for (int lowest : List.of(0xfe, 0xff)) {
            System.arraycopy(new byte[] {(byte) lowest, -1, -1, -1, 0x0e}, 0, whole, whole.length - 16 - 6, 5);
            input.write("a.avro", whole);
            assertFails(DATA, () -> input.scan(input.pin("a.avro")), "damaged or cut short");
        }
    }

    @Test
    void anEmptyBlockDoesNotEndTheFile() throws IOException {
        byte[] whole = write("a.avro", "null", ID, 3, i -> row((long) i));
        int block = 2 + 3 + 16;
        ByteArrayOutputStream longer = new ByteArrayOutputStream();
        longer.writeBytes(whole);
        longer.writeBytes(new byte[2]);
        longer.write(whole, whole.length - 16, 16);
        longer.write(whole, whole.length - block, block);
        input.write("a.avro", longer.toByteArray());
        assertThat(input.scan(input.pin("a.avro"))).containsExactly("0", "1", "2", "0", "1", "2");
    }

    @Test
    void whatSqlCannotHoldFailsOnlyAScanOfItsColumn() throws IOException {
        write(
                "a.avro",
                "null",
                ID + "," + decimal(64, 0) + ",{'name':'any','type':['int','string']}",
                1,
                _ -> row(1L, unscaled("9".repeat(39)), 5));
        Source source = input.pin("a.avro");
        assertThat(input.scan(source, "id")).containsExactly("1");
        assertFails(DATA, () -> input.scan(source, "amount"), "does not fit DECIMAL(38,0)");
        assertFails(DATA, () -> input.scan(source, "any"), "a union of unlike types");
    }

    private Source raw(String schema, Map<String, String> marks, int rows, byte[] record) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataFileWriter<Object> out = new DataFileWriter<>(new GenericDatumWriter<>())) {
            marks.forEach(out::setMeta);
            out.setSyncInterval(1 << 26).create(new Schema.Parser().parse(schema.replace('\'', '"')), bytes);
            for (int row = 0; row < rows; row++) {
                out.appendEncoded(ByteBuffer.wrap(record));
            }
        }
        input.write("a.avro", bytes.toByteArray());
        return input.pin("a.avro");
    }

    private static byte[] longs(long... values) {
        byte[] bytes = new byte[10 * values.length];
        int length = 0;
        for (long value : values) {
            length += BinaryData.encodeLong(value, bytes, length);
        }
        return Arrays.copyOf(bytes, length);
    }

    @Test
    void aUnionIsRefusedIfOnlyNamesTellItsBranchesApart() throws IOException {
        String union = "[{'type':'record','name':'Charge','fields':[{'name':'cents','type':'long'}]},"
                + "{'type':'record','name':'Refund','fields':[{'name':'%s','type':'long'}]}]";
        Source alike = raw(union.formatted("cents"), Map.of(), 1, longs(1, 40));
        assertFails(DATA, () -> input.scan(alike), "a union in which Refund and Charge");
        Source unlike = raw(union.formatted("back"), Map.of(), 1, longs(1, 40));
        assertThat(input.scan(unlike)).containsExactly("[NULL, 40]");
        Source enums = raw(
                "[{'type':'enum','name':'Paid','symbols':['OPEN']},{'type':'enum','name':'Owed','symbols':['OPEN']}]",
                Map.of(),
                1,
                longs(0, 0));
        assertFails(DATA, () -> input.scan(enums), "a union in which Paid and Owed");
    }

    @Test
    void sparksLegacyCalendarIsReadAsSparkShowsIt() throws IOException {
        String schema =
                "{'type':'record','name':'R','fields':[{'name':'day','type':{'type':'int','logicalType':'date'}},"
                        + "{'name':'seen','type':{'type':'long','logicalType':'timestamp-millis'}}]}";
        String first = "SELECT DATE '0001-01-01', TIMESTAMPTZ '0001-01-01 00:00:00+00'";
        byte[] julian = longs(-719_164, -719_164 * 86_400_000L);
        Source legacy = raw(
                schema, Map.of("org.apache.spark.legacyDateTime", "", "org.apache.spark.timeZone", "UTC"), 1, julian);
        assertThat(input.scan(legacy)).isEqualTo(input.expected(legacy, first));
        Source modern =
                raw(schema, Map.of("org.apache.spark.version", "3.5.1"), 1, longs(-719_162, -719_162 * 86_400_000L));
        assertThat(input.scan(modern)).isEqualTo(input.expected(modern, first));
        Source withoutZone = raw(schema, Map.of("org.apache.spark.version", "2.4.8"), 1, julian);
        assertFails(DATA, () -> input.scan(withoutZone), "legacy calendar");
    }

    @Test
    void oneLargeBlockIsReadOnceAndGivesNoSample() throws IOException {
        Source source = raw("{'type':'fixed','name':'Pad','size':10000}", Map.of(), 4000, new byte[10_000]);
        assertThat(source.files().getFirst().pieces()).isEqualTo(3);
        try (Catalog catalog = Catalog.shared(input.site, input.root.toString(), "")) {
            assertThat(input.sampleRows(catalog, source)).isEmpty();
        }
        assertThat(input.scan(source).size()).isEqualTo(4000);
    }
}
