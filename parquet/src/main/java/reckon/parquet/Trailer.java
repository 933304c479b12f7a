package reckon.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import reckon.plan.Plural;

/** The end of a Parquet file, which says how long its footer is before all of that is read. */
public final class Trailer {
    /** Each task holds the footers of two files, and DuckDB takes five times their size to parse them. */
    public static final int MAX_FOOTER_BYTES = 64 << 20;

    static final int BYTES = 8;

    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
    private static final int FIRST_READ_BYTES = 16 << 10;

    /** In Thrift: version 1, and the start of the field that lists the schema. */
    private static final byte[] BEFORE_SCHEMA = {0x15, 0x02, 0x19};

    /** In Thrift: 0 rows, an empty list of row groups, and the end. */
    private static final byte[] AFTER_SCHEMA = {0x16, 0x00, 0x19, 0x0c, 0x00};

    private final RandomAccess file;
    private final byte[] tail;
    private final int footerBytes;

    public Trailer(RandomAccess file) {
        this(file, FIRST_READ_BYTES);
    }

    /** @param likelyBytes what is read at first. A longer footer takes a second read. */
    public Trailer(RandomAccess file, int likelyBytes) {
        this.file = file;
        long size = file.size();
        if (size < MAGIC.length + BYTES) {
            throw new MalformedParquetException("it has only " + Plural.of(size, "byte"));
        }
        int tailBytes = (int) Math.min(size, Math.max(BYTES, likelyBytes));
        tail = file.read(size - tailBytes, tailBytes);
        if (!Arrays.equals(tail, tailBytes - MAGIC.length, tailBytes, MAGIC, 0, MAGIC.length)) {
            throw new MalformedParquetException("it does not end in PAR1, so it is cut short, encrypted or no Parquet");
        }
        long length = Integer.toUnsignedLong(ByteCursor.intAt(tail, tailBytes - BYTES)) + BYTES;
        if (length > size - MAGIC.length) {
            throw new MalformedParquetException("its footer claims " + length + " bytes");
        }
        if (length > MAX_FOOTER_BYTES) {
            throw new MalformedParquetException("its footer has " + (length >> 20) + " MiB, and the limit is "
                    + (MAX_FOOTER_BYTES >> 20) + ". Write larger row groups, or several files");
        }
        footerBytes = (int) length;
    }

    public int footerBytes() {
        return footerBytes;
    }

    /** The end of the file, from the footer's first byte. */
    public byte[] footer() {
        return footerBytes <= tail.length
                ? Arrays.copyOfRange(tail, tail.length - footerBytes, tail.length)
                : file.read(file.size() - footerBytes, footerBytes);
    }

    /** The end of a file with this metadata. */
    static byte[] after(byte[] metadata) {
        return ByteBuffer.allocate(metadata.length + BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(metadata)
                .putInt(metadata.length)
                .put(MAGIC)
                .array();
    }

    /** A whole Parquet file with a {@link Footer#schema} and no rows. */
    public static byte[] emptyFile(ByteBuffer schema) {
        int length = BEFORE_SCHEMA.length + schema.remaining() + AFTER_SCHEMA.length;
        return ByteBuffer.allocate(MAGIC.length + length + BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(MAGIC)
                .put(BEFORE_SCHEMA)
                .put(schema.duplicate())
                .put(AFTER_SCHEMA)
                .putInt(length)
                .put(MAGIC)
                .array();
    }
}
