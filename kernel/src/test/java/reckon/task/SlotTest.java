package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.columns.Batches;
import reckon.plan.Type;

class SlotTest {
    @Test
    void whatAnEarlierDatabaseHasLeftFailsNoTask(@TempDir Path folder) throws IOException {
        List<Path> left = List.of(
                folder.resolve("duckdb/duckdb_temp_storage_DEFAULT-0.tmp"),
                folder.resolve("opaque/duckdb_temp_storage_DEFAULT-0.tmp"));
        for (Path file : left) {
            Files.createDirectories(file.getParent());
            Files.write(file, new byte[4096]);
        }
        Slot slot = new Slot(folder, 128 << 20);
        slot.begin(new Plans().anyAttempt(folder));
        try (var rows = slot.runOpaque("SELECT 7", List.of(Type.INTEGER), List.of(), false)) {
            assertThat(Batches.collect(rows, List.of(Type.INTEGER)).rows()).isOne();
            assertThat(slot.database()).isNotNull();
            assertThat(left).noneMatch(Files::exists);
        } finally {
            slot.closeDatabases();
        }
    }
}
