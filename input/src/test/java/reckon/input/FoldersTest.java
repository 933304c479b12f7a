package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reckon.plan.ReckonException.Kind.DATA;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.RowFilter;
import reckon.columns.RowFilters;
import reckon.input.catalog.Catalog;
import reckon.input.store.BucketStore;
import reckon.input.store.FolderStore;
import reckon.input.store.FoundFiles;
import reckon.input.store.Glob;
import reckon.input.store.Store;
import reckon.input.store.Unreadable;
import reckon.plan.Expr;
import reckon.plan.Format;
import reckon.plan.Mounts;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;

/** Which files a path stands for, in a folder and in a bucket. */
class FoldersTest extends InputFixture {
    private S3Address root;

    private Store storeAt(String folder) throws Exception {
        return root == null
                ? new FolderStore(input.root.resolve(folder))
                : new BucketStore(LocalS3.shared().store(), root.resolve(folder).toString(), false);
    }

    private Store store(boolean bucket, String... paths) throws Exception {
        root = bucket ? LocalS3.shared().newBucket().resolve("night") : null;
        for (String path : paths) {
            input.write(path, "x");
            if (bucket) {
                LocalS3.shared().store().upload(input.root.resolve(path), root.resolve(path));
            }
        }
        return bucket ? new BucketStore(LocalS3.shared().store(), root.toString(), false) : new FolderStore(input.root);
    }

