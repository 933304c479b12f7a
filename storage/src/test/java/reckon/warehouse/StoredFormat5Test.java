package reckon.warehouse;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.Partitioning;
import reckon.plan.index.Amendment;
import reckon.plan.night.InputRecord;
import reckon.plan.night.RunAccount;
import reckon.plan.published.Receipt;

/** A real cluster wrote the stored folder, with a logbook of format 4 and records of input of format 2. It must never be changed. */
class StoredFormat5Test {
    @TempDir
    Path folder;

    @Test
    void readsTheManifestsTheLogbookAndTheRecords() throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources/format-5/warehouse"), folder);
        Warehouse warehouse = Warehouse.open(folder.toString());
        assertThat(warehouse.receipts()).hasSize(18);
        Logbook.Reading logbook = new Logbook(warehouse).read(null);
        assertThat(logbook.damage()).isEmpty();
        assertThat(logbook.series()).isEqualTo(Map.of("CRN", 41L, "INV", 30L));
        assertThat(logbook.amendments())
                .flatExtracting(Amendment.Batch::amendments)
                .hasSize(4)
                .contains(new Amendment.Forgotten("night-late-forgotten", "ids"));
        assertThat(new Failures(warehouse.records()).runIds()).anyMatch(id -> id.startsWith("token-late-gone-"));

        Receipt lake = warehouse.find("late-lake").orElseThrow().receipt();
        assertThat(warehouse.shows(lake)).isTrue();
        InputRecord input = warehouse
                .records()
                .parse(lake.profile().night().input(), in -> InputRecord.decode(in.readAllBytes()))
                .orElseThrow();
        assertThat(input.tables().values()).singleElement().asString().contains("v1.metadata.json");
    }

    @ParameterizedTest
    @CsvSource({"release-0.18.0, 0", "format-5-exclusions, 2"})
    void readsProjectsWithRetiredNightsAndWhatTheyLeftOut(String sample, int news) throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources", sample, "warehouse"), folder);
        Warehouse warehouse = Warehouse.open(folder.toString());
        assertThat(warehouse.receipts())
                .hasSize(14)
                .filteredOn(warehouse::shows)
                .hasSize(12);
        assertThat(warehouse.receipts())
                .filteredOn(run -> run.profile().night().excluded().equals(List.of("south.csv")))
                .hasSize(news);
        Logbook.Reading logbook = new Logbook(warehouse).read(null);
        assertThat(logbook.holesSince(null)).isEmpty();
        assertThat(logbook.series()).isEqualTo(Map.of("early/INV", 48L, "late/INV", 48L));
        assertThat(logbook.amendments())
                .flatExtracting(Amendment.Batch::amendments)
                .filteredOn(Amendment.Separated.class::isInstance)
                .hasSize(news);
    }

    @Test
    void readsThePartitionsOfFiles() {
        Warehouse warehouse = Warehouse.open("src/test/resources/format-5-partitions/warehouse");
        assertThat(warehouse.find("night-1").orElseThrow().files())
                .allMatch(file -> file.partition().isEmpty());
        assertThat(warehouse.find("night-2").orElseThrow().files().getLast().partition())
                .containsExactly(new Partitioning.Value("entity", null), new Partitioning.Value("day", "2027-01-05"));
    }

    @Test
    void readsALogbookOfFormat5WhoseRecoveryGaveUpAnEntry() {
        Logbook.Reading logbook = new Logbook(Warehouse.open("src/test/resources/format-5/logbook")).read(null);
        assertThat(logbook.damage()).isEmpty();
        assertThat(logbook.entries()).flatExtracting(Logbook.Entry::holes).containsExactly(3L);
        assertThat(logbook.holesSince(null)).isEmpty();
    }

    @Test
    void readsTheSkipAndTheUnevenPartsOfRelease0140() throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources/release-0.14.0/warehouse"), folder);
        Warehouse warehouse = Warehouse.open(folder.toString());
        assertThat(warehouse.contents().damaged()).isEmpty();
        assertThat(warehouse.receipts()).hasSize(4).allMatch(warehouse::shows);
        Logbook.Reading logbook = new Logbook(warehouse).read(null);
        assertThat(logbook.holesSince(null)).isEmpty();
        assertThat(logbook.series()).isEqualTo(Map.of("INV", 6L, "PAD", 52L));
        var scope = new Amendment.Scope("fees-*", List.of("invoices"), List.of("INV"), List.of(), List.of("ids"));
        assertThat(logbook.amendments())
                .flatExtracting(Amendment.Batch::amendments)
                .containsExactly(new Amendment.Skipped("fees-1", "ids", scope));

        Receipt scans = warehouse.find("scans").orElseThrow().receipt();
        InputRecord.File file = warehouse
                .records()
                .parse(scans.profile().night().input(), in -> InputRecord.decode(in.readAllBytes()))
                .orElseThrow()
                .files()
                .getFirst();
        assertThat(file.reads())
                .extracting(read -> read.partSizes(file.bytes()))
                .containsOnly(List.of(5L << 20, 6L << 20, file.bytes() - (11L << 20)));
    }

    @Test
    void readsTheRunsAndSkipsOfRelease0130() throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources/release-0.13.0/warehouse"), folder);
        Warehouse warehouse = Warehouse.open(folder.toString());
        assertThat(warehouse.contents().damaged()).isEmpty();
        assertThat(warehouse.receipts()).hasSize(6);
        Logbook.Reading logbook = new Logbook(warehouse).read(null);
        assertThat(logbook.holesSince(null)).isEmpty();
        assertThat(logbook.series()).isEqualTo(Map.of("EARLY", 41L, "INV", 12L, "LATE", 41L));
        var scope = new Amendment.Scope("early-skip*", List.of("invoices"), List.of("INV"), List.of(), List.of("ids"));
        assertThat(logbook.amendments())
                .flatExtracting(Amendment.Batch::amendments)
                .contains(new Amendment.Skipped("early-skipped", "ids", scope));
    }

    @Test
    void readsTheRunsAndTheFormulasOfRelease0120() throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources/release-0.12.0/warehouse"), folder);
        Warehouse warehouse = Warehouse.open(folder.toString());
        assertThat(warehouse.contents().damaged()).isEmpty();
        assertThat(warehouse.receipts()).hasSize(8);
        Logbook.Reading logbook = new Logbook(warehouse).read(null);
        assertThat(logbook.holesSince(null)).isEmpty();
        assertThat(logbook.series()).isEqualTo(Map.of("EARLY", 41L, "INV", 18L, "LATE", 41L));
        assertThat(logbook.amendments())
                .flatExtracting(Amendment.Batch::amendments)
                .hasSize(4);

        Receipt night = warehouse.find("night-late-fix").orElseThrow().receipt();
        assertThat(warehouse.shows(night)).isTrue();
        RunAccount account = warehouse
                .records()
                .parse(night.profile().night().account(), in -> RunAccount.decode(in.readAllBytes()))
                .orElseThrow();
        assertThat(account.release()).isEqualTo("0.12.0");
        assertThat(account.formulas().get("invoices")).containsKey("no");
    }
}
