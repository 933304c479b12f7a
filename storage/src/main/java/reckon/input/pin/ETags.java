package reckon.input.pin;

import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.input.store.OpenFile;
import reckon.plan.night.FileRead;

/**
 * What an ETag says of the bytes that a run did not read. In many stores it is the MD5 of the content, or of the MD5s of
 * its parts, and then an object can be held against the ETag of an earlier one.
 */
public final class ETags {
    private static final Pattern FORM = Pattern.compile("\"?(\\p{XDigit}{32})(?:-([1-9]\\d{0,4}))?\"?");

    /** @param parts 0 if it was put whole */
    private record Tag(String digest, int parts) {
        static Optional<Tag> of(String text) {
            return Optional.of(FORM.matcher(text))
                    .filter(Matcher::matches)
                    .map(tag -> new Tag(tag.group(1), tag.group(2) == null ? 0 : Integer.parseInt(tag.group(2))));
        }
    }

    private ETags() {}

    /** 0 if it names none. */
    public static int partsOf(String tag) {
        return Tag.of(tag).map(Tag::parts).orElse(0);
    }

    /**
     * Whether the bytes give their present ETag, which shows the store's kind of ETags, and do not give the former. An ETag
     * does not name the size of its parts, and nothing is concluded where that is unknown.
     *
     * @param reads of the former version
     */
    public static boolean showChange(String former, List<FileRead> reads, String present, OpenFile file) {
        Tag then = Tag.of(former).orElse(null);
        Tag now = Tag.of(present).orElse(null);
        if (then == null || now == null || then.equals(now)) {
            return false;
        }
        Optional<Long> formerParts = reads.stream()
                .filter(read -> read.stamp().equals(former))
                .flatMap(read -> Stream.ofNullable(read.partBytes()))
                .findFirst();
        return gives(file, then, formerParts).equals(Optional.of(false))
                && gives(file, now, file.partBytes()).orElse(false);
    }

    private static Optional<Boolean> gives(OpenFile file, Tag tag, Optional<Long> partBytes) {
        Optional<String> digest = switch (tag.parts()) {
            case 0 -> Optional.of(HexFormat.of().formatHex(file.digest("MD5", 0, file.size())));
            case 1 -> Optional.of(digestOfParts(file, file.size()));
            default -> partBytes.map(bytes -> digestOfParts(file, bytes));
        };
        return digest.map(tag.digest()::equalsIgnoreCase);
    }

    private static String digestOfParts(OpenFile file, long partBytes) {
        MessageDigest digest = DigestUtils.getMd5Digest();
        for (long at = 0; at < file.size(); at += partBytes) {
            digest.update(file.digest("MD5", at, Math.min(file.size(), at + partBytes)));
        }
        return HexFormat.of().formatHex(digest.digest());
    }
}
