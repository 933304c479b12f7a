package reckon.warehouse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.known.ExpectedToFail;
import reckon.plan.Publication;
import reckon.plan.Receipt;
import reckon.plan.Retention;
import reckon.plan.RunFate;
import reckon.plan.RunProfile;
import reckon.s3.LocalS3;
import reckon.s3.S3Store;

/** What a reader who goes past Reckon can see for a moment. It needs the warehouse's own steps to show. */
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

    private static Publication staged(Staging staging) throws IOException {
        try (Staging.File file = staging.create("bills", "attempt", 0)) {
            Files.writeString(file.path(), "rows");
            return new Publication(RUN, List.of(file.finish(1)));
        }
    }
}
