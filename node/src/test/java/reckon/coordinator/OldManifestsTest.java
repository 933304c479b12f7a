package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
                "release-0.11.0/warehouse"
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
        Files.writeString(manifest, Files.readString(manifest).replaceFirst("\"INV\"", "\"INW\""));
        try (Keeper rebuilt = Keeper.founding(root.resolve("ledger"), warehouse)) {
            assertThatThrownBy(() -> rebuilt.recover(false)).hasMessageContainingAll("'last-night'", "logbook");
            Files.move(manifest, root.resolve("damaged.json"));
            rebuilt.recover(false);
            assertThat(rebuilt.run("last-night").result().drawn()).containsOnlyKeys("INV");
        }
    }

    private Path copyOf(String stored) throws IOException {
        Path warehouse = root.resolve("warehouse");
        PathUtils.copyDirectory(Path.of("../storage/src/test/resources", stored), warehouse);
        return warehouse;
    }
}
