package reckon.warehouse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.plan.Retention;
import reckon.plan.RunFate;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.published.Publication;
import reckon.s3.FaultyProxy;
import reckon.s3.FaultyProxy.Fault;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Settings;
import reckon.s3.S3Store;

class S3WarehouseTest extends WarehouseContract {
    @TempDir
    Path scratch;

    private LocalS3 server;
    private S3Store store;
    private S3Layout layout;

    @BeforeEach
    void start() throws IOException {
        server = LocalS3.shared();
        store = server.store();
        layout = new S3Layout(server.newBucket().resolve("warehouse"));
    }

    @Override
    Warehouse warehouse() {
        return Warehouse.open(layout.warehouse().toString(), store);
    }

    @Override
    Staging staging(String runId) {
        return new S3Staging(store, layout, runId, scratch);
    }

    @Override
    String read(String location) {
        return store.parse(S3Address.parse(location), in -> new String(in.readAllBytes(), UTF_8))
                .orElseThrow();
    }

    @Override
    List<String> staged() {
        return store.list(layout.data().bucket(), layout.data().folderPrefix()).stream()
                .filter(object ->
                        !object.address().key().startsWith(layout.records().key()))
                .map(object -> read(object.address().toString()))
                .sorted()
                .toList();
    }

    @Override
    List<String> stagedForGood() {
        return List.of("first", "second", "third");
    }

    @ParameterizedTest
    @EnumSource(names = {"THROTTLE", "CUT_REQUEST", "LOSE_ANSWER", "CUT_ANSWER"})
    void survivesAFaultInEachRequestInTurn(Fault fault) throws IOException {
        // Three uploads, a look and the manifest; then collection lists, reads and deletes.
        for (int request = 0; request < 11; request++) {
            int failing = request;
            layout = new S3Layout(layout.warehouse().resolve("" + request));
            stage(staging("run-1"), "lines", "loser");
            try (FaultyProxy proxy = new FaultyProxy(server.endpoint(), n -> n == failing ? fault : Fault.NONE)) {
                S3Store faulty = new S3Store(server.settings(S3Settings.DEFAULT_TIMEOUT, proxy.endpoint()));
                Warehouse warehouse = new S3Warehouse(faulty, layout);
                warehouse.publish(stageRun(new S3Staging(faulty, layout, "run-1", scratch), "run-1", "night"));
                warehouse.collect(_ -> RunFate.PUBLISHED);
                assertThat(proxy.faults).hasValue(1);
            }
            assertThat(visible()).isEqualTo(WHOLE);
            assertThat(staged()).isEqualTo(stagedForGood());
            assertThat(scratch).isEmptyDirectory();
        }
    }

    @Test
    void aDirectoryBucketIsRefusedByItsName() {
        assertThatThrownBy(() -> S3Layout.of("s3://bills--euc1-az2--x-s3/warehouse"))
                .hasMessageContainingAll("directory bucket", "general purpose");
    }

    @Test
    void lateManifestOfAnotherRunDoesNotReplaceThePublishedOne() throws IOException {
        Publication run = stageRun("run-1", "night");
        Publication late = new Publication(receipt("run-2", "night"), List.of());
        try (FaultyProxy proxy = new FaultyProxy(server.endpoint(), request -> {
            if (request == 1) {
                warehouse().publish(run);
            }
            return Fault.NONE;
        })) {
            S3Store slow = new S3Store(server.settings(S3Settings.DEFAULT_TIMEOUT, proxy.endpoint()));
            assertThatThrownBy(() -> new S3Warehouse(slow, layout).publish(late))
                    .hasMessageContaining("holds run run-1");
        }
        assertThat(visible()).isEqualTo(WHOLE);
    }

