package reckon.input.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.input.Parallel;
import reckon.input.Scratch;
import reckon.input.fetch.Prefetch;
import reckon.input.fetch.Window;
import reckon.parquet.ByteRange;
import reckon.plan.Lists;
import reckon.s3.Download;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** One version of an object. What is foreseen is fetched ahead; any other read is a request of its own. */
final class BucketFile implements OpenFile {
    /** A shorter read brings its surroundings, so that a footer and its length, or a head and its mark, take one request. */
    private static final int NEAR_BYTES = 64 << 10;

    /** A scan takes a file up to this size in one request, which costs less than asking for its footer first. */
    private static final int WHOLE_BYTES = 512 << 10;

    private static final int MAX_REQUEST_BYTES = 4 << 20;
    private static final int PARTS_AT_ONCE = 8;

    private final S3Store s3;
    private final S3Address address;
    private final String version;
    private final long size;
    private final Window window;
    private final int nearBytes;
    private final List<SparseCopy> copies = new ArrayList<>();
    private @Nullable Prefetch foreseen;
    private boolean readsEndAlone;
    private long nearStart;
    private byte[] near = {};

    /** @param window that of the scan which will read it, if any */
    BucketFile(S3Store s3, S3Address address, String version, long size, Optional<Window> window) {
        this.s3 = s3;
        this.address = address;
        this.version = version;
        this.size = size;
        this.window = window.orElseGet(Window::new);
        nearBytes = window.isPresent() && size <= WHOLE_BYTES ? WHOLE_BYTES : NEAR_BYTES;
    }

    private Download fetch(ByteRange range) {
        return s3.read(address, version, range.start(), (int) range.length());
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public void foresee(List<List<ByteRange>> steps) {
        forget();
        if (near.length < size) {
            foreseen = new Prefetch(steps, size, window, this::fetch);
        }
    }

    @Override
    public void readEndAlone() {
        readsEndAlone = nearBytes < WHOLE_BYTES;
    }

    private void forget() {
        if (foreseen != null) {
            foreseen.close();
            foreseen = null;
        }
    }

    @Override
    public void read(long offset, ByteBuffer target) {
        if (offset >= nearStart && offset + target.remaining() <= nearStart + near.length) {
            target.put(near, (int) (offset - nearStart), target.remaining());
            return;
        }
        long at = foreseen == null ? offset : foreseen.read(offset, target);
        long end = at + target.remaining();
        if (target.hasRemaining() && target.remaining() < nearBytes && (readsEndAlone ? end < size : end <= size)) {
            long start = Math.min(at, Math.max(0, size - nearBytes));
            ByteBuffer around = ByteBuffer.allocate((int) Math.min(size, nearBytes));
            request(start, around);
            nearStart = start;
            near = around.array();
            read(at, target);
        } else {
            request(at, target);
        }
    }

    private void request(long offset, ByteBuffer target) {
        for (long at = offset; target.hasRemaining(); ) {
            int length = Math.min(target.remaining(), MAX_REQUEST_BYTES);
            try (Download bytes = fetch(new ByteRange(at, at + length))) {
                bytes.copy(0, length, target);
            }
            at += length;
        }
    }

    @Override
    public boolean isVersioned() {
        return true;
    }

    @Override
    public List<Long> partSizes() {
        int parts = ETags.partsOf(version);
        // A store that ignores the number of a part gives the size of the whole.
        Optional<Long> first = parts < 2
                ? Optional.empty()
                : s3.bytesOfPart(address, version, 1).filter(bytes -> bytes > 0 && bytes < size);
        if (first.isEmpty()) {
            return List.of();
        }
        List<Long> sizes = Parallel.mapRequests(
                IntStream.range(1, parts).boxed().toList(),
                PARTS_AT_ONCE,
                part -> (part == 1 ? first : s3.bytesOfPart(address, version, part)).orElse(-1L));
        long last = size - sizes.stream().reduce(0L, Long::sum);
        return sizes.contains(-1L) || last < 0 ? List.of() : Lists.join(sizes, List.of(last));
    }

    @Override
    public boolean isLocal() {
        return false;
    }

    @Override
    public Path localPath(List<ByteRange> ranges) {
        SparseCopy copy = new SparseCopy();
        copies.add(copy);
        List<ByteRange> merged = ByteRange.merged(ranges, size);

        // The scan's own window may be full of later files.
        try (OpenFile source = new BucketFile(s3, address, version, size, Optional.empty())) {
            source.foresee(merged.stream().map(List::of).toList());
            copy.write(source, merged);
            return copy.path;
        }
    }

    @Override
    public Optional<SparseCopy> copyAt(Path localPath) {
        return copies.stream().filter(copy -> copy.path.equals(localPath)).findFirst();
    }

    @Override
    public void checkUnchanged() {}

    @Override
    public void close() {
        forget();
        copies.forEach(copy -> Scratch.delete(copy.path));
    }
}
