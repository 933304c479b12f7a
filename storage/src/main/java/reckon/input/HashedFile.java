package reckon.input;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import reckon.parquet.ByteRange;
import reckon.plan.night.FileRead;

/** A file that hashes what is read of it. */
final class HashedFile implements OpenFile {
    private final OpenFile file;
    private final String path;
    private final String stamp;
    private final ReadHash hash;

    HashedFile(Store store, Store.Entry entry) {
        path = entry.path();
        // Taken first, so that a write in between makes it stale rather than wrong.
        stamp = store.stamp(entry);
        file = store.open(entry);
        hash = new ReadHash(file.size());
    }

    /** Makes the hash one of the whole file. */
    void readRest() {
        hash.complete(file);
    }

    FileRead soFar() {
        return hash.result(path, stamp);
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
        try (OpenFile copy = new FolderFile(local, new Store.Entry(path, Files.size(local), Long.MAX_VALUE, ""))) {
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
    public void checkUnchanged() {
        file.checkUnchanged();
    }

    @Override
    public void close() {
        file.close();
    }
}
