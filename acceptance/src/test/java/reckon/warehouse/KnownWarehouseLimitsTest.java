package reckon.warehouse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.known.ExpectedToFail;
import reckon.input.pin.PublishedFile;
import reckon.plan.Json;
import reckon.plan.Retention;
import reckon.plan.RunFate;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;
import reckon.s3.FaultyProxy;
import reckon.s3.FaultyProxy.Fault;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import tools.jackson.databind.JsonNode;

/** Limits that need the warehouse's own steps to show. */
class KnownWarehouseLimitsTest {
    private static final Receipt RUN = new Receipt(
            "ledger",
            7,
            "run-1",
            "night",
            "digest",
            false,
            1_000,
            new TreeMap<>(),
            new TreeMap<>(),
            "{}",
            RunProfile.UNRECORDED,
            Retention.KEPT);

    @TempDir
    Path root;

    @Test
    void manifestWhoseWriteLandsAfterRetirementIsNotSeen() throws IOException {
        S3Store store = LocalS3.shared().store();
        S3Layout layout = new S3Layout(LocalS3.shared().newBucket().resolve("warehouse"));
        Warehouse warehouse = new S3Warehouse(store, layout);
        Publication run = staged(new S3Staging(store, layout, RUN.runId(), root));
        warehouse.publish(run);
        warehouse.retire(RUN.with(Retention.RETIRED));
        assertThat(warehouse.find("night")).isEmpty();

        var _ = store.create(layout.manifest("night"), new Manifest(RUN, run.files()).bytes());
        assertThat(warehouse.find("night")).isEmpty();
        JsonNode marker =
                store.parse(layout.manifest("night"), Json.TEXT::readTree).orElseThrow();
        assertThat(marker.path("files").toString()).isEqualTo("[]");
        assertThat(marker.path("receipt").path("retention").asString()).isEqualTo("RETIRED");
    }

    @Test
    void lateRewriteOfARunThatWasMadeAgainLeavesItsMarkerWithoutIfMatch() throws Exception {
        S3Store store = LocalS3.shared().store();
        S3Layout layout = new S3Layout(LocalS3.shared().newBucket().resolve("warehouse"));
        Warehouse warehouse = new S3Warehouse(store, layout);
        Publication lost = staged(new S3Staging(store, layout, RUN.runId(), root));
        lost.files().forEach(file -> store.delete(S3Address.parse(file.location())));
        warehouse.publish(lost);
        Publication again = staged(new S3Staging(store, layout, RUN.runId(), root));

        AtomicBoolean isHeld = new AtomicBoolean();
        try (FaultyProxy proxy = new FaultyProxy(
                "127.0.0.1",
                LocalS3.shared().endpoint(),
                (_, line) -> line.startsWith("PUT") && line.contains(Manifest.FILE_NAME) && !isHeld.getAndSet(true)
                        ? Fault.HOLD_WITHOUT_IF_MATCH
                        : Fault.DROP_IF_MATCH)) {
            Warehouse deposed = new S3Warehouse(
                    LocalS3.shared().withoutKeys(layout.warehouse().bucket(), proxy.endpoint()), layout);
            var late = CompletableFuture.supplyAsync(() -> deposed.publish(again), Thread.ofVirtual()::start);
            while (!isHeld.get() && !late.isDone()) {
                Thread.sleep(10);
            }
            warehouse.publish(again);
            warehouse.retire(RUN.with(Retention.RETIRED));
            assertThat(warehouse.find("night")).isEmpty();
            proxy.release();
            var _ = late.exceptionally(_ -> RUN).join();
        }

        ExpectedToFail.because(
                "only If-Match keeps that write off the marker",
                () -> assertThat(warehouse.find("night")).isEmpty());
    }

