package reckon.input.lines;

import java.security.MessageDigest;
import java.util.HexFormat;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.input.store.OpenFile;

/** The bytes of a file as they were before any compression. */
public final class Unpacked {
    private static final int BUFFER_BYTES = 64 << 10;

    /**
     * @param bytes how many there were
     * @param endsInsideALine whether the line of its last byte goes on
     */
    public record Start(String digest, long bytes, boolean endsInsideALine) {}

    private Unpacked() {}

    /** So many of the first, or all if there are fewer. */
    public static Start startOf(OpenFile file, long bytes) {
        MessageDigest digest = DigestUtils.getSha256Digest();
        byte[] buffer = new byte[BUFFER_BYTES];
        TextFile stored = new TextFile(file, "UTF-8");
        try (TextFile.Text text = stored.unpacked(bytes > BUFFER_BYTES)) {
            boolean inside = false;
            long read = 0;
            for (long left = bytes; left > 0; ) {
                int length = text.fill(buffer, 0, (int) Math.min(buffer.length, left));
                digest.update(buffer, 0, length);
                read += length;
                inside = length > 0 && !endsLine(buffer[length - 1]);
                left = length == 0 ? 0 : left - length;
            }
            return new Start(
                    HexFormat.of().formatHex(digest.digest()),
                    read,
                    inside && text.fill(buffer, 0, 1) == 1 && !endsLine(buffer[0]));
        }
    }

    private static boolean endsLine(byte letter) {
        return letter == '\n' || letter == '\r';
    }
}
