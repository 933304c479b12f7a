package reckon.parquet;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The buffers that one thread's column readers share. A reader gives its page back as soon as it has passed the last
 * row, so the next column is decompressed into memory that is still in the processor's cache.
 */
public final class Workspace {
    private static final int MAX_IDLE_PAGES = 64;
    private static final int MAX_KEPT_STORED_BYTES = 16 << 20;
    /** Outlives a scan, because only the garbage collector frees direct memory. */
    private static final ThreadLocal<ByteBuffer> STORED = ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(0));

    private final Deque<byte[]> idlePages = new ArrayDeque<>();
    private int[] indexes = new int[0];
    private int[] codes = new int[0];

    /** Valid until the next call. It is direct, which saves the JDK a copy when it reads a file. */
    static ByteBuffer stored(int bytes) {
        if (bytes > MAX_KEPT_STORED_BYTES) {
            return ByteBuffer.allocate(bytes);
        }
        ByteBuffer buffer = STORED.get();
        if (buffer.capacity() < bytes) {
            buffer = ByteBuffer.allocateDirect(Integer.highestOneBit(bytes) * 2);
            STORED.set(buffer);
        }
        return buffer.clear().limit(bytes);
    }

    byte[] borrow(int bytes) {
        int needed = bytes + ByteCursor.PADDING;
        for (var pages = idlePages.iterator(); pages.hasNext(); ) {
            byte[] page = pages.next();
            // A small dictionary would otherwise hold a large buffer for its whole row group.
            if (page.length >= needed && page.length / 4 <= needed + 1024) {
                pages.remove();
                return page;
            }
        }
        return new byte[needed + Math.min(needed / 8, 1 << 15)];
    }

    void giveBack(byte[] page) {
        idlePages.addFirst(page);
        if (idlePages.size() > MAX_IDLE_PAGES) {
            idlePages.removeLast();
        }
    }

    int[] indexes(int count) {
        if (indexes.length < count) {
            indexes = new int[count * 2];
        }
        return indexes;
    }

    int[] codes(int count) {
        if (codes.length < count) {
            codes = new int[count * 2];
        }
        return codes;
    }
}
