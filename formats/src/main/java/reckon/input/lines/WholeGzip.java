package reckon.input.lines;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.input.ClosedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The text of a gzip file, inflated in one call at its first read. {@link Libdeflate} knows no other way, so the file and its text
 * must fit the room. Anything but one sound member is left to a streaming reader, which also has the say on errors.
 */
final class WholeGzip extends InputStream {
    /** Outside the heap, for the whole process. It is what a worker leaves for DuckDB's uncounted memory, which a scan does not use. */
    private static final Buffers ROOM = new Buffers(Runtime.getRuntime().maxMemory() / 12);

    private static final int LEAST_BYTES = 64 << 10;
    private static final int COPIED_BYTES = 128 << 10;

    private final InputStream stored;
    private final long size;
    private final IOFunction<InputStream, InputStream> streaming;
    private final Buffers room;
    private final List<Buffers.Buffer> held = new ArrayList<>();
    private @Nullable InputStream text;

    WholeGzip(InputStream stored, long size, IOFunction<InputStream, InputStream> streaming) {
        this(stored, size, streaming, ROOM);
    }

    WholeGzip(InputStream stored, long size, IOFunction<InputStream, InputStream> streaming, Buffers room) {
        this.stored = stored;
        this.size = size;
        this.streaming = streaming;
        this.room = room;
    }

    private InputStream text() throws IOException {
        if (text == null) {
            // Text is mostly three times as long, or more.
            boolean mayFit = size >= LEAST_BYTES && size <= room.freeBytes() / 4 && Libdeflate.isThere();
            MemorySegment packed = mayFit ? hold(size) : null;
            text = packed == null ? streaming.apply(stored) : inflated(packed);
        }
        return text;
    }

    private @Nullable MemorySegment hold(long bytes) {
        Optional<Buffers.Buffer> taken = room.take(bytes);
        taken.ifPresent(held::add);
        return taken.map(buffer -> buffer.bytes().asSlice(0, bytes)).orElse(null);
    }

    private InputStream inflated(MemorySegment packed) throws IOException {
        byte[] piece = new byte[COPIED_BYTES];
        for (long at = 0; at < size; at += piece.length) {
            int count = (int) Math.min(piece.length, size - at);
            IOUtils.readFully(stored, piece, 0, count);
            MemorySegment.copy(piece, 0, packed, JAVA_BYTE, at, count);
        }
        long claimed = Integer.toUnsignedLong(
                packed.get(JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN), size - Integer.BYTES));
        // The last of many short members says nothing of the first.
        MemorySegment plain = claimed > size ? hold(claimed) : null;
        return plain != null && Libdeflate.inflates(packed, plain)
                ? new Bytes(plain)
                : streaming.apply(new Bytes(packed));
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
        try (InputStream _ = text) {
            text = ClosedInputStream.INSTANCE;
            held.forEach(room::giveBack);
            held.clear();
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