    @Test
    @Timeout(60)
    void uploadThatLandsAfterPublicationAndCollectionChangesNothingAndIsCollected() throws Exception {
        AtomicLong clockNanos = new AtomicLong();
        Warehouse warehouse = new S3Warehouse(store, layout, new Sweeps(clockNanos::get));
        try (FaultyProxy proxy = new FaultyProxy(server.endpoint(), n -> n == 0 ? Fault.HOLD : Fault.NONE)) {
            S3Store slow = new S3Store(server.settings(S3Settings.DEFAULT_TIMEOUT, proxy.endpoint()));
            warehouse.publish(stageRun(new S3Staging(slow, layout, "run-1", scratch), "run-1", "night"));
            warehouse.collect(_ -> RunFate.PUBLISHED);
        }
        while (staged().size() == stagedForGood().size()) {
            Thread.sleep(10);
        }
        assertThat(visible()).isEqualTo(WHOLE);

        clockNanos.addAndGet(Duration.ofMinutes(1).toNanos());
        warehouse.collect(_ -> RunFate.PUBLISHED);
        assertThat(staged()).isEqualTo(stagedForGood());
        assertThat(visible()).isEqualTo(WHOLE);
    }

    @Test
    void uploadThatLandsAfterRetirementIsCollected() throws IOException {
        Publication run = stageRun("run-1", "night");
        warehouse().publish(run);
        warehouse().retire(run.receipt().with(Retention.RETIRED));
        stage(staging("run-1"), "lines", "late");
        warehouse().collect(_ -> RunFate.PUBLISHED);
        assertThat(staged()).isEmpty();
    }

    @Test
    void manifestThatLandsAfterRetirementIsCollected() throws IOException {
        Publication run = stageRun("run-1", "night");
        warehouse().publish(run);
        warehouse().retire(run.receipt().with(Retention.RETIRED));
        store.put(layout.manifest("night"), new Manifest(run.receipt(), run.files()).bytes());
        warehouse().publish(stageRun("run-2", "next"));
        warehouse().collect(_ -> RunFate.PUBLISHED);
        assertThat(warehouse().find("night")).isEmpty();
        assertThat(warehouse().find("next")).isPresent();
        assertThat(staged()).isEqualTo(stagedForGood());
    }

    @Test
    void publishedRunWhoseManifestIsNotListedKeepsItsFiles() throws IOException {
        stageRun("run-1", "night");
        warehouse().collect(_ -> RunFate.PUBLISHED);
        assertThat(staged()).isEqualTo(stagedForGood());
    }

    @Test
    void storeThatIgnoresConditionsIsRefusedEveryTime() throws IOException {
        try (FaultyProxy proxy = new FaultyProxy(server.endpoint(), _ -> Fault.DROP_CONDITION)) {
            Warehouse careless = withoutKeysThrough(proxy);
            for (int start = 0; start < 3; start++) {
                assertThatThrownBy(careless::checkWritable).hasMessageContaining("ignores If-None-Match");
                warehouse().checkWritable();
            }
        }
    }

    @Test
    void storeThatForbidsDeletionTakesRunsAndIsAskedToDeleteOnlyOnce() throws IOException {
        try (FaultyProxy proxy = new FaultyProxy(server.endpoint(), _ -> Fault.NONE)) {
            Warehouse limited = withoutKeysThrough(proxy);
            limited.checkWritable();
            limited.checkWritable();
            takeOver(new Logbook(limited), "ledger");
            stage(staging("run-0"), "lines", "failed");
            limited.publish(stageRun("run-1", "night"));
            Map<String, RunFate> fates = Map.of("run-0", RunFate.FAILED, "run-1", RunFate.PUBLISHED);
            limited.collect(fates::get);
            assertThat(visible()).isEqualTo(WHOLE);
            assertThat(staged()).contains("failed");

            int before = proxy.requests.get();
            limited.collect(fates::get);
            assertThat(proxy.requests).hasValue(before + 1);
        }
    }

