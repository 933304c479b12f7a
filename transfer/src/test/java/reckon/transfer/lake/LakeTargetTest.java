package reckon.transfer.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reckon.transfer.deliver.OldRows.DELETE;
import static reckon.transfer.deliver.OldRows.KEEP;
import static reckon.transfer.deliver.Runs.deliver;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.ReckonException;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import reckon.transfer.deliver.OldRows;
import reckon.transfer.deliver.PublishedRun;
import reckon.transfer.deliver.Runs;
import reckon.transfer.deliver.Target;

class LakeTargetTest {
    private static final String TWO_TABLES = """
            for name in ("invoices", "lines"):
                lake.create_table("billing." + name, pa.schema([("n", pa.int64()), ("run_key", pa.string())]))
            """;
    private static final String KEYS = """
            for name in ("invoices", "lines"):
                print(*sorted(table(name).scan().to_arrow()["run_key"].to_pylist()))
            """;

    @TempDir
    Path folder;

    @AutoClose
    private LocalLake lake;

    @BeforeEach
    void start() throws Exception {
        lake = new LocalLake("file://" + folder.resolve("lake"));
    }

    @Test
    void rowsGetTheTablesTypesFieldIdsAndPartitions() throws IOException {
        lake.python("""
                t = lake.create_table("billing.t", pa.schema([
                    ("gone", pa.int32()), ("id", pa.int64(), False), ("entity", pa.string()), ("seen", pa.timestamp("us", "UTC")),
                    ("total", pa.decimal128(20, 3)), ("born", pa.date32()), ("at", pa.time64("us")), ("local", pa.timestamp("us")),
                    ("paid", pa.bool_()), ("share", pa.float64()), ("raw", pa.binary()), ("other", pa.string())]))
                t.update_schema().delete_column("gone").commit()
                from pyiceberg.transforms import BucketTransform, DayTransform
                t.update_spec().add_identity("entity").add_field("seen", DayTransform()).add_field("id", BucketTransform(4)).commit()
                """);

        deliver(Runs.of(folder, "mon", List.of(), "T", """
                SELECT DATE '1969-12-31' + n::INT AS born, n::INT AS ID, ['', 'a/ö', NULL][n % 3 + 1] AS entity,
                    TIMESTAMPTZ '1969-12-31 23:00:00+00' + to_hours(n) AS seen, (n * -1.25)::DECIMAL(9,2) AS total,
                    TIME '01:02:03.000004' + to_minutes(n) AS "at", TIMESTAMP '2027-01-04' + to_microseconds(n) AS local,
                    n < 5 AS paid, n / 4 AS share, '\\xFF'::BLOB AS raw
                FROM range(60) t(n)"""), to(null));

        assertThat(lake.python("""
                t = table("t")
                t.update_schema().rename_column("total", "amount").commit()
                print(ascii("|".join(map(str, t.scan("id = 34").to_arrow().to_pylist()[0].values()))))
                rows = t.scan().to_arrow().to_pylist()
                print(len(rows), sum(row["amount"] for row in rows))
                print(sum(len(t.scan(f"id = {n}").to_arrow()) for n in range(60)))
                for wanted in ["entity = ''", "entity IS NULL", "seen < '1970-01-01T00:00:00+00:00'", "amount <= -72.500", "born = '1970-01-01'",
                               "at > '02:00:03'", "local >= '2027-01-04T00:00:00.000059'", "paid = true"]:
                    print(len(t.scan(wanted).to_arrow()), len(t.scan(wanted).plan_files()) < len(t.scan().plan_files()))
                """))
                .containsExactly(
                        "\"34|a/\\xf6|1970-01-02 09:00:00+00:00|-42.500|1970-02-03|01:36:03.000004|2027-01-04 00:00:00.000034|False|8.5|b'\\\\xff'|None\"",
                        "60 -2212.500",
                        "60",
                        "20 True",
                        "20 True",
                        "1 True",
                        "2 True",
                        "1 True",
                        "2 True",
                        "1 True",
                        "5 True");
    }

