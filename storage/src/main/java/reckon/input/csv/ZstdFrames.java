package reckon.input.csv;

import static reckon.plan.ReckonException.Kind.DATA;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.commons.io.IOUtils;
import reckon.plan.ReckonException;

/**
 * Passes on the whole frames of zstd data, and leaves out the skippable ones. The decoder knows none of those, and
 * overlooks a few bytes after its last frame.
 */
final class ZstdFrames extends InputStream {
    private static final int MAGIC = 0xFD2FB528;
    private static final int SKIPPABLE = 0x184D2A50;
    private static final long MAX_WINDOW_BYTES = 8 << 20;
    private static final int REPEATED_BYTE = 1;

    private final InputStream stored;
    private final ByteBuffer headers = ByteBuffer.allocate(32).flip();
    private long contentLeft;
    private boolean inFrame;
    private int checksumBytes;

    /** @param stored supports marks */
    ZstdFrames(InputStream stored) {
        this.stored = stored;
    }

    @Override
    public int read(byte[] target, int offset, int maxLength) throws IOException {
        if (!headers.hasRemaining() && contentLeft == 0 && !nextBlock()) {
            return -1;
        }
        if (headers.hasRemaining()) {
            int length = Math.min(maxLength, headers.remaining());
            headers.get(target, offset, length);
            return length;
        }
        int length = (int) Math.min(maxLength, contentLeft);
        IOUtils.readFully(stored, target, offset, length);
        contentLeft -= length;
        return length;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    private boolean nextBlock() throws IOException {
        headers.clear();
        if (!inFrame && !nextFrame()) {
            headers.flip();
            return false;
        }
        long header = take(3);
        inFrame = (header & 1) == 0;
        contentLeft = ((header >> 1 & 3) == REPEATED_BYTE ? 1 : header >> 3) + (inFrame ? 0 : checksumBytes);
        headers.flip();
        return true;
    }

    private boolean nextFrame() throws IOException {
        while (hasMore()) {
            int magic = (int) take(4);
            if (magic == MAGIC) {
                takeFrameHeader();
                return true;
            }
            if ((magic & ~0xf) != SKIPPABLE) {
                throw new IOException("a frame has an unknown start");
            }
            stored.skipNBytes(take(4));
            headers.clear();
        }
        return false;
    }

    private void takeFrameHeader() throws IOException {
        int flags = (int) take(1);
        boolean singleSegment = (flags & 0x20) != 0;
        checksumBytes = flags & 4;
        long window = singleSegment ? 0 : take(1);
        take((1 << (flags & 3)) >> 1);
        take(flags >> 6 == 0 ? (singleSegment ? 1 : 0) : 1 << (flags >> 6));
        if ((8 + (window & 7)) << (7 + (window >> 3)) > MAX_WINDOW_BYTES) {
            throw new ReckonException(
                    DATA,
                    "its zstd data needs a window of over " + (MAX_WINDOW_BYTES >> 20)
                            + " MiB. Compress it without --long and --ultra.");
        }
    }

    private boolean hasMore() throws IOException {
        stored.mark(1);
        boolean more = stored.read() >= 0;
        stored.reset();
        return more;
    }

    /** A little-endian number, which is passed on. */
    private long take(int length) throws IOException {
        byte[] bytes = new byte[length];
        IOUtils.readFully(stored, bytes);
        headers.put(bytes);
        return ByteBuffer.wrap(Arrays.copyOf(bytes, Long.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN)
                .getLong();
    }
}