    /** It may list, read and write, and signs nothing. */
    private Warehouse withoutKeysThrough(FaultyProxy proxy) {
        return new S3Warehouse(server.withoutKeys(layout.warehouse().bucket(), proxy.endpoint()), layout);
    }

    @Test
    void confirmationTakesOneListingForHundredsOfFiles() throws IOException {
        List<OutputFile> files =
                Requests.forEach(IntStream.range(0, 900).boxed().toList(), number -> {
                    S3Address object = layout.data("run-1").resolve("t" + number % 3 + "/" + number + ".parquet");
                    store.put(object, new byte[2]);
                    return new OutputFile("t", object.toString(), 1, 2);
                });
        try (FaultyProxy proxy = new FaultyProxy(server.endpoint(), _ -> Fault.NONE)) {
            S3Store counted = new S3Store(server.settings(S3Settings.DEFAULT_TIMEOUT, proxy.endpoint()));
            assertThat(new S3Warehouse(counted, layout).missing("run-1", files)).isEmpty();
            assertThat(proxy.requests).hasValue(3);
        }
    }

    @Test
    void entryWhoseAnswerWasLostIsStillItsWritersOwn() throws IOException {
        Logbook.Entry last = takeOver(new Logbook(warehouse()), "ledger");
        // Three looks, and then the write.
        try (FaultyProxy proxy = new FaultyProxy(server.endpoint(), n -> n == 3 ? Fault.LOSE_ANSWER : Fault.NONE)) {
            S3Store faulty = new S3Store(server.settings(S3Settings.DEFAULT_TIMEOUT, proxy.endpoint()));
            assertThat(new Logbook(new S3Warehouse(faulty, layout)).append(last, new TreeMap<>(), null))
                    .contains(new Logbook(warehouse()).read(null).last());
            assertThat(proxy.faults).hasValue(1);
        }
    }

    @Override
    void damageManifest(String key, String text) {
        store.put(layout.manifest(key), text.getBytes(UTF_8));
    }

    @Test
    void lateManifestThatNamesLostFilesGivesWayToTheRunThatWasMadeAgain() throws IOException {
        Publication lost = stageRun("run-1", "night");
        lost.files().forEach(file -> store.delete(S3Address.parse(file.location())));
        warehouse().publish(lost);
        assertThat(warehouse().shows(lost.receipt())).isFalse();

        warehouse().publish(stageRun("run-1", "night"));
        warehouse().publish(lost);
        warehouse().collect(_ -> RunFate.PUBLISHED);
        assertThat(visible()).isEqualTo(WHOLE);
    }

    @Test
    void noManifestNamesLostFilesWhileTheirRunIsMadeAgain() throws IOException {
        Publication lost = stageRun("run-1", "night");
        lost.files().forEach(file -> store.delete(S3Address.parse(file.location())));
        warehouse().holdPlace(lost.receipt());

        var _ = store.create(layout.manifest("night"), new Manifest(lost.receipt(), lost.files()).bytes());
        assertThat(warehouse().find("night")).isEmpty();
        assertThatThrownBy(() -> warehouse().publish(lost)).hasMessageContaining("has lost staged files");
        assertThat(warehouse().receipts()).isEmpty();
        assertThat(warehouse().isBarred(lost.receipt())).isFalse();

        warehouse().publish(stageRun("run-1", "night"));
        warehouse().holdPlace(lost.receipt());
        assertThat(visible()).isEqualTo(WHOLE);
    }

    @Test
    void aRunThatCouldNotBeMadeAgainIsBarredOverItsPlaceholder() throws IOException {
        Publication run = stageRun("run-1", "night");
        warehouse().holdPlace(run.receipt());

        assertThat(warehouse().bar(run.receipt())).isTrue();
        assertThat(warehouse().isBarred(run.receipt())).isTrue();
        assertThatThrownBy(() -> warehouse().publish(run)).hasMessageContaining("given up");
    }

