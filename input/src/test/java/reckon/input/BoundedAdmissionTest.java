package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;

import java.io.ByteArrayOutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.catalog.Catalog;
import reckon.parquet.Trailer;
import reckon.plan.Source;

/** What admission reads and holds of files that are large in one way or another. */
class BoundedAdmissionTest extends InputFixture {
    @ParameterizedTest
    @ValueSource(strings = {"a.parquet", "a.csv.gz"})
    void aSampleOfLongValuesHasFewRows(String name) throws Exception {
        input.copy("SELECT repeat('x', 20000) AS text FROM range(2500)", name);
        Source source = input.pin(name);
        try (Catalog catalog = Catalog.shared(input.site, input.root.toString(), "")) {

            assertThat(catalog.sample(source).stream()
                            .mapToLong(sample -> sample.rows().length)
                            .sum())
                    .isBetween(1L << 20, 17L << 20);
        }
    }

    @Test
    void aFooterAboveTheLimitIsNotRead() throws Exception {
        int footer = Trailer.MAX_FOOTER_BYTES + 1;
        try (RandomAccessFile file =
                new RandomAccessFile(input.write("a.parquet", "PAR1").toFile(), "rw")) {
            file.seek(footer + 100L);
            file.writeInt(Integer.reverseBytes(footer));
            file.writeBytes("PAR1");
        }
        assertFails(DATA, () -> input.pin("a.parquet"), "a.parquet", "footer has 64 MiB", "row groups");
    }

    @Test
    void aSchemaThatIsTooDeepOrTooWideNeverReachesDuckDb() throws Exception {
        input.write("deep.parquet", withSchema(10_000, element -> element < 9_999 ? 1 : 0, ""));
        assertFails(DATA, () -> input.pin("deep.parquet"), "deep.parquet", "levels deep");
        input.write("wide.parquet", withSchema(20_002, element -> element == 0 ? 20_001 : 0, ""));
        assertFails(DATA, () -> input.pin("wide.parquet"), "wide.parquet", "20001 columns");
    }

    @Test
    void manyFilesMayShareAWideSchemaButNotEachHaveTheirOwn() throws Exception {
        for (int file = 0; file < 40; file++) {
            IntUnaryOperator flat = element -> element == 0 ? 2_000 : 0;
            input.write("same/" + file + ".parquet", withSchema(2_001, flat, "x".repeat(60)));
            input.write("own/" + file + ".parquet", withSchema(2_001, flat, "x".repeat(60) + file));
        }
        assertThat(input.pin("same").fields()).hasSize(2_000);
        assertFails(DATA, () -> input.pin("own"), "own/", "lists of columns");
    }

    /** A file without rows whose leaves are integers, in Thrift's compact protocol. */
    private static byte[] withSchema(int elements, IntUnaryOperator children, String prefix) {
        ByteArrayOutputStream schema = new ByteArrayOutputStream();
        schema.write(0xfc);
        varint(schema, elements);
        for (int element = 0; element < elements; element++) {
            int count = children.applyAsInt(element);
            schema.writeBytes(count == 0 ? new byte[] {0x15, 2, 0x25, 2, 0x18} : new byte[] {0x35, 2, 0x18});
            String name = prefix + "c" + element;
            varint(schema, name.length());
            name.chars().forEach(schema::write);
            if (count > 0) {
                schema.write(0x15);
                varint(schema, count * 2);
            }
            schema.write(0);
        }
        return Trailer.emptyFile(ByteBuffer.wrap(schema.toByteArray()));
    }

    private static void varint(ByteArrayOutputStream target, int value) {
        int rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            target.write(rest | 0x80);
        }
        target.write(rest);
    }
}
