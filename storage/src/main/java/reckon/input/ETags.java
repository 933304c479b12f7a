package reckon.input;

import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * What an ETag says of the bytes that a run did not read. In many stores it is the MD5 of the content, or of the MD5s of
 * its parts, and then an object can be held against the ETag of an earlier one.
 */
final class ETags {
    private static final Pattern FORM = Pattern.compile("\"?(\\p{XDigit}{32})(?:-([1-9]\\d{0,4}))?\"?");
    private static final long MIB = 1 << 20;
    private static final long LEAST_PART_MIB = 5;
    /** Each takes a reading of the object. */
    private static final int MOST_PART_SIZES = 32;

    private static final int BUFFER_BYTES = 4 << 20;

    /** @param parts 0 if it was put whole */
    private record Tag(String digest, int parts) {
        static Optional<Tag> of(String text) {
            return Optional.of(FORM.matcher(text))
                    .filter(Matcher::matches)
                    .map(tag -> new Tag(tag.group(1), tag.group(2) == null ? 0 : Integer.parseInt(tag.group(2))));
        }
    }

    private ETags() {}

    static boolean isOfParts(String tag) {
        return tag.contains("-");
    }

    /**
     * Whether the bytes give their present ETag and cannot give the former. An ETag does not name the size of its parts, so
     * only two with equally many are compared, as one tool makes them, and every size in whole MiB is tried.
     */
    static boolean showChange(String former, String present, OpenFile file) {
        Tag then = Tag.of(former).orElse(null);
        Tag now = Tag.of(present).orElse(null);
        if (then == null || now == null || then.parts() != now.parts() || then.equals(now)) {
            return false;
        }
        List<String> possible = now.parts() == 0
                ? List.of(HexFormat.of().formatHex(md5(file, 0, file.size())))
                : partSizes(file.size(), now.parts()).stream()
                        .map(bytes -> digestOfParts(file, bytes))
                        .toList();
        return possible.contains(now.digest()) && !possible.contains(then.digest());
    }

    /** None if there are too many to try. */
    private static List<Long> partSizes(long bytes, int parts) {
        if (parts == 1) {
            return List.of(bytes);
        }
        long least = Math.max(LEAST_PART_MIB, Math.ceilDiv(bytes, parts * MIB));
        long end = Math.ceilDiv(bytes, (parts - 1) * MIB);
        return end - least > MOST_PART_SIZES
                ? List.of()
                : LongStream.range(least, end).mapToObj(size -> size * MIB).toList();
    }

    private static String digestOfParts(OpenFile file, long partBytes) {
        MessageDigest digest = DigestUtils.getMd5Digest();
        for (long at = 0; at < file.size(); at += partBytes) {
            digest.update(md5(file, at, Math.min(file.size(), at + partBytes)));
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    private static byte[] md5(OpenFile file, long start, long end) {
        MessageDigest digest = DigestUtils.getMd5Digest();
        for (long at = start; at < end; at += BUFFER_BYTES) {
            digest.update(file.read(at, (int) Math.min(BUFFER_BYTES, end - at)));
        }
        return digest.digest();
    }
}
