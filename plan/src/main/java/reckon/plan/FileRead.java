package reckon.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a file that one split was made from. It is a stored format.
 *
 * @param stamp the identity and times of the copy that was read; while they stand, so do its bytes
 * @param extents how many bytes were left out and how many were read, by turns from the start of the file
 * @param crc of those bytes at their places. If they are the whole file, it is the file's CRC-32C.
 * @param partBytes if the stamp is the ETag of an upload in equal parts, their size, where the store told it
 * @param unevenParts the size of each instead, if they differ
 */
public record FileRead(
        String path,
        String stamp,
        long[] extents,
        int crc,
        @Nullable Long partBytes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> unevenParts) {
    /** Of a copy that changed in some way while it was read. No copy has this stamp. */
    public static final String NO_STAMP = "";

    public FileRead(String path, String stamp, long[] extents, int crc) {
        this(path, stamp, extents, crc, null, null);
    }

    /** @param sizes of at least one part */
    public FileRead inParts(List<Long> sizes) {
        FileRead even = new FileRead(path, stamp, extents, crc, sizes.getFirst(), null);
        return even.partSizes(sizes.stream().reduce(0L, Long::sum)).equals(sizes)
                ? even
                : new FileRead(path, stamp, extents, crc, null, sizes);
    }

    /** None if they are not known. */
    public List<Long> partSizes(long fileBytes) {
        Long each = partBytes;
        return each == null
                ? Objects.requireNonNullElse(unevenParts, List.of())
                : Stream.iterate(fileBytes, left -> left > 0, left -> left - each)
                        .map(left -> Math.min(left, each))
                        .toList();
    }
}
