package reckon.iceberg.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.StreamSupport;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.commons.io.FileUtils;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.pin.PublishedFile;
import reckon.plan.Json;
import reckon.plan.Partitioning;
import reckon.plan.ReckonException;
import reckon.warehouse.LateChecksums;
import reckon.warehouse.Records;
import reckon.warehouse.Warehouse;

class NamespacesTest {
    private final Books books = new Books();
    private Path warehouse;
    private Namespaces namespaces;

    @BeforeEach
    void create(@TempDir Path folder) {
        warehouse = folder.resolve("warehouse");
        namespaces = newLeader();
        namespaces.create("billing", "night-*");
    }

    private Namespaces newLeader() {
        return new Namespaces(Warehouse.open(warehouse.toString()), warehouse.toString(), books);
    }

    private RestCatalog.Answer answer(Namespaces leader, String namespace) {
        return new RestCatalog(leader, warehouse.toString(), "").table(namespace, "t");
    }

    private TableMetadata load(Namespaces leader) {
        RestCatalog.Answer answer = answer(leader, "billing");
        assertThat(answer.status()).as("%s", answer).isEqualTo(200);
        return TableMetadataParser.fromJson(
                Json.TEXT.valueToTree(answer.body()).path("metadata").toString());
    }

    private TableMetadata publish(String key, String select) {
        books.publish(warehouse, key, select);
        return load(namespaces);
    }

    private int metadataFiles() {
        return FileUtils.listFiles(warehouse.resolve(".reckon/iceberg").toFile(), null, true)
                .size();
    }

    @Test
    void aRetirementExpiresExactlyTheSnapshotsThatHoldTheRun() {
        publish("night-1", "1 AS v");
        publish("night-2", "2 AS v");
        books.shown.remove("night-2");
        assertThat(publish("fix", "3 AS v").snapshots())
                .extracting(Snapshot::operation)
                .containsExactly("overwrite", "append", "overwrite");
        books.retire("night-2");
        assertThat(load(namespaces).refs()).containsOnlyKeys("main", "after-night-1", "after-fix");
        assertThat(answer(namespaces, "billing@after-night-2").status()).isEqualTo(404);
    }

    @Test
    void aColumnKeepsItsIdWhenTheRunsThatBroughtItAreGone() {
        int id = publish("night-1", "1 AS a, 2 AS v").schema().findField("v").fieldId();
        books.retire("night-1");
        assertThat(publish("night-2", "2 AS V, 1 AS b").schema().findField("V").fieldId())
                .isEqualTo(id);
    }

    @Test
    void aRefusedTableIsServedAgainOnceItsRunIsReplaced() {
        publish("night-1", "1.25::DECIMAL(9,2) AS v");
        books.publish(warehouse, "night-2", "1.25::DECIMAL(9,4) AS v");
        assertThat(namespaces.refresh().getFirst().refused().get("t")).contains("column v", "night-2", "DECIMAL(9,2)");
        books.shown.remove("night-1");
        TableMetadata cured = publish("fix", "1.25::DECIMAL(9,4) AS v");
        // A reader would bind its filter on the first snapshot to the present scale.
        assertThat(cured.refs()).containsOnlyKeys("main", "after-fix");
        assertThat(answer(namespaces, "billing@after-night-1").status()).isEqualTo(200);
    }

    @Test
    void refusesTheTypesOfEarlierReleasesAndAmbiguousNames() {
        for (String select : List.of(
                "NULL::TIMESTAMP_MS AS v", "INTERVAL 1 DAY AS v", "NULL::TIMETZ AS v", "{'a': 1} AS v, 2 AS \"v.a\"")) {
            books.shown.clear();
            books.publish(warehouse, "night-" + books.kept.size(), select);
            assertThat(answer(namespaces, "billing").status()).as(select).isEqualTo(422);
        }
    }

