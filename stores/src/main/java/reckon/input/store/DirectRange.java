package reckon.input.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import reckon.parquet.ByteRange;

/**
 * One range of {@link DirectReads}. If it fits its buffer it is one read, since a virtual disk charges by the request.
 * Otherwise the buffer's halves take turns, and what its reader has passed is gone.
 */
final class DirectRange {
    static final int ALIGNMENT = 4096;

    private static final ExecutorService READERS = Executors.newFixedThreadPool(
            16, Thread.ofPlatform().name("disk-", 0).daemon().factory());

    /** @param filled how many bytes of the buffer hold the file's */
    private record Block(long start, ByteBuffer buffer, CompletableFuture<Integer> filled) {}

    private final FileChannel channel;
    private final ByteRange range;
    private final Deque<Block> blocks = new ArrayDeque<>();
    private long requested;

    /** @param buffer an even number of alignments, unless the range fits */
    DirectRange(FileChannel channel, ByteRange range, ByteBuffer buffer) {
        this.channel = channel;
        this.range = range;
        int size = buffer.capacity() >= bytesFor(range) ? buffer.capacity() : buffer.capacity() / 2;
        for (int at = 0; at < buffer.capacity(); at += size) {
            request(buffer.slice(at, size), range.start());
        }
    }

    static long bytesFor(ByteRange range) {
        return (Math.ceilDiv(range.end(), ALIGNMENT) - range.start() / ALIGNMENT) * ALIGNMENT;
    }

    ByteRange range() {
        return range;
    }

    /** Copies from the start of what is wanted, as far as it can, and returns the offset after that. */
    long read(long offset, ByteBuffer target) {
        long at = offset;
        while (target.hasRemaining() && !blocks.isEmpty() && blocks.getFirst().start() <= at) {
            Block block = blocks.getFirst();
            long from = at - block.start();
            int length = Math.clamp(block.filled().join() - from, 0, target.remaining());
            if (length > 0) {
                target.put(block.buffer().slice((int) from, length));
                at += length;
            }
            if (at < block.start() + block.buffer().capacity() || (blocks.size() == 1 && requested >= range.end())) {
                break;
            }
            request(blocks.removeFirst().buffer(), at);
        }
        return at;
    }

    private void request(ByteBuffer buffer, long wanted) {
        long start = Math.max(requested, wanted / ALIGNMENT * ALIGNMENT);
        if (start < range.end()) {
            int length = (int) Math.min(buffer.capacity(), bytesFor(new ByteRange(start, range.end())));
            requested = start + length;
            blocks.add(new Block(
                    start,
                    buffer,
                    CompletableFuture.supplyAsync(() -> fill(buffer.slice(0, length), start), READERS)
                            .exceptionally(_ -> 0)));
        }
    }

    private int fill(ByteBuffer buffer, long start) {
        try {
            return channel.read(buffer, start);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Its buffer cannot serve another read while the disk may still write to it. */
    void awaitDisk() {
        blocks.forEach(block -> block.filled().join());
    }
}