    private static List<String> list(Store store, Format format, String glob) {
        return store
                .list(Glob.allOf(new SourceSpec.Files(format, List.of(glob), new TreeMap<>())), foreign -> {
                    throw foreign.on("");
                })
                .stream()
                .map(Store.Entry::path)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFilesOfAllPathsOfASourceCountTogetherAndEachOnce(boolean bucket) throws Exception {
        Store store = store(bucket, "a/1.csv", "a/2.csv", "b/1.csv");
        List<Glob> globs =
                Glob.allOf(new SourceSpec.Files(Format.CSV, List.of("a/*.csv", "b/*.csv", "*/1.csv"), new TreeMap<>()));
        AtomicInteger asked = new AtomicInteger();

        assertThat(store.list(globs, _ -> {}, new FoundFiles(3, asked::addAndGet)))
                .hasSize(3);
        assertThat(asked).hasValue(3);
        assertThatThrownBy(() -> store.list(globs, _ -> {}, new FoundFiles(2, _ -> {})))
                .hasMessageStartingWith("More than 2 files");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hiddenNamesAreSkippedUnlessThePathSpellsThemOut(boolean bucket) throws Exception {
        Store store = store(bucket, "ev/a.csv", "ev/_k=1/b.csv", "ev/_tmp/0/c.csv", "ev/.stage/d.csv", "ev/._a.csv");
        for (String glob : List.of(".", "ev", "ev/", "**", "ev/**", "ev/**/*.csv", "**/?.csv")) {
            List<Unreadable> skipped = new ArrayList<>();
            assertThat(store.list(
                            Glob.allOf(new SourceSpec.Files(Format.CSV, List.of(glob), new TreeMap<>())), skipped::add))
                    .extracting(Store.Entry::path)
                    .as(glob)
                    .containsExactly("ev/_k=1/b.csv", "ev/a.csv");
            assertThat(skipped).extracting(Unreadable::path).as(glob).containsExactly("ev/_tmp/0/c.csv");
        }
        assertThat(list(store, Format.CSV, "ev/*")).containsExactly("ev/a.csv");
        assertThat(list(store, Format.CSV, "ev/*/*.csv")).containsExactly("ev/_k=1/b.csv");
        assertThat(list(store, Format.CSV, "ev/_tmp")).containsExactly("ev/_tmp/0/c.csv");
        assertThat(list(store, Format.CSV, "**/.stage/*.csv")).containsExactly("ev/.stage/d.csv");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFolderGivesEveryDataFileOrNamesTheOthers(boolean bucket) throws Exception {
        Store store = store(
                bucket, "a/1.CSV", "a/2.csv.GZ", "a/3.csv.zst", "a/README.md", "a/1.done", "ab/1.csv", "ab/2.csv.bz2");
        assertThat(list(store, Format.CSV, "a")).containsExactly("a/1.CSV", "a/2.csv.GZ", "a/3.csv.zst");
        assertFails(DATA, () -> list(store, Format.CSV, "ab"), "ab/2.csv.bz2", "'ab/**/*.csv'");
        assertFails(DATA, () -> list(store, Format.PARQUET, "ab"), "ab/1.csv, ab/2.csv.bz2");
        assertThat(list(store, Format.CSV, "ab/**/*.csv")).containsExactly("ab/1.csv");
        assertThat(list(store, Format.CSV, "ab/2.csv.bz2")).containsExactly("ab/2.csv.bz2");
    }

    @ParameterizedTest
    @CsvSource({
        "false, lake/t/_delta_log/0.json, Delta",
        "true, lake/t/_delta_log/0.json, Delta",
        "false, lake/t/metadata/v1.metadata.json, Iceberg",
        "true, lake/t/metadata/v1.metadata.json, Iceberg",
        "false, lake/t/.hoodie/hoodie.properties, Hudi",
        "false, lake/t/snapshot/snapshot-1, Paimon",
        "true, lake/t/_spark_metadata/0, Spark stream"
    })
    void aTablesFolderIsRefusedHoweverAPathReachesIt(boolean bucket, String log, String name) throws Exception {
        Store store = store(bucket, log, "lake/t/data/d=1/a.parquet", "lake/u/b.parquet", "lake/u/metadata/c.parquet");
        for (String glob : List.of(".", "lake/t", "lake/t/data", "lake/t/data/d=1/*.parquet", "*/*/*/*/a.parquet")) {
            assertFails(DATA, () -> list(store, Format.PARQUET, glob), name, "lake/t/");
        }
        assertThat(list(store, Format.PARQUET, "lake/*/*.parquet")).containsExactly("lake/u/b.parquet");
        assertThat(list(store, Format.PARQUET, "lake/t/data/d=1/a.parquet")).hasSize(1);
        for (String inside : List.of("lake/t/data", "lake/t/data/d=1")) {
            assertFails(DATA, () -> list(storeAt(inside), Format.PARQUET, "**/*.parquet"), name, "../");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSparkStreamOfCsvIsRefusedToo(boolean bucket) throws Exception {
        Store store = store(bucket, "ev/_spark_metadata/0", "ev/a.csv", "_delta_log/0.json", "rates.csv");
        assertFails(DATA, () -> list(store, Format.CSV, "ev/*.csv"), "Spark stream");
        assertThat(list(store, Format.CSV, "*.csv")).containsExactly("rates.csv");
    }

    @ParameterizedTest
    @ValueSource(strings = {"south.csv", "south.csv.part"})
    void anUnfinishedFileThatCameLateIsLeftOutOfASecondPlan(String late) throws Exception {
        input.write("a.csv/north.csv", "id\n1\n");
        input.write("a.csv/" + late, "");
        assertFails(DATA, () -> input.pin("a.csv"), late);
        try (Catalog catalog = Catalog.shared(input.site, input.root.toString(), "")) {
            catalog.input().keepTo(Set.of("a.csv/north.csv"));
            assertThat(input.scan(catalog.pin(Input.spec("a.csv")))).containsExactly("1");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartitionOfHudiIsRefusedUnderAnyName(boolean bucket) throws Exception {
        store(bucket, "t/.hoodie/hoodie.properties", "t/2027/01/a.parquet");
        assertFails(DATA, () -> list(storeAt("t/2027/01"), Format.PARQUET, "*.parquet"), "Hudi");
        store(bucket, "t/.hoodie/hoodie.properties", "t/eu/de/2027/01/04/a.parquet");
        assertFails(DATA, () -> list(storeAt("t/eu/de/2027/01/04"), Format.PARQUET, "*.parquet"), "Hudi");
    }

    @Test
    void onlyALinkThatLeadsNowhereIsPassedOver() throws Exception {
        Store store = store(false, "depots/kiel/a.csv");
        Path depots = input.root.resolve("depots");
        Files.createSymbolicLink(depots.resolve("gone"), Path.of("nowhere"));
        Files.createSymbolicLink(depots.resolve("one"), Path.of("other"));
        Files.createSymbolicLink(depots.resolve("other"), Path.of("one/inner"));
        Files.createSymbolicLink(depots.resolve("odd"), Path.of("kiel/a.csv/inner"));
        assertThat(list(store, Format.CSV, "depots/*/*.csv")).containsExactly("depots/kiel/a.csv");

        // A name that is too long gives another error than that nothing is there, as a dead mount does.
        Files.createSymbolicLink(depots.resolve("ulm"), Path.of("x".repeat(300)));
        assertThatThrownBy(() -> list(store, Format.CSV, "depots/*/*.csv")).hasMessageContaining("depots/ulm");
        Store without =
                Store.at(new Mounts(input.root.toString(), new TreeMap<>(), List.of("depots/ulm")).root(), false);
        assertThat(list(without, Format.CSV, "depots/*/*.csv")).containsExactly("depots/kiel/a.csv");

        Files.createSymbolicLink(input.root.resolve("SHA256SUMS"), Path.of("x".repeat(300)));
        assertThatThrownBy(() -> list(without, Format.CSV, "depots/*/*.csv")).hasMessageContaining("SHA256SUMS");
    }

    @Test
    void aLinkIntoATableIsRefused() throws Exception {
        Store store = store(false, "t/_delta_log/0.json", "t/d=1/a.parquet");
        Files.createSymbolicLink(input.root.resolve("tonight"), Path.of("t/d=1"));
        assertFails(DATA, () -> list(store, Format.PARQUET, "tonight"), "Delta");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            quoteCharacter = '`',
            value = {
                "7~7~8",
                "07~7~8",
                "7~7::DOUBLE~8::DOUBLE",
                "0.1~0.1::FLOAT~0.2::FLOAT",
                "-7~-7::DECIMAL(38,2)~7::DECIMAL(38,2)",
                "Kiel~'Kiel'~'Ulm'",
                "Kiel~'Kiel'~'kiel'",
                "K%C3%B6ln~'Köln'~'Koeln'",
                "04~4~20270104",
                "04~4~DATE '2027-01-04'",
                "01~1~'2027-01'",
                "7~7~NULL::BIGINT",
                "__HIVE_DEFAULT_PARTITION__~''~'Ulm'",
                "NULL~NULL::BIGINT~7",
                "true~true~false",
                "2027-01-04~TIMESTAMP '2027-01-04'~TIMESTAMP '2027-01-04 10:00'",
                "2027-01-04~DATE '2027-01-04'~DATE '2027-01-05'"
            })
    void aKeyMustEqualTheStoredColumnOfItsName(String key, String same, String other) throws Exception {
        String folder = "k=" + key;
        for (String format : List.of(".csv", ".parquet")) {
            input.copy("FROM (VALUES (" + same + ", 5), (" + same + ", 6)) t(k, kg)", folder + "/a" + format);
            assertThat(input.scan(input.pin("*/a" + format))).hasSize(2);
            input.copy("SELECT " + other + " AS k, 5 AS kg", folder + "/a" + format);
            Source source = input.pin("*/a" + format);
            assertFails(DATA, () -> input.scan(source), folder + "/a" + format, "hive_partitioning = false");
            assertThat(input.scan(source, "kg")).containsExactly("5");
            assertThat(input.scan(input.pin("*/a" + format, "hive_partitioning", "false")))
                    .hasSize(1);
        }
    }

    @Test
    void aFilterOnTheKeyHidesNoRowThatContradictsIt() throws Exception {
        input.copy("SELECT 8::BIGINT AS depot", "depot=7/a.parquet");
        Source source = input.pin("*/a.parquet");
        RowFilter seventh = RowFilters.compile(new Expr.Compare(
                        Expr.Comparison.EQUAL,
                        Input.columns(source).getFirst().ref(),
                        new Expr.Literal(Type.BIGINT, "7")))
                .orElseThrow();
        assertFails(
                DATA,
                () -> input.scan(source, Input.pieces(source), Input.columns(source), List.of(seventh)),
                "its folder gives");
    }
}