    @Test
    void refusesMillisecondsWithinAColumnAndNamesTheField() {
        Map.of(
                        "[NULL::TIMESTAMP_MS]", "v.element",
                        "MAP {1: NULL::TIMESTAMP_MS}", "v.value",
                        "{'a': [NULL::TIMESTAMP], 'b': NULL::TIMESTAMP_MS, 'c': 1}", "v.b")
                .forEach((value, field) -> {
                    books.shown.clear();
                    books.publish(
                            warehouse, "night-" + field, "{'x': 1, 'y': NULL::TIMESTAMP} AS u, " + value + " AS v");
                    assertThat(namespaces.refresh().getFirst().refused().get("t"))
                            .contains("column " + field, "TIMESTAMP_MS");
                });
    }

    @ParameterizedTest
    @ValueSource(strings = {"0000000001-.*-run-.*", "0000000001-.*-list-.*", "0000000002-.*-list-.*", "0000000002"})
    void metadataIsMadeAgainOnceOneOfItsFilesIsLost(String name) throws IOException {
        publish("night-1", "1 AS v");
        long last = publish("night-2", "2 AS v").currentSnapshot().snapshotId();
        assertThat(namespaces.refresh().getFirst().problem()).isNull();
        assertThat(load(namespaces).snapshots()).hasSize(2);
        Files.delete(FileUtils.listFiles(warehouse.resolve(".reckon/iceberg").toFile(), null, true).stream()
                .filter(file -> file.getName().matches(name))
                .findFirst()
                .orElseThrow()
                .toPath());

        TableMetadata table = load(namespaces);
        for (Snapshot snapshot : table.snapshots()) {
            File list = new File(URI.create(snapshot.manifestListLocation()));
            try (var manifests = new DataFileReader<GenericRecord>(list, new GenericDatumReader<>())) {
                manifests.forEach(manifest -> assertThat(new File(
                                URI.create(manifest.get("manifest_path").toString())))
                        .exists());
            }
        }
        assertThat(table.currentSnapshot().snapshotId()).isGreaterThan(last);
        assertThat(table.currentSnapshot().summary()).containsEntry("total-records", "2");
    }

    @Test
    void aLeaderThatWakesBringsNoOlderSnapshot() {
        publish("night-1", "1 AS v");
        books.beforeWriting = () -> {
            Namespaces successor = newLeader();
            for (int night = 3; night <= 6; night++) {
                books.publish(warehouse, "night-" + night, "1 AS v");
                load(successor);
                successor.sweep();
            }
        };
        assertThat(publish("night-2", "1 AS v").currentSnapshot().summary()).containsEntry("total-records", "6");
        namespaces.sweep();
        assertThat(load(newLeader()).snapshots())
                .hasSize(5)
                .allMatch(snapshot -> Files.exists(Path.of(URI.create(snapshot.manifestListLocation()))));
        assertThat(metadataFiles())
                .as("two versions, six manifests, six copies and five lists")
                .isEqualTo(19);
    }

    @Test
    void keepsTheLatestSnapshotsAndDeletesTheFilesOfTheOthers() {
        int nights = History.KEPT_SNAPSHOTS + 5;
        for (int night = 0; night < nights; night++) {
            publish("night-" + night, "1 AS v");
        }
        namespaces.sweep();
        assertThat(load(namespaces).snapshots()).hasSize(History.KEPT_SNAPSHOTS);
        assertThat(metadataFiles()).isEqualTo(2 + 2 * nights + History.KEPT_SNAPSHOTS + 1);
        assertThat(namespaces.drop("billing")).isTrue();
        assertThat(metadataFiles()).isZero();
    }

