package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.warehouse.Warehouse;

/** Earlier releases wrote no checksums, so a recovery has only the logbook to check their manifests by. */
class OldManifestsTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format-2/corrected",
                "format-3/claimed",
                "release-0.9.0/warehouse",
                "release-0.10.0/warehouse",
                "release-0.11.0/warehouse",
                "release-0.12.0/warehouse",
                "release-0.13.0/warehouse",
                "release-0.14.0/warehouse",
                "release-0.15.0/warehouse",
                "release-0.16.0/warehouse",
                "format-5-projects/warehouse",
                "format-5-partitions/warehouse"
            })
    void aSoundWarehouseIsRecovered(String stored) throws Exception {
        try (Keeper rebuilt = Keeper.founding(root.resolve("ledger"), copyOf(stored))) {
            assertThat(rebuilt.recover(false)).isPositive();
        }
    }

    @Test
    void aManifestThatDiffersFromItsEntryStopsTheRecoveryUntilItIsMovedAway() throws Exception {
        Path warehouse = copyOf("release-0.9.0/warehouse");
        Path manifest = warehouse.resolve("last-night/_run.json");
        Files.writeString(manifest, Files.readString(manifest).replace("\"INV\"", "\"INW\""));
        try (Keeper rebuilt = Keeper.founding(root.resolve("ledger"), warehouse)) {
            assertThatThrownBy(() -> rebuilt.recover(false)).hasMessageContainingAll("'last-night'", "logbook");
            Files.move(manifest, root.resolve("damaged.json"));
            rebuilt.recover(false);
            assertThat(rebuilt.run("last-night").result().drawn()).containsOnlyKeys("INV");
        }
    }

    @ParameterizedTest
    @CsvSource({"'\"lines\"', '\"linec\"'", "41, 40"})
    void oneFlippedBitInAManifestOfTheFirstReleaseIsDamage(String sound, String flipped) throws Exception {
        Path warehouse = copyOf("format-1/warehouse");
        Path manifest = warehouse.resolve("night/_run.json");
        Files.writeString(manifest, Files.readString(manifest).replaceFirst(sound, flipped));

        assertThatThrownBy(() -> Warehouse.open(warehouse.toString()).find("night"))
                .hasMessageContaining("_run.json is damaged");
    }

    @Test
    void aRunWhoseManifestDiffersFromTheLedgerIsMissingUntilThatIsRestored() throws Exception {
        Path warehouse = copyOf("format-1/warehouse");
        Path manifest = warehouse.resolve("night/_run.json");
        String sound = Files.readString(manifest);
        try (Keeper keeper = Keeper.founding(root.resolve("ledger"), warehouse)) {
            keeper.recover(false);
            Files.writeString(manifest, sound.replaceFirst("(\"first\" ?: ?)1", "$13"));
            assertThat(keeper.custody.audit()).isPresent();
            assertThat(keeper.missing.contains(keeper.run("night"))).isTrue();

            Files.writeString(manifest, sound);
            keeper.missing.lookAgain(List.of(keeper.run("night")), keeper.warehouse);
            assertThat(keeper.missing.contains(keeper.run("night"))).isFalse();
        }
    }

    @Test
    void aRetiredRunsRecordThatDiffersFromItsEntryStopsTheRecoveryUntilItIsMovedAway() throws Exception {
        Path warehouse = copyOf("release-0.9.0/warehouse");
        String key = Warehouse.open(warehouse.toString())
                .retiredBeyond(List.of())
                .receipts()
                .getFirst()
                .key();
        Path record = warehouse.resolve(".reckon/retired-" + key + ".json");
        Files.writeString(record, Files.readString(record).replaceFirst(key, "other"));

        try (Keeper rebuilt = Keeper.founding(root.resolve("ledger"), warehouse)) {
            assertThatThrownBy(() -> rebuilt.recover(false)).hasMessageContainingAll(key, "logbook");

            Files.delete(record);
            rebuilt.recover(false);
            rebuilt.retire(key);
            assertThat(record).content().contains(key);
        }
    }

    private Path copyOf(String stored) throws IOException {
        Path warehouse = root.resolve("warehouse");
        PathUtils.copyDirectory(Path.of("../storage/src/test/resources", stored), warehouse);
        return warehouse;
    }
}
