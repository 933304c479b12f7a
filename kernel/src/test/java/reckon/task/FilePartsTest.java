package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Vector;
import reckon.output.ParquetWriter;
import reckon.plan.Column;
import reckon.plan.Type;

class FilePartsTest {
    /** A little less than nine batches. */
    private static final long FILE_BYTES = 65_000;

    @Test
    void aFileEndsAtItsSizeUnlessLittleIsLeft() throws IOException {
        assertThat(rowsOfFiles(1, FILE_BYTES, 1 << 20)).containsExactly(1_000L);
        assertThat(rowsOfFiles(9, FILE_BYTES, 1 << 20)).containsExactly(9_000L);
        assertThat(rowsOfFiles(11, FILE_BYTES, 1 << 20)).containsExactly(11_000L);
        assertThat(rowsOfFiles(12, FILE_BYTES, 1 << 20)).containsExactly(9_000L, 3_000L);
        assertThat(rowsOfFiles(19, FILE_BYTES, 1 << 20)).containsExactly(9_000L, 10_000L);
    }

    @Test
    void theFilesAreFew() throws IOException {
        assertThat(rowsOfFiles(100, FILE_BYTES, 1 << 20)).containsExactly(9_000L, 9_000L, 9_000L, 73_000L);
        assertThat(rowsOfFiles(100, Long.MAX_VALUE, 1 << 20)).containsExactly(100_000L);
    }

    @Test
    void withoutRoomToReadAheadNoRowIsLost() throws IOException {
        assertThat(rowsOfFiles(10, FILE_BYTES, 0)).containsExactly(9_000L, 1_000L);
    }

    private static List<Long> rowsOfFiles(int batches, long fileBytes, long roomBytes) throws IOException {
        Random random = new Random(1);
        List<Batch> rows = Stream.generate(() -> new Batch(
                        1_000,
                        List.of(new Vector.Longs(
                                random.doubles(1_000)
                                        .mapToLong(Double::doubleToLongBits)
                                        .toArray(),
                                null))))
                .limit(batches)
                .toList();
        var parts = new FileParts(rows.getFirst(), Batches.stream(rows.subList(1, batches)), fileBytes);
        List<Long> counts = new ArrayList<>();
        while (parts.hasMore()) {
            var file = new ParquetWriter(List.of(new Column(0, "x", Type.DOUBLE)), OutputStream.nullOutputStream(), 0);
            parts.fill(file, roomBytes);
            counts.add(file.finish(new TreeMap<>()));
        }
        return counts;
    }
}
