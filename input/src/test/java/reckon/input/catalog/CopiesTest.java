package reckon.input.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.InputFixture;
import reckon.input.delivery.InputFiles;
import reckon.plan.Format;
import reckon.plan.Source;
import reckon.plan.SourceSpec;

/** One source reads a file once. */
class CopiesTest extends InputFixture {
    private static final String LARGE = "id\n" + "1234567\n".repeat(100_000);

    private List<String> admitted(String... globs) {
        return admitted(false, Map.of(), globs);
    }

    private List<String> admitted(boolean listed, Map<String, String> options, String... globs) {
        String root = input.root.toString();
        try (Catalog catalog = Catalog.shared(input.site, root, root)) {
            Source source = catalog.pin(new SourceSpec.Files(
                    globs[0].endsWith(".parquet") ? Format.PARQUET : Format.CSV,
                    List.of(globs),
                    new TreeMap<>(options)));
            catalog.refuseCopies(source, listed, _ -> true, new InputFiles(root, input.site, new TreeMap<>()));
            return source.files().stream().map(Source.PinnedFile::path).toList();
        }
    }

    private void write(String path, String text) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
            out.write(text.getBytes(UTF_8));
        }
        input.write(path, path.endsWith(".gz") ? packed.toByteArray() : text.getBytes(UTF_8));
    }

    @ParameterizedTest
    @CsvSource({
        "n/a.csv, n/a (1).csv",
        "n/a.csv, n/a(2).csv",
        "n/a.csv, n/a - Copy (2).csv",
        "n/a.csv, n/a copy.csv",
        "n/a.csv, n/a 2.csv",
        "n/a.csv, n/a (conflicted copy 2027-01-04).csv",
        "n/a.csv, n/Copy of a.csv",
        "n/a.csv, n (1)/a.csv",
        "Depot 7.csv, Depot 7 (1).csv",
        "Depot 7/a.csv, Depot 7/a - Copy.csv",
        "a (1).csv, a (2).csv",
        "n/a.csv, n/a_resend.csv",
        "n/a.csv, n/old/a.csv",
        "n/a.csv, n/a (1).csv.gz",
        "k=1/a.csv, k=1/a2.csv"
    })
    void aCopyIsRefusedIfBothNameAndContentSaySo(String original, String copy) throws Exception {
        write(original, "id\n1\n");
        write("n/b.csv", "id\n3\n");
        write(copy, "id\n2\n");
        assertThat(admitted("**")).hasSize(3);
        write(copy, "id\n1\n");
        assertFails(DATA, () -> admitted("**"), copy + " is a copy of " + original);
    }

    @ParameterizedTest
    @CsvSource({
        "Depot 7.csv, Depot 8.csv",
        "part-1.csv, part-10.csv",
        "k=1/a.csv, upload.csv",
        "k=4/a.csv, k=04/b.csv",
        "k=Bad Ems/a.csv, k=Bad%20Ems/b.csv",
        "k=NULL/a.csv, k=__HIVE_DEFAULT_PARTITION__/b.csv",
        "kiel.csv.gz, upload.csv",
        "north/a.csv, south/a.csv"
    })
    void equalFilesOfOneRowBothCountOnlyIfTheyAreListed(String first, String second) throws Exception {
        write(first, "id\n1\n");
        write(second, "id\n1\n");
        assertFails(DATA, () -> admitted("**"), first, second, "is a copy of");
        assertThat(admitted(true, Map.of(), "**")).hasSize(2);
    }

    @Test
    void aLongerResendIsFoundHoweverManyWordsItsNameAdds() throws Exception {
        String resend = "a.sync-conflict-2027-01-04-10-15-00-by-the-depot-in-kiel.csv";
        write("a.csv", "id\n1\n");
        write(resend, "id\n1\n2\n");
        assertFails(DATA, () -> admitted("*.csv"), resend + " is a copy of a.csv");
    }

    @Test
    void aLongerResendIsFoundAmongManyDownloads() throws Exception {
        for (int number = 1; number <= 40; number++) {
            write("a (" + number + ").csv", "id\n" + (100 + number + "\n").repeat(1 + number));
        }
        assertThat(admitted("*.csv")).hasSize(40);
        write("a (41).csv", "id\n" + "101\n".repeat(2) + "999\n".repeat(60));
        assertFails(DATA, () -> admitted("*.csv"), "a (41).csv is a copy of a (1).csv");
    }

    @Test
    void moreLikelyCopiesThanCanBeComparedAreRefused() throws Exception {
        write("a.csv", "id\n1\n");
        for (int number = 1; number <= 256; number++) {
            write("a (" + number + ").csv", "id\n1\n" + number + "\n");
        }
        assertFails(DATA, () -> admitted("*.csv"), "257 files", "No more than 256");
    }

    @Test
    void emptyFilesAndEqualFilesUnderOtherKeysAreNoCopies() throws Exception {
        for (String key : List.of("1", "-1", "10", "1.5", "1.05", "A1", "A01")) {
            write("k=" + key + "/a.csv", "id\n1\n");
            write("k=" + key + "/b.csv", "id\n");
            write("k=" + key + "/c.csv", "id\n");
        }
        assertThat(admitted("**")).hasSize(21);
    }

    @Test
    void keysThatAreDeclaredAsTextDifferByAZero() throws Exception {
        write("k=1/a.csv", "id\n1\n");
        write("k=01/a.csv", "id\n1\n");
        assertThat(admitted(false, Map.of("hive_types", "{k: 'VARCHAR'}"), "**"))
                .hasSize(2);
    }

    @Test
    void aRefusalNamesAllOfAFewEqualFiles() throws Exception {
        for (String name : List.of("a.csv", "b.csv.gz", "C.CSV")) {
            write("ev/" + name, "id\n1\n");
        }
        assertFails(DATA, () -> admitted("ev"), "ev/a.csv", "ev/b.csv.gz", "ev/C.CSV");
    }

    @ParameterizedTest
    @CsvSource({"a.csv.gz, a_resend.csv.gz", "a.csv, a (1).csv.gz", "a.csv.gz, a (1).csv", "k=4/a.csv, k=04/a.csv"})
    void aLongerCopyIsRefusedHoweverItIsPacked(String original, String copy) throws Exception {
        for (String text : List.of("id\n1\n", LARGE)) {
            write(original, text);
            write(copy, text + "8\n");
            assertFails(DATA, () -> admitted("**"), copy + " is a copy of " + original + ", but for the last rows");
            write(original, text + "9\n");
            write(copy, text + "8\n7\n");
            assertThat(admitted("**")).hasSize(2);
        }
    }

    @Test
    void allBytesDecide() throws Exception {
        write("a.csv", LARGE);
        write("a (1).csv", LARGE.substring(0, 100_003) + "9" + LARGE.substring(100_004));
        assertThat(admitted("*.csv")).hasSize(2);
        write("a (1).csv", LARGE + "8\n");
        assertFails(DATA, () -> admitted("*.csv"), "a (1).csv is a copy of a.csv, but for the last rows");
    }

    @Test
    void aFileBesideItsPackedFormIsRefusedWhicheverPathsFindThem() throws Exception {
        write("a/1.csv", "id\n1\n");
        write("a/1.csv.gz", "id\n2\n");
        write("a/b/1.csv.gz", "id\n3\n");
        assertFails(DATA, () -> admitted("a"), "a/1.csv and a/1.csv.gz");
        assertFails(DATA, () -> admitted("a/*.csv", "a/*.csv.gz"), "a/1.csv and a/1.csv.gz");
        assertThat(admitted("**/*.gz")).hasSize(2);
    }

    @Test
    void aFileThatSeveralPathsOrLinksLeadToIsReadOnce() throws Exception {
        write("ev/night=1/x.csv", "id\n1\n");
        Files.createSymbolicLink(input.root.resolve("ev/latest"), Path.of("night=1"));
        Files.createSymbolicLink(input.root.resolve("ev/newest"), Path.of("latest"));
        assertThat(admitted("ev")).containsExactly("ev/night=1/x.csv");
        assertThat(admitted("ev/latest", "ev/n*=1/*", "ev/*/x.csv")).containsExactly("ev/night=1/x.csv");
        assertThat(admitted("ev/*est/*.csv")).containsExactly("ev/latest/x.csv");
        Files.createSymbolicLink(input.root.resolve("ev/night=2"), Path.of("night=1"));
        assertFails(DATA, () -> admitted("ev"), "ev/night=2/x.csv leads to the same file as ev/night=1/x.csv");
        assertThat(admitted(false, Map.of("hive_partitioning", "false"), "ev")).containsExactly("ev/night=1/x.csv");
        assertThat(admitted("ev/night=[2-9]/*.csv")).containsExactly("ev/night=2/x.csv");
    }

    @Test
    void aHardLinkIsRefused() throws Exception {
        Files.createLink(input.root.resolve("y.csv"), input.write("x.csv", "id\n1\n"));
        assertFails(DATA, () -> admitted("*.csv"), "y.csv is a copy of x.csv");
    }

    @ParameterizedTest
    @ValueSource(strings = {"upload-91bc.csv", "upload-91bc.csv.gz", "z/other.csv"})
    void anEqualFileOfSomeLengthIsRefusedUnderAnyName(String copy) throws Exception {
        for (String text : List.of(LARGE, "id\n" + "7\n".repeat(10))) {
            write("upload-8f3a.csv", text);
            write("a.csv", text.replaceFirst("7\n$", "8\n"));
            write(copy, text.replaceFirst("7\n$", "9\n"));
            assertThat(admitted("**")).hasSize(3);
            write(copy, text);
            assertFails(DATA, () -> admitted("**"), copy + " is a copy of upload-8f3a.csv", "--expect", "filename");
            assertThat(admitted(true, Map.of(), "**")).hasSize(3);
            assertThat(admitted(false, Map.of("filename", "true"), "**")).hasSize(3);
        }
    }

    @Test
    void soIsAnEqualParquetFileUnlessItsFolderHasAnotherKey() throws Exception {
        byte[] bytes = Files.readAllBytes(input.copy("FROM range(100)", "k=1/x.parquet"));
        input.write("k=2/y.parquet", bytes);
        assertThat(admitted("**/*.parquet")).hasSize(2);
        input.write("k=1/y.parquet", bytes);
        assertFails(DATA, () -> admitted("**/*.parquet"), "k=1/y.parquet is a copy of k=1/x.parquet");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {
                "a,100~0~false",
                "a,100~0/b,5/~false",
                "b,1/a,100~.5~false",
                "a,100~/~true",
                "a,100~/b,5~true",
                "b,1/a,100~0/c,5/~true"
            })
    void aLongerLastValueMakesNoCopy(String rows, String more, boolean copy) throws Exception {
        write("d7.csv", ("fee,amt/" + rows).replace('/', '\n'));
        write("d7b.csv", ("fee,amt/" + rows + more).replace('/', '\n'));
        if (copy) {
            assertFails(DATA, () -> admitted("*.csv"), "d7b.csv is a copy of d7.csv");
        } else {
            assertThat(admitted("*.csv")).hasSize(2);
        }
    }

    @Test
    void linksThatMayEachBeADeliveryAreRefused() throws Exception {
        write("ev/depot7.csv", "id\n1\n");
        write("store/fees.csv", "id\n2\n");
        Files.createSymbolicLink(input.root.resolve("ev/latest.csv"), Path.of("depot7.csv"));
        Files.createSymbolicLink(input.root.resolve("ev/kiel.csv"), Path.of("../store/fees.csv"));
        Files.createSymbolicLink(input.root.resolve("today"), Path.of("ev"));
        assertThat(admitted("ev", "today")).containsExactly("ev/depot7.csv", "ev/kiel.csv");
        Path ulm = Files.createSymbolicLink(input.root.resolve("ev/ulm.csv"), Path.of("../store/fees.csv"));
        assertFails(DATA, () -> admitted("ev"), "ev/ulm.csv is a link to the same file as ev/kiel.csv");
        Files.delete(ulm);
        Files.createSymbolicLink(input.root.resolve("ev/depot8.csv"), Path.of("depot7.csv"));
        assertFails(DATA, () -> admitted("ev"), "ev/depot8.csv is a link to the same file as ev/depot7.csv");
    }
}