    @Test
    void metadataIsMadeAgainOnceItIsDeletedOrTheWarehouseHasMoved() throws IOException {
        TableMetadata first = publish("night-1", "1 AS v");
        FileUtils.deleteDirectory(warehouse.resolve(".reckon/iceberg").toFile());
        TableMetadata again = load(namespaces);
        assertThat(again.uuid()).isEqualTo(first.uuid());
        assertThat(again.currentSnapshot().snapshotId())
                .isGreaterThan(first.currentSnapshot().snapshotId());

        warehouse = Files.move(warehouse, warehouse.resolveSibling("moved"));
        assertThat(Path.of(URI.create(load(newLeader()).currentSnapshot().manifestListLocation())))
                .startsWith(warehouse)
                .exists();
        assertThat(load(newLeader()).snapshots()).hasSize(1).doesNotContain(again.currentSnapshot());
    }

    @Test
    void aMissingRunIsNamedAndNotLeftOut() throws IOException {
        publish("night-1", "1 AS v");
        books.publish(warehouse, "night-2", "1 AS v");
        FileUtils.deleteDirectory(warehouse.resolve("night-2").toFile());
        assertThatThrownBy(() -> load(namespaces)).hasMessageContaining("night-2");
        assertThat(namespaces.refresh().getFirst().problem()).contains("night-2", "missing");
        books.retire("night-2");
        assertThat(namespaces.refresh().getFirst().tables()).containsExactly("t");
    }

    @Test
    void readersGetFilesThatHaveTheKeyUntilTheirRunIsRetired() throws IOException {
        publish("night-1", "i AS v, [i] AS w, {'a': 'x'} AS s FROM range(300000) r(i)");
        publish("night-2", "2 AS v");
        assertThat(servedKeys()).containsExactly("night-1 300000 44999850000", "night-2 1 2");

        books.retire("night-1");
        namespaces.refresh();
        namespaces.sweep();

        assertThat(copies()).hasSize(1);
        assertThat(servedKeys()).containsExactly("night-2 1 2");
    }

    /** {@code iceberg_scan} opens that file, as the REST specification allows. */
    @Test
    void theMetadataLocationHoldsTheTablesMetadata() throws IOException {
        long current = publish("night-1", "1 AS v").currentSnapshot().snapshotId();
        String location = Json.TEXT
                .valueToTree(answer(namespaces, "billing").body())
                .required("metadata-location")
                .asString();
        String stored = Files.readString(Path.of(URI.create(location)), ISO_8859_1);

        expectToFail(
                "the location is that of a manifest list",
                () -> assertThat(stored).contains("\"current-snapshot-id\"", Long.toString(current)));
    }

    @Test
    void aCopyThatIsDamagedIsMadeAgainAndASoundOneIsLeft() throws IOException {
        publish("night-1", "i AS v FROM range(300000) r(i)");
        Warehouse opened = Warehouse.open(warehouse.toString());
        Warehouse.Published run = opened.find("night-1").orElseThrow();
        opened.records().create("identity.json", new byte[0]);
        new LateChecksums(opened.records())
                .keep(run, PublishedFile.summed(warehouse.toString(), PublishedFile.allOf(run)));
        Path copy = copies().getFirst().toPath();
        byte[] sound = Files.readAllBytes(copy);
        Files.setLastModifiedTime(copy, FileTime.fromMillis(0));
        namespaces.checkCopies("night-1", "night-1", this::areSound);
        assertThat(Files.getLastModifiedTime(copy).toMillis()).isZero();

        for (int at : List.of(0, sound.length / 8, sound.length - 20, sound.length)) {
            byte[] damaged = Arrays.copyOf(sound, Math.max(sound.length, at + 1));
            damaged[at] ^= 1;
            Files.write(copy, damaged);
            namespaces.checkCopies("night-1", "night-1", this::areSound);
            assertThat(copy).hasBinaryContent(sound);
        }

        Files.delete(copy);
        assertThat(namespaces.refresh().getFirst().problem()).isNull();
        assertThat(copy).hasBinaryContent(sound);
    }

    private boolean areSound(List<PublishedFile> files) {
        try {
            files.forEach(file -> file.requireSame(
                    PublishedFile.summed(warehouse.toString(), List.of(file)).getFirst()));
            return true;
        } catch (ReckonException damaged) {
            return false;
        }
    }

