package reckon.operators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.plan.Type;

/** A dedup of rows that nearly all come again after its last look at the keys, in a heap that holds them only once. */
class LateRepeatsTest {
    private static final int BATCHES = 100;
    private static final int ROWS = 1024;

    @Test
    void theRivalsAreNotHeldTwice() throws IOException, InterruptedException {
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx290m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        LateRepeatsTest.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(child.getInputStream().readAllBytes(), UTF_8))
                .contains(BATCHES * (ROWS + 1) + " winners");
        assertThat(child.waitFor()).isZero();
    }

    static void main() {
        Column key = new Column(0, "key", Type.BIGINT);
        Column text = new Column(1, "text", Type.VARCHAR);
        Dedup dedup = new Dedup(
                new Rel.Dedup(new Rel.Values(List.of(key, text), List.of()), List.of(key), List.of(), List.of(text)));
        for (int batch = 0; batch < 2 * BATCHES; batch++) {
            long first = (long) batch % BATCHES * ROWS;
            long[] keys = LongStream.range(first, first + ROWS).toArray();
            keys[0] = -1 - batch;
            Vector texts = Vectors.strings(Collections.nCopies(ROWS, "x".repeat(1000)));
            dedup.add(new Batch(ROWS, List.of(new Vector.Longs(keys, null), texts)));
        }
        long rows = 0;
        BatchStream winners = dedup.finish();
        for (Batch batch = winners.next(); batch != null; batch = winners.next()) {
            rows += batch.rows();
        }
        System.out.println(rows + " winners");
    }
}
