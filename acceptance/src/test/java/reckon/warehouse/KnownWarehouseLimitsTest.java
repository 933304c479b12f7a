package reckon.warehouse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.known.ExpectedToFail;
import reckon.input.PublishedFile;
import reckon.plan.Publication;
import reckon.plan.Receipt;
import reckon.plan.Retention;
import reckon.plan.RunFate;
import reckon.plan.RunProfile;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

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
    void manifestWhoseWriteLandsAfterRetirementNamesFilesThatAreGone() throws IOException {
        S3Store store = LocalS3.shared().store();
        S3Layout layout = new S3Layout(LocalS3.shared().newBucket().resolve("warehouse"));
        Warehouse warehouse = new S3Warehouse(store, layout);
        Publication run = staged(new S3Staging(store, layout, RUN.runId(), root));
        warehouse.publish(run);
        warehouse.retire(RUN.retired());
        assertThat(warehouse.find("night")).isEmpty();

        var _ = store.create(layout.manifest("night"), new Manifest(RUN, run.files()).bytes());
        ExpectedToFail.because(
                "a write that the store carries out late shows a manifest without files until the next audit",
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
    void runWhoseStagingIsEmptiedDuringItsRenameIsPartialForAMoment() throws IOException {
        Path folder = root.toRealPath().resolve("warehouse");
        FolderLayout layout = new FolderLayout(folder);
        Publication run = staged(new FolderStaging(layout, RUN.runId()));
        Path place = folder.resolve("night");
        List<Path> links = new ArrayList<>();
        List<String> partialAt = new ArrayList<>();
        Disk disk = new Disk((step, path) -> {
            if (step.equals("link")) {
                links.add(path);
            } else if (step.equals("rename") && path.equals(place)) {
                Files.delete(links.getFirst());
            } else if (Files.exists(place) && !Files.exists(place.resolve("bills/part-00000.parquet"))) {
                partialAt.add(step);
            }
        });
        assertThatThrownBy(() -> new FolderWarehouse(folder, disk).publish(run)).hasMessageContaining("part-00000");
        assertThat(place).doesNotExist();

        ExpectedToFail.because(
                "a run whose staging is emptied during its rename shows without a file before it is taken back",
                () -> assertThat(partialAt).isEmpty());
    }

    /** A deletion stands in for the power loss. */
    @Test
    void aPublishedRunOutlastsAStoreThatForgetsWhatItAcknowledged() throws IOException {
        S3Store store = LocalS3.shared().store();
        S3Layout layout = new S3Layout(LocalS3.shared().newBucket().resolve("warehouse"));
        Warehouse warehouse = new S3Warehouse(store, layout);
        Publication run = staged(new S3Staging(store, layout, RUN.runId(), root));
        warehouse.publish(run);
        store.delete(S3Address.parse(run.files().getFirst().location()));
        assertThat(warehouse.find("night")).isPresent();
        ExpectedToFail.because(
                "the store has the only copy, and no way to ask whether it is synced",
                () -> assertThat(warehouse.missing(RUN.runId(), run.files())).isEmpty());
    }

    @Test
    void damageInAFileOfTheFirstReleaseIsFound() throws IOException {
        PathUtils.copyDirectory(Path.of("../storage/src/test/resources/format-1/warehouse"), root);
        Warehouse.Published night =
                Warehouse.open(root.toString()).find("night").orElseThrow();
        PublishedFile file = new PublishedFile(
                "night", night.paths().getFirst(), night.files().getFirst());
        Path place = root.resolve(file.path());
        byte[] bytes = Files.readAllBytes(place);
        PublishedFile.confirm(root.toString(), List.of(file));
        bytes[bytes.length / 2] ^= 1;
        Files.write(place, bytes);
        ExpectedToFail.because(
                "nothing has recorded its bytes",
                () -> assertThatThrownBy(() -> PublishedFile.confirm(root.toString(), List.of(file)))
                        .hasMessageContaining("has changed"));
    }

    private static Publication staged(Staging staging) throws IOException {
        try (Staging.File file = staging.create("bills", "attempt", 0)) {
            Files.writeString(file.path(), "rows");
            return new Publication(RUN, List.of(file.finish(1)));
        }
    }
}