    @Test
    void whatDoesNotFitIsRefusedByName() throws IOException {
        lake.python("""
                t = lake.create_table("billing.t", pa.schema([("id", pa.int32(), False), ("total", pa.decimal128(9, 2)), ("day", pa.date32())]))
                t.update_spec().add_identity("id").commit()
                """);
        Map.of(
                        "SELECT 1 AS id, 1.235 AS total", "t.total has the value '1.235'",
                        "SELECT 1 AS id, 1e0 AS total, 2 AS more",
                                "t.total is DOUBLE, and the target's is decimal(9, 2)\n  t.more",
                        "SELECT 3000000000 AS id", "3000000000",
                        "SELECT NULL::INT AS id", "t.id has the value 'NULL'",
                        "SELECT 1 AS id, DATE 'infinity' AS day", "t.day has the value 'infinity'",
                        "SELECT 1.5 AS total", "id is required",
                        "FROM range(1001) t(id)", "more than 1000 partitions")
                .forEach((query, message) -> assertThatThrownBy(
                                () -> deliver(Runs.of(folder, "mon", List.of(), "t", query), to(null)))
                        .isInstanceOf(ReckonException.class)
                        .hasMessageContaining(message));
        assertThatThrownBy(() -> deliver(night("mon", 1), to(null))).hasMessageContaining("has no table invoices");
        Map<String, String> wrongToken = new HashMap<>(lake.environment());
        wrongToken.put("RECKON_CATALOG_LAKE_TOKEN", "hunter2");
        assertThatThrownBy(() -> deliver(
                        night("mon", 1), new LakeTarget("iceberg://lake/billing", wrongToken, S3Store::shared, null)))
                .hasMessageContaining("Not authorized")
                .hasMessageNotContaining("hunter2");

        assertThat(lake.python("print(table('t').current_snapshot())")).containsExactly("None");
    }

    @Test
    void aRunArrivesOnceDespiteRacesLostAnswersAndExpiry() throws IOException {
        lake.python(TWO_TABLES);
        PublishedRun monday = night("mon", 1);
        PublishedRun tuesday = night("tue", 2);
        PublishedRun wednesday = night("wed", 1);

        // Another run overtakes the first commit, and another attempt of the same run the second.
        lake.beforeCommits.add(() -> deliver(tuesday, to(null)));
        lake.beforeCommits.add(() -> {});
        lake.beforeCommits.add(() -> deliver(monday, to(null)));
        assertThat(deliver(monday, to(null)).repeated()).isTrue();
        lake.beforeCommits.add(() -> deliver(wednesday, to(null), "lines"));
        assertThat(deliver(wednesday, to(null), "lines").repeated()).isTrue();

        lake.losesAnswers = true;
        assertThatThrownBy(() -> deliver(wednesday, to(null)))
                .isInstanceOfSatisfying(
                        ReckonException.class, e -> assertThat(e.kind()).isEqualTo(ReckonException.Kind.UNREACHABLE));
        lake.losesAnswers = false;
        assertThat(deliver(wednesday, to(null)).repeated()).isTrue();

        assertThat(lake.python("""
                import datetime
                for name in ("invoices", "lines"):
                    table(name).maintenance.expire_snapshots().older_than(datetime.datetime(3000, 1, 1)).commit()
                    print(len(table(name).snapshots()))
                """)).containsExactly("1", "1");
        assertThat(deliver(monday, to(null)).repeated()).isTrue();
        assertThat(lake.python(KEYS)).containsExactly("mon tue tue wed", "mon tue tue wed");
    }

    @Test
    void aCatalogWithoutTransactionsTakesOneTableAtATime() throws IOException {
        lake.python(TWO_TABLES);
        PublishedRun run = night("mon", 1);
        lake.hasTransactions = false;

        assertThatThrownBy(() -> deliver(run, to(null))).hasMessageContaining("one at a time with --table");
        deliver(run, to(null), "lines");

        lake.hasTransactions = true;
        assertThat(lake.python(KEYS)).containsExactly("", "mon");
    }

    @Test
    void aReplacementDeclaresWhatBecomesOfTheOldRows() throws IOException {
        lake.python(TWO_TABLES);
        deliver(night("mon", 2), to(null));
        deliver(night("tue", 1), to(null));
        assertThatThrownBy(() -> deliver(night("mon-b", 0, "mon"), to(null))).hasMessageContaining("--old-rows");
        deliver(night("mon-b", 0, "mon"), to(KEEP));
        PublishedRun last = Runs.of(folder, "mon-d", List.of("mon-c", "mon-b", "mon"), "invoices", "SELECT 1 AS n");

        assertThat(deliver(last, to(DELETE)).notes()).contains("Deleted 2 rows of run 'mon' from lake.billing.lines.");

        assertThatThrownBy(() -> deliver(night("mon-c", 1, "mon-b", "mon"), to(DELETE)))
                .hasMessageContaining("which replaces 'mon-c'");
        assertThat(lake.python(KEYS + "t = table('invoices'); t.overwrite(t.scan().to_arrow().combine_chunks())"))
                .containsExactly("mon-d tue", "tue");
        assertThatThrownBy(() -> deliver(night("tue-b", 1, "tue"), to(DELETE)))
                .hasMessageContaining("as after a compaction");
    }

