package reckon.plan.night;

import org.jspecify.annotations.Nullable;

/**
 * The bytes of a file that one split was made from. It is a stored format.
 *
 * @param stamp the identity and times of the copy that was read; while they stand, so do its bytes
 * @param extents how many bytes were left out and how many were read, by turns from the start of the file
 * @param crc of those bytes at their places. If they are the whole file, it is the file's CRC-32C.
 * @param partBytes if the stamp is the ETag of an upload in equal parts, their size, where the store told it
 */
public record FileRead(
        String path,
        String stamp,
        long[] extents,
        int crc,
        @Nullable Long partBytes) {
    /** Of a copy that changed in some way while it was read. No copy has this stamp. */
    public static final String NO_STAMP = "";

    public FileRead(String path, String stamp, long[] extents, int crc) {
        this(path, stamp, extents, crc, null);
    }

    public FileRead inPartsOf(long bytes) {
        return new FileRead(path, stamp, extents, crc, bytes);
    }
}
