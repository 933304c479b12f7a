package reckon.input.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.commons.codec.digest.MurmurHash3;

/**
 * What a site knows of one copy of a file, beyond its name, size and time.
 *
 * @param stamp a hash of its {@link Store#stamp} in a folder, or 0
 * @param target the path under the root that links lead to, or empty if none is on the way
 * @param link if the file's own name is a link, where that lies once the links to folders are followed; else empty
 * @param glimpse a hash of its unpacked start or its footer, which equal files share however they were stored, or 0
 * @param checksum the {@link Checksums} that its sender has put beside it, or empty
 */
public record Origin(long stamp, String target, String link, long glimpse, String checksum) {
    public static final Origin NONE = new Origin(0, "", "", 0, "");

    public static long hashOf(String text) {
        return hashOf(text.getBytes(UTF_8));
    }

    public static long hashOf(byte[] bytes) {
        return MurmurHash3.hash128x64(bytes)[0];
    }

    public Origin withStamp(long other) {
        return new Origin(other, target, link, glimpse, checksum);
    }

    public Origin withGlimpse(long other) {
        return new Origin(stamp, target, link, other, checksum);
    }

    public Origin withChecksum(String other) {
        return new Origin(stamp, target, link, glimpse, other);
    }
}
