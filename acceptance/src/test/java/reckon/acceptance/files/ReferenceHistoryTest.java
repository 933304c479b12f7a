package reckon.acceptance.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;

@Execution(ExecutionMode.CONCURRENT)
class ReferenceHistoryTest {
    @TempDir
    Path folder;

    @Test
    void aWarehouseThatIsNotThereIsRefused() throws IOException {
        assertThat(reference(folder.resolve("unmounted")).expect(2).err()).contains("There is no warehouse at");
        assertThat(folder.resolve("unmounted")).doesNotExist();
    }

    @Test
    void theFirstNightHasTheColumnOfFileNames() throws IOException {
        reference(Files.createDirectory(folder.resolve("empty"))).expect(0);
        assertThat(RunningCluster.rows("FROM '" + folder + "/out/seen/*.parquet'"))
                .containsExactly("0");
    }

    private Reckon.Result reference(Path warehouse) throws IOException {
        Path sql = Files.writeString(folder.resolve("seen.sql"), """
                CREATE TABLE seen AS SELECT count(origin) AS n
                FROM read_parquet('published/*/seen/*.parquet', columns = {n: 'BIGINT'}, filename = 'origin')
                """);
        return Reckon.call(
                "reference", sql, "--input", folder, "--out", folder.resolve("out"), "--warehouse", warehouse);
    }
}
