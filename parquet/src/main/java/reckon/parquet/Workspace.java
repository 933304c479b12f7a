package reckon.parquet;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import reckon.plan.ReckonException;

/**
 * The buffers that one thread's column readers share. A reader gives its page back as soon as it has passed the last
 * row, so the next column is decompressed into memory that is still in the processor's cache.
 */
public final class Workspace {
    private static final int MAX_IDLE_PAGES = 64;
    private static final long MAX_KEPT_BYTES =
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 80);
    private static final long MAX_BUFFER_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 3, 1 << 30);
    /** A task reads only a few row groups, so new buffers for each would be a noticeable part of its work. */
    private static final BlockingDeque<Workspace> KEPT = new LinkedBlockingDeque<>(64);

    /** Those of files with huge pages. They serve a scan's next task, and give way once the heap is collected in full. */
    private static final BlockingDeque<WeakReference<Workspace>> LARGE = new LinkedBlockingDeque<>(64);

    private final Deque<byte[]> idlePages = new ArrayDeque<>();
    private byte[] stored = new byte[0];
    private int[] indexes = new int[0];
    private int[] codes = new int[0];

    private Workspace() {}

    public static Workspace acquire() {
        for (var large = LARGE.pollFirst(); large != null; large = LARGE.pollFirst()) {
            Workspace left = large.get();
            if (left != null) {
                return left;
            }
        }
        Workspace kept = KEPT.pollFirst();
        return kept == null ? new Workspace() : kept;
    }

    /** Called once, when no reader uses it any more. */
    public void release() {
        if (stored.length + idlePages.stream().mapToLong(page -> page.length).sum() <= MAX_KEPT_BYTES) {
            var _ = KEPT.offerFirst(this);
        } else {
            var _ = LARGE.offerFirst(new WeakReference<>(this));
        }
    }

    /** A few bytes of a file can stand for gigabytes, and a full heap would fail the worker's other tasks too. */
    static int affordable(long bytes) {
        if (bytes > MAX_BUFFER_BYTES) {
            throw new ReckonException(
                    ReckonException.Kind.MEMORY,
                    "a page unpacks to " + (bytes >> 20) + " MiB, and this worker has room for "
                            + (MAX_BUFFER_BYTES >> 20) + ". Write smaller pages, or give the workers more memory.");
        }
        return (int) bytes;
    }

    /** For a page as the file has it. Valid until the next call. */
    byte[] stored(int bytes) {
        if (stored.length < bytes) {
            stored = new byte[affordable(bytes) + Math.min(bytes / 8, 1 << 15)];
        }
        return stored;
    }

    byte[] borrow(int bytes) {
        int needed = bytes + Math.max(ByteCursor.PADDING, Math.min(bytes, Snappy.SPARE_BYTES));
        for (var pages = idlePages.iterator(); pages.hasNext(); ) {
            byte[] page = pages.next();
            // A small dictionary would otherwise hold a large buffer for its whole row group.
            if (page.length >= needed && page.length / 4 <= needed + 1024) {
                pages.remove();
                return page;
            }
        }
        return new byte[affordable(needed) + Math.min(needed / 8, 1 << 15)];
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
