package reckon.parquet;

import java.nio.ByteBuffer;

/** The bytes of one file. */
public interface RandomAccess {
    /** So much can be read, hashed and decoded before it leaves the processor's own cache. */
    int PIECE_BYTES = 128 << 10;

    long size();

    /** Fills the rest of {@code target} with the bytes from {@code offset} on, or throws. */
    void read(long offset, ByteBuffer target);

    default byte[] read(long offset, int length) {
        byte[] bytes = new byte[length];
        read(offset, ByteBuffer.wrap(bytes));
        return bytes;
    }
}