    @Test
    void onS3TheFilesOfALostLedgersOpenRunAreRemoved() throws IOException {
        S3Store store = LocalS3.shared().store();
        S3Layout layout = new S3Layout(LocalS3.shared().newBucket().resolve("warehouse"));
        Warehouse warehouse = new S3Warehouse(store, layout);
        Publication run = staged(new S3Staging(store, layout, RUN.runId(), root));
        warehouse.collect(_ -> RunFate.ABANDONED);
        ExpectedToFail.because(
                "they look like those of a published run whose manifest is still being restored",
                () -> assertThat(warehouse.missing(RUN.runId(), run.files())).isNotEmpty());
    }

    @Test
    void runWhoseDraftIsCutDuringItsRenameIsTakenBack() throws IOException {
        Path folder = root.toRealPath().resolve("warehouse");
        FolderLayout layout = new FolderLayout(folder);
        Publication run = staged(new FolderStaging(layout, RUN.runId()));
        Path place = folder.resolve("night");
        List<Path> links = new ArrayList<>();

        Disk disk = new Disk((step, path) -> {
            if (step.equals("link")) {
                links.add(path);
            } else if (step.equals("rename") && path.equals(place)) {
                Files.delete(links.getFirst());
            }
        });
        assertThatThrownBy(() -> new FolderWarehouse(folder, disk).publish(run)).hasMessageContaining("part-00000");
        assertThat(place).doesNotExist();
    }

    @Test
    void damageInAFileOfTheFirstReleaseIsFound() throws IOException {
        PathUtils.copyDirectory(Path.of("../storage/src/test/resources/format-1/warehouse"), root);
        Warehouse warehouse = Warehouse.open(root.toString());
        Logbook logbook = new Logbook(warehouse);
        var _ = logbook.takeOver(logbook.read(null), null, "ledger", new TreeMap<>());
        Warehouse.Published old = warehouse.find("night").orElseThrow();
        List<PublishedFile> files = IntStream.range(0, old.files().size())
                .mapToObj(i -> new PublishedFile(
                        "night", old.paths().get(i), old.files().get(i)))
                .toList();
        new LateChecksums(warehouse.records()).keep(old, PublishedFile.summed(root.toString(), files));
        Warehouse.Published night = warehouse.find("night").orElseThrow();
        PublishedFile file = new PublishedFile(
                "night", night.paths().getFirst(), night.files().getFirst());
        Path place = root.resolve(file.path());
        byte[] bytes = Files.readAllBytes(place);
        file.requireSame(PublishedFile.summed(root.toString(), List.of(file)).getFirst());
        bytes[bytes.length / 2] ^= 1;
        Files.write(place, bytes);
        assertThatThrownBy(() -> file.requireSame(
                        PublishedFile.summed(root.toString(), List.of(file)).getFirst()))
                .hasMessageContaining("has changed");
    }

    @Test
    void damageFromBeforeTheUpgradeOfTheFirstReleaseIsFound() throws IOException {
        PathUtils.copyDirectory(Path.of("../storage/src/test/resources/format-1/warehouse"), root);
        Warehouse.Published old = Warehouse.open(root.toString()).find("night").orElseThrow();
        assertThat(LateChecksums.areLacking(old)).isTrue();
        PublishedFile file =
                new PublishedFile("night", old.paths().getFirst(), old.files().getFirst());
        byte[] bytes = Files.readAllBytes(root.resolve(file.path()));
        bytes[bytes.length / 2] ^= 1;
        Files.write(root.resolve(file.path()), bytes);
        Throwable refusal = catchThrowable(() -> file.requireSame(
                PublishedFile.summed(root.toString(), List.of(file)).getFirst()));
        ExpectedToFail.because(
                "its first checksum is that of the damaged bytes",
                () -> assertThat(refusal).isNotNull());
    }

    private static Publication staged(Staging staging) throws IOException {
        try (Staging.File file = staging.create("bills", "attempt", 0)) {
            Files.writeString(file.path(), "rows");
            return new Publication(RUN, List.of(file.finish(1)));
        }
    }
}
