package reckon.input.csv;

import java.security.MessageDigest;
import java.util.HexFormat;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.input.OpenFile;

/** The bytes of a file as they were before any compression. */
public final class Unpacked {
    private static final int BUFFER_BYTES = 64 << 10;

    private Unpacked() {}

    /** A digest of so many of the first, or of all if there are fewer. */
    public static String digestOf(OpenFile file, long bytes) {
        MessageDigest digest = DigestUtils.getSha256Digest();
        byte[] buffer = new byte[BUFFER_BYTES];
        CsvFile stored = new CsvFile(file, "UTF-8", false);
        try (CsvFile.Text text = stored.unpacked(bytes > BUFFER_BYTES)) {
            for (long left = bytes; left > 0; ) {
                int length = text.fill(buffer, 0, (int) Math.min(buffer.length, left));
                digest.update(buffer, 0, length);
                left = length == 0 ? 0 : left - length;
            }
        }
        return HexFormat.of().formatHex(digest.digest());
    }
}
