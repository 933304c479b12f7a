package reckon.warehouse;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.Receipt;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.Amendment;
import reckon.plan.night.InputRecord;

/** A real cluster wrote the stored folder. It must never be changed: every release has to open it. */
class StoredWarehouseTest {
    @TempDir
    Path folder;

    @Test
    void readsRunsARetirementAndTheLogbookOfFormat2() throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources/format-2/corrected"), folder);
        Warehouse warehouse = Warehouse.open(folder.toString());
        assertThat(warehouse.receipts())
                .extracting(run ->
                        run.key() + " " + run.retention() + " " + run.profile().replaces())
                .containsExactlyInAnyOrder("old RETIRED null", "night KEPT null", "fix KEPT night");
        assertThat(new Logbook(warehouse).read(null).series()).isEqualTo(Map.of("INV", 6L, "OLD", 5L));

        Warehouse.Published fix = warehouse.find("fix").orElseThrow();
        OutputFile file = fix.files().getFirst();
        assertThat(file.tailChecksum()).isEqualTo(Tail.checksumOf(Files.readAllBytes(Path.of(file.location()))));
        InputRecord input = warehouse
                .records()
                .parse(fix.receipt().profile().night().input(), in -> InputRecord.decode(in.readAllBytes()))
                .orElseThrow();
        assertThat(input.files()).extracting(InputRecord.File::path).containsExactly("3.csv");
    }

    @Test
    void readsTheClaimsAndAmendmentsOfFormat3() throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources/format-3/claimed"), folder);
        Warehouse warehouse = Warehouse.open(folder.toString());
        Receipt retired = warehouse.receipts().stream()
                .filter(run -> run.key().equals("retired"))
                .findFirst()
                .orElseThrow();
        assertThat(retired.profile().use().claims())
                .satisfiesExactly(
                        ids -> assertThat(
                                        warehouse.claims().filesIn(ids.folder()).orElseThrow())
                                .singleElement()
                                .satisfies(file ->
                                        assertThat(Path.of(file.location())).hasSize(file.bytes())),
                        days -> assertThat(days.constantKeys()).containsExactly(List.of("2027-01-03")));
        assertThat(new Logbook(warehouse).read(null).amendments())
                .flatExtracting(Amendment.Batch::amendments)
                .hasSize(5)
                .endsWith(new Amendment.Skipped("old", "ids"), new Amendment.Forgotten("old", "days"));
    }
}
