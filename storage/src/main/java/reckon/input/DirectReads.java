package reckon.input;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import reckon.parquet.ByteRange;

/**
 * Fetches the expected ranges of one file past the page cache, side by side, into buffers that are used again. To fill
 * the cache with what nobody reads twice takes several times the processor time.
 */
final class DirectReads implements AutoCloseable {
    private static final int ALIGNMENT = 4096;
    /** For one call of {@link #expect}. A scan holds those of three calls, which bounds the buffers and the queue. */
    private static final int BUFFER_BYTES = 8 << 20;

    private static final int MOST_BLOCKS = 16;

    private static final ExecutorService READERS = Executors.newFixedThreadPool(
            MOST_BLOCKS, Thread.ofPlatform().name("disk-", 0).daemon().factory());
    private static final Deque<ByteBuffer> SPARE = new ConcurrentLinkedDeque<>();

    /** @param filled how many bytes of the buffer hold the file's, from the range's start */
    private record Block(ByteRange range, ByteBuffer buffer, CompletableFuture<Integer> filled) {}

    /** The blocks of one call, which lie in one buffer. Each is one read, since a virtual disk charges by the request. */
    private record Fetch(@Nullable ByteBuffer buffer, List<Block> blocks) {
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
        ByteBuffer buffer = emptyBuffer();
        latest = new Fetch(buffer, new ArrayList<>());
        List<ByteRange> left = new ArrayList<>();
        int used = 0;
        for (ByteRange range : ByteRange.merged(ranges, Long.MAX_VALUE)) {
            long at = range.start() / ALIGNMENT * ALIGNMENT;
            long end = Math.ceilDiv(range.end(), ALIGNMENT) * ALIGNMENT;
            if (used < BUFFER_BYTES && latest.blocks().size() < MOST_BLOCKS) {
                int length = (int) Math.min(end - at, BUFFER_BYTES - used);
                latest.blocks().add(start(new ByteRange(at, at + length), buffer.slice(used, length)));
                at += length;
                used += length;
            }
            if (at < end) {
                left.add(new ByteRange(at, end));
            }
        }
        return left;
    }

    private static ByteBuffer emptyBuffer() {
        ByteBuffer spare = SPARE.pollFirst();
        return spare != null ? spare : ReadAhead.hugePages(BUFFER_BYTES).asByteBuffer();
    }

    private Block start(ByteRange range, ByteBuffer buffer) {
        return new Block(
                range,
                buffer,
                CompletableFuture.supplyAsync(() -> fill(buffer, range), READERS)
                        .exceptionally(_ -> 0));
    }

    private int fill(ByteBuffer buffer, ByteRange range) {
        try {
            return channel.read(buffer, range.start());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Copies from the start of what is wanted, as far as it was fetched, and returns the offset after that. The rest,
     * and so any failure, is left to an ordinary read.
     */
    long read(long offset, ByteBuffer target) {
        long at = offset;
        for (Fetch fetch : List.of(earlier, latest)) {
            for (Block block : fetch.blocks()) {
                if (target.hasRemaining()
                        && block.range().start() <= at
                        && at < block.range().end()) {
                    int from = (int) (at - block.range().start());
                    int length = Math.min(target.remaining(), block.filled().join() - from);
                    if (length > 0) {
                        target.put(block.buffer().slice(from, length));
                        at += length;
                    }
                }
            }
        }
        return at;
    }

    /** A buffer cannot serve another read while the disk may still write to it. */
    private static void release(Fetch fetch) {
        fetch.blocks().forEach(block -> block.filled().join());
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