    @Test
    void aLostCopyIsMadeAgainWithinItsSnapshots() throws IOException {
        publish("night-1", "1 AS v");
        List<Snapshot> before = publish("night-2", "2 AS v").snapshots();
        copies().forEach(FileUtils::deleteQuietly);

        namespaces.refresh();

        assertThat(servedKeys()).containsExactly("night-1 1 1", "night-2 1 2");
        assertThat(load(namespaces).snapshots()).isEqualTo(before);
    }

    @Test
    void aNightWithoutRoomForItsCopyFailsOnlyItsOwnReadersAndOnlyUntilThereIsRoom() throws IOException {
        AtomicLong room = new AtomicLong(Long.MAX_VALUE);
        namespaces = new Namespaces(
                withRoom(Warehouse.class, Warehouse.open(warehouse.toString()), room), warehouse.toString(), books);
        publish("night-1", "1 AS v");
        room.set(0);

        assertThat(publish("night-2", "2 AS v").currentSnapshot().summary()).containsEntry("total-records", "2");
        assertThat(answer(namespaces, "billing@after-night-1").status()).isEqualTo(200);
        assertThat(copies()).hasSize(1);
        assertThat(namespaces.refresh().getFirst().problem()).contains("run 'night-2'", "Make room");

        room.set(Long.MAX_VALUE);
        assertThat(namespaces.refresh().getFirst().problem()).isNull();
        assertThat(servedKeys()).containsExactly("night-1 1 1", "night-2 1 2");
        assertThat(load(namespaces).refs()).containsOnlyKeys("main", "after-night-1", "after-night-2");
    }

