package reckon.warehouse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Span;
import reckon.plan.TableOutline;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.Amendment;
import reckon.plan.index.Claims;
import reckon.plan.night.InputRecord;
import reckon.plan.night.RunAccount;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;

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

    @Test
    void readsTheRunsAndClaimsOfRelease090() throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources/release-0.9.0/warehouse"), folder);
        Warehouse warehouse = Warehouse.open(folder.toString());
        assertThat(warehouse.receipts()).hasSize(11);
        assertThat(new Logbook(warehouse).read(null).series()).isEqualTo(Map.of("CRN", 41L, "INV", 21L));

        Warehouse.Published night = warehouse.find("last-night").orElseThrow();
        assertThat(warehouse.shows(night.receipt())).isTrue();
        Claims ids = night.receipt().profile().use().claims().getFirst();
        assertThat(Claims.rowsIn(warehouse.claims().filesIn(ids.folder()).orElseThrow()))
                .isEqualTo(ids.count())
                .isEqualTo(3);
    }

    @Test
    void readsTheOutlinesSortedClaimsAndAccountsOfFormat4() throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources/format-4/warehouse"), folder);
        Warehouse warehouse = Warehouse.open(folder.toString());
        assertThat(warehouse.receipts()).hasSize(13);
        assertThat(new Logbook(warehouse).read(null).series()).isEqualTo(Map.of("CRN", 41L, "INV", 21L));

        Warehouse.Published night = warehouse.find("last-night").orElseThrow();
        RunProfile profile = night.receipt().profile();
        assertThat(profile.contents().getFirst().spans()).contains(new Span("id", false, "13", "15"));
        assertThat(TableOutline.of(night.files().subList(0, 1)))
                .contains(profile.contents().getFirst());
        Claims ids = profile.use().claims().getFirst();
        assertThat(ids.isSorted()).isTrue();
        assertThat(TableOutline.of(warehouse.claims().filesIn(ids.folder()).orElseThrow())
                        .map(TableOutline::spans))
                .contains(ids.spans());
        RunAccount account = warehouse
                .records()
                .parse(profile.night().account(), in -> RunAccount.decode(in.readAllBytes()))
                .orElseThrow();
        assertThat(account.tables()).isEqualTo(Map.of("billed", 3L, "invoices", 3L));
    }

    @Test
    void readsTheRunsClaimsAndAccountsOfRelease0100() throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources/release-0.10.0/warehouse"), folder);
        Warehouse warehouse = Warehouse.open(folder.toString());
        assertThat(warehouse.receipts()).hasSize(8);
        assertThat(new Logbook(warehouse).read(null).series()).isEqualTo(Map.of("CRN", 41L, "INV", 18L));

        Warehouse.Published night = warehouse.find("night-late-fix").orElseThrow();
        assertThat(warehouse.shows(night.receipt())).isTrue();
        RunProfile profile = night.receipt().profile();
        assertThat(profile.contents().getFirst().spans()).contains(new Span("id", false, "6", "8"));
        Claims ids = profile.use().claims().getFirst();
        assertThat(Claims.rowsIn(warehouse.claims().filesIn(ids.folder()).orElseThrow()))
                .isEqualTo(3);
        RunAccount account = warehouse
                .records()
                .parse(profile.night().account(), in -> RunAccount.decode(in.readAllBytes()))
                .orElseThrow();
        assertThat(account.tables()).isEqualTo(Map.of("billed", 3L, "invoices", 3L));
    }

    @Test
    void anAccountOfRelease0110HasTheRunsReadAndNoFormulas() throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources/release-0.11.0/warehouse"), folder);
        Warehouse warehouse = Warehouse.open(folder.toString());
        assertThat(warehouse.receipts()).hasSize(6);
        assertThat(new Logbook(warehouse).read(null).series()).isEqualTo(Map.of("CRN", 41L, "INV", 12L));
        assertThat(accountOf(warehouse, "late-total").covers()).containsExactly("night-early-fix", "night-late-fix");
        assertThat(accountOf(warehouse, "night-late-fix").formulas()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"invoicer", "billed"})
    void aManifestWithoutChecksumsMustHaveFilesOfExactlyItsTables(String misread) throws IOException {
        PathUtils.copyDirectory(Path.of("src/test/resources/release-0.9.0/warehouse"), folder);
        Path manifest = folder.resolve("last-night/_run.json");
        Files.writeString(
                manifest, Files.readString(manifest).replaceAll("(\"table\" *: *\")invoices", "$1" + misread));
        Warehouse warehouse = Warehouse.open(folder.toString());
        assertThatThrownBy(() -> warehouse.find("last-night")).hasMessageContainingAll("is damaged", "invoices");
        assertThat(warehouse.find("next-night")).isPresent();
    }

    private static RunAccount accountOf(Warehouse warehouse, String key) {
        String name =
                warehouse.find(key).orElseThrow().receipt().profile().night().account();
        return warehouse
                .records()
                .parse(name, in -> RunAccount.decode(in.readAllBytes()))
                .orElseThrow();
    }
}
