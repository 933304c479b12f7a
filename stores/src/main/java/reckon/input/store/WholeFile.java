package reckon.input.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import reckon.parquet.ByteRange;

/** A file that has been read into memory, so that several readers of it fetch it once. */
public final class WholeFile implements OpenFile {
    private final OpenFile file;
    private final byte[] bytes;

    /** Reads all of it, and closes it if that fails. */
    public WholeFile(OpenFile file) {
        this.file = file;
        try {
            file.foresee(List.of(List.of(new ByteRange(0, file.size()))));
            bytes = file.read(0, Math.toIntExact(file.size()));
            file.checkUnchanged();
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    @Override
    public long size() {
        return bytes.length;
    }

    @Override
    public void read(long offset, ByteBuffer target) {
        if (offset + target.remaining() <= bytes.length) {
            target.put(bytes, (int) offset, target.remaining());
        } else {
            // It fails as it would have.
            file.read(offset, target);
        }
    }

    @Override
    public boolean isVersioned() {
        return file.isVersioned();
    }

    @Override
    public List<Long> partSizes() {
        return file.partSizes();
    }

    @Override
    public long modifiedMillis() {
        return file.modifiedMillis();
    }

    @Override
    public Path localPath(List<ByteRange> ranges) {
        return file.localPath(ranges);
    }

    @Override
    public boolean isLocal() {
        return file.isLocal();
    }

    @Override
    public Optional<SparseCopy> copyAt(Path localPath) {
        return file.copyAt(localPath);
    }

    @Override
    public void checkUnchanged() {
        file.checkUnchanged();
    }

    @Override
    public void close() {
        file.close();
    }
}
