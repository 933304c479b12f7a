package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.USAGE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Json;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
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
        SourceSpec two =
                new SourceSpec(SourceSpec.Format.PARQUET, List.of("a.parquet", "b/*.parquet"), new TreeMap<>(), false);
        assertFails(USAGE, () -> input.pin(two), "No file matches 'b/*.parquet'");
        assertFails(USAGE, () -> input.pin("a.parquet", "file_row_number", "true"), "file_row_number");
    }

    @Test
    void followsLinksOnlyInsideTheRoot() throws Exception {
        Path inside = input.copy("SELECT 1 AS a", "real/a.parquet");
        Files.createSymbolicLink(input.root.resolve("today"), inside.getParent());
        Files.createSymbolicLink(input.root.resolve("real/loop"), input.root);
        assertThat(input.pin("**/*.parquet").files())
                .extracting("path")
                .containsExactly("real/a.parquet", "today/a.parquet");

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
        "2027-01-04 10%3A00%3A00, __HIVE_DEFAULT_PARTITION__",
        "K%C3%B6ln, a+b",
        "-5, 1.5",
        "-5, 0"
    })
    void partitionedFoldersAreColumnsAsInDuckDb(String first, String second) throws Exception {
        input.copy("SELECT 1 AS id, 'stored' AS own", "t/z=1/key=" + first + "/own=4/a.parquet");
        input.copy("SELECT 2 AS id, 'stored' AS own", "t/z=2/key=" + second + "/own=5/a.parquet");
        input.assertReadsAsStock("t/**/*.parquet");
        input.assertReadsAsStock("t/**/*.parquet", "hive_partitioning", "false");
        input.assertReadsAsStock("t/**/*.parquet", "hive_types", "{z: 'DOUBLE'}", "hive_types_autocast", "false");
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
        SourceSpec spec = new SourceSpec(SourceSpec.Format.PARQUET, List.of("*/lines/*.parquet"), options, true);
        assertFails(USAGE, () -> input.pin(spec), "*/lines/*.parquet", "columns = ");
        options.put("columns", "{id: 'INTEGER'}");
        assertThat(Input.schema(input.pin(spec))).containsExactly("id INTEGER");
        assertThat(input.scan(input.pin(spec))).isEmpty();
        input.copy("SELECT 5 AS id", "monday/lines/0.parquet");
        assertThat(input.scan(input.pin(spec))).containsExactly("5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv"})
    void aSampleIsSmallSpreadAndAlwaysTheSame(String format) throws Exception {
        for (int file = 0; file < 10; file++) {
            input.copy("SELECT " + file + " AS file, i FROM range(10000, 15000) t(i)", "p=1/" + file + "." + format);
        }
        Source source = input.pin("*/*." + format);
        try (Catalog catalog = Catalog.shared(input.site, input.root.toString(), "")) {
            List<String> rows = sampleRows(catalog, source);
            assertThat(rows).hasSize(16_384).isEqualTo(sampleRows(catalog, source));
            assertThat(new HashSet<>(input.scan(source)).containsAll(rows)).isTrue();
            assertThat(rows.stream().map(row -> row.charAt(0)).distinct()).hasSize(8);
        }
    }

    private List<String> sampleRows(Catalog catalog, Source source) {
        List<String> files = catalog.sample(source).stream().map(Path::toString).toList();
        return input.expected(source, "FROM read_parquet(" + Sql.list(files) + ")");
    }

    @Test
    void copiesOnMachinesAreOneFileAndMustAgree() throws Exception {
        input.copy("SELECT 1 AS a", "m1/x.parquet");
        input.copy("SELECT 1 AS a", "m2/x.parquet");
        input.copy("SELECT 2 AS a", "m2/y.parquet");
        SortedMap<String, InputSite> machines = new TreeMap<>();
        List.of("m1", "m2", "m3").forEach(name -> machines.put(name, new Machine(name)));
        try (Catalog catalog = Catalog.onMachines(machines, input.site, "", "")) {
            Source source = catalog.pin(Input.spec("*.parquet"));
            assertThat(source.files()).extracting("holders").containsExactly(List.of("m1", "m2"), List.of("m2"));
            assertThat(sampleRows(catalog, source)).containsExactly("1", "2");
        }
        input.copy("SELECT 3 AS a", "m3/x.parquet");
        try (Catalog catalog = Catalog.onMachines(machines, input.site, "", "")) {
            assertFails(DATA, () -> catalog.pin(Input.spec("*.parquet")), "x.parquet", "m1", "m3");
        }
    }

    @Test
    void pinsFifteenThousandFilesOfFiveHundredMachines() throws Exception {
        input.copy("SELECT 1 AS a", "a.parquet");
        InputSite.Survey one =
                input.site.survey(new InputSite.SurveyRequest(input.root.toString(), Input.spec("a.parquet")));
        SortedMap<String, InputSite> machines = new TreeMap<>();
        for (int machine = 0; machine < 500; machine++) {
            int first = machine * 30;
            List<InputSite.SurveyedFile> files = IntStream.range(first, first + 90)
                    .mapToObj(file -> new InputSite.SurveyedFile(file % 15_000 + ".parquet", 100, first, "f", 10, 1, 0))
                    .toList();
            machines.put("m" + machine, new Machine("") {
                @Override
                public Survey survey(SurveyRequest request) {
                    return new Survey(files, one.layouts());
                }
            });
        }
        try (Catalog catalog = Catalog.onMachines(machines, input.site, "", "")) {
            Source source = catalog.pin(Input.spec("*.parquet"));
            assertThat(source.files())
                    .hasSize(15_000)
                    .allMatch(file -> file.holders().size() == 3);
            assertThat(Json.BINARY.writeValueAsBytes(source).length).isLessThan(1_000_000);
        }
    }

    /** Has a folder of its own, and is reached through bytes. */
    private class Machine implements InputSite {
        private final String root;

        Machine(String folder) {
            root = input.root.resolve(folder).toString();
        }

        @Override
        public Survey survey(SurveyRequest request) {
            return carried(input.site.survey(carried(new SurveyRequest(root, request.spec()))));
        }

        @Override
        public Sample sample(SampleRequest request) {
            return carried(input.site.sample(carried(
                    new SampleRequest(root, false, request.pin(), request.fields(), request.piece(), request.rows()))));
        }

        @SuppressWarnings("unchecked")
        private static <T> T carried(T message) {
            return (T) Json.BINARY.readValue(Json.BINARY.writeValueAsBytes(message), message.getClass());
        }
    }
}
