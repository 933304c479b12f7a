package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.Batch;
import reckon.columns.RowFilter;
import reckon.columns.Vector;
import reckon.input.scan.Scanner;
import reckon.plan.Column;
import reckon.plan.ReckonException;
import reckon.plan.Source;

class ParquetScanTest extends InputFixture {
    private static final String FLAT_TYPES = """
            SELECT i AS id, CASE WHEN i % 7 > 0 THEN i % 3 = 0 END AS flag, (i % 200 - 100)::TINYINT AS tiny,
                (i % 250)::UTINYINT AS utiny, (i % 30000)::USMALLINT AS usmall, (hash(i) >> 32)::UINTEGER AS uint,
                hash(i) AS ubig, CASE WHEN hash(i) % 10 = 0 THEN -i::INTEGER END AS sparse, NULL::INTEGER AS never,
                (i / 7)::FLOAT AS single, CASE WHEN i = 5 THEN 'nan'::DOUBLE ELSE -i / 3 END AS twice,
                (i % 99 / 10)::DECIMAL(4, 1) AS d4, (-i / 8)::DECIMAL(9, 3) AS d9, (i * 1e9)::DECIMAL(18, 2) AS d18,
                CASE WHEN i % 5 > 0 THEN ((i - 900) * 1e22)::DECIMAL(38, 5) END AS d38,
                DATE '1969-01-01' + i::INTEGER AS day, make_timestamp(i * 987654321 - 1e12::BIGINT) AS moment,
                make_timestamp(i)::TIMESTAMPTZ AS instant, make_timestamp_ns(i * 1001) AS nanos,
                CASE WHEN i % 11 > 0 THEN ['a', '', 'Kühlkette'][i % 3 + 1] END AS word,
                CASE WHEN i % 1000 < 900 THEN repeat('é', i % 9) || i END AS text, NULL::VARCHAR AS silence,
                encode('b' || i % 5000) AS bytes
            """;

