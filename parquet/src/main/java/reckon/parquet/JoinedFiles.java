package reckon.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/**
 * Finds Parquet files that were joined end to end, as by {@code cat}. The footer is the last file's, and its offsets point
 * into the first, so one file's rows would pass for all.
 */
public final class JoinedFiles {
    private static final String SEAM = "PAR1PAR1";

    /** What may follow the last thing whose end the footer gives, such as a Bloom filter without its length. */
    private static final int MAX_UNLISTED_BYTES = 2 << 20;

    private JoinedFiles() {}

    /** The bytes that the footer leaves out are as many as stand before the last file. With none, nothing is read. */
    public static void refuse(RandomAccess file, Footer footer, long footerStart) {
        long listed = SEAM.length() / 2;
        for (Footer.RowGroup group : footer.groups()) {
            for (Footer.Chunk chunk : group.chunks()) {
                listed = Math.max(listed, chunk.end());
            }
        }
        long end = footerStart - listed + SEAM.length() / 2;
        int length = Math.clamp(end, 0, MAX_UNLISTED_BYTES);
        if (length > SEAM.length() && new String(file.read(end - length, length), ISO_8859_1).contains(SEAM)) {
            throw new MalformedParquetException("it is several files joined end to end. Deliver them one by one");
        }
    }
}
