package reckon.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.commons.codec.digest.MurmurHash3;

/**
 * What a folder knows of one copy of a file, beyond its name, size and time.
 *
 * @param stamp a hash of its {@link Store#stamp}, or 0
 * @param target the path under the root that links lead to, or empty if none is on the way
 */
public record Origin(long stamp, String target) {
    static final Origin NONE = new Origin(0, "");

    static long hashOf(String text) {
        return MurmurHash3.hash128x64(text.getBytes(UTF_8))[0];
    }
}
