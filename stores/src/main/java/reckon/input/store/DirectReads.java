package reckon.input.store;

import static reckon.input.store.DirectRange.ALIGNMENT;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;
import reckon.parquet.ByteRange;

/**
 * Fetches the expected ranges of one file past the page cache, side by side, into buffers that are used again. To fill
 * the cache with what nobody reads twice takes several times the processor time.
 */
final class DirectReads implements AutoCloseable {
    /** For one call of {@link #expect}. A scan holds those of three calls, which bounds the buffers and the queue. */
    private static final int BUFFER_BYTES = 8 << 20;

    private static final int MOST_RANGES = 32;
    private static final int LEAST_SHARE_BYTES = BUFFER_BYTES / MOST_RANGES / 2;

    private static final Deque<ByteBuffer> SPARE = new ConcurrentLinkedDeque<>();

    /** The ranges of one call, which share one buffer. */
    private record Fetch(@Nullable ByteBuffer buffer, List<DirectRange> ranges) {
        static final Fetch NONE = new Fetch(null, List.of());
    }

    private final FileChannel channel;
    private Fetch earlier = Fetch.NONE;
    private Fetch latest = Fetch.NONE;

    private DirectReads(FileChannel channel) {
        this.channel = channel;
    }

    /** Empty where the file system cannot do it. */
    static Optional<DirectReads> open(Path file) {
        try {
            return ALIGNMENT % Files.getFileStore(file).getBlockSize() == 0
                    ? Optional.of(new DirectReads(FileChannel.open(file, StandardOpenOption.READ, directOption())))
                    : Optional.empty();
        } catch (IOException | ReflectiveOperationException | UnsupportedOperationException _) {
            return Optional.empty();
        }
    }

    /** By its name, since the compiler warns of the JDK's only way to ask for it, and that cannot be suppressed. */
    private static OpenOption directOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }

    /** As {@link OpenFile#expect}. Returns the ranges that it has no room for. */
    List<ByteRange> expect(List<ByteRange> ranges) {
        release(earlier);
        earlier = latest;
        latest = Fetch.NONE;
        if (ranges.isEmpty()) {
            return ranges;
        }
        List<ByteRange> merged = ByteRange.merged(ranges, Long.MAX_VALUE);
        boolean fit = bytesFor(merged) <= BUFFER_BYTES;
        // The columns of a large row group are read side by side, so each needs a part of the buffer.
        List<ByteRange> largestFirst = (fit
                        ? merged.stream()
                        : ranges.stream().flatMap(range -> ByteRange.merged(List.of(range), Long.MAX_VALUE).stream()))
                .sorted(Comparator.comparingLong(ByteRange::length).reversed())
                .toList();
        List<ByteRange> taken = largestFirst.subList(0, Math.min(MOST_RANGES, largestFirst.size()));
        double part = (double) (BUFFER_BYTES - taken.size() * LEAST_SHARE_BYTES) / bytesFor(taken);
        ByteBuffer buffer = emptyBuffer();
        latest = new Fetch(buffer, new ArrayList<>());
        int used = 0;
        for (ByteRange range : taken) {
            long whole = DirectRange.bytesFor(range);
            long share = LEAST_SHARE_BYTES + (long) (part * whole) / (2 * ALIGNMENT) * (2 * ALIGNMENT);
            int length = (int) (fit ? whole : Math.min(whole, share));
            latest.ranges().add(new DirectRange(channel, range, buffer.slice(used, length)));
            used += length;
        }
        return largestFirst.subList(taken.size(), largestFirst.size());
    }

    private static long bytesFor(List<ByteRange> ranges) {
        return ranges.stream().mapToLong(DirectRange::bytesFor).sum();
    }

    private static ByteBuffer emptyBuffer() {
        ByteBuffer spare = SPARE.pollFirst();
        return spare != null ? spare : ReadAhead.hugePages(BUFFER_BYTES).asByteBuffer();
    }

    /**
     * Copies from the start of what is wanted, as far as it was fetched, and returns the offset after that. The rest,
     * and so any failure, is left to an ordinary read.
     */
    long read(long offset, ByteBuffer target) {
        long at = offset;
        for (long before = -1; target.hasRemaining() && at > before; ) {
            before = at;
            DirectRange holder = holderOf(at);
            at = holder == null ? at : holder.read(at, target);
        }
        return at;
    }

    /** Each range runs a little into the next, to which those bytes belong. */
    private @Nullable DirectRange holderOf(long offset) {
        DirectRange holder = null;
        for (Fetch fetch : List.of(earlier, latest)) {
            for (DirectRange fetched : fetch.ranges()) {
                ByteRange range = fetched.range();
                if (range.start() <= offset
                        && offset < range.end()
                        && (holder == null || range.start() >= holder.range().start())) {
                    holder = fetched;
                }
            }
        }
        return holder;
    }

    private static void release(Fetch fetch) {
        fetch.ranges().forEach(DirectRange::awaitDisk);
        if (fetch.buffer() != null) {
            SPARE.addFirst(fetch.buffer());
        }
    }

    @Override
    public void close() throws IOException {
        release(earlier);
        release(latest);
        earlier = Fetch.NONE;
        latest = Fetch.NONE;
        channel.close();
    }
}
