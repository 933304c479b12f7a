package reckon.parquet;

import java.nio.ByteBuffer;

/** The bytes of one file. */
public interface RandomAccess {
    long size();

    /** Fills the rest of {@code target} with the bytes from {@code offset} on, or throws. */
    void read(long offset, ByteBuffer target);

    default byte[] read(long offset, int length) {
        byte[] bytes = new byte[length];
        read(offset, ByteBuffer.wrap(bytes));
        return bytes;
    }
}
