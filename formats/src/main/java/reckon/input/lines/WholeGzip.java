package reckon.input.lines;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.concurrent.Semaphore;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * The text of a gzip file, inflated in one call at its first read. {@link Libdeflate} knows no other way, so the file and its text
 * must fit the room. Anything but one sound member is left to a streaming reader, which also has the say on errors.
 */
final class WholeGzip extends InputStream {
    /** Outside the heap, for the whole process. It is what a worker leaves for DuckDB's uncounted memory, which a scan does not use. */
    private static final Semaphore ROOM =
            new Semaphore((int) Math.min(Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() / 12));

    private static final int LEAST_BYTES = 64 << 10;
    private static final int COPIED_BYTES = 128 << 10;

    private final InputStream stored;
    private final long size;
    private final IOFunction<InputStream, InputStream> streaming;
    private final Semaphore room;
    private @Nullable Arena arena;
    private int heldBytes;
    private @Nullable InputStream text;

    WholeGzip(InputStream stored, long size, IOFunction<InputStream, InputStream> streaming) {
        this(stored, size, streaming, ROOM);
    }

    WholeGzip(InputStream stored, long size, IOFunction<InputStream, InputStream> streaming, Semaphore room) {
        this.stored = stored;
        this.size = size;
        this.streaming = streaming;
        this.room = room;
    }

    private InputStream text() throws IOException {
        if (text == null) {
            // Text is mostly three times as long, or more.
            boolean mayFit = size >= LEAST_BYTES && size <= room.availablePermits() / 4;
            text = mayFit && Libdeflate.isThere() && hold(size) ? inflated() : streaming.apply(stored);
        }
        return text;
    }

    private boolean hold(long bytes) {
        boolean fits = bytes <= Integer.MAX_VALUE && room.tryAcquire((int) bytes);
        heldBytes += fits ? (int) bytes : 0;
        return fits;
    }

    private InputStream inflated() throws IOException {
        arena = Arena.ofShared();
        MemorySegment packed = arena.allocate(size);
        byte[] piece = new byte[COPIED_BYTES];
        for (long at = 0, count; (count = stored.readNBytes(piece, 0, piece.length)) > 0; at += count) {
            MemorySegment.copy(piece, 0, packed, JAVA_BYTE, at, (int) count);
        }
        long claimed = Integer.toUnsignedLong(
                packed.get(JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN), size - Integer.BYTES));
        // A file of many short members says little of its first.
        if (claimed > size && hold(claimed)) {
            MemorySegment plain = arena.allocate(claimed);
            if (Libdeflate.inflates(packed, plain)) {
                return new Bytes(plain);
            }
        }
        return streaming.apply(new Bytes(packed));
    }

    @Override
    public int read(byte[] target, int offset, int most) throws IOException {
        return text().read(target, offset, most);
    }

    @Override
    public int read() throws IOException {
        return text().read();
    }

    @Override
    public void close() throws IOException {
        try (InputStream _ = text;
                Arena _ = arena) {
            room.release(heldBytes);
            heldBytes = 0;
            arena = null;
        }
    }

    private static final class Bytes extends InputStream {
        private final MemorySegment bytes;
        private long position;

        Bytes(MemorySegment bytes) {
            this.bytes = bytes;
        }

        @Override
        public int read(byte[] target, int offset, int most) {
            if (position == bytes.byteSize()) {
                return -1;
            }
            int count = (int) Math.min(most, bytes.byteSize() - position);
            MemorySegment.copy(bytes, JAVA_BYTE, position, target, offset, count);
            position += count;
            return count;
        }

        @Override
        public int read() {
            return position == bytes.byteSize() ? -1 : Byte.toUnsignedInt(bytes.get(JAVA_BYTE, position++));
        }
    }
}
