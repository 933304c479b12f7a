package reckon.input.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.USAGE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.Input;
import reckon.input.InputFixture;
import reckon.input.pin.PublishedFile;
import reckon.plan.Format;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.TaskReport.OutputFile;
import reckon.sql.Sql;

class CatalogTest extends InputFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "*.parquet",
                "**/*.parquet",
                "d/**",
                "d/?.parquet",
                "*/[a-b].parquet",
                "d/[!a].parquet",
                "./d/e/../../x",
                "d/*/*.parquet",
                "d/**/a.parquet",
                "d"
            })
    void globsMatchAsInDuckDb(String glob) throws Exception {
        for (String path : List.of("top", "d/a", "d/b", "d/cc", "d/e/a", "d/e/f/é", "dd/a")) {
            input.copy("SELECT " + Sql.literal(path) + " AS path", path + ".parquet");
        }
        if (glob.contains("..")) {
            assertFails(USAGE, () -> input.pin(glob), glob, "outside");
            return;
        }
        Source source = input.pin(glob);
        assertThat(input.scan(source))
                .containsExactlyInAnyOrderElementsOf(
                        input.expected(source, "FROM " + input.stockReader(source.spec())));
    }

    @Test
    void aGlobWithoutAFileIsNamed() throws Exception {
        input.copy("SELECT 1", "a.parquet");
        SourceSpec two = new SourceSpec.Files(Format.PARQUET, List.of("a.parquet", "b/*.parquet"), new TreeMap<>());
        assertFails(USAGE, () -> input.pin(two), "No file matches 'b/*.parquet'");
        assertFails(USAGE, () -> input.pin("a.parquet", "file_row_number", "true"), "file_row_number");
    }

    @Test
    void followsLinksOnlyInsideTheRoot() throws Exception {
        Path inside = input.copy("SELECT 1 AS a", "real/a.parquet");
        Files.createSymbolicLink(input.root.resolve("today"), inside.getParent());
        Files.createSymbolicLink(input.root.resolve("real/loop"), input.root);
        assertThat(input.pin("**/*.parquet").files()).extracting("path").containsExactly("real/a.parquet");
        assertThat(input.pin("today/*.parquet").files()).extracting("path").containsExactly("today/a.parquet");

        Source pinned = input.pin("real/a.parquet");
        Path outside = Files.move(inside, input.root.resolveSibling("a.parquet"));
        Files.createSymbolicLink(inside, outside);
        assertFails(USAGE, () -> input.pin("real/*.parquet"), "real/a.parquet", "outside");
        assertFails(USAGE, () -> input.scan(pinned), "real/a.parquet", "outside");
        assertFails(USAGE, () -> input.pin(outside.toString()), "outside");
    }

    @ParameterizedTest
    @CsvSource({
        "1, 22",
        "007, 8",
        "2027-01-04, NULL",
        "2027-01-04, 5",
        "2027-01-04, __HIVE_DEFAULT_PARTITION__",
        "K%C3%B6ln, a+b",
        "-5, 1.5",
        "2027_01, 2027_02",
        "-5, 0"
    })
    void partitionedFoldersAreColumnsAsInDuckDb(String first, String second) throws Exception {
        input.copy("SELECT 1 AS id, 'stored' AS own", "t/z=1/key=" + first + "/a.parquet");
        input.copy("SELECT 2 AS id, 'stored' AS own", "t/z=2/key=" + second + "/a.parquet");
        input.assertReadsAsStock("t/**/*.parquet");
        input.assertReadsAsStock("t/**/*.parquet", "hive_partitioning", "false");
        input.assertReadsAsStock("t/**/*.parquet", "hive_types", "{z: 'DOUBLE'}", "hive_types_autocast", "false");
    }

    @ParameterizedTest
    @CsvSource({
        "27-01-04, VARCHAR, 27-01-04",
        "inf, VARCHAR, inf",
        "1-2-3, VARCHAR, 1-2-3",
        "0x10, VARCHAR, 0x10",
        "Null, VARCHAR, Null",
        "123456789012345678901, VARCHAR, 123456789012345678901",
        "1970-01-01 00%3A00%3A01, TIMESTAMP, 1000000",
        "1970-01-01 01:00:01+01, TIMESTAMPTZ, 1000000"
    })
    void aFolderKeyGetsOnlyATypeThatHoldsAllOfIt(String spelled, String type, String value) throws Exception {
        input.copy("SELECT 1 AS id", "key=" + spelled + "/a.parquet");
        Source source = input.pin("*/a.parquet");
        assertThat(Input.schema(source)).endsWith("key " + type);
        assertThat(input.scan(source, "key")).containsExactly(value);
    }

    @ParameterizedTest
    @CsvSource({
        "key=1.5, INTEGER",
        "key=04-01-27, DATE",
        "key=2027-01-04 10:00:00, DATE",
        "key=x, UUID",
        "key=K%F6ln, VARCHAR",
        "key=1/key=2, VARCHAR"
    })
    void aFolderKeyThatDoesNotFitIsNamed(String folder, String type) throws Exception {
        input.copy("SELECT 1 AS id", folder + "/a.parquet");
        Source source = input.pin("**/a.parquet", "hive_types", "{key: '" + type + "'}");
        assertFails(DATA, () -> input.scan(source), folder + "/a.parquet", " key ");
    }

    @Test
    void aFolderKeyServesOnlyTheFilesThatDoNotStoreItsColumn() throws Exception {
        input.copy("SELECT 1 AS id, TIMESTAMP '1970-01-01' AS day", "DAY=1970-01-01/a.parquet");
        input.copy("SELECT 2 AS id", "DAY=1970-01-02/a.parquet");
        Source source = input.pin("*/a.parquet");
        assertThat(Input.schema(source)).containsExactly("id INTEGER", "day TIMESTAMP");
        assertThat(input.scan(source)).containsExactly("1, 0", "2, 86400000000");
    }

    @Test
    void namesThatDifferOnlyInCaseAreNotTakenForOneColumn() throws Exception {
        input.write("a.csv", "Δ,δ\n1,2\n");
        input.copy("SELECT 1 AS Δ, 2 AS δ", "a.parquet");
        input.copy("SELECT 1 AS id", "k=1/K=2/b.parquet");
        assertFails(DATA, () -> input.pin("a.csv"), "a.csv", "Δ", "δ");
        assertFails(DATA, () -> input.pin("a.parquet"), "a.parquet", "Δ", "δ");
        assertFails(DATA, () -> input.pin("**/b.parquet"), "k=1/K=2/b.parquet", "case");
    }

    @Test
    void filenameIsThePathUnderTheRoot() throws Exception {
        input.write("day=1/it's.csv", "id\n7\n");
        Source source = input.pin("*/*.csv", "filename", "'origin'");
        assertThat(Input.schema(source)).containsExactly("id BIGINT", "origin VARCHAR", "day BIGINT");
        assertThat(input.scan(source)).containsExactly("7, day=1/it's.csv, 1");
    }

    @Test
    void aPublishedTableIsEmptyBeforeItsFirstRunIfItsColumnsAreGiven() throws Exception {
        SortedMap<String, String> options = new TreeMap<>();
        SourceSpec spec = SourceSpec.inWarehouse(List.of("*/lines/*.parquet"), options);
        assertFails(USAGE, () -> input.pin(spec), "*/lines/*.parquet", "columns = ");
        options.put("columns", "{id: 'INTEGER'}");
        assertThat(Input.schema(input.pin(spec))).containsExactly("id INTEGER");
        assertThat(input.scan(input.pin(spec))).isEmpty();
        Path file = input.copy("SELECT 5 AS id", "monday/lines/0.parquet");
        assertThat(input.scan(input.pin(spec))).isEmpty();
        assertThat(input.scan(pinPublished(spec, file, 1))).containsExactly("5");
        assertFails(DATA, () -> pinPublished(spec, file, 2), file.toString(), "'monday'", "published with 2");
    }

    /** As if two paths matched the file. */
    private Source pinPublished(SourceSpec spec, Path file, int rows) {
        var written =
                new OutputFile("lines", file.toString(), rows, file.toFile().length());
        PublishedFile named = new PublishedFile("monday", "monday/lines/0.parquet", written);
        try (Catalog catalog = Catalog.shared(input.site, "", input.root.toString())) {
            catalog.show((_, _) -> List.of(named, named));
            return catalog.pin(spec);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv"})
    void aSampleIsSmallSpreadAndAlwaysTheSame(String format) throws Exception {
        for (int file = 0; file < 10; file++) {
            input.copy("SELECT " + file + " AS file, i FROM range(10000, 15000) t(i)", "p=1/" + file + "." + format);
        }
        Source source = input.pin("*/*." + format);
        try (Catalog catalog = Catalog.shared(input.site, input.root.toString(), "")) {
            List<String> rows = input.sampleRows(catalog, source);
            assertThat(rows).hasSize(16_384).isEqualTo(input.sampleRows(catalog, source));
            assertThat(new HashSet<>(input.scan(source)).containsAll(rows)).isTrue();
            assertThat(rows.stream().map(row -> row.charAt(0)).distinct()).hasSize(8);
        }
    }
}
