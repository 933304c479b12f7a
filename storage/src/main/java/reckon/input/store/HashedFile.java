package reckon.input.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import reckon.input.parquet.LocalCopy;
import reckon.input.pin.ReadHash;
import reckon.parquet.ByteRange;
import reckon.plan.night.FileRead;

/** A file that hashes what is read of it. */
public final class HashedFile implements OpenFile {
    private final OpenFile file;
    private final Store store;
    private final Store.Entry entry;
    private final String stamp;
    private final ReadHash hash;
    private Optional<Long> partBytes = Optional.empty();

    public HashedFile(Store store, Store.Entry entry) {
        this.store = store;
        this.entry = entry;
        stamp = store.stamp(entry);
        file = store.open(entry);
        hash = new ReadHash(file.size());
    }

    /** Makes the hash cover that range. */
    public void readRest(long start, long end) {
        hash.complete(file, start, end);
    }

    /** Reads all of it. */
    public int checksum() {
        readRest(0, size());
        return hash.result(entry.path(), stamp).crc();
    }

    /** Lets its ETag stand in for the bytes that are not read. */
    public void noteParts() {
        partBytes = file.partBytes();
    }

    public FileRead soFar() {
        FileRead read = hash.result(entry.path(), hasItsStamp() ? stamp : FileRead.NO_STAMP);
        return partBytes.map(read::inPartsOf).orElse(read);
    }

    /** A stamp vouches only for what was read between two sights of it. */
    private boolean hasItsStamp() {
        try {
            return store.stamp(entry).equals(stamp);
        } catch (UncheckedIOException gone) {
            return false;
        }
    }

    @Override
    public long modifiedMillis() {
        return file.modifiedMillis();
    }

    @Override
    public boolean isLocal() {
        return file.isLocal();
    }

    @Override
    public void read(long offset, ByteBuffer target) {
        int start = target.position();
        file.read(offset, target);
        hash.add(offset, target.slice(start, target.position() - start));
    }

    /** DuckDB reads by itself. It will find these bytes in the page cache. */
    @Override
    public Path localPath(List<ByteRange> ranges) {
        Path local = file.localPath(ranges);
        try (LocalCopy copy = new LocalCopy(local, Files.size(local))) {
            ranges.forEach(range -> hash.read(copy, range.start(), Math.min(range.end(), copy.size())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return local;
    }

    @Override
    public long size() {
        return file.size();
    }

    @Override
    public boolean isVersioned() {
        return file.isVersioned();
    }

    @Override
    public void foresee(List<List<ByteRange>> steps) {
        file.foresee(steps);
    }

    @Override
    public void expect(List<ByteRange> ranges) {
        file.expect(ranges);
    }

    @Override
    public void bypassCache() {
        file.bypassCache();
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
