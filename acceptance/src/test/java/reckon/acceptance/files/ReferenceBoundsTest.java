package reckon.acceptance.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;

class ReferenceBoundsTest {
    /** The footer's {@code column_orders}: a list of one union, whose member is the first or the ninth. */
    private static final String TYPE_ORDER = "\u0019\u001c\u001c\0\0";

    private static final String UNKNOWN_ORDER = "\u0019\u001c\u009c\0\0";

    @Test
    void boundsInAnUnknownOrderRuleNoRowOut(@TempDir Path folder) throws IOException {
        try (InProcess engine = new InProcess(folder)) {
            engine.write("towns", 1, "SELECT unnest(['aachen', 'Berlin', 'cottbs']) AS town");
            Path file;
            try (var files = Files.list(engine.input().resolve("towns"))) {
                file = files.findFirst().orElseThrow();
            }
            String bytes = Files.readString(file, ISO_8859_1);
            assertThat(bytes).contains(TYPE_ORDER, "\u0006Berlin");
            // The least value by an order that ignores case.
            Files.writeString(
                    file, bytes.replace(TYPE_ORDER, UNKNOWN_ORDER).replace("\u0006Berlin", "\u0006aachen"), ISO_8859_1);
            Path sql = Files.writeString(
                    folder.resolve("a.sql"), "CREATE TABLE t AS FROM 'towns/*.parquet' WHERE town = 'Berlin'");

            Reckon.call("reference", sql, "--input", engine.input(), "--out", folder.resolve("out"))
                    .expect(0);
        }
        assertThat(RunningCluster.rows("FROM '" + folder + "/out/t/*.parquet'")).containsExactly("Berlin");
    }
}
