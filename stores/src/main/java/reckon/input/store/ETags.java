package reckon.input.store;

import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.plan.FileRead;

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

    public enum Verdict {
        SAME,
        OTHER,
        UNKNOWN
    }

    private ETags() {}

    /** 0 if it names none. */
    public static int partsOf(String tag) {
        return Tag.of(tag).map(Tag::parts).orElse(0);
    }

    /**
     * Holds a file against the ETag of an earlier object. It is the same if its bytes give that ETag. If not, it is known to
     * be another only if they give their present one, which shows the store's kind of ETags.
     *
     * @param reads of the former version, which know the sizes of its parts
     * @param present empty for a file in a folder
     */
    public static Verdict compare(String former, List<FileRead> reads, String present, OpenFile file) {
        Supplier<List<Long>> formerParts = () -> reads.stream()
                .filter(read -> read.stamp().equals(former))
                .map(read -> read.partSizes(file.size()))
                .filter(sizes -> !sizes.isEmpty())
                .findFirst()
                .orElse(List.of());
        Optional<Boolean> isSame = gives(file, former, formerParts);
        if (isSame.orElse(false)) {
            return Verdict.SAME;
        }
        return isSame.isPresent() && gives(file, present, file::partSizes).orElse(false)
                ? Verdict.OTHER
                : Verdict.UNKNOWN;
    }

    /** Empty if that cannot be computed. An ETag does not name the sizes of its parts. */
    private static Optional<Boolean> gives(OpenFile file, String etag, Supplier<List<Long>> partSizes) {
        return Tag.of(etag).flatMap(tag -> {
            Optional<String> digest = switch (tag.parts()) {
                case 0 -> Optional.of(HexFormat.of().formatHex(file.digest("MD5", 0, file.size())));
                case 1 -> Optional.of(digestOfParts(file, List.of(file.size())));
                default ->
                    Optional.of(partSizes.get())
                            .filter(sizes -> sizes.size() == tag.parts())
                            .map(sizes -> digestOfParts(file, sizes));
            };
            return digest.map(tag.digest()::equalsIgnoreCase);
        });
    }

    private static String digestOfParts(OpenFile file, List<Long> sizes) {
        MessageDigest digest = DigestUtils.getMd5Digest();
        long at = 0;
        for (long bytes : sizes) {
            digest.update(file.digest("MD5", at, at + bytes));
            at += bytes;
        }
        return HexFormat.of().formatHex(digest.digest());
    }
}