    @Test
    void aLakeOnAStoreIsWrittenThere() throws Exception {
        S3Store store = LocalS3.shared().store();
        S3Address bucket = LocalS3.shared().newBucket();
        try (LocalLake remote = new LocalLake(bucket.resolve("lake").toString())) {
            remote.python(TWO_TABLES);
            for (String key : List.of("mon", "tue")) {
                deliver(
                        night(key, 1),
                        new LakeTarget("iceberg://lake/billing", remote.environment(), () -> store, null));
            }

            assertThat(remote.python(LocalS3.shared(), KEYS)).containsExactly("mon tue", "mon tue");
        }
    }

    @Test
    void aTableThatOnlyAnEarlierVersionHasGetsACommitOfItsOwn() throws IOException {
        lake.python(TWO_TABLES);
        lake.hasTransactions = false;
        PublishedRun first = Runs.after(folder, null, "mon", 1, "invoices", "lines");
        PublishedRun second = Runs.after(folder, first, "mon-b", 2, "invoices");
        deliver(first, to(null), "invoices");
        deliver(first, to(null), "lines");

        assertThatThrownBy(() -> deliver(second, to(DELETE), "invoices"))
                .hasMessageContainingAll("lake.billing.lines", "first those");
        assertThatThrownBy(() -> deliver(second, to(KEEP), "lines")).hasMessageContaining("has no table lines");
        deliver(second, to(DELETE), "lines");
        deliver(second, to(DELETE), "invoices");

        lake.hasTransactions = true;
        assertThat(lake.python(KEYS)).containsExactly("mon-b mon-b", "");
    }

    @Test
    void oldRowsGoFromATableThatThePipelineOrTheLakeHasRenamed() throws IOException {
        lake.python(TWO_TABLES + "lake.create_table('billing.bills', table('lines').schema())");
        PublishedRun first = Runs.after(folder, null, "mon", 1, "invoices", "lines", "unsent");
        deliver(first, to(null), "invoices", "lines");
        lake.python("lake.rename_table('billing.lines', 'billing.items')");

        deliver(Runs.after(folder, first, "mon-b", 2, "bills", "unsent"), to(DELETE), "bills");

        assertThat(lake.python(
                        "print(*(len(table(name).scan().to_arrow()) for name in ('invoices', 'items', 'bills')))"))
                .containsExactly("0 0 2");
    }

    @Test
    void aTableMayBeOlderThanItsRunKeyAndLieApartFromItsData() throws IOException {
        lake.python("""
                old = pa.table({"n": [7]})
                t = lake.create_table("billing.t", old.schema)
                t.append(old)
                from pyiceberg.types import StringType
                t.update_schema().add_column("run_key", StringType()).commit()
                t.transaction().set_properties({"write.object-storage.enabled": "true", "write.data.path": "file://%s"}).commit_transaction()
                """.formatted(folder.resolve("data")));
        PublishedRun first = Runs.after(folder, null, "a-key-that-is-longer-than-most-bounds", 2, "t");
        deliver(first, to(null));

        deliver(Runs.after(folder, first, "mon-b", 1, "t"), to(DELETE));

        assertThat(lake.python(
                        "print(sorted(tuple(row.values()) for row in table('t').scan().to_arrow().to_pylist()))"))
                .containsExactly("[(0, 'mon-b'), (7, None)]");
        assertThat(folder.resolve("data")).isNotEmptyDirectory();
    }

    @Test
    void aDeleteFileBesideTheOldRowsHoldsACorrectionUp() throws IOException {
        lake.python(TWO_TABLES);
        deliver(night("mon", 2), to(null));
        Table table = lake.table("invoices");
        table.newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(table.spec())
                        .ofEqualityDeletes(1)
                        .withPath(folder.resolve("deletes.parquet").toString())
                        .withFileSizeInBytes(1)
                        .withRecordCount(1)
                        .build())
                .commit();
        deliver(night("tue", 1), to(null));

