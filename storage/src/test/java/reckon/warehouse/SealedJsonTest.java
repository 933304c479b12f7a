package reckon.warehouse;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;

class SealedJsonTest {
    private static final Manifest MANIFEST = new Manifest(
            WarehouseContract.receipt("run-1", "Tür \uD83D\uDE9A"),
            List.of(new OutputFile(
                    "invoices", "invoices/part-00000.parquet", 7, 512, 11L, 12, 13L, null, null, List.of())));

    @Test
    void noFlippedBitChangesWhatAManifestSays() throws IOException {
        byte[] bytes = MANIFEST.bytes();
        for (int bit = 0; bit < 8 * bytes.length; bit++) {
            try {
                assertThat(read(flipped(bytes, bit))).as("bit %d", bit).isEqualTo(MANIFEST);
            } catch (ReckonException noticed) {
                assertThat(noticed.kind()).isEqualTo(ReckonException.Kind.DATA);
            }
        }
    }

    @Test
    void otherSpacingIsNoDamage() throws IOException {
        assertThat(read(Json.TEXT.writeValueAsBytes(Json.TEXT.readTree(MANIFEST.bytes()))))
                .isEqualTo(MANIFEST);
    }

    @Test
    void noFlippedBitChangesWhatALogbookEntrySays(@TempDir Path folder) throws IOException {
        Logbook logbook = new Logbook(Warehouse.open(folder.toString()));
        Logbook.Entry entry = logbook.takeOver(logbook.read(null), null, "ledger", new TreeMap<>(Map.of("INV", 4711L)))
                .orElseThrow();
        Path file = folder.resolve(".reckon/log-" + entry.mark().warehouseId() + "-0000000001.json");
        byte[] bytes = Files.readAllBytes(file);
        for (int bit = 0; bit < 8 * bytes.length; bit++) {
            Files.write(file, flipped(bytes, bit));
            Logbook.Reading reading = logbook.read(null);
            assertThat(reading.entries())
                    .as("bit %d", bit)
                    .isEqualTo(reading.damage().isEmpty() ? List.of(entry) : List.of());
        }
    }

    private static Manifest read(byte[] bytes) throws IOException {
        return Manifest.read(new ByteArrayInputStream(bytes), "_run.json", true);
    }

    private static byte[] flipped(byte[] bytes, int bit) {
        byte[] copy = bytes.clone();
        copy[bit / 8] ^= (byte) (1 << (bit % 8));
        return copy;
    }
}
