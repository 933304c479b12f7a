package reckon.work;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.zip.CRC32C;

/**
 * Where the bytes of one name lie.
 *
 * @param checksum of the name and the bytes
 * @param count what its writer has counted in it, such as rows, for a planner that does not read it
 */
public record Entry(Name name, String bundle, long offset, int bytes, int checksum, long count) {
    /** The order in which they are read with the fewest requests. */
    public static final Comparator<Entry> BY_PLACE =
            Comparator.comparing(Entry::bundle).thenComparingLong(Entry::offset);

    public static int checksumOf(Name name, byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(name.sha256().getBytes(StandardCharsets.US_ASCII));
        crc.update(bytes);
        return (int) crc.getValue();
    }

    long end() {
        return offset + bytes;
    }
}
