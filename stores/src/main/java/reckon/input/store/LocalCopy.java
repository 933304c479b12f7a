package reckon.input.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import reckon.parquet.RandomAccess;

/** Reads an {@link OpenFile#localPath}, so that an object is not fetched a second time. */
public final class LocalCopy implements RandomAccess, AutoCloseable {
    private final RandomAccessFile file;
    private final long size;

    public LocalCopy(Path path, long size) throws IOException {
        file = new RandomAccessFile(path.toFile(), "r");
        this.size = size;
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public void read(long offset, ByteBuffer target) {
        try {
            file.seek(offset);
            file.readFully(target.array(), target.arrayOffset() + target.position(), target.remaining());
            target.position(target.limit());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
