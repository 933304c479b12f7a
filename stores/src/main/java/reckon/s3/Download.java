package reckon.s3;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The body of one answer, for one thread at a time. Its arrays are used again: they live long enough for the collector to
 * copy them. Each try of a request fills arrays of its own, since one that was given up may still be writing.
 */
public final class Download implements AutoCloseable {
    /** The JDK takes no more from a socket at once. */
    public static final int SEGMENT_BYTES = 128 << 10;

    private static final int HEADWAY_BYTES = 1 << 20;

    private static final Deque<SoftReference<byte[]>> SPARE = new ConcurrentLinkedDeque<>();

    private final List<byte[]> segments = new ArrayList<>();

    Download(InputStream body, int length) throws IOException {
        this(body, length, () -> {});
    }

    /** @param onHeadway is told of each whole mebibyte */
    Download(InputStream body, int length, Runnable onHeadway) throws IOException {
        for (int left = length; left > 0; left -= SEGMENT_BYTES) {
            byte[] segment = emptySegment();
            int wanted = Math.min(left, SEGMENT_BYTES);
            if (body.readNBytes(segment, 0, wanted) < wanted) {
                throw new EOFException("the answer broke off");
            }
            segments.add(segment);
            if (wanted == SEGMENT_BYTES && segments.size() % (HEADWAY_BYTES / SEGMENT_BYTES) == 0) {
                onHeadway.run();
            }
        }
    }

    private static byte[] emptySegment() {
        for (SoftReference<byte[]> spare; (spare = SPARE.pollFirst()) != null; ) {
            byte[] segment = spare.get();
            if (segment != null) {
                return segment;
            }
        }
        return new byte[SEGMENT_BYTES];
    }

    /** The range must lie within what was asked for. */
    public void copy(int offset, int length, ByteBuffer target) {
        for (int at = offset, end = offset + length; at < end; ) {
            int count = Math.min(end - at, SEGMENT_BYTES - at % SEGMENT_BYTES);
            target.put(segments.get(at / SEGMENT_BYTES), at % SEGMENT_BYTES, count);
            at += count;
        }
    }

    @Override
    public void close() {
        segments.forEach(segment -> SPARE.addFirst(new SoftReference<>(segment)));
        segments.clear();
    }
}
