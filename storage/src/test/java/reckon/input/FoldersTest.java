package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.RowFilter;
import reckon.columns.RowFilters;
import reckon.columns.Vectors;
import reckon.plan.Expr;
import reckon.plan.Pipeline;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.SourceSpec.Format;
import reckon.plan.Type;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.sql.BindSettings;
import reckon.sql.Binder;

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
                .list(Glob.allOf(new SourceSpec(format, List.of(glob), new TreeMap<>(), false)), foreign -> {
                    throw foreign.on("");
                })
                .stream()
                .map(Store.Entry::path)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hiddenNamesAreSkippedUnlessThePathSpellsThemOut(boolean bucket) throws Exception {
        Store store = store(
                bucket, "ev/a.csv", "ev/_k=1/b.csv", "ev/_tmp/0/c.csv", "ev/.stage/d.csv", "ev/_e.csv", "ev/._a.csv");
        for (String glob : List.of(".", "ev", "ev/", "**", "ev/**", "ev/**/*.csv", "**/?.csv")) {
            assertThat(list(store, Format.CSV, glob)).as(glob).containsExactly("ev/_k=1/b.csv", "ev/a.csv");
        }
        assertThat(list(store, Format.CSV, "ev/*")).containsExactly("ev/a.csv");
        assertThat(list(store, Format.CSV, "ev/*/*.csv")).containsExactly("ev/_k=1/b.csv");
        assertThat(list(store, Format.CSV, "ev/_tmp")).containsExactly("ev/_tmp/0/c.csv");
        assertThat(list(store, Format.CSV, "**/.stage/*.csv")).containsExactly("ev/.stage/d.csv");
        assertThat(list(store, Format.CSV, "ev/_*.csv")).containsExactly("ev/_e.csv");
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
            catalog.keepTo("a.csv/north.csv"::equals);
            assertThat(input.scan(catalog.pin(Input.spec("a.csv")))).containsExactly("1");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartitionOfHudiIsRefusedUnderAnyName(boolean bucket) throws Exception {
        store(bucket, "t/.hoodie/hoodie.properties", "t/2027/01/a.parquet");
        assertFails(DATA, () -> list(storeAt("t/2027/01"), Format.PARQUET, "*.parquet"), "Hudi");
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
                "2027-01-04~20270104~20270105",
                "Kiel~'Kiel'~'Ulm'",
                "Kiel~'Total'~'Ulm'",
                "Koeln~'Köln'~'Ulm'",
                "20270104~'2027-01-04 late'~'2027-01-05 late'",
                "20270104~DATE '2027-01-04'~DATE '2027-01-05'",
                "bad_ems~'Bad Ems'~'Bad Elster'",
                "2027-01-04~DATE '2027-01-04'~DATE '2027-01-05'"
            })
    void aKeyMustAgreeWithTheStoredColumnOfItsName(String key, String same, String other) throws Exception {
        mustAgree("k", key, same, other);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            quoteCharacter = '"',
            value = {
                "day~04~20270104~20270405",
                "day~04~20270104::DOUBLE~20270405::DOUBLE",
                "Day~04~'2027-01-04 late'~'2027-04-05 late'",
                "day~04~'04.01.2027 late'~'05.04.2027 late'",
                "month~01~202701~202702",
                "month~01~'2027-01-04 late'~'2027-02-01 late'",
                "day~02~'2027-01-02 late'~'2027-01-05 late'",
                "depot~12~12~201912"
            })
    void aDayOrAMonthAgreesWithThatPartOfADate(String name, String key, String same, String other) throws Exception {
        mustAgree(name, key, same, other);
    }

    @Test
    void aWholeDateIsRefusedWhereItsFoldersDayIsMeant() throws Exception {
        input.copy("SELECT 1 AS id, 20270104 AS day", "day=04/a.parquet");
        for (String condition : List.of(
                "day = 20270104",
                "day > 0 AND id = 1",
                "day % 100 = 4",
                "id IN (SELECT id FROM (SELECT id, day % 100 AS day FROM v) WHERE day <= 15)")) {
            assertThat(input.scan(checked(condition))).hasSize(1);
        }
        for (String condition : List.of(
                "day = 4",
                "day::BIGINT IN (4, 5)",
                "day BETWEEN 1 AND 15",
                "day = '04'",
                "id IN (SELECT id FROM (SELECT id, day AS d FROM v) WHERE d = 4)")) {
            Source source = checked(condition);
            assertFails(DATA, () -> input.scan(source), "its folder gives");
        }
        input.copy("SELECT 2 AS id", "day=05/a.parquet");
        Source mixed = checked("true");
        assertFails(DATA, () -> input.scan(mixed), "day=04/a.parquet", "its folder gives");
        input.copy("SELECT 1 AS id, 4 AS day", "day=04/a.parquet");
        assertThat(input.scan(checked("day >= 4"))).hasSize(2);
    }

    private Source checked(String condition) {
        try (Catalog catalog = Catalog.shared(input.site, input.root.toString(), "")) {
            Pipeline pipeline = Binder.bind(
                    "a.sql",
                    "CREATE VIEW v AS FROM read_parquet('*/a.parquet'); CREATE TABLE t AS FROM v WHERE " + condition,
                    new BindSettings(new TreeMap<>(), Instant.EPOCH, "UTC"),
                    catalog::pin);
            InputFiles files = new InputFiles(input.root.toString(), input.site, new TreeMap<>());
            return catalog.check(pipeline, pipeline.sources(), files, _ -> true)
                    .sources()
                    .getFirst();
        }
    }

    private void mustAgree(String name, String key, String same, String other) throws Exception {
        String folder = name + "=" + key;
        for (String format : List.of(".csv", ".parquet")) {
            input.copy("FROM (VALUES (" + same + ", 5), (NULL, 6)) t(" + name + ", kg)", folder + "/a" + format);
            assertThat(input.scan(input.pin("*/a" + format))).hasSize(2);
            input.copy("SELECT " + other + " AS " + name + ", 5 AS kg", folder + "/a" + format);
            Source source = input.pin("*/a" + format);
            assertFails(DATA, () -> input.scan(source), folder + "/a" + format, "hive_partitioning = false");
            assertThat(input.scan(source, "kg")).containsExactly("5");
            assertThat(input.scan(input.pin("*/a" + format, "hive_partitioning", "false")))
                    .hasSize(1);
        }
    }

    @Test
    void aTextKeyKeepsItsSignAndPointButMayBeAPartOfADate() throws Exception {
        for (String row : List.of(
                "-5 5 no", "1.5 15 no", "7 007 yes", "04 20270104 yes", "04 04.01.2027 yes", "04 05.01.2027 no")) {
            String[] parts = row.split(" ", -1);
            assertThat(KeyedColumn.of("day", Type.VARCHAR, parts[0], true)
                            .orElseThrow()
                            .agreesWith(Vectors.strings(List.of(parts[1])), 1))
                    .as(row)
                    .isEqualTo(parts[2].equals("yes"));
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