        assertThatThrownBy(() -> deliver(night("mon-b", 1, "mon"), to(DELETE))).hasMessageContaining("delete files");
        assertThat(deliver(night("mon", 2), to(null)).repeated()).isTrue();
        assertThat(deliver(night("tue-b", 1, "tue"), to(DELETE)).notes()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aRollbackIsNoticedAndTheWayOnDeliversAgain(int format) throws IOException {
        lake.python("""
                for name, more in ("invoices", [("run_key", pa.string())]), ("lines", []):
                    lake.create_table("billing." + name, pa.schema([("n", pa.int64())] + more), properties={"format-version": "%d"})
                """.formatted(format));
        deliver(night("mon", 1), to(null));
        String rollback =
                "for name, id in zip(('invoices', 'lines'), (%s)): table(name).manage_snapshots().rollback_to_snapshot(id).commit()"
                        .formatted(lake.python(
                                        "print(*(table(name).current_snapshot().snapshot_id for name in ('invoices', 'lines')), sep=',')")
                                .getFirst());
        deliver(night("tue", 2), to(null), "lines");
        deliver(night("mon-b", 3, "mon"), to(DELETE), "invoices");
        lake.python(rollback);
        deliver(night("wed", 4), to(null));

        assertThat(deliver(night("mon", 1), to(null), "lines").repeated()).isTrue();
        assertThatThrownBy(() -> deliver(night("tue", 2), to(null), "lines"))
                .hasMessageContainingAll("rolled back", "property reckon.delivered.tue");
        assertThatThrownBy(() -> deliver(night("mon-b", 3, "mon"), to(DELETE), "invoices"))
                .hasMessageContaining("rolled back");
        lake.python("""
                for name, key in ("invoices", "mon-b"), ("lines", "tue"), ("invoices", "wed"):
                    table(name).transaction().remove_properties("reckon.delivered." + key).commit_transaction()
                """);
        deliver(night("tue", 2), to(null), "lines");
        deliver(night("mon-b", 3, "mon"), to(DELETE), "invoices");

        assertThatThrownBy(() -> deliver(night("wed", 4), to(null)))
                .hasMessageContaining("4 rows with the run_key 'wed', but no record");
        assertThat(
                        lake.python(
                                "print(*sorted(table('invoices').scan().to_arrow()['run_key'].to_pylist()), len(table('lines').scan().to_arrow()))"))
                .containsExactly("mon-b mon-b mon-b wed wed wed wed 7");
    }

    @Test
    void aLakeWhoseFilesAreElsewhereIsRefused() throws IOException {
        lake.writesMetadata = false;
        lake.python(TWO_TABLES);

        assertThatThrownBy(() -> deliver(night("mon", 1), to(null))).hasMessageContaining("sees the lake's files");
        assertThat(folder.resolve("lake")).doesNotExist();
    }

    @Test
    void wideRowsNeedNotFitInMemory() throws IOException {
        lake.python("""
                for name in "t", "split": lake.create_table("billing." + name, pa.schema([(f"c{i}", pa.string()) for i in range(130)]))
                table("split").update_spec().add_identity("c0").commit()
                """);
        String columns = IntStream.range(0, 130)
                .mapToObj("(n %% 100)::TEXT AS c%d"::formatted)
                .collect(Collectors.joining(", "));

        PublishedRun run = Runs.of(folder, "mon", List.of(), "t", "SELECT " + columns + " FROM range(600000) t(n)");
        PublishedRun.File file = run.files().getFirst();
        PublishedRun split = new PublishedRun(
                "mon",
                run.id(),
                List.of(),
                List.of(new PublishedRun.File("split", file.location(), file.rows(), file.crc32c())));

        deliver(run, to(null));
        assertThatThrownBy(
                        () -> assertThatCode(() -> deliver(split, to(null))).doesNotThrowAnyException(),
                        "A known issue no longer shows. Unmark its test, and take it off that page: wide rows in a partitioned table")
                .hasMessageContaining("Out of Memory");

        assertThat(lake.python("print(len(table('t').scan(\"c129 = '7'\", selected_fields=('c0',)).to_arrow()))"))
                .containsExactly("6000");
    }

    private Target to(OldRows oldRows) {
        return new LakeTarget("iceberg://lake/billing", lake.environment(), S3Store::shared, oldRows);
    }

    private PublishedRun night(String key, int rows, String... replaces) throws IOException {
        String query = "FROM range(%d) t(n)".formatted(rows);
        return Runs.of(folder, key, List.of(replaces), "invoices", query, "lines", query);
    }
}