    private static <T> T withRoom(Class<T> type, T real, AtomicLong room) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, words) -> {
            Object answer = method.getName().equals("freeBytes") ? room.get() : method.invoke(real, words);
            return answer instanceof Records records ? withRoom(Records.class, records, room) : answer;
        }));
    }

    private static void expectToFail(String bug, Runnable promise) {
        assertThatThrownBy(
                        promise::run,
                        "A known issue no longer shows. Unmark its test, and take it off that page: %s",
                        bug)
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void aCopyThatIsLostOrCouldNotBeMadeIsMadeAgain() throws IOException {
        publish("night-1", "1 AS v");
        Path original = warehouse.resolve("night-1/t/part-00000.parquet");
        Files.delete(copies().getFirst().toPath());
        Path aside = Files.move(original, warehouse.resolve("aside"));
        books.publish(warehouse, "night-2", "2 AS v");
        assertThat(namespaces.refresh().getFirst().problem()).isNull();
        assertThatThrownBy(this::servedKeys).isInstanceOf(AssertionError.class);

        Files.move(aside, original);
        namespaces.refresh();

        assertThat(servedKeys()).containsExactly("night-1 1 1", "night-2 1 2");
    }

    @Test
    void manifestsThatNameTheOriginalsAreRenewedWithTheirSnapshots() throws IOException {
        publish("night-1", "1 AS v");
        Snapshot before = publish("night-2", "2 AS v").currentSnapshot();
        int night = 0;
        for (GenericRecord listed : recordsOf(before.manifestListLocation())) {
            String manifest = listed.get("manifest_path").toString();
            GenericRecord entry = recordsOf(manifest).getFirst();
            Path original = warehouse.resolve("night-" + ++night + "/t/part-00000.parquet");
            ((GenericRecord) entry.get("data_file")).put("file_path", "file://" + original);
            ((GenericRecord) entry.get("data_file")).put("file_size_in_bytes", Files.size(original));
            try (var writer = new DataFileWriter<GenericRecord>(new GenericDatumWriter<>())) {
                writer.create(entry.getSchema(), new File(URI.create(manifest))).append(entry);
            }
        }
        copies().forEach(FileUtils::deleteQuietly);

        namespaces = newLeader();

        assertThat(servedKeys()).containsExactly("night-1 1 1", "night-2 1 2");
        assertThat(load(namespaces).refs()).containsKeys("after-night-1", "after-night-2");
    }

    /** As when its original was lost while its manifest was written. Each renewal names the files anew. */
    @Test
    void aManifestGetsTheLengthOfACopyThatIsMadeLateAndAllTagsStay() throws IOException {
        publish("night-1", "1 AS v");
        publish("night-2", "2 AS v");
        for (int renewal = 0; renewal < 10; renewal++) {
            String list = load(namespaces).currentSnapshot().manifestListLocation();
            String manifest = recordsOf(list).getFirst().get("manifest_path").toString();
            GenericRecord entry = recordsOf(manifest).getFirst();
            ((GenericRecord) entry.get("data_file")).put("file_size_in_bytes", 1L);
            try (var writer = new DataFileWriter<GenericRecord>(new GenericDatumWriter<>())) {
                writer.create(entry.getSchema(), new File(URI.create(manifest))).append(entry);
            }
            copies().forEach(FileUtils::deleteQuietly);

            assertThat(namespaces.refresh().getFirst().problem()).isNull();

            assertThat(servedKeys()).containsExactly("night-1 1 1", "night-2 1 2");
            assertThat(load(namespaces).refs()).containsKeys("after-night-1", "after-night-2");
        }
    }

    @Test
    void aTableThatCannotBeDescribedStopsNoOther() throws IOException {
        books.partition = List.of(new Partitioning.Value("1st", "1"), new Partitioning.Value("_1st", "2"));
        assertThat(publish("night-1", "1 AS \"1st\", 2 AS _1st").spec().fields())
                .extracting(field -> field.name())
                .containsExactly("run_key", "1st_1001", "_1st_1002");

        books.partition = List.of(new Partitioning.Value("v", "no number"));
        books.publish(warehouse, "night-2", "1 AS v");

        assertThat(namespaces.refresh().getFirst().refused().get("t")).contains("night-2", "cannot be described");
    }

    @Test
    void readsTheSampleOfFormat3() throws IOException {
        History history = History.FORMAT.unpack(
                Files.readAllBytes(Path.of("src/test/resources/format-3/history")), History.class, "");
        assertThat(history.sharesOf("t", history.current()))
                .extracting(share -> share.part().failure() != null)
                .containsExactly(false, true);
    }

    private List<File> copies() {
        return List.copyOf(FileUtils.listFiles(warehouse.toFile(), new String[] {"keyed"}, true));
    }

    /** Of each file that the current snapshot names, the key, the rows and the sum of v. */
    private List<String> servedKeys() throws IOException {
        List<String> found = new ArrayList<>();
        for (GenericRecord manifest :
                recordsOf(load(namespaces).currentSnapshot().manifestListLocation())) {
            for (GenericRecord entry : recordsOf(manifest.get("manifest_path").toString())) {
                GenericRecord file = (GenericRecord) entry.get("data_file");
                Path path = Path.of(URI.create(file.get("file_path").toString()));
                assertThat(path).hasSize((long) file.get("file_size_in_bytes"));
                found.add(Books.valueOf(
                        "SELECT concat_ws(' ', run_key, count(*), sum(v)) FROM read_parquet('%s') GROUP BY run_key"
                                .formatted(path)));
            }
        }
        return found;
    }

    @Test
    void aNameHasOnePattern() {
        namespaces.create("billing", "night-*");
        assertThatThrownBy(() -> namespaces.create("billing", "*")).hasMessageContaining("'night-*'");
        assertThatThrownBy(() -> namespaces.create("Billing 2", "*")).hasMessageContaining("a-z");
        assertThat(answer(namespaces, "billing\u001ft").status()).isEqualTo(404);
    }

    @Test
    void readsTheSamplesOfFormat1() throws IOException {
        Path samples = Path.of("src/test/resources/format-1");
        Namespace namespace =
                Namespace.FORMAT.unpack(Files.readAllBytes(samples.resolve("namespace")), Namespace.class, "");
        History history = History.FORMAT.unpack(Files.readAllBytes(samples.resolve("history")), History.class, "");
        assertThat(namespace.pattern()).isEqualTo("night-*");
        assertThat(history.standing()).containsOnly("night-1", "fix");
        assertThat(new Fields(history.layouts(), "t")
                        .schemaOf(history.sharesOf("t", history.current()))
                        .findField(6)
                        .name())
                .isEqualTo("w");
    }

    @Test
    void readsTheSampleOfFormat2() throws IOException {
        History history = History.FORMAT.unpack(
                Files.readAllBytes(Path.of("src/test/resources/format-2/history")), History.class, "");
        List<History.Share> shares = history.sharesOf("t", history.current());
        assertThat(shares)
                .extracting(share -> history.layoutOf(share).partitionedBy())
                .containsExactly(List.of(), List.of("entity", "day"));
        assertThat(shares.getLast().part().partitions().getFirst()).isEqualTo(new History.Extent(true, "REs=", "REs="));
    }

    @Test
    void knowsWhichNamespacesRelease0140DroppedAndCreatedAgain(@TempDir Path copy) throws IOException {
        FileUtils.copyDirectory(new File("../storage/src/test/resources/release-0.14.0/warehouse"), copy.toFile());
        warehouse = copy;

        assertThat(newLeader().refresh())
                .extracting(namespace -> namespace.name() + " " + namespace.pattern())
                .containsExactly("billing night-*");
    }

    @Test
    void servesTheNamespaceOfRelease0110WithItsSnapshots() throws IOException {
        Path sample = Path.of("src/test/resources/release-0.11.0");
        byte[] definition = Files.readAllBytes(sample.resolve("namespace"));
        Files.write(warehouse.resolve(".reckon/namespaces/billing"), definition);
        Path folder = warehouse
                .resolve(".reckon/iceberg")
                .resolve(
                        Namespace.FORMAT.unpack(definition, Namespace.class, "").folder());
        FileUtils.copyDirectory(sample.toFile(), folder.toFile());
        // A history that was written in another place would be made again.
        Path last = folder.resolve("versions/0000000007");
        History stored = History.FORMAT.unpack(Files.readAllBytes(last), History.class, "");
        String place = namespaces.find("billing").orElseThrow().manifests().locationOf("");
        Files.write(last, History.FORMAT.pack(new History(place, stored.snapshots(), stored.runs(), stored.layouts())));
        stored.runs().forEach(run -> books.shown.put(run.id(), run.key()));
        books.kept.addAll(books.shown.keySet());

        publish("night-next", "1 AS v");

        namespaces.sweep();
        Object body = new RestCatalog(newLeader(), warehouse.toString(), "")
                .table("billing", "invoices")
                .body();
        TableMetadata invoices = TableMetadataParser.fromJson(
                Json.TEXT.valueToTree(body).path("metadata").toString());
        assertThat(invoices.schema().columns())
                .extracting(column -> column.name())
                .containsSubsequence("n", "id");
        assertThat(invoices.refs())
                .containsOnlyKeys("main", "after-night-early-fix", "after-night-late-fix", "after-night-next");
        assertThat(invoices.currentSnapshot().parentId())
                .isEqualTo(stored.current().id());
        assertThat(invoices.currentSnapshot().summary()).containsEntry("total-records", "6");
        for (Snapshot snapshot : invoices.snapshots()) {
            assertThat(rowsAddedBy(snapshot)).hasToString(snapshot.summary().get("added-records"));
        }
    }

    /** As Spark's changes count them: the entries that have the snapshot's id, in the manifests that have it too. */
    private static long rowsAddedBy(Snapshot snapshot) throws IOException {
        long rows = 0;
        Long id = snapshot.snapshotId();
        for (GenericRecord manifest : recordsOf(snapshot.manifestListLocation())) {
            if (id.equals(manifest.get("added_snapshot_id"))) {
                Path name = Path.of(manifest.get("manifest_path").toString()).getFileName();
                for (GenericRecord entry : recordsOf(URI.create(snapshot.manifestListLocation())
                        .resolve(name.toString())
                        .toString())) {
                    if (entry.get("snapshot_id") == null || id.equals(entry.get("snapshot_id"))) {
                        rows += (long) ((GenericRecord) entry.get("data_file")).get("record_count");
                    }
                }
            }
        }
        return rows;
    }

    private static List<GenericRecord> recordsOf(String location) throws IOException {
        try (var records =
                new DataFileReader<GenericRecord>(new File(URI.create(location)), new GenericDatumReader<>())) {
            return StreamSupport.stream(records.spliterator(), false).toList();
        }
    }

    @Test
    void readersSeeEachGapInTheHistory() {
        publish("night-1", "1 AS v");
        publish("night-2", "2 AS v");
        books.shown.remove("night-2");
        TableMetadata replaced = publish("fix", "3 AS v");
        assertThat(replaced.snapshotLog()).hasSize(3);
        assertThat(replaced.currentSnapshot().parentId()).isNotNull().matches(id -> replaced.snapshot(id) == null);
        books.retire("night-2");
        assertThat(load(namespaces).snapshotLog().getFirst().snapshotId())
                .isEqualTo(replaced.currentSnapshot().snapshotId());
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "{'a': 1, 'b': %s}", "[%s, NULL]", "MAP {'k': %s}"})
    void nullArraysAreRefusedAndNullListsAreServed(String around) {
        String select = around.formatted("(CASE WHEN i <> 200000 THEN [i, NULL] END)::BIGINT[%s]")
                + " AS v FROM range(200003) r(i)";
        publish("night-1", select.formatted(""));
        books.publish(warehouse, "night-2", select.formatted("2"));
        assertThat(answer(namespaces, "billing").status()).isEqualTo(422);
        assertThat(newLeader().refresh().getFirst().refused().get("t")).contains("column v", "night-2", "NULL arrays");
        books.shown.remove("night-2");
        assertThat(publish("fix", select.formatted("")).refs()).containsOnlyKeys("main", "after-night-1", "after-fix");
    }

    @Test
    void floatBesideDoubleIsToBeCastToDouble() {
        publish("night-1", "0.1::FLOAT AS v");
        books.publish(warehouse, "night-2", "0.5::DOUBLE AS v");
        assertThat(namespaces.refresh().getFirst().refused().get("t"))
                .contains("of run 'night-1'", "Cast it to DOUBLE");
    }

    /** A store may carry out a request at any later time. */
    @Test
    void lateRequestsNeitherTakeANewNamespaceNorBringBackAnOldOne() throws IOException {
        for (int round = 0; round < 6; round++) {
            Path record = FileUtils.listFiles(
                            warehouse.resolve(".reckon/namespaces").toFile(), null, false)
                    .stream()
                    .filter(file -> file.length() > 0)
                    .findFirst()
                    .orElseThrow()
                    .toPath();
            byte[] old = Files.readAllBytes(record);
            assertThat(namespaces.drop("billing")).isTrue();

            Files.write(record, old);
            assertThat(newLeader().names()).isEmpty();
            namespaces.create("billing", round + "-*");
            Files.delete(record);

            assertThat(newLeader().find("billing").orElseThrow().namespace().pattern())
                    .isEqualTo(round + "-*");
        }
    }

    @Test
    void aDropCountsThoughItsFilesCannotBeDeleted() throws IOException {
        publish("night-1", "1 AS v");
        Files.createDirectories(
                Path.of(namespaces.find("billing").orElseThrow().manifests().locationOf("full"), "folder"));
        assertThat(namespaces.drop("billing")).isTrue();
        assertThat(namespaces.names()).isEmpty();
    }
}
