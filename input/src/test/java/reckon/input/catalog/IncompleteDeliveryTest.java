package reckon.input.catalog;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.InputFixture;
import reckon.input.delivery.Delivery;
import reckon.input.delivery.InputFiles;
import reckon.input.site.LocalSite;
import reckon.input.store.BucketStore;
import reckon.input.store.FolderStore;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;

/** Deliveries whose own folder shows that they are not whole, in a folder and in a bucket. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class IncompleteDeliveryTest extends InputFixture {
    private static final String ROWS = "id,kg\n2,125\n";
    private static final String CUT = "id,kg\n2,1";
    private static final String SHA = DigestUtils.sha256Hex(ROWS);

    @Parameter
    boolean inBucket;

    private S3Address bucket;
    private List<String> ofEarlierRun = List.of();

    @BeforeEach
    void deliverOne() throws IOException {
        bucket = inBucket ? LocalS3.shared().newBucket().resolve("night") : null;
        put("in/a.csv", "id,kg\n1,10\n");
    }

    @Test
    void aFolderThatSparkHasNotFinishedIsRefusedEvenWithoutAPart() throws IOException {
        put("in/north/_temporary/0/task_1/part-1.csv", ROWS);
        for (String glob : List.of("in", ".", "in/**/*.csv")) {
            assertFails(DATA, () -> read(glob), "in/north/_temporary", "_SUCCESS");
        }
        assertThat(read("in/*.csv")).containsExactly("in/a.csv");
        put("in/north/_SUCCESS", "");
        assertThat(read("in")).containsExactly("in/a.csv");
    }

    @Test
    void aPartitionIsRefusedWhileSparkHasNotFinishedItsTable() throws IOException {
        put("t/day=1/depot=7/a.csv", ROWS);
        put("t/_temporary/0/task_1/day=1/depot=7/b.csv", ROWS);
        for (String glob : List.of("t/day=1", "t/day=1/*/*.csv", "t/day=1/depot=7/*.csv")) {
            assertFails(DATA, () -> read(glob), "t/_temporary", "_SUCCESS");
        }
        assertFails(DATA, () -> readIn("t/day=1", "."), "../_temporary", "_SUCCESS");
        put("t/_SUCCESS", "");
        assertThat(read("t/day=1")).containsExactly("t/day=1/depot=7/a.csv");
        assertThat(readIn("t/day=1", ".")).containsExactly("depot=7/a.csv");
    }

    @Test
    void aListCountsBesideANamedFileAndInAnyFolderAbove() throws IOException {
        put("SHA256SUMS", SHA + "  ./night/events/b.csv\n");
        put("night/MD5SUMS", DigestUtils.md5Hex(ROWS) + "  rates.csv\n");
        put("night/events/b.csv", CUT);
        put("night/rates.csv", CUT);
        assertFails(DATA, () -> read("night/events/*.csv"), "night/events/b.csv has the checksum");
        assertFails(DATA, () -> read("night/rates.csv"), "night/rates.csv has the checksum");
        put("night/events/b.csv", ROWS);
        assertThat(read("night/events/*.csv")).containsExactly("night/events/b.csv");
    }

    @Test
    void aFileThatOnlyItsUnderscoreHidesIsRefusedUntilThePipelineChooses() throws IOException {
        put("in/_north.csv", ROWS);
        for (String glob : List.of("in", "in/*", "in/*.csv", "**")) {
            assertFails(DATA, () -> read(glob), "in/_north.csv", "[!_]*.csv");
        }
        assertThat(read("in/[!_]*.csv")).containsExactly("in/a.csv");
        assertThat(read("in/*.csv", "in/_north.csv")).containsExactly("in/_north.csv", "in/a.csv");

        put("txt/a.txt", ROWS);
        put("txt/_b.txt", ROWS);
        assertFails(DATA, () -> read("txt/*.txt"), "txt/_b.txt");
    }

    @Test
    void whatUsualToolsLeaveBesideAWholeDeliveryDoesNoHarm() throws IOException {
        for (String path : List.of(
                "in/_SUCCESS",
                "in/._SUCCESS.crc",
                "in/.a.csv.crc",
                "in/_metadata",
                "in/_summary.parquet",
                "in/._a.csv",
                "in/._a.csv.sha256",
                "in/._SHA256SUMS",
                "in/.DS_Store",
                "in/__MACOSX/._a.csv",
                "in/.a.csv.Xy3kQz",
                "in/.rsync-partial/a.csv",
                "in/.hive-staging_1/_temporary/a.csv",
                "in/_old/_temporary/a.csv",
                "in/_logs/history/job.xml",
                "in/_old/b.csv.md5",
                "in/night.tar.sha256",
                "inbox/_temporary/a.csv",
                "_temporary/a.csv")) {
            put(path, "x");
        }
        put("in/a.csv.md5", "");
        assertThat(read("in")).containsExactly("in/a.csv");
        assertThat(read("in/*.csv")).containsExactly("in/a.csv");
    }

    @Test
    void aChecksumBesideAFileCountsHoweverItIsWritten() throws IOException {
        record Sum(String name, byte[] text) {
            Sum(String name, String text) {
                this(name, text.getBytes(UTF_8));
            }
        }
        int number = 0;
        for (Sum sum : List.of(
                new Sum("b.csv.sha256", SHA + "  /out/night/b.csv\n"),
                new Sum("b.csv.sha256", "SHA256 (b.csv) = " + SHA + "\n"),
                new Sum("b.csv.sha256", ("\uFEFF" + SHA.toUpperCase(Locale.ROOT) + "\r\n").getBytes(UTF_16LE)),
                new Sum("b.csv.md5", DigestUtils.md5Hex(ROWS)),
                new Sum("SHA256SUMS", DigestUtils.sha256Hex("") + "  gone.pdf\r\n" + SHA + " *./b.csv\r\n"),
                new Sum("b.csv.md5sum", DigestUtils.md5Hex(ROWS)),
                new Sum("SHA256SUMS", "SHA256 (b.csv) = " + SHA + "\r\n"),
                new Sum("sha256sums.txt", SHA + " b.csv\n"),
                new Sum("night.sha1", DigestUtils.sha1Hex(ROWS) + "  b.csv\n"))) {
            String folder = "d" + number++;
            put(folder + "/" + sum.name(), sum.text());
            put(folder + "/b.csv", CUT);
            assertFails(DATA, () -> read(folder), folder + "/b.csv has the checksum", "beside its files");
            put(folder + "/b.csv", ROWS);
            assertThat(read(folder + "/*.csv")).containsExactly(folder + "/b.csv");
        }
        put("d0/b.csv", CUT);
        assertFails(DATA, () -> read("d0/b.csv"), "d0/b.csv has the checksum");
    }

    @Test
    void aChecksumWithoutItsFileIsRefused() throws IOException {
        put("in/b.csv.sha256", SHA);
        assertFails(DATA, () -> read("in/*.csv"), "in/b.csv is missing");
        assertThat(read("in/a*.csv")).containsExactly("in/a.csv");
    }

    @Test
    void soIsAListThatNamesAnotherFileOfAFolderThatIsRead() throws IOException {
        put("SHA256SUMS", SHA + "  in/b.csv\n");
        for (String glob : List.of("in", "in/*.csv", "**/*.csv")) {
            assertFails(DATA, () -> read(glob), "in/b.csv is missing", "SHA256SUMS");
        }
        assertThat(read("in/a*.csv")).containsExactly("in/a.csv");
        put("in/b.csv", ROWS);
        assertThat(read("in")).containsExactly("in/a.csv", "in/b.csv");
    }

    @Test
    void aFileThatWasUnpackedAfterItsChecksumWasTakenIsThere() throws IOException {
        put("in/SHA256SUMS", SHA + "  a.csv.gz\n" + SHA + "  b.csv.gz\n");
        assertFails(DATA, () -> read("in"), "in/b.csv.gz is missing");
        put("in/b.csv", ROWS);
        assertThat(read("in")).containsExactly("in/a.csv", "in/b.csv");
    }

    @Test
    void aListMayNameOtherFiles() throws IOException {
        List<String> others = List.of("/sent/rates.pdf", "../old/a.csv", "in/_log.csv", "in/notes.pdf");
        put("SHA256SUMS", String.join("", Lists.map(others, name -> SHA + "  " + name + "\n")));
        assertThat(read("in")).containsExactly("in/a.csv");
        assertThat(read("**/*.csv")).containsExactly("in/a.csv");
    }

    @Test
    void aFileInAFolderThatAnUnderscoreHidesIsRefusedToo() throws IOException {
        put("in/_late/deep/b.csv", ROWS);
        for (String glob : List.of("in", "in/**/*.csv", "**")) {
            assertFails(DATA, () -> read(glob), "in/_late/deep/b.csv", "--exclude");
        }
        assertThat(read("in/*.csv")).containsExactly("in/a.csv");
        assertThat(read("in", "in/_late")).containsExactly("in/_late/deep/b.csv", "in/a.csv");
    }

    @Test
    void aListIsReadToItsEnd() throws IOException {
        put("SHA256SUMS", (SHA + "  old/" + "x".repeat(953) + "\n").repeat(66 << 10) + SHA + "  in/b.csv\n");
        put("in/b.csv", CUT);
        assertFails(DATA, () -> read("in"), "in/b.csv has the checksum");
    }

    @Test
    void aListMaySpellAFileInAnyUsualWay() throws IOException {
        int number = 0;
        for (String line : List.of(
                "SUM  sub\\b\u00e4r.csv",
                "SUM *.\\sub\\b\u00e4r.csv",
                "\\SUM  sub\\\\b\u00e4r.csv",
                "SUM   sub/b\u00e4r.csv ",
                "SUM  12 sub/b\u00e4r.csv",
                "12 SUM sub/b\u00e4r.csv",
                "SUM  sub/ba\u0308r.csv",
                "SUM  FOLDER/sub/b\u00e4r.csv",
                "SUM  ../FOLDER//sub/b\u00e4r.csv",
                "SUM  /export/night/sub/b\u00e4r.csv",
                "SUM  C:\\export\\sub\\b\u00e4r.csv")) {
            String folder = "d" + number++;
            String file = folder + "/sub/b\u00e4r.csv";
            put(
                    folder + "/SHA256SUMS",
                    "# built from " + SHA + "\n" + line.replace("SUM", SHA).replace("FOLDER", folder));
            put(folder + "/sub/other.csv", "id,kg\n");
            assertFails(DATA, () -> read(folder), "r.csv is missing");
            put(file, CUT);
            assertFails(DATA, () -> read(folder), file + " has the checksum");
            put(file, ROWS);
            assertThat(read(folder)).as(line).contains(file);
        }
    }

    @Test
    void theFilesThatCameShowWhatTheSenderCallsTheFolder() throws IOException {
        put("rates.csv", ROWS);
        put("SHA256SUMS", SHA + "  /export/rates.csv\n" + DigestUtils.sha256Hex("") + "  /export/old/rates.csv\n");
        assertThat(read("*.csv")).containsExactly("rates.csv");
        assertFails(DATA, () -> read("**/*.csv"), "old/rates.csv is missing");
    }

    @Test
    void bareDigitsAreForTheFileOfTheirName() throws IOException {
        put("in/ulm.md5", DigestUtils.md5Hex(ROWS) + "\n");
        put("in/terms.md5", DigestUtils.md5Hex("x"));
        put("in/terms.pdf", "x");
        put("in/night.tar.md5", DigestUtils.md5Hex("x"));
        assertFails(DATA, () -> read("in/*.csv"), "in/ulm.csv is missing");
        put("in/ulm.csv", CUT);
        assertFails(DATA, () -> read("in/*.csv"), "in/ulm.csv has the checksum");
        assertFails(DATA, () -> read("in/ulm.csv"), "in/ulm.csv has the checksum");
        put("in/ulm.csv", ROWS);
        assertThat(read("in/*.csv")).containsExactly("in/a.csv", "in/ulm.csv");
    }

    @Test
    void aListedFolderThatHasNotComeIsMissed() throws IOException {
        put("in/SHA256SUMS", SHA + "  ulm/b.csv\n");
        assertFails(DATA, () -> read("in"), "in/ulm/b.csv is missing");
        assertThat(read("in/*.csv")).containsExactly("in/a.csv");
    }

    @Test
    void checksumsThatCannotBeJudgedByAreRefused() throws IOException {
        put("in/b.csv", ROWS);
        for (String line : List.of("b.csv," + SHA, SHA.substring(0, 20), SHA.substring(0, 50) + "  b.csv")) {
            put("in/SHA256SUMS", "Tonight's files\n" + line);
            assertFails(DATA, () -> read("in"), "Line 2 of in/SHA256SUMS", "--exclude");
        }
        put("in/SHA256SUMS", DigestUtils.sha256Hex(CUT) + "  b.csv");
        put("in/b.csv.sha256", SHA);
        assertFails(DATA, () -> read("in"), "in/b.csv has two different SHA-256 checksums");
        put("in/SHA256SUMS", SHA + "  b.csv");
        assertThat(read("in")).hasSize(2);
        put("in/b.csv.sha256", SHA.substring(0, 20));
        assertFails(DATA, () -> read("in"), "in/b.csv.sha256 holds no checksum");
    }

    @Test
    void anExtractIsRefusedUntilItsListHasCome() throws IOException {
        put("_record.json", "{\"sender\": \"" + SHA + "\"}");
        assertThat(read("in")).containsExactly("in/a.csv");
        put("_record.json", "{\n  \"attempt\" : \"" + SHA + "\"}");
        for (String glob : List.of("in", "*/*.csv")) {
            assertFails(DATA, () -> read(glob), "_record.json has no SHA256SUMS");
        }
        put("SHA256SUMS", DigestUtils.sha256Hex("id,kg\n1,10\n") + "  in/a.csv\n");
        assertThat(read("*/*.csv")).containsExactly("in/a.csv");
    }

    @Test
    void theRepeatOfARunIsStillAnswered() throws IOException {
        put("in/_north.csv", ROWS);
        put("in/_temporary/0/part-1.csv", ROWS);
        put("in/MD5SUMS", "a.csv," + SHA);
        put("in/a.csv.sha256", SHA);
        put("in/b.csv.sha256", SHA);
        put("in/SHA256SUMS", SHA + "  c.csv\n");
        ofEarlierRun = List.of("in/a.csv");
        assertThat(read("in/*.csv")).containsExactly("in/a.csv");
    }

    private void put(String path, String text) throws IOException {
        put(path, text.getBytes(UTF_8));
    }

    private void put(String path, byte[] bytes) throws IOException {
        if (inBucket) {
            LocalS3.shared().store().put(bucket.resolve(path), bytes);
        } else {
            input.write(path, bytes);
        }
    }

    private List<String> read(String... globs) throws IOException {
        return readIn("", globs);
    }

    private List<String> readIn(String folder, String... globs) throws IOException {
        String root = (inBucket ? bucket : input.root) + (folder.isEmpty() ? "" : "/" + folder);
        var store = inBucket ? new BucketStore(LocalS3.shared().store(), root, false) : new FolderStore(Path.of(root));
        try (LocalSite site = new LocalSite((_, _) -> store);
                Catalog catalog = Catalog.shared(site, root, "")) {
            catalog.input().recall(() -> ofEarlierRun);
            List<Source> sources =
                    List.of(catalog.pin(new SourceSpec.Files(Format.CSV, List.of(globs), new TreeMap<>())));
            new Delivery(new InputFiles(root, site, new TreeMap<>()), List.of())
                    .requireAsListed(sources, catalog.checksumsBeside(sources));
            return Lists.map(sources.getFirst().files(), Source.PinnedFile::path);
        }
    }
}
