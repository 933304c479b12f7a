package reckon.input.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import reckon.input.Parallel;
import reckon.parquet.ByteRange;
import reckon.plan.FileRead;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** A file that hashes what is read of it. */
public final class HashedFile implements OpenFile {
    private static final ByteRange NOTHING = new ByteRange(0, 0);
    /** Outside the heap, so that bytes which are only hashed are copied once. */
    private static final ThreadLocal<ByteBuffer> PIECES =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(PIECE_BYTES));

    private final OpenFile file;
    private final Store store;
    private final Store.Entry entry;
    private final String stamp;
    private final ReadHash hash;
    private Future<List<Long>> partSizes = CompletableFuture.completedFuture(List.of());
    private ByteRange cover = NOTHING;
    private ReadPace pace = ReadPace.NONE;
    private long expectedUpTo;
    /** The parts of the cover that the last two calls of {@link #expect} reached over. */
    private ByteRange earlier = NOTHING;

    private ByteRange latest = NOTHING;

    public HashedFile(Store store, Store.Entry entry) {
        this(store, entry, store::open);
    }

    public HashedFile(Store store, Store.Entry entry, Function<Store.Entry, OpenFile> opener) {
        this.store = store;
        this.entry = entry;
        stamp = store.stamp(entry);
        file = opener.apply(entry);
        hash = new ReadHash(file.size());
    }

    /**
     * Has the hash cover a range, whatever is read of it. The disk fetches the bytes between those that are expected along
     * with them. To be called before anything is expected, and followed by {@link #finishCover}.
     */
    public void cover(ByteRange range) {
        cover = range;
        expectedUpTo = range.start();
    }

    public void finishCover() {
        complete(cover);
        var _ = Parallel.await(partSizes);
    }

    private void complete(ByteRange range) {
        if (range.length() > 0) {
            hash.complete(file, range.start(), range.end(), PIECES.get());
        }
    }

    /** Reads all of it. */
    public int checksum() {
        hash.complete(file, 0, size());
        return hash.result(entry.path(), stamp).crc();
    }

    /** Lets its ETag stand in for the bytes that are not read. The store is asked while they are read. */
    public void noteParts() {
        if (ETags.partsOf(entry.version()) > 1) {
            FutureTask<List<Long>> asking = new FutureTask<>(file::partSizes);
            partSizes = asking;
            Thread.ofVirtual().name("input-parts").start(asking);
        }
    }

    public ReadPace pace() {
        return pace;
    }

    public FileRead soFar() {
        FileRead read = hash.result(entry.path(), hasItsStamp() ? stamp : FileRead.NO_STAMP);
        List<Long> sizes = knownPartSizes();
        return sizes.isEmpty() ? read : read.inParts(sizes);
    }

    /** A scan that has stopped early can do without them. */
    private List<Long> knownPartSizes() {
        try {
            return partSizes.isCancelled() ? List.of() : Parallel.await(partSizes);
        } catch (ReckonException e) {
            return List.of();
        }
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
        int most = file.isLocal() ? PIECE_BYTES + PIECE_BYTES / 2 : Integer.MAX_VALUE;
        for (long at = offset; target.hasRemaining(); ) {
            ByteBuffer piece = target.slice(target.position(), Math.min(most, target.remaining()));
            long start = System.nanoTime();
            file.read(at, piece);
            pace = pace.and(new ReadPace(piece.limit(), System.nanoTime() - start));
            hash.add(at, piece.flip());
            at += piece.limit();
            target.position(target.position() + piece.limit());
        }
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
        complete(earlier);
        earlier = latest;
        long end = ranges.stream().mapToLong(ByteRange::end).max().orElse(cover.end());
        latest = new ByteRange(expectedUpTo, Math.clamp(end, expectedUpTo, cover.end()));
        expectedUpTo = latest.end();
        file.expect(Lists.join(ranges, latest.without(ranges)));
    }

    @Override
    public void readEndAlone() {
        file.readEndAlone();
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
        partSizes.cancel(true);
        file.close();
    }
}
