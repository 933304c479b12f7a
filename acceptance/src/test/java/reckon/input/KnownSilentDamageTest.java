package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.known.ExpectedToFail;
import reckon.plan.TaskReport.OutputFile;
import reckon.warehouse.Tail;

class KnownSilentDamageTest {
    @Test
    void flippedByteInALargePublishedFileThatKeepsItsTimeGoesUnnoticed(@TempDir Path warehouse) throws IOException {
        String path = "night/bills/part-00000.parquet";
        Path file = warehouse.resolve(path);
        Files.createDirectories(file.getParent());
        byte[] bytes = new byte[33 << 20];
        Files.write(file, bytes);
        FileTime time = Files.getLastModifiedTime(file);
        long tail = Tail.checksumOf(new byte[Tail.lengthOf(bytes.length)]);
        OutputFile written = new OutputFile(
                "bills", file.toString(), 1, bytes.length, tail, (int) Tail.checksumOf(bytes), time.toMillis());
        List<PublishedFile> files = List.of(new PublishedFile("night", path, written));
        Store store = Store.at(warehouse.toString(), true);
        assertThat(new PublishedChecks().entries(store, files)).hasSize(1);

        bytes[1000] = 1;
        Files.write(file, bytes);
        Files.setLastModifiedTime(file, FileTime.fromMillis(time.toMillis() + 5_000));
        assertThatThrownBy(() -> new PublishedChecks().entries(store, files)).hasMessageContaining("has changed");

        Files.setLastModifiedTime(file, time);
        ExpectedToFail.because(
                "damage in a large published file goes unnoticed if its time does not move",
                () -> assertThatThrownBy(() -> new PublishedChecks().entries(store, files))
                        .hasMessageContaining("has changed"));
    }
}