    /** A run that is barred gives its numbers to the next. */
    @Test
    @Timeout(60)
    void lateManifestLeavesTheMarkerThoughTheStoreIgnoresIfMatch() throws Exception {
        Publication run = stageRun("run-1", "night");
        AtomicBoolean holds = new AtomicBoolean();
        CountDownLatch held = new CountDownLatch(1);
        try (FaultyProxy proxy = new FaultyProxy("127.0.0.1", server.endpoint(), (_, line) -> {
            if (line.startsWith("PUT") && line.contains(Manifest.FILE_NAME) && holds.getAndSet(false)) {
                held.countDown();
                return Fault.HOLD_WITHOUT_IF_MATCH;
            }
            return Fault.DROP_IF_MATCH;
        })) {
            Warehouse careless = withoutKeysThrough(proxy);
            careless.holdPlace(run.receipt());
            holds.set(true);
            var late = CompletableFuture.supplyAsync(() -> careless.publish(run), Thread.ofVirtual()::start);
            held.await();
            assertThat(careless.bar(run.receipt())).isTrue();
            proxy.release();

            assertThatThrownBy(late::join).hasMessageContaining("given up");
        }
        assertThat(warehouse().isBarred(run.receipt())).isTrue();
        assertThat(warehouse().receipts()).isEmpty();
    }

    @Test
    void copyAtAnotherAddressIsReadFromThereAndItsManifestsSaySo() throws IOException {
        warehouse().publish(stageRun("run-1", "night"));
        Publication committed = stageRun("run-2", "next");
        S3Address original = moveWarehouse();
        assertThat(visible()).isEqualTo(WHOLE);
        assertThat(warehouse().missing("run-2", committed.files())).isEmpty();

        warehouse().publish(committed);
        warehouse().collect(_ -> RunFate.PUBLISHED);
        for (String key : List.of("night", "next")) {
            assertThat(read(layout.manifest(key).toString()))
                    .contains(layout.data().toString())
                    .doesNotContain(original.toString());
        }
        assertThat(staged()).hasSize(6);
    }

    @Test
    void noManifestOfACopyIsRewrittenWhereALateWriteCouldReplaceItsMarker() throws IOException {
        warehouse().publish(stageRun("run-1", "night"));
        var _ = moveWarehouse();
        String before = read(layout.manifest("night").toString());
        try (FaultyProxy proxy = new FaultyProxy("127.0.0.1", server.endpoint(), (_, _) -> Fault.DROP_IF_MATCH)) {
            withoutKeysThrough(proxy).collect(_ -> RunFate.PUBLISHED);
        }
        assertThat(read(layout.manifest("night").toString())).isEqualTo(before);
        assertThat(visible()).isEqualTo(WHOLE);
    }

    /** Returns where it was. */
    private S3Address moveWarehouse() throws IOException {
        S3Address original = layout.warehouse();
        layout = new S3Layout(server.newBucket().resolve("restored/bills"));
        for (S3Store.Listed object : store.list(original.bucket(), "")) {
            String key = object.address()
                    .key()
                    .replaceFirst(original.key(), layout.warehouse().key());
            store.put(
                    new S3Address(layout.warehouse().bucket(), key),
                    read(object.address().toString()).getBytes(UTF_8));
            store.delete(object.address());
        }
        return original;
    }

    @Test
    void fileWhoseNameIsDamagedInItsManifestIsNoWaste() throws IOException {
        warehouse().publish(stageRun("run-1", "night"));
        damageManifest("night", read(layout.manifest("night").toString()).replaceFirst("attempt-", "attempu-"));
        warehouse().collect(_ -> RunFate.PUBLISHED);
        assertThat(staged()).isEqualTo(stagedForGood());
    }

    @Test
    void wholeBucketIsRefused() {
        assertThatThrownBy(() -> Warehouse.open("s3://bucket", store)).hasMessageContaining("s3://bucket/warehouse");
    }
}