    @ParameterizedTest
    @CsvSource({"snappy, v1", "zstd, v2", "gzip, v1", "brotli, v1", "brotli, v2", "lz4_raw, v2", "uncompressed, v1"})
    void readsFlatColumnsItselfWithDuckDbsTypesAndValues(String codec, String version) throws Exception {
        input.copy(
                FLAT_TYPES + " FROM range(9000) t(i)",
                "a.parquet",
                "COMPRESSION " + codec,
                "PARQUET_VERSION " + version,
                "ROW_GROUP_SIZE 4096");
        Source source = input.assertReadsAsStock("a.parquet");
        assertThat(source.files().getFirst().pieces()).isEqualTo(3);
        assertThat(input.queries.asked).as("only the expected rows").hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"pyarrow-v1", "pyarrow-v2", "pyarrow-delta", "spark", "spark-v2"})
    void readsOtherWritersSmallPagesAtAnySelection(String name) throws Exception {
        fixture(name);
        Source source = input.pin("a.parquet");
        assertThat(Input.schema(source))
                .isEqualTo(input.stockSchema(source).stream()
                        .map(column -> column.replace("int96 TIMESTAMP", "int96 TIMESTAMPTZ"))
                        .toList());
        input.assertHasStocksRows(source);
        assertThat(input.queries.asked).as("only the expected rows").hasSize(1);
        for (int every : new int[] {2, 37, 701}) {
            assertFiltered(source, every);
        }
    }

    @Test
    void readsSplitAndWideDecimalsInBrotli() throws Exception {
        fixture("pyarrow-brotli");
        Source source = input.pin("a.parquet");
        assertThat(input.scan(source))
                .isEqualTo(
                        input.expected(
                                source,
                                "SELECT cents, cents, cents FROM (SELECT if(i % 4 = 1, NULL, (i * 137 - 9000) * 0.01) AS cents FROM range(1500) t(i))"));
    }

    @Test
    void filtersOurColumnsAndDuckDbsSideBySide() throws Exception {
        input.copy(
                "SELECT i AS id, [i] AS list, 't' || i AS t FROM range(30000) t(i)",
                "a.parquet",
                "ROW_GROUP_SIZE 7000");
        assertFiltered(input.pin("a.parquet"), 7);
    }

    @Test
    void filtersAcrossWindowsAndRowGroups() throws Exception {
        input.copy(FLAT_TYPES + " FROM range(150000) t(i)", "a.parquet");
        assertFiltered(input.pin("a.parquet"), 41);
    }

    @Test
    void passesTextWhoseLengthsAreEqualOrOnlyAddUpAsIfTheyWere() throws Exception {
        input.copy(
                "SELECT i AS id, md5(i::VARCHAR) AS equal,"
                        + " left(md5(i::VARCHAR), CASE i % 100 WHEN 13 THEN 12 WHEN 57 THEN 20 ELSE 16 END) AS uneven"
                        + " FROM range(5000) t(i)",
                "a.parquet");
        assertFiltered(input.pin("a.parquet"), 7);
    }

    /** Pages of some 5 MB, of which one value is longer than the window. */
    private static final String LARGE_PAGES = """
            SELECT i AS id, CASE WHEN i % 9 > 0 THEN repeat(md5(i::VARCHAR), if(i = 7000, 20000, i % 20)) END AS gaps,
                repeat('é', 150) || i AS whole
            FROM range(16000) t(i)""";

    @Test
    void readsLargePagesOfZstdAsItUnpacksThem() throws Exception {
        input.copy(LARGE_PAGES, "a.parquet", "COMPRESSION zstd");
        Source source = input.assertReadsAsStock("a.parquet");
        for (int every : new int[] {2, 7000, 9001}) {
            assertFiltered(source, every);
        }
    }

    @Test
    void aLargePageOfZstdIsRefusedEvenIfItsDamageFollowsTheRowsThatAreRead() throws Exception {
        input.copy(LARGE_PAGES, "a.parquet", "COMPRESSION zstd");
        byte[] file = Files.readAllBytes(input.root.resolve("a.parquet"));
        int footerBytes = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - 8);
        int end = file.length - 8 - footerBytes;
        Arrays.fill(file, end - 3000, end, (byte) 0);
        input.write("a.parquet", file);
        Source source = input.pin("a.parquet");
        assertThatThrownBy(() -> assertFiltered(source, 20_000))
                .isInstanceOf(ReckonException.class)
                .hasMessageContainingAll("a.parquet", "in column whole");
    }

    private void assertFiltered(Source source, int every) {
        Column id = Input.columns(source, "id").getFirst();
        List<RowFilter> filters = List.of(new Multiples(id, every), new Multiples(id, 2));
        Scanner scanner = Scanner.open(
                input.root.toString(),
                source,
                Input.wholeFiles(source),
                Input.columns(source),
                filters,
                input.queries,
                true);
        String query = "FROM " + input.stockReader(source.spec()) + " WHERE id % 2 = 0 AND id % " + every + " = 0";
        Input.assertSameRows(Input.rows(scanner), input.expected(source, query));
        assertThat(scanner.inputRows()).isEqualTo(source.rows());
    }

    record Multiples(Column column, int of) implements RowFilter {
        @Override
        public List<Column> columns() {
            return List.of(column);
        }

        @Override
        public int select(Batch batch, int[] selected) {
            int count = 0;
            for (int row = 0; row < batch.rows(); row++) {
                if (((Vector.Longs) batch.vector(0)).values()[row] % of == 0) {
                    selected[count++] = row;
                }
            }
            return count;
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"id", "file_row_number"})
    void leavesNestedColumnsAndRareTypesToDuckDbPieceByPiece(String name) throws Exception {
        String query = "SELECT -i AS " + name + ", [i, NULL] AS list, TIME '10:00' AS noon FROM range(5000) t(i)";
        input.copy(query, "odd [1]*.parquet", "ROW_GROUP_SIZE 2048");
        input.copy(query, "odd 1.parquet", "ROW_GROUP_SIZE 2048", "COMPRESSION brotli");
        Source source = input.assertReadsAsStock("*.parquet");
        assertThat(input.scan(source, name)).hasSize(10_000).startsWith("0", "-1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"snappy", "brotli"})
    void readsInstantsInNanosecondsUnlessDigitsWouldBeLost(String codec) throws Exception {
        String query =
                "SELECT TIMESTAMPTZ_NS '1970-01-01 00:00:00.000002+00' AS coarse, TIMESTAMPTZ_NS '1970-01-01 00:00:00.000002001+00' AS fine";
        input.copy(query, "a.parquet", "COMPRESSION " + codec);
        Source source = input.pin("a.parquet");
        assertThat(input.scan(source, "coarse")).containsExactly("2");
        assertFails(ReckonException.Kind.DATA, () -> input.scan(source, "fine"), "a.parquet", "fine", "nanoseconds");
    }

    @Test
    void countsRowsWithoutReadingAColumn() throws Exception {
        input.copy("FROM range(3)", "a.parquet");
        Source source = input.pin("a.parquet");
        assertThat(input.scan(source, Input.pieces(source), List.of(), List.of()))
                .containsExactly("", "", "");
    }

    @Test
    void refusesTextThatIsNotUtf8() throws Exception {
        Path file = input.copy("SELECT 'AAAA' || i AS t FROM range(3) r(i)", "a.parquet", "COMPRESSION uncompressed");
        byte[] bytes = Files.readAllBytes(file);
        bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf("AAAA1")] = (byte) 0xc3;
        input.write("a.parquet", bytes);
        assertThatThrownBy(() -> input.scan(input.pin("a.parquet")))
                .hasMessageContainingAll("a.parquet", "column t", "UTF-8");
    }

    @Test
    void checksPageChecksums() throws Exception {
        byte[] bytes = fixture("spark");
        bytes[100] ^= 1;
        input.write("a.parquet", bytes);
        assertThatThrownBy(() -> input.scan(input.pin("a.parquet"))).hasMessageContainingAll("a.parquet", "checksum");
    }

    @ParameterizedTest
    @ValueSource(strings = {"pyarrow-v1", "pyarrow-delta"})
    void damageThatIsNoticedIsADataErrorNamingTheFile(String name) throws Exception {
        byte[] whole = fixture(name);
        Random random = new Random(7);
        int noticed = 0;
        for (int trial = 0; trial < 200; trial++) {
            byte[] bytes = whole.clone();
            for (int flip = 0; flip < 3; flip++) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            }
            input.write("a.parquet", bytes);
            try {
                input.scan(input.pin("a.parquet"));
            } catch (ReckonException e) {
                assertThat(e.kind()).as(e.getMessage()).isEqualTo(ReckonException.Kind.DATA);
                assertThat(e).hasMessageStartingWith("a.parquet");
                noticed++;
            }
        }
        assertThat(noticed).isGreaterThan(30);
    }
}
