package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.sql.Sql;
import tools.jackson.databind.JsonNode;

/** Of a night of many files, the first are prepared while the footers of the others are still being read. */
class HeadStartTest {
    private static final int FILES = 2100;
    private static final int ROWS = 2048;
    private static final String NIGHT =
            "CREATE TABLE t AS SELECT sum(cents)::BIGINT FROM read_parquet('*.parquet', union_by_name = true) WHERE kind = 7";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    /** With a wider type in the last file, the first ones were stored in vain, and must be stored again. */
    @ParameterizedTest
    @ValueSource(strings = {"INTEGER", "BIGINT"})
    void rowsAreStoredBeforeTheLastFooterIsReadAndTheNightUsesAll(String lastType) throws IOException {
        Path input = Files.createDirectories(folder.resolve("input"));
        write(input, "INTEGER", 1, FILES, "(FORMAT parquet, ROW_GROUP_SIZE " + ROWS + ", ROW_GROUPS_PER_FILE 1)");
        write(input.resolve("z.parquet"), lastType, 0, 1, "");
        Path shelf = Files.createDirectories(folder.resolve("warehouse.work"));
        try (Outpost cluster = Outpost.on(folder, folder.resolve("warehouse"))) {
            CompletableFuture<JsonNode> pass;
            try (Trap trap = new Trap(List.of(cluster.debuggedWorker()), Trap.Place.BEFORE_A_SURVEY)) {
                pass = CompletableFuture.supplyAsync(
                        () -> cluster.client().post("/v1/prepare", Map.of("sql", NIGHT, "input", input.toString())),
                        Thread::startVirtualThread);
                // The first file and the first part pass.
                AtomicInteger surveys = new AtomicInteger();
                trap.await(_ -> surveys.incrementAndGet() > 2, pass::isDone);
                Wait.until("rows are stored", () -> FileUtils.sizeOfDirectory(shelf.toFile()) > 0 || pass.isDone());
            }

            JsonNode prepared = Wait.resultOf(pass);
            assertThat(prepared.path("new_files").asInt()).as("%s", prepared).isEqualTo(FILES);
            Path pipeline = Files.writeString(folder.resolve("night.sql"), NIGHT);
            JsonNode night = cluster.call("run", pipeline, "--input", input, "--key", "night", "--json")
                    .expect(0)
                    .json();
            assertThat(night.path("reused_files").asInt()).isEqualTo(FILES);
            assertThat(RunningCluster.table(night, "t"))
                    .containsExactly(Long.toString(7L * FILES + (long) ROWS * FILES * (FILES - 1) / 2));
        }
    }

    /** Each file has one row that passes. */
    private static void write(Path place, String type, int first, int end, String options) {
        RunningCluster.rows("COPY (SELECT i %% %d AS kind, i::%s AS cents FROM range(%d, %d) t(i)) TO %s %s"
                .formatted(ROWS, type, first * ROWS, end * ROWS, Sql.literal(place.toString()), options));
    }
}
