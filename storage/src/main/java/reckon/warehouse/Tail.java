package reckon.warehouse;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;
import reckon.plan.TaskReport.OutputFile;

/**
 * The end of an output file: all of a small one, and of a large one the footer with its statistics. Its checksum tells a
 * file from another of the same size, at a cost that does not grow with the file.
 */
public final class Tail {
    private static final int BYTES = 64 << 10;

    private Tail() {}

    public static int lengthOf(long fileBytes) {
        return (int) Math.min(BYTES, fileBytes);
    }

    public static long checksumOf(byte[] tail) {
        CRC32C crc = new CRC32C();
        crc.update(tail);
        return crc.getValue();
    }

    static OutputFile describe(Path file, String table, String location, @Nullable String version, long rows)
            throws IOException {
        long bytes = Files.size(file);
        try (CheckedInputStream in =
                new CheckedInputStream(new BufferedInputStream(Files.newInputStream(file), BYTES), new CRC32C())) {
            in.skipNBytes(bytes - lengthOf(bytes));
            long tail = checksumOf(in.readAllBytes());
            return new OutputFile(
                    table,
                    location,
                    rows,
                    bytes,
                    tail,
                    (int) in.getChecksum().getValue(),
                    Files.getLastModifiedTime(file).toMillis(),
                    version,
                    Outlines.of(file).orElse(null),
                    List.of());
        }
    }
}
